"""Compares the cameras that have a group's version with the group's other cameras, before and since it was set."""

import collections
import math
from collections.abc import Iterator, Mapping

from msgspec import Struct

from dpsplit.counts.clients.sum_client import fetch_group_sums
from dpsplit.counts.queries.cameras import fetch_cameras
from dpsplit.protocol.control_room_messages import MAX_PAGE_SIZE, CamerasRequest
from dpsplit.protocol.count_messages import FLAGS
from dpsplit.protocol.count_sums import GroupSums
from dpsplit.protocol.sum_messages import SumsRequest
from dpsplit.transport.runtime import Runtime

_MAX_PERIOD_MINUTES = 7 * 24 * 60
_MIN_EARLIER_MINUTES = 60
_BEFORE, _SINCE = 0, 2  # the indexes of the intervals; the cameras load the version in the one between


class CohortCounts(Struct):
    """A rate is per observed hour of one camera or line, and None without observed time."""

    kind: str  # "track" for the objects seen, or "line" for the crossings of all lines
    class_name: str
    count: int
    observed_s: int
    rate_per_hour: float | None
    earlier_rate_per_hour: float | None
    flagged_fraction: float | None
    earlier_flagged_fraction: float | None
    flags: list[str]


class Cohort(Struct):
    name: str
    camera_count: int
    alert_counts: dict[str, int]
    counts: list[CohortCounts]


def build_boundaries(set_at_s: float, now_s: float) -> list[int]:
    """Return the minutes around the setting, and around equally long periods before it and until now."""
    set_minute = int(set_at_s // 60)
    end = max(math.ceil(now_s / 60), set_minute + 2)
    start = max(set_minute + 1, end - _MAX_PERIOD_MINUTES)
    return [max(0, set_minute - max(end - start, _MIN_EARLIER_MINUTES)), set_minute, start, end]


async def compare_cohorts(runtime: Runtime, cohorts: Mapping[str, list[str]], set_at_s: float) -> list[Cohort]:
    """`cohorts` has the disjoint cameras of each name."""
    indexes: dict[str, int | None] = {
        device_id: index for index, device_ids in enumerate(cohorts.values()) for device_id in device_ids
    }
    boundaries = build_boundaries(set_at_s, runtime.get_wall_time_s())
    sums = await fetch_group_sums(
        runtime, SumsRequest(boundaries, indexes, merges_shapes=True, kinds=("line", "track"))
    )
    alert_counts = collections.defaultdict[int | None, collections.Counter[str]](collections.Counter)
    for camera in (await fetch_cameras(runtime, CamerasRequest(has_alert=True))).cameras:
        alert_counts[indexes.get(camera.device_id)].update(alert.kind for alert in camera.alerts)
    return [
        Cohort(name, len(device_ids), dict(alert_counts[index].most_common()), list(_generate_counts(sums, index)))
        for index, (name, device_ids) in enumerate(cohorts.items())
    ]


async def count_loaded_cameras(runtime: Runtime, device_ids: list[str], version: int) -> int:
    """Return how many of `device_ids` last released with `version`, or with a later version of the same weights."""
    loaded_count = 0
    for start in range(0, len(device_ids), MAX_PAGE_SIZE):
        response = await fetch_cameras(runtime, CamerasRequest(device_ids[start : start + MAX_PAGE_SIZE]))
        loaded_count += sum((camera.model_version or 0) >= version for camera in response.cameras)
    return loaded_count


def _generate_counts(result: GroupSums, cohort_index: int) -> Iterator[CohortCounts]:
    measures = result.sums.measures
    for row, (subject, key) in enumerate(zip(result.sums.subjects, result.sums.keys, strict=True)):
        if int(subject) == cohort_index:
            totals = measures.total[row].tolist()
            observed_s = measures.observed_s[row].tolist()
            flagged_s = measures.flagged_s[row].tolist()
            yield CohortCounts(
                kind=key.kind,
                class_name=key.class_name,
                count=totals[_SINCE],
                observed_s=observed_s[_SINCE],
                rate_per_hour=_divide_by_time(3600 * totals[_SINCE], observed_s[_SINCE]),
                earlier_rate_per_hour=_divide_by_time(3600 * totals[_BEFORE], observed_s[_BEFORE]),
                flagged_fraction=_divide_by_time(flagged_s[_SINCE], observed_s[_SINCE]),
                earlier_flagged_fraction=_divide_by_time(flagged_s[_BEFORE], observed_s[_BEFORE]),
                flags=[flag for bit, flag in enumerate(FLAGS) if measures.flag_bits[row, _SINCE] >> bit & 1],
            )


def _divide_by_time(value: int, observed_s: int) -> float | None:
    return value / observed_s if observed_s else None
