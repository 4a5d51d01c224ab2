"""Moves the round and version numbers of a restored store past any that were ever used."""

import math
from collections.abc import Mapping, Sequence

from dpsplit.accountant.ledger import Account
from dpsplit.administration.recovery.logged_changes import CLOCK_MARGIN_S
from dpsplit.configuration.rounds import RoundSettings
from dpsplit.protocol.codec import encode_message
from dpsplit.rounds.coordinator.planning import MIN_UPDATE_COST, estimate_remaining_uploads
from dpsplit.rounds.coordinator.round_log import RoundLog
from dpsplit.store.interface import MIN_VERSION_KEY, Store
from dpsplit.store.records import RESTORE_KEY, RestoreMarker, read_latest_entry, read_restore_marker

# Rounds are at least 5 s apart, so no number that a store issues after a restore catches up with the clock's.
_NUMBERS_PER_S = 1
_NUMBER_EPOCH_S = 1_735_689_600  # 2025-01-01, before any deployment; versions then fit in 32 bits until 2161


def count_rounds(duration_s: float, interval_s: float) -> int:
    """Return the most rounds that are open during `duration_s`. Each closes at its own multiple of `interval_s`."""
    return math.ceil(duration_s / interval_s) + 1


def compute_max_planned_cost(settings: RoundSettings, budgets: Sequence[int], finished_round_counts: range) -> int:
    """Return the largest charge that a coordinator plans, if no device's training budget is above `budgets`."""
    invited_fraction = min(1, settings.max_invited_count / max(len(budgets), 1))
    # The number of remaining uploads is least at the first count, or at the last one before the planned end.
    first_count, last_count = finished_round_counts[0], finished_round_counts[-1]
    counts = (first_count, max(first_count, min(last_count, (settings.planned_round_count or 0) - 1)))
    upload_count = min(estimate_remaining_uploads(settings, count, invited_fraction) for count in counts)
    return max(MIN_UPDATE_COST, int(max(budgets, default=0) / upload_count))


def compute_min_number(restore_times_s: Mapping[int, float], now_s: float) -> int:
    """Return a number above every version and round of any earlier store, whichever backup that descends from.

    `restore_times_s` has the time of each known restore by its first version, which covers a clock that was wrong.
    """
    durations_s = {0: now_s - _NUMBER_EPOCH_S}
    for version, time_s in restore_times_s.items():
        # A time in the future is wrong, so that restore can be of any age.
        is_future = time_s > now_s + CLOCK_MARGIN_S
        durations_s[version] = durations_s[0] if is_future else max(0, now_s - time_s) + CLOCK_MARGIN_S
    return max(number + math.ceil(_NUMBERS_PER_S * duration_s) for number, duration_s in durations_s.items())


def advance_number(next_number: int, *, min_number: int, max_lost_count: float) -> int:
    """Return `min_number`, unless a wrong clock or a faulty server had already taken the backup past that."""
    return min_number if next_number <= min_number else next_number + math.ceil(max_lost_count)


async def build_restore_marker(
    store: Store, accounts: Sequence[Account], *, elapsed_s: float, min_number: int
) -> tuple[RestoreMarker, dict[str, bytes]]:
    """Return the marker and its writes. Coordinators then abort the open round, and commit the latest weights again."""
    previous, current = await read_restore_marker(store), await RoundLog(store).read_round()
    latest_version, _ = await read_latest_entry(store)
    round_numbers = [current.record.round_number if current else 0, *(item.last_round_number for item in accounts)]
    min_version, min_round_number = (
        advance_number(number, min_number=min_number, max_lost_count=_NUMBERS_PER_S * elapsed_s)
        for number in (
            max(previous.min_version, latest_version + 1),
            max(previous.min_round_number, max(round_numbers) + 1),
        )
    )
    marker = RestoreMarker(min_version=min_version, min_round_number=min_round_number)
    values = {RESTORE_KEY: marker, MIN_VERSION_KEY: marker.min_version}
    return marker, {key: encode_message(value) for key, value in values.items()}
