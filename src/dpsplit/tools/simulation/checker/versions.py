"""P7, M1 to M5 and M9: the committed and the approved versions, and the versions that each process saw."""

import contextlib

import numpy as np

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.device.events import ModelActivated, ParentSelected
from dpsplit.protocol import messages
from dpsplit.protocol.approval import verify_approval
from dpsplit.protocol.budget_messages import OPEN_INCARNATION
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import get_digest_prefix
from dpsplit.tools.simulation.checker.device_history import DeviceHistory, ProcessRun, join_records
from dpsplit.tools.simulation.checker.summary import Subject, Summary
from dpsplit.tools.simulation.final_read import FinalState, StoredVersion
from dpsplit.tools.simulation.recorded_events import ModelDownloaded

MIN_DEVICE_COUNT = 200


class Registry:
    """The final state's versions, indexed for the checks. `uploads_by_device` leaves out rollbacks."""

    def __init__(self, state: FinalState) -> None:
        self.versions = {version.statement.version: version for version in state.versions}
        self.latest_version = max(self.versions, default=0)
        self.round_versions = [
            version for version in state.versions if version.statement.origin == "round" and version.manifest
        ]
        self.digest_prefixes = np.zeros(self.latest_version + 2, np.uint64)
        for number, version in self.versions.items():
            self.digest_prefixes[number] = get_digest_prefix(version.statement.digest)
        self.uploads_by_device: dict[str, list[tuple[messages.ModelVersion, bytes]]] = {}
        for version in self.round_versions:
            for contribution in version.manifest.contributions if version.manifest else []:
                uploads = self.uploads_by_device.setdefault(contribution.device_id, [])
                uploads.append((version.statement, contribution.upload_digest))

    def check_acknowledgement(self, number: int, digest: bytes, label: str, summary: Summary) -> None:
        stored = self.versions.get(number)
        is_stored = stored is not None and stored.statement.digest == digest
        detail = f"{label} saw version {number} with digest {digest.hex()[:16]}, which is not stored after recovery"
        summary.check_item(("M3", "M4"), is_stored, detail)


def check_registry(state: FinalState, registry: Registry, summary: Summary) -> None:
    numbers = [version.statement.version for version in state.versions]
    summary.check_item("M3", numbers, "no version is stored after recovery")
    summary.check_item("M4", numbers == sorted(set(numbers)), f"the stored version numbers repeat: {numbers}")
    for previous_number, version in zip([0, *numbers], state.versions, strict=False):
        subject, parent = Subject(f"version {version.statement.version}", summary), version.statement.parent_version
        subject.check_item("M3", not version.read_error, version.read_error)
        detail = f"follows version {previous_number}, but has parent {parent}"
        subject.check_item("M4", parent == previous_number, detail)
        _check_manifest(version, registry, subject)
    rounds = [version.statement.round_number for version in registry.round_versions]
    summary.check_item("M2", len(set(rounds)) == len(rounds), f"a round has two versions: {rounds}")
    # The outcomes were read before the versions, so a committed outcome's version is among them.
    numbers_by_round = {item.statement.round_number: item.statement.version for item in registry.round_versions}
    for outcome in state.outcomes:
        number = numbers_by_round.get(outcome.round_number, 0)
        detail = f"round {outcome.round_number} is logged as {outcome.state}, but its version is {number or 'absent'}"
        summary.check_item("M3", (outcome.state == "committed", outcome.version) == (number > 0, number), detail)


def _check_manifest(version: StoredVersion, registry: Registry, subject: Subject) -> None:
    statement, stated_count = version.statement, version.statement.contributor_count
    if statement.origin == "base":
        subject.check_item("M1", not (version.manifest or stated_count), "a base lists devices")
    elif statement.origin == "rollback":
        source = registry.versions.get(version.source_version)
        is_copy = source and (source.manifest, source.statement.digest) == (version.manifest, statement.digest)
        detail = f"lacks the weights or the manifest of its original, version {version.source_version}"
        subject.check_item("M1", is_copy, detail)
    else:
        device_ids = [item.device_id for item in version.manifest.contributions] if version.manifest else []
        count = len(set(device_ids))
        detail = f"lists {count} distinct devices, and states {stated_count}"
        subject.check_item("M1", stated_count == count >= MIN_DEVICE_COUNT, detail)
        subject.check_item("M2", count == len(device_ids), "lists a device twice")


