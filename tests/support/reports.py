"""What an edge's worker hands to its control process, without a worker."""

from types import SimpleNamespace

import numpy as np

from dpsplit.counts.reporting.exchange import OCCUPANCY_DTYPE, STREAM_SUMMARY_DTYPE, Crossing, Summaries
from dpsplit.counts.tracking.scene_states import SCENE_STATES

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


def build_summary(time_s, *, occupancies=(), view_state="clear", **fields):
    """The second that begins at `time_s`, with 10 observed frames."""
    defaults = {
        "time_s": time_s + 0.99,
        "duration_s": 0.99,
        "frame_count": 10,
        "minute": int(time_s // 60),
        "observed_seconds": 1 << int(time_s % 60),
        "observed_frame_count": 10,
        "occupancy_count": len(occupancies),
        "state": SCENE_STATES.index(view_state),
    }
    fields = _STREAM | defaults | fields
    device_id = fields.pop("device_id")
    rows = np.zeros(1, STREAM_SUMMARY_DTYPE)
    for name, value in fields.items():
        rows[name] = value
    return Summaries([device_id], bytearray(rows.data), bytearray(np.array([*occupancies], OCCUPANCY_DTYPE).data))


def list_summaries(summaries):
    """Return an object with the fields of each row, and with its `view_state`."""
    rows = [dict(zip(STREAM_SUMMARY_DTYPE.names, values, strict=True)) for values in summaries.rows.tolist()]
    return [SimpleNamespace(**row, view_state=SCENE_STATES[row["state"]]) for row in rows]
