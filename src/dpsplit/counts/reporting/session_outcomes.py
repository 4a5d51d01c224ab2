"""Each stream's timeliness and network, from its device's counters and its noised cells. No I/O."""

import numpy as np
from numpy.typing import NDArray

from dpsplit.counts.reporting.outcome_window import OutcomeWindow
from dpsplit.counts.tracking.scene_states import COVERED, MOVED, SLOW_BOARD
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.protocol.feed_messages import NetworkName
from dpsplit.protocol.messages import CameraDescription
from dpsplit.protocol.timeliness import (
    MIN_CAMERA_ON_TIME_FRACTION,
    OUTCOME_MODULUS,
    Outcome,
    Timeliness,
)

# Per session and update: 5 s at 60 frames/s. It limits the weight of one device's statement in its district.
_MAX_FRAME_COUNT = 300
# The head needs three cells of a slow board, and the lowest level drops one in five.
_MIN_NETWORK_FRAME_COUNT = 6 * STATUS_INTERVAL
_MAX_DECOY_WEIGHT = 1.5  # of one decoy in the estimate of missed slots
_MAX_NETWORK_MISSED_FRACTION = 0.25  # a missed slot carries no such cell
_NETWORK_NAMES: tuple[NetworkName | None, ...] = (None, "large", "small")
_LARGE_INDEX = _NETWORK_NAMES.index("large")
_SMALL_INDEX = _NETWORK_NAMES.index("small")


class SessionOutcomes:
    """Arrays are by session. A recording has no deadline, so it has no outcomes."""

    def __init__(self, session_count: int) -> None:
        self._window = OutcomeWindow(session_count, min_on_time_fraction=MIN_CAMERA_ON_TIME_FRACTION)
        self._stated_counts = np.zeros((session_count, len(Outcome)), np.uint16)
        self._on_time_fractions = np.zeros(session_count)  # of the latest stated outcomes
        self._frame_counts = np.zeros(session_count)  # since the start, or since many slots were last missed
        self._round_trips_ms = np.zeros(session_count, np.uint16)
        self._network_indexes = np.zeros(session_count, np.int8)
        self._is_live = np.zeros(session_count, np.bool_)
        self._is_network_large = np.zeros(session_count, np.bool_)  # by the device's configuration

    def start_stream(self, session_id: int, camera: CameraDescription) -> None:
        self._window.clear_row(session_id)
        self._stated_counts[session_id] = 0
        self._on_time_fractions[session_id] = 0
        self._frame_counts[session_id] = 0
        self._round_trips_ms[session_id] = 0
        self._network_indexes[session_id] = 0
        self._is_live[session_id] = not camera.is_recorded
        self._is_network_large[session_id] = camera.is_network_large

    def update_streams(
        self, session_ids: NDArray[np.intp], records: NDArray[np.void], totals: NDArray[np.void], now_s: float
    ) -> NDArray[np.float64]:
        """Take what is new in the session table's `records` and the streams' `totals`, and return its sum by outcome.

        `session_ids` must list every stream. Call this about once a second.
        """
        counts = self._take_stated_counts(session_ids, records["outcome_counts"][session_ids])
        frame_counts = counts.sum(axis=1)
        fractions = self._on_time_fractions[session_ids]
        np.divide(counts[:, Outcome.ON_TIME], frame_counts, out=fractions, where=frame_counts > 0)
        self._on_time_fractions[session_ids] = fractions
        missed_counts = totals["missed_slot_count"][session_ids]
        totals["missed_slot_count"][session_ids] = 0
        # A slot without its frame is on time for the link as often as any other.
        counts[:, Outcome.ON_TIME] -= missed_counts * fractions
        counts[:, Outcome.BOARD] += missed_counts * fractions
        counts *= self._is_live[session_ids, None]
        self._window.add_counts(session_ids, counts, now_s)
        self._round_trips_ms[session_ids] = records["round_trip_ms"][session_ids]
        self._frame_counts[session_ids] += frame_counts
        self._frame_counts[
            session_ids[missed_counts > _MAX_DECOY_WEIGHT + _MAX_NETWORK_MISSED_FRACTION * frame_counts]
        ] = 0
        self._update_networks(session_ids, totals["state"][session_ids])
        return counts.sum(axis=0)

    def list_timeliness(self, session_ids: NDArray[np.intp]) -> list[Timeliness | None]:
        return self._window.summarize_rows(session_ids, self._round_trips_ms[session_ids].tolist())

    def list_networks(self, session_ids: NDArray[np.intp]) -> list[NetworkName | None]:
        return [_NETWORK_NAMES[index] for index in self._network_indexes[session_ids].tolist()]

    def count_small_networks(self, session_ids: NDArray[np.intp]) -> int:
        return int(np.count_nonzero(self._network_indexes[session_ids] == _SMALL_INDEX))

    def _take_stated_counts(self, session_ids: NDArray[np.intp], stated: NDArray[np.uint16]) -> NDArray[np.float64]:
        """Return the increase of each counter. A reordered request has an older value, and gives no increase."""
        increases = stated - self._stated_counts[session_ids]
        increases *= increases < OUTCOME_MODULUS // 2
        self._stated_counts[session_ids] += increases
        scales = _MAX_FRAME_COUNT / increases.sum(axis=1, keepdims=True).clip(min=_MAX_FRAME_COUNT)
        counts: NDArray[np.float64] = increases * scales
        return counts

    def _update_networks(self, session_ids: NDArray[np.intp], states: NDArray[np.int64]) -> None:
        """The states `covered` and `moved` hide that of a slow board."""
        is_forced = self._is_network_large[session_ids]
        indexes = _LARGE_INDEX * (is_forced | (self._frame_counts[session_ids] >= _MIN_NETWORK_FRAME_COUNT))
        indexes[(states == SLOW_BOARD) & ~is_forced] = _SMALL_INDEX
        is_visible = (states != COVERED) & (states != MOVED)
        self._network_indexes[session_ids[is_visible]] = indexes[is_visible]
