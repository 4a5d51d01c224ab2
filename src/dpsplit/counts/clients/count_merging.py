"""Merges several feed services' answers to one query. Each holds other cameras, or some of the same reports. No I/O."""

import functools
from collections.abc import Sequence

from msgspec import structs

from dpsplit.protocol.control_room_messages import CamerasResponse, CountSeries, CountsResponse


def merge_responses(responses: Sequence[CountsResponse]) -> CountsResponse:
    """Return, for each series and interval, the most complete answer. The page ends where the shortest one does."""
    if len(responses) == 1:
        return responses[0]
    next_device_id = min(filter(None, (item.next_device_id for item in responses)), default=None)
    versions: dict[tuple[str, str, str, str, str | None], list[CountSeries]] = {}
    for item in (series for response in responses for series in response.series):
        if next_device_id is None or item.device_id < next_device_id:
            versions.setdefault((item.device_id, item.kind, item.name, item.class_name, item.direction), []).append(
                item
            )
    series = [functools.reduce(_merge_series, items) for items in versions.values()]
    return CountsResponse(sorted(series, key=lambda item: item.device_id), next_device_id)


def merge_camera_lists(responses: Sequence[CamerasResponse], page: slice) -> CamerasResponse:
    """Return one page of the cameras of disjoint partitions, each of which has listed its first ones."""
    cameras = sorted((camera for item in responses for camera in item.cameras), key=lambda item: item.device_id)
    return CamerasResponse(
        cameras[page],
        sum(item.match_count for item in responses),
        {state: sum(item.state_counts[state] for item in responses) for state in responses[0].state_counts},
        {kind: sum(item.alert_counts[kind] for item in responses) for kind in responses[0].alert_counts},
        next(filter(None, (item.accounts_problem for item in responses)), None),
        any(item.may_be_outdated for item in responses),
    )


def _merge_series(first: CountSeries, second: CountSeries) -> CountSeries:
    if first == second:
        return first

    def rank_interval(series: CountSeries, index: int) -> tuple[float, bool, int]:
        value = series.values[index]
        return (value or 0) if series.kind != "zone" else 0, value is not None, series.observed_s[index]

    sources = [
        (index, second if rank_interval(second, index) > rank_interval(first, index) else first)
        for index in range(len(first.values))
    ]
    has_flags = bool(first.flags or second.flags)
    return structs.replace(
        first,
        observed_s=[item.observed_s[index] for index, item in sources],
        values=[item.values[index] for index, item in sources],
        max_values=first.max_values
        and [item.max_values[index] if item.max_values else None for index, item in sources],
        mean_dwell_s=[item.mean_dwell_s[index] for index, item in sources if item.mean_dwell_s],
        flagged_s=[item.flagged_s[index] if item.flagged_s else 0 for index, item in sources] if has_flags else [],
        flags=[item.flags[index] if item.flags else "" for index, item in sources] if has_flags else [],
    )
