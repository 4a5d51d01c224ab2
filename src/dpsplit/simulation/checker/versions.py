"""P7, M1 to M5 and M9: the committed and the approved versions, and the versions that each process saw."""

import collections
import contextlib
import itertools

import numpy as np

from dpsplit.common.errors import PermissionDeniedError
from dpsplit.device.events import ModelActivated, ParentSelected
from dpsplit.protocol import budget_messages, messages
from dpsplit.protocol.approval import verify_approval
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import get_digest_prefix
from dpsplit.simulation.checker.device_history import DeviceHistory, ProcessRun, join_records
from dpsplit.simulation.checker.summary import Summary
from dpsplit.simulation.final_read import FinalState, StoredVersion
from dpsplit.simulation.history_frames import Records
from dpsplit.simulation.recorded_events import ModelDownloaded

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
        summary.check_item("M3", is_stored, detail)
        summary.check_item("M4", is_stored, detail)


def check_registry(state: FinalState, registry: Registry, summary: Summary) -> None:
    numbers = [version.statement.version for version in state.versions]
    summary.check_item("M3", numbers, "no version is stored after recovery")
    summary.check_item("M4", numbers == sorted(set(numbers)), f"the stored version numbers repeat: {numbers}")
    for previous_number, version in zip([0, *numbers], state.versions, strict=False):
        statement = version.statement
        summary.check_item("M3", not version.read_error, f"version {statement.version}: {version.read_error}")
        summary.check_item(
            "M4",
            statement.parent_version == previous_number,
            f"version {statement.version} follows version {previous_number}, but has parent {statement.parent_version}",
        )
        _check_manifest(version, registry, summary)
    round_numbers = [version.statement.round_number for version in registry.round_versions]
    summary.check_item(
        "M2", len(set(round_numbers)) == len(round_numbers), f"a round has two versions: {round_numbers}"
    )
    # The outcomes were read before the versions, so a committed outcome's version is among them.
    numbers_by_round = {item.statement.round_number: item.statement.version for item in registry.round_versions}
    for outcome in state.outcomes:
        number = numbers_by_round.get(outcome.round_number, 0)
        summary.check_item(
            "M3",
            (outcome.state == "committed", outcome.version) == (number > 0, number),
            f"round {outcome.round_number} is logged as {outcome.state}, but its version is {number or 'absent'}",
        )


def _check_manifest(version: StoredVersion, registry: Registry, summary: Summary) -> None:
    statement, label = version.statement, f"version {version.statement.version}"
    if statement.origin == "base":
        summary.check_item(
            "M1", not (version.manifest or statement.contributor_count), f"{label}: a base lists devices"
        )
    elif statement.origin == "rollback":
        source = registry.versions.get(version.source_version)
        summary.check_item(
            "M1",
            source and (source.manifest, source.statement.digest) == (version.manifest, statement.digest),
            f"{label} lacks the weights or the manifest of its original, version {version.source_version}",
        )
    else:
        device_ids = [item.device_id for item in version.manifest.contributions] if version.manifest else []
        summary.check_item(
            "M1",
            statement.contributor_count == len(set(device_ids)) >= MIN_DEVICE_COUNT,
            f"{label} lists {len(set(device_ids))} distinct devices, and states {statement.contributor_count}",
        )
        summary.check_item("M2", len(set(device_ids)) == len(device_ids), f"{label} lists a device twice")


def check_seen_versions(history: DeviceHistory, registry: Registry, summary: Summary) -> None:
    device_id = history.device.device_id
    observations: list[tuple[float, int]] = []
    for time_s, download in history.list_events(ModelDownloaded):
        statement = decode_message(download.statement, messages.ModelVersion)
        observations.append((time_s, statement.version))
        registry.check_acknowledgement(
            statement.version, download.content_digest or statement.digest, device_id, summary
        )
        stored = registry.versions.get(statement.version)
        summary.check_item(
            "M4",
            stored is None or stored.statement == statement,
            f"{device_id} received another statement of version {statement.version} than the stored one",
        )
    for time_s, activation in history.list_events(ModelActivated):
        observations.append((time_s, activation.version))
        registry.check_acknowledgement(activation.version, activation.digest, device_id, summary)
    for run in history.runs:
        for call in run.get_calls(budget_messages.OPEN_INCARNATION.name):
            if call.response and call.answered_at_s:
                response = decode_message(call.response, budget_messages.OpenIncarnationResponse)
                observations += [(call.answered_at_s, response.latest_version)] if response.is_opened else []
        announced_version = max([int(run.replies["version"].max(initial=0)), *(number for _, number in observations)])
        summary.check_item(
            "M4",
            announced_version <= registry.latest_version,
            f"{run.label} was told of version {announced_version}, and the latest stored is {registry.latest_version}",
        )
        _check_repeated_downloads(run, summary)
        _check_digests(run.label, run.results[run.results["version"] > 0], "M4", registry, summary)
        _check_digests(run.label, run.releases, "M9", registry, summary)
        offloaded = run.results[run.results["status"] == 1]
        summary.check_items(
            "M9",
            join_records(run.releases, "frame_index", offloaded["frame_index"])["version"] == offloaded["version"],
            f"{run.label}: the result of frame {{}} names another version than its release",
            offloaded["frame_index"],
        )
    numbers = [number for _, number in sorted(observations)]
    summary.check_item(
        "M5", all(a <= b for a, b in itertools.pairwise(numbers)), f"{device_id} saw the versions {numbers}"
    )
    if history.runs:
        results = np.concatenate([run.results[run.results["version"] > 0] for run in history.runs])
        summary.check_items(
            "M5",
            results["version"] == np.maximum.accumulate(results["version"]),
            f"{device_id}: the result of frame {{}} has an older version than an earlier result",
            results["frame_index"],
        )


def check_parents(history: DeviceHistory, registry: Registry, summary: Summary) -> None:
    """The versions that a device trains from are a sequence of their own."""
    device_id, parents = history.device.device_id, [event for _, event in history.list_events(ParentSelected)]
    for parent in parents:
        registry.check_acknowledgement(parent.version, parent.digest, device_id, summary)
    if numbers := [parent.version for parent in parents]:
        summary.check_item("M5", numbers == sorted(numbers), f"{device_id} trained from the versions {numbers}")


def check_approvals(history: DeviceHistory, state: FinalState, summary: Summary) -> None:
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
            summary.check_items(
                "P7",
                records["time_s"] >= start_times_s[indexes],
                f"{run.label}: the {name} of frame {{}} derives from a model that is neither installed nor approved",
                records["frame_index"],
            )


def _check_repeated_downloads(run: ProcessRun, summary: Summary) -> None:
    """A delta has no recorded digest. A device repeats a download only if it rejects it, or its incarnation ends."""
    counts = collections.Counter(download.statement for _, download in run.events.list_events(ModelDownloaded))
    answers = {call.response for call in run.get_calls(budget_messages.OPEN_INCARNATION.name) if call.response}
    repeat_count = counts.total() - len(counts)
    summary.check_item("M4", repeat_count < max(len(answers), 1), f"{run.label} rejected {repeat_count} downloads")


def _check_digests(label: str, records: Records, condition: str, registry: Registry, summary: Summary) -> None:
    summary.check_items(
        condition,
        registry.digest_prefixes.take(records["version"], mode="clip") == records["model_prefix"],
        f"{label}: frame {{}} names a version and a digest that were not committed together",
        records["frame_index"],
    )
