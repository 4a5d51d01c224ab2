"""Finds the flags that a camera has not had for FLAG_HOLD_S, so that a service can end their alerts after an outage."""

import collections
import itertools

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting.exchange import Summaries
from dpsplit.counts.tracking.scene_states import SCENE_STATES
from dpsplit.protocol.count_messages import FLAGS, TEMPORARY_FLAGS
from dpsplit.protocol.feed_messages import FLAG_HOLD_S, LIVENESS_INTERVAL_S

# Columns with a row for each of TEMPORARY_FLAGS.
_FLAG_STATES = np.array([[SCENE_STATES.index(flag)] for flag in TEMPORARY_FLAGS])
_FLAG_BITS = np.array([[1 << FLAGS.index(flag)] for flag in TEMPORARY_FLAGS])


class FlagHistory:
    def __init__(self) -> None:
        self._camera_indexes = collections.defaultdict[str, int](itertools.count().__next__)
        self._summary_times_s = np.zeros(0)  # by camera; infinite before its first summary
        # By flag and camera: the latest time at which the camera may have had it. Infinite once its end is reported.
        self._flag_times_s = np.zeros((len(TEMPORARY_FLAGS), 0))

    def mark_ended_flags(self, summaries: Summaries) -> None:
        """Set `ended_flag_bits`, once for each end."""
        rows = summaries.rows
        cameras = np.fromiter(map(self._camera_indexes.__getitem__, summaries.device_ids), np.intp, len(rows))
        if len(self._camera_indexes) > len(self._summary_times_s):
            padding = 0, len(self._camera_indexes)
            self._summary_times_s = np.pad(self._summary_times_s, padding, constant_values=np.inf)
            self._flag_times_s = np.pad(self._flag_times_s, ((0, 0), padding), constant_values=np.inf)
        remaining_indexes = rows["frame_count"].nonzero()[0]
        while len(remaining_indexes):  # each pass takes the next summary of every camera
            _, positions = np.unique(cameras[remaining_indexes], return_index=True)
            indexes = remaining_indexes[positions]
            rows["ended_flag_bits"][indexes] = self._take_ended_flags(
                cameras[indexes], rows["time_s"][indexes], rows["state"][indexes]
            )
            remaining_indexes = np.delete(remaining_indexes, positions)

    def _take_ended_flags(
        self, cameras: NDArray[np.intp], times_s: NDArray[np.float64], states: NDArray[np.int8]
    ) -> NDArray[np.int64]:
        """During a gap between its summaries, a camera may have had any flag at another edge."""
        follows_gap = np.abs(times_s - self._summary_times_s[cameras]) > LIVENESS_INTERVAL_S
        self._summary_times_s[cameras] = times_s
        flag_times_s = np.where(follows_gap | (states == _FLAG_STATES), times_s, self._flag_times_s[:, cameras])
        has_ended = times_s - flag_times_s >= FLAG_HOLD_S
        self._flag_times_s[:, cameras] = np.where(has_ended, np.inf, flag_times_s)
        bits: NDArray[np.int64] = (has_ended * _FLAG_BITS).sum(axis=0)
        return bits
