"""Creates a simulation's directories, credentials and accounts on one host, or finds those of an interrupted run."""

import asyncio
import contextlib
import fcntl
import secrets
import shutil
import tomllib
from collections.abc import Iterator, Sequence
from pathlib import Path

from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.common.errors import ConflictError, InvalidInputError
from dpsplit.common.files import write_file_atomically, write_files_atomically
from dpsplit.configuration.deployment import CONFIGURATION_FILE_NAME, Configuration, load_configuration
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_model
from dpsplit.launcher.initialization import format_configuration, initialize_synthetic_deployment
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.tools.simulation.fleet import DevicePlan
from dpsplit.tools.simulation.layout import Layout
from dpsplit.tools.simulation.placement import Placement, build_cluster_table
from dpsplit.tools.simulation.rendezvous import HostGroup
from dpsplit.tools.simulation.scenario import Scenario
from dpsplit.tools.simulation.trace import load_trace, save_trace
from dpsplit.trust.enrollment import build_default_plan

_MARKER_FILE_NAME = ".dpsplit-simulation"
_REPORT_FILE_NAMES = ("report.json", "report.html")


@contextlib.contextmanager
def lock_directories(layout: Layout) -> Iterator[None]:
    """Claim the directories for this run. A run replaces only what an earlier simulation wrote."""
    with contextlib.ExitStack() as stack:
        for directory in {layout.output_directory, layout.data_directory}:
            marker_path = directory / _MARKER_FILE_NAME
            for path in _list_owned_paths(layout):
                if path.parent == directory and path.exists() and not marker_path.exists():
                    raise InvalidInputError(f"{path} exists and is not a simulation's; choose another directory")
            try:
                directory.mkdir(parents=True, exist_ok=True)
                fcntl.flock(stack.enter_context(marker_path.open("a")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConflictError(f"{directory}: another simulation is using this directory") from None
            except OSError as error:
                raise InvalidInputError(f"{directory}: cannot write to this directory: {error}") from error
        yield


def _list_owned_paths(layout: Layout) -> list[Path]:
    paths = [layout.history_directory, layout.log_directory, layout.deployment_directory]
    paths += [layout.scenario_path, layout.state_path, layout.table_path]
    return paths + [layout.output_directory / name for name in _REPORT_FILE_NAMES]


async def prepare_deployment(
    scenario: Scenario, layout: Layout, placement: Placement, hosts: HostGroup
) -> Configuration:
    """Create this host's copy of the deployment, unless it already holds the one of the first host's current run."""
    directory = layout.deployment_directory
    run_id_path = directory / "run-id"
    run_id = await hosts.broadcast_value("run-id", lambda: secrets.token_bytes(16))
    if not (run_id_path.exists() and run_id_path.read_bytes() == run_id):
        if hosts.host_index in await hosts.get_values("enrolled", 0):
            raise InvalidInputError(f"{directory}: this host joined the run with a data directory that is now missing")
        if model_path := scenario.model.path:
            model = load_model(model_path)
            try:
                load_graphs().check_model(model)
            except InvalidInputError as error:
                raise InvalidInputError(f"{model_path}: {error}") from error
        await asyncio.to_thread(_remove_paths, _list_owned_paths(layout))
        if scenario.network.trace is not None:
            save_trace(layout.history_directory, load_trace(scenario.network.trace))
        table = build_cluster_table(scenario, placement)

        def build_archive() -> bytes:
            initialize_synthetic_deployment(directory, table)
            paths = [path for path in directory.rglob("*") if path.is_file()]
            return encode_message({str(path.relative_to(directory)): path.read_bytes() for path in paths})

        archive = await hosts.broadcast_value("deployment", build_archive)
        if hosts.host_index:
            contents = {
                directory / name: content for name, content in decode_message(archive, dict[str, bytes]).items()
            }
            for path in contents:
                if not path.resolve().is_relative_to(directory):
                    raise InvalidInputError(f"the first host sent the file {path}, which is outside {directory}")
            first_host_table = tomllib.loads(contents[directory / CONFIGURATION_FILE_NAME].decode())
            table["aggregation_helper"]["public_keys"] = first_host_table["aggregation_helper"]["public_keys"]
            table["approval"] = first_host_table["approval"]
            write_files_atomically(
                contents | {directory / CONFIGURATION_FILE_NAME: format_configuration(table).encode()}
            )
        write_file_atomically(run_id_path, run_id)
    layout.scenario_path.write_text(scenario.model_dump_json())
    return load_configuration(directory)


def _remove_paths(paths: Sequence[Path]) -> None:
    for path in paths:
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)


def build_budget_plan(scenario: Scenario, configuration: Configuration, device: DevicePlan) -> BudgetPlan:
    plan = build_default_plan(configuration)
    if not device.has_low_budget:
        return plan
    frame_count = max(1, round(device.fps * scenario.duration_s / 2))
    levels = compute_limits(configuration.privacy.build_profile(), fps=device.fps).levels
    feature_budget = levels[(len(levels) - 1) // 2] * frame_count
    return BudgetPlan(
        feature_budget=feature_budget, training_budget=plan.training_budget, planned_frame_count=frame_count
    )
