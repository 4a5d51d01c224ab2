"""Moves a report by whole seconds, after its edge has learnt that its clock was wrong. No I/O."""

import numpy as np

from dpsplit.protocol import count_messages
from dpsplit.protocol.count_messages import (
    FIRST_FLAG_END_SERIES,
    KIND_MASK,
    OBSERVATION_SERIES,
    SECONDS_KIND,
    ZONE_KIND,
    CountReport,
)


def shift_report(report: CountReport, shift_s: int) -> CountReport:
    """Each stream splits at the start of a minute. Frames and occupancy stay with its last observed second."""
    minute_count, second_count = divmod(shift_s, 60)
    streams, crossings = report.streams.repeat(2), report.crossings.copy()
    streams["minute"] = (streams["minute"].astype(np.int64) + minute_count + np.arange(len(streams)) % 2).clip(
        0, 2**31 - 1
    )
    is_later = crossings["time_ms"].clip(0, 59_999) + 1000 * second_count >= 60_000
    crossings["stream_index"] = 2 * crossings["stream_index"] + is_later
    crossings["time_ms"] += 1000 * second_count - 60_000 * is_later
    rows = [(index, series, 1, 0) for index, series in crossings[["stream_index", "series"]].tolist()]
    observations = report.records[report.records["series"] == OBSERVATION_SERIES][["stream_index", "peak"]].tolist()
    later_indexes = {index for index, seconds in observations if seconds << second_count >> 60}
    for index, series, total, peak in report.records.tolist():
        frame_index, kind = 2 * index + (index in later_indexes), series & KIND_MASK
        if kind == ZONE_KIND:
            rows.append((frame_index, series, total, peak))
        elif kind == SECONDS_KIND and series >= FIRST_FLAG_END_SERIES:
            offset, second = divmod((series - FIRST_FLAG_END_SERIES) // 4 + second_count, 60)
            rows.append((2 * index + offset, count_messages.get_flag_end_series(second), total, 0))
        elif kind == SECONDS_KIND and series != count_messages.get_flag_series("clock_step"):
            later_seconds, seconds = divmod(peak << second_count, 2**60)
            for part_index, bits in (2 * index, seconds), (2 * index + 1, later_seconds):
                if bits:
                    rows.append((part_index, series, total * (part_index == frame_index), bits))
    records = np.array(rows, count_messages.REPORTED_RECORD_DTYPE)
    indexes, records["stream_index"] = np.unique(records["stream_index"], return_inverse=True)
    crossings["stream_index"] = indexes.searchsorted(crossings["stream_index"])
    cameras = [report.cameras[index // 2] for index in indexes.tolist()]
    return CountReport(cameras, report.class_sets, streams.take(indexes), records, crossings)
