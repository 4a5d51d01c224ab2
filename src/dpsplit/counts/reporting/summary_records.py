"""The records of counts that follow from streams' summaries. No I/O."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting.exchange import Summaries
from dpsplit.counts.tracking.scene_states import CLEAR, COVERED, SCENE_STATES
from dpsplit.protocol.count_messages import (
    FLAGS,
    MOVE_SERIES,
    OBSERVATION_SERIES,
    get_flag_end_series,
    get_flag_series,
    get_zone_series,
)

ClockFlags = Callable[[float], Sequence[str]]  # returns those of the second that ends at a wall time

_STATE_SERIES = np.array([get_flag_series(state) if state in FLAGS else 0 for state in SCENE_STATES])


def build_records(summaries: Summaries, list_clock_flags: ClockFlags) -> NDArray[np.int64]:
    """Return four rows: each record's index of a summary, series, total and peak. A flag's total is left at 0.

    A covered or moved camera's time is missing. In the other states it counts, and its time is flagged.
    """
    rows = summaries.rows
    tables = []

    def add_records(is_selected: NDArray[np.bool_], series: Any, totals: Any, peaks: Any) -> None:
        """Each of the last three is an integer, or has one for each summary."""
        indexes = is_selected.nonzero()[0]
        if len(indexes):
            fields = (np.broadcast_to(values, len(rows))[indexes] for values in (series, totals, peaks))
            tables.append(np.stack([indexes, *fields]))

    end_times_s = rows["time_s"] - 60 * rows["minute"]
    first_seconds = (end_times_s - rows["duration_s"]).clip(0, 59).astype(np.int64)
    last_seconds = end_times_s.clip(0, 59).astype(np.int64)
    observed_seconds = rows["observed_seconds"]
    is_observed = observed_seconds != 0
    flagged_seconds = np.where(is_observed, observed_seconds, (2 << last_seconds) - (1 << first_seconds))
    add_records(rows["starts_move"], MOVE_SERIES, 0, 1 << last_seconds)
    add_records(rows["ended_flag_bits"] != 0, get_flag_end_series(last_seconds), rows["ended_flag_bits"], 0)
    add_records(rows["state"] != CLEAR, _STATE_SERIES[rows["state"]], 0, flagged_seconds)
    add_records(rows["is_move_pending"] & is_observed, get_flag_series("moved"), 0, observed_seconds)
    add_records(rows["follows_gap"] & (rows["frame_count"] != 0), get_flag_series("low_frame_rate"), 0, flagged_seconds)
    add_records(rows["is_takeover"] & is_observed, get_flag_series("takeover"), 0, observed_seconds)
    for time_s in np.unique(rows["time_s"]).tolist():
        for flag in list_clock_flags(time_s):
            add_records((rows["time_s"] == time_s) & is_observed, get_flag_series(flag), 0, observed_seconds)
    is_counted = is_observed & (rows["state"] != COVERED)
    add_records(is_counted, OBSERVATION_SERIES, rows["observed_frame_count"], observed_seconds)
    occupancies = summaries.occupancies
    owners = np.arange(len(rows)).repeat(rows["occupancy_count"])
    series = get_zone_series(occupancies["zone_index"], occupancies["class_index"])
    zone_records = np.stack([owners, series, occupancies["total_count"], occupancies["max_count"]])
    return np.concatenate([*tables, zone_records.compress(is_counted[owners], axis=1)], axis=1)
