"""What an edge's worker hands to its control process, without a worker."""

from dpsplit.counts.reporting.exchange import Crossing, Occupancy, StreamSummary

_STREAM = {
    "device_id": "camera",
    "incarnation": 1,
    "session_epoch": 1,
    "stream_id": 1,
    "model_version": 1,
    "layout_id": 1,
    "minute": 0,
}


def build_crossing(sequence, **fields):
    """A forward crossing of the first line by the first class, whose track began 10 releases earlier."""
    defaults = {"first_sequence": max(0, sequence - 10), "time_s": 0, "track_id": sequence}
    defaults |= {"line_index": 0, "class_index": 0, "direction_index": 0}
    return Crossing(sequence=sequence, **_STREAM | defaults | fields)


def build_summary(time_s, *, occupancies=(), **fields):
    """The second that begins at `time_s`, with 10 observed frames."""
    defaults = {
        "time_s": time_s + 0.99,
        "duration_s": 0.99,
        "frame_count": 10,
        "minute": int(time_s // 60),
        "observed_seconds": 1 << int(time_s % 60),
        "observed_frame_count": 10,
        "occupancies": [Occupancy(*values) for values in occupancies],
        "view_state": "clear",
    }
    return StreamSummary(**_STREAM | defaults | fields)