def check_seen_versions(history: DeviceHistory, registry: Registry) -> None:
    label, summary = history.label, history.summary
    observations: list[tuple[float, int]] = []
    for time_s, download in history.list_events(ModelDownloaded):
        statement = decode_message(download.statement, messages.ModelVersion)
        observations.append((time_s, statement.version))
        registry.check_acknowledgement(statement.version, download.content_digest or statement.digest, label, summary)
        stored = registry.versions.get(statement.version)
        detail = f"received another statement of version {statement.version} than the stored one"
        history.check_item("M4", stored is None or stored.statement == statement, detail)
    for time_s, activation in history.list_events(ModelActivated):
        observations.append((time_s, activation.version))
        registry.check_acknowledgement(activation.version, activation.digest, label, summary)
    for run in history.runs:
        for call in run.decode_calls(OPEN_INCARNATION):
            if call.response and call.response.is_opened:
                observations.append((call.answered_at_s, call.response.latest_version))
        announced_version = max([int(run.replies["version"].max(initial=0)), *(number for _, number in observations)])
        detail = f"was told of version {announced_version}, and the latest stored is {registry.latest_version}"
        run.check_item("M4", announced_version <= registry.latest_version, detail)
        _check_repeated_downloads(run)
        _check_frame_versions(run, registry)
    numbers = [number for _, number in sorted(observations)]
    history.check_item("M5", numbers == sorted(numbers), f"saw the versions {numbers}")
    if history.runs:
        results = np.concatenate([run.results[run.results["version"] > 0] for run in history.runs])
        detail = "the result of frame {[frame_index]} has an older version than an earlier result"
        history.check_items("M5", results, results["version"] == np.maximum.accumulate(results["version"]), detail)
    # The versions that a device trains from are a sequence of their own.
    parents = [event for _, event in history.list_events(ParentSelected)]
    for parent in parents:
        registry.check_acknowledgement(parent.version, parent.digest, label, summary)
    if numbers := [parent.version for parent in parents]:
        history.check_item("M5", numbers == sorted(numbers), f"trained from the versions {numbers}")


def check_approvals(history: DeviceHistory, state: FinalState) -> None:
    """Verify each approval that reached the device, and require one before every use of a model not installed."""
    approved_at_s = dict.fromkeys(map(get_digest_prefix, state.installed_digests), -np.inf)
    for time_s, download in history.list_events(ModelDownloaded):
        with contextlib.suppress(PermissionDeniedError):
            if download.approval:
                digest = verify_approval(download.approval, state.approval_key).model_digest
                approved_at_s.setdefault(get_digest_prefix(digest), time_s)
    for run in history.runs:
        for name, records in (("release", run.releases), ("result", run.results)):
            prefixes, indexes = np.unique(records["model_prefix"], return_inverse=True)
            start_times_s = np.array([approved_at_s.get(prefix, np.inf) for prefix in prefixes.tolist()])
            detail = f"the {name} of frame {{}} derives from a model that is neither installed nor approved"
            run.check_items("P7", records["frame_index"], records["time_s"] >= start_times_s[indexes], detail)


def _check_repeated_downloads(run: ProcessRun) -> None:
    """A delta has no recorded digest. A device repeats a download only if it rejects it, or its incarnation ends."""
    statements = [download.statement for _, download in run.events.list_events(ModelDownloaded)]
    answers = {call.response for call in run.decode_calls(OPEN_INCARNATION) if call.response}
    repeat_count = len(statements) - len(set(statements))
    run.check_item("M4", repeat_count < max(len(answers), 1), f"rejected {repeat_count} downloads")


def _check_frame_versions(run: ProcessRun, registry: Registry) -> None:
    for condition, records in (("M4", run.results[run.results["version"] > 0]), ("M9", run.releases)):
        is_committed = registry.digest_prefixes.take(records["version"], mode="clip") == records["model_prefix"]
        detail = "frame {[frame_index]} names a version and a digest that were not committed together"
        run.check_items(condition, records, is_committed, detail)
    offloaded = run.offloaded_results
    releases = join_records(run.releases, "frame_index", offloaded["frame_index"])
    detail = "the result of frame {[frame_index]} names another version than its release"
    run.check_items("M9", offloaded, releases["version"] == offloaded["version"], detail)
