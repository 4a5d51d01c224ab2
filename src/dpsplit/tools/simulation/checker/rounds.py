"""M1, M2, M6 to M8 and M10: what the servers summed, unmasked and rejected, against what the devices added."""

import collections
import hashlib
import math
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.privacy.aggregation.events import AnswerSent, AnswerStored, DistrictsSummed, SumUnmasked, UploadsRejected
from dpsplit.privacy.aggregation.field import PRIME
from dpsplit.privacy.aggregation.masking import build_mechanism
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.messages import RoundParameters
from dpsplit.tools.simulation.checker.statistics import bound_variance_ratio
from dpsplit.tools.simulation.checker.summary import Summary
from dpsplit.tools.simulation.checker.uploads import is_masked
from dpsplit.tools.simulation.checker.versions import MIN_DEVICE_COUNT, Registry
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.masked_values import compute_checksum, decode_vector, get_high_bytes, reduce_to_signed
from dpsplit.tools.simulation.recorded_events import DistrictSumReceived

# The coordinator rounds the deviation of its dropout noise up to whole steps, and to at least two.
_SIGMA_ROUNDING_STEPS = 2

Vector = NDArray[np.int64]


def _compute_set_digest(device_ids: Iterable[str]) -> str:
    return hashlib.sha256("\n".join(sorted(device_ids)).encode()).hexdigest()[:32]


def summarize_round_events(events: EventLog, label: str, summary: Summary) -> None:
    """Check one run of a server by itself, and keep what `check_rounds` needs of it."""
    _summarize_district_sums(events, summary)
    for _, rejection in events.iterate_events(UploadsRejected):
        for device_id in rejection.device_ids:
            summary.add_fact("rejected_uploads", f"{rejection.round_number}/{device_id}", True)
    for _, unmasked_sum in events.iterate_events(SumUnmasked):
        _summarize_unmasking("sums", unmasked_sum, unmasked_sum.values, label, summary)
    for _, stored in events.iterate_events(AnswerStored):
        _summarize_unmasking("answers", stored, decode_vector(stored.answer), label, summary)
    for _, sent in events.iterate_events(AnswerSent):
        _summarize_unmasking("answers", sent, decode_vector(sent.answer), label, summary)


def _summarize_unmasking(
    table_name: str, event: SumUnmasked | AnswerStored | AnswerSent, values: Vector, label: str, summary: Summary
) -> None:
    round_number, device_ids = event.round_number, event.device_ids
    detail = f"{label} unmasked {len(device_ids)} uploads of {len(set(device_ids))} devices in round {round_number}"
    summary.check_item("M6", len(device_ids) == len(set(device_ids)) >= MIN_DEVICE_COUNT, detail)
    fact = {"round_number": round_number, "devices": _compute_set_digest(device_ids), "values": values}
    summary.add_fact(table_name, f"{round_number}/{fact['devices']}/{hashlib.sha256(values.data).hexdigest()}", fact)


def _summarize_district_sums(events: EventLog, summary: Summary) -> None:
    """Keep each district sum's checksum, and the total of those that a coordinator added up at a round's close."""
    closes = {event.round_number: event.upload_count for _, event in events.iterate_events(DistrictsSummed)}
    round_number, device_ids, total = 0, set[str](), np.zeros(1, np.int64)
    for _, event in events.iterate_events(DistrictSumReceived):
        label = f"the sum of {event.edge_name} in round {event.round_number}"
        checksum = compute_checksum(event.masked_sum)
        summary.check_item("M6", is_masked(get_high_bytes(event.masked_sum)), f"{label} has no mask")
        summary.add_fact(
            "district_sums", f"{label}/{checksum}", (label, event.round_number, event.device_ids, checksum)
        )
        if event.round_number != round_number or not device_ids.isdisjoint(event.device_ids):
            round_number, device_ids, total = event.round_number, set(), np.zeros(1, np.int64)
        device_ids.update(event.device_ids)
        total = (total + decode_vector(event.masked_sum)) % PRIME
        if len(device_ids) == closes.get(round_number):
            summary.add_fact("masked_sums", f"{round_number}/{_compute_set_digest(device_ids)}", total)


