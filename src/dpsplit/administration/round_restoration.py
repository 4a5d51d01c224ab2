"""Moves the round and version numbers of a restored store past any that were used after its backup."""

import math
from collections.abc import Sequence

from dpsplit.accountant.ledger import Account
from dpsplit.configuration.rounds import RoundSettings
from dpsplit.coordinator.planning import MIN_UPDATE_COST, estimate_remaining_uploads
from dpsplit.coordinator.round_log import RoundLog
from dpsplit.protocol.codec import encode_message
from dpsplit.store.interface import MIN_VERSION_KEY, Store
from dpsplit.store.records import RESTORE_KEY, RestoreMarker, read_latest_entry, read_restore_marker

# Rounds are at least 5 s apart. A jump grows faster than that, so a second restore, of any backup, passes the first.
_NUMBERS_PER_S = 1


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


async def build_restore_marker(
    store: Store, accounts: Sequence[Account], *, elapsed_s: float
) -> tuple[RestoreMarker, dict[str, bytes]]:
    """Return the marker and its writes. Coordinators then abort the open round, and commit the latest weights again."""
    previous, current = await read_restore_marker(store), await RoundLog(store).read_round()
    latest_version, _ = await read_latest_entry(store)
    round_numbers = [current.record.round_number if current else 0, *(item.last_round_number for item in accounts)]
    skipped_count = math.ceil(_NUMBERS_PER_S * elapsed_s)
    marker = RestoreMarker(
        min_version=max(previous.min_version, latest_version + 1) + skipped_count,
        min_round_number=max(previous.min_round_number, max(round_numbers) + 1) + skipped_count,
    )
    values = {RESTORE_KEY: marker, MIN_VERSION_KEY: marker.min_version}
    return marker, {key: encode_message(value) for key, value in values.items()}
