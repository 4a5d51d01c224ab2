"""The unattended approver of a simulation. It is the production one, with fewer clips."""

import logging
import os
from collections.abc import Callable
from pathlib import Path

from dpsplit.common.events import Ready
from dpsplit.detector.graphs import load_graphs
from dpsplit.tools.approval import DEFAULT_MAX_NORM
from dpsplit.tools.approval.approver import Approver, Verdict, load_reference_model
from dpsplit.tools.approval.inspection import Inspector
from dpsplit.transport.runtime import Runtime
from dpsplit.trust.approval_key import APPROVAL_DIRECTORY_NAME

APPROVER_NAME = "approver"
VERSION_JUDGED = "version_judged"
_CLIP_COUNT = 16
_NICENESS = 12  # in a deployment it has a machine of its own, and delays no frame

_logger = logging.getLogger(__name__)


async def run_approver(runtime: Runtime, deployment_directory: Path, notify: Callable[..., None]) -> None:
    """`runtime` is the operator's, so no fault of the scenario reaches it."""
    key_directory, graphs = deployment_directory / APPROVAL_DIRECTORY_NAME, load_graphs()
    inspector = Inspector(graphs, clip_count=_CLIP_COUNT)
    reference = load_reference_model(runtime.configuration, key_directory)
    inspector.measure_pair(reference, reference)
    os.nice(_NICENESS)  # only now, since the run waits for this process
    notify(Ready.name)
    async for outcome in Approver(runtime, key_directory).watch_versions(inspector, DEFAULT_MAX_NORM):
        if isinstance(outcome, Verdict):
            _logger.info("%s: %s", outcome.describe_outcome(), outcome.list_metrics())
            notify(VERSION_JUDGED, message=outcome.describe_outcome())
        else:
            _logger.warning("waiting: %s", outcome)
