"""The devices that did not upload when they were last invited. They keep the most budget, so must not rank by it."""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

_MAX_BACKOFF_EXPONENT = 7


class Absence(NamedTuple):
    """The device gets another invitation once `retry_round_count` rounds have finished, or if a round lacks others."""

    retry_round_count: int
    miss_count: int


def update_absences(
    absences: Mapping[str, Absence],
    *,
    invited_ids: Iterable[str],
    uploaded_ids: Collection[str],
    finished_round_count: int,
) -> dict[str, Absence]:
    """Return `absences` after a round. The delay of a device's next invitation doubles with each consecutive miss."""
    result = dict(absences)
    for device_id in invited_ids:
        miss_count = result.pop(device_id, Absence(0, 0)).miss_count
        if device_id not in uploaded_ids:
            delay_round_count = 2 ** min(miss_count, _MAX_BACKOFF_EXPONENT) - 1
            result[device_id] = Absence(finished_round_count + delay_round_count, miss_count + 1)
    return result