def check_rounds(registry: Registry, summary: Summary) -> list[dict[str, Any]]:
    """Check the merged summary of all hosts, and return the measured noise of each committed round."""
    for condition in ("M6", "M7", "M8", "M10"):
        summary.add_evidence(condition, 0)
    for key in summary.facts.get("rejected_uploads", {}):
        is_valid = key in summary.facts.get("valid_uploads", {})
        summary.check_item("M10", not is_valid, f"the upload {key} is within the declared norm, and was rejected")
    _check_district_sums(summary)
    facts_by_round: dict[int, dict[str, list[Any]]] = collections.defaultdict(lambda: {"sums": [], "answers": []})
    for table_name in ("sums", "answers"):
        for fact in summary.facts.get(table_name, {}).values():
            facts_by_round[fact["round_number"]][table_name].append(fact)
    for round_number, facts in facts_by_round.items():
        set_count = len({fact["devices"] for fact in facts["sums"] + facts["answers"]})
        summary.check_item("M6", set_count == 1, f"{set_count} sums of round {round_number} were unmasked")
        detail = f"repeating the aggregation of round {round_number} gave different bytes"
        summary.check_item("M8", max(len(facts["sums"]), len(facts["answers"])) == 1, detail)
    noise_metrics, lost_ids = [], set[str]().union(*summary.facts.get("lost_hosts", {}).values())
    for version in registry.round_versions:
        round_number = version.statement.round_number
        # A version that committed between two hosts' final reads is unknown to one of them.
        if not version.manifest or summary.totals[f"host_count/{round_number}"] < summary.totals["host_count"]:
            continue
        device_ids = [contribution.device_id for contribution in version.manifest.contributions]
        listed_count = summary.totals.get(f"listed_count/{round_number}", 0)
        detail = f"round {round_number} lists {len(device_ids)} uploads, of which enrolled devices sent {listed_count}"
        summary.check_item("M1", listed_count == sum(device_id not in lost_ids for device_id in device_ids), detail)
        set_digest = _compute_set_digest(device_ids)
        sums, answers = (
            [fact["values"] for fact in facts_by_round[round_number][table_name] if fact["devices"] == set_digest]
            for table_name in ("sums", "answers")
        )
        summary.check_item("M2", sums, f"no unmasked sum of round {round_number} has the manifest's devices")
        if sums and listed_count == len(device_ids):
            parameters = decode_message(version.manifest.parameters.body, RoundParameters)
            noise_metrics.append(_check_total_noise(parameters, sums[0], listed_count, summary))
            masked_sum = summary.facts.get("masked_sums", {}).get(f"{round_number}/{set_digest}")
            if answers and masked_sum is not None:
                _check_each_servers_noise(parameters, sums[0], masked_sum - answers[0], listed_count, summary)
    return noise_metrics


def _check_district_sums(summary: Summary) -> None:
    """M1 and M10 report a listed upload that no device sent, or that is not valid."""
    upload_checksums = summary.facts.get("valid_uploads", {})
    for label, round_number, device_ids, checksum in summary.facts.get("district_sums", {}).values():
        keys = [f"{round_number}/{device_id}" for device_id in device_ids]
        if all(key in upload_checksums for key in keys):
            is_exact = sum(upload_checksums[key] for key in keys) % PRIME == checksum
            summary.check_item("M2", is_exact, f"{label} is not the exact sum of its {len(keys)} uploads")


def _compute_share_variance(parameters: RoundParameters, contributor_count: int) -> int:
    return contributor_count * build_mechanism(parameters).share_sigma_steps ** 2


def _compute_mean_square(values: Vector) -> float:
    return float(np.mean(values.astype(np.float64) ** 2))


def _check_server_noise(noise: Vector, variance: int, label: str, summary: Summary) -> None:
    """Too little noise violates M7, and too much means that the sum has other terms. Variance 0 must be met exactly."""
    min_ratio, max_ratio = bound_variance_ratio(len(noise))
    max_variance = (math.sqrt(variance) + _SIGMA_ROUNDING_STEPS) ** 2 if variance else 0
    mean_square = _compute_mean_square(noise)
    detail = f"{label} has the deviation {math.sqrt(mean_square):.4g} instead of {math.sqrt(variance):.4g}"
    summary.check_item("M2", mean_square <= max_ratio * max_variance, f"{detail}, so the sum is not the listed one")
    summary.check_item("M7", mean_square >= min_ratio * variance, detail)


def _check_each_servers_noise(
    parameters: RoundParameters, unmasked_sum: Vector, recomputed_sum: Vector, contributor_count: int, summary: Summary
) -> None:
    """`recomputed_sum`, the district sums less the helper's answer, is the unmasked sum without the dropout noise."""
    label, recomputed_sum = f"round {parameters.round_number}", reduce_to_signed(recomputed_sum)
    helper_noise = recomputed_sum - summary.totals[f"noised_sum/{parameters.round_number}"]
    _check_server_noise(helper_noise, FULL_SIGMA_STEPS**2, f"{label}: the aggregation helper's noise", summary)
    dropout_variance = max(0, FULL_SIGMA_STEPS**2 - _compute_share_variance(parameters, contributor_count))
    _check_server_noise(unmasked_sum - recomputed_sum, dropout_variance, f"{label}: the coordinator's noise", summary)


def _check_total_noise(
    parameters: RoundParameters, unmasked_sum: Vector, contributor_count: int, summary: Summary
) -> dict[str, Any]:
    """P3 has checked each device's share. Subtracting the shares leaves the servers' noise, and sharpens the test."""
    round_number, full_variance = parameters.round_number, FULL_SIGMA_STEPS**2
    share_variance = _compute_share_variance(parameters, contributor_count)
    server_variance = full_variance + max(0, full_variance - share_variance)
    server_noise = unmasked_sum - summary.totals[f"noised_sum/{round_number}"]
    _check_server_noise(server_noise, server_variance, f"round {round_number}: the servers' noise", summary)
    total_variance = _compute_mean_square(unmasked_sum - summary.totals[f"clipped_sum/{round_number}"])
    ratio = total_variance / (2 * full_variance)
    detail = f"round {round_number}: the sum has {ratio:.3g} times the declared variance"
    summary.check_item("M7", ratio >= bound_variance_ratio(len(unmasked_sum))[0], detail)
    return {
        "round_number": round_number,
        "contributor_count": contributor_count,
        "planned_count": parameters.planned_count,
        "value_count": len(unmasked_sum),
        "required_sigma_steps": FULL_SIGMA_STEPS,
        "declared_sigma_steps": (server_variance + share_variance) ** 0.5,
        "measured_sigma_steps": total_variance**0.5,
    }
