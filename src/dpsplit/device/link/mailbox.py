"""The clean values in the link: detected frames that wait for their slots. Only the mechanism reads the result."""

import math

import numpy as np

from dpsplit.device.link.slot_schedules import DueSlot, SlotSchedule
from dpsplit.device.link_messages import FrameDetected, SlotTiming
from dpsplit.device.transitions import ModelLoaded
from dpsplit.privacy.emission import encode_objects
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.release import NO_CELL, CleanCells
from dpsplit.privacy.spending import SpendingLimits, TokenBucket

_MAX_FRAME_COUNT = 512
_EMPTY_CELLS = np.full(MAX_CELL_COUNT, NO_CELL, np.int32)


def can_carry_request(sequence: int) -> bool:
    """In the other releases, the status cells are for the edge."""
    return sequence % (STATUS_INTERVAL // 2) != 0


class FrameMailbox:
    """Each frame is taken at most once. With `is_recording`, the frames have no counts that a miss would flag."""

    def __init__(self, schedule: SlotSchedule, limits: SpendingLimits, *, is_recording: bool) -> None:
        self._schedule = schedule
        self._is_recording = is_recording
        self._frames: dict[int | None, FrameDetected] = {}  # by slot number
        self._timing: SlotTiming | None = None
        self._bucket = TokenBucket(limits)
        self._timestamp_s = -math.inf
        self.frame: FrameDetected | None = None  # of the present slot
        self.is_missed = False  # the present slot has a release, which holds no frame's cells

    def add_frame(self, frame: FrameDetected) -> None:
        """A frame that has missed its slot still states the timing that it needs.

        A call that replaces a waiting one keeps that one's timing, which shows how long the caller had no slot.
        """
        if frame.slot_number is not None or None not in self._frames:
            self._timing = frame.timing
        is_expected = frame.slot_number is None or frame.slot_number >= self._schedule.next_number
        if is_expected and len(self._frames) < _MAX_FRAME_COUNT:
            self._frames[frame.slot_number] = frame

    def select_frame(self, slot: DueSlot) -> None:
        self.frame = self._frames.pop(slot.number, None) or self._frames.pop(None, None)
        self.is_missed = False
        if self.frame is not None:
            timestamp_s = slot.timestamp_s if self.frame.timestamp_s is None else self.frame.timestamp_s
            self._timestamp_s = max(self._timestamp_s, timestamp_s)

    def build_cells(
        self, sequence: int, cost: int, model: ModelLoaded, reserved_indexes: range | None
    ) -> CleanCells | None:
        """Return the clean list of the present slot's release, which starts with the schedule's request."""
        cells = self._encode_frame(sequence, cost, model, reserved_indexes)
        self.is_missed = cells is None
        status = self._schedule.choose_request(self._frames, self._timing) if can_carry_request(sequence) else None
        if status is None:
            return cells
        other_cells = model.layout.missed_cells if cells is None else cells
        return np.array([model.layout.grid.cell_count + status, *other_cells[:-1].tolist()], np.int32)

    def _encode_frame(
        self, sequence: int, cost: int, model: ModelLoaded, reserved_indexes: range | None
    ) -> CleanCells | None:
        """The link's limits count slots. They are applied again here, to the frame's own index and timestamp.

        A damaged file or a caller's timestamps can put other frames into the slots than the schedule has assumed.
        """
        frame = self.frame
        if frame is None or frame.model_digest != model.digest:
            return None
        if reserved_indexes is not None and frame.frame_index not in reserved_indexes:
            return None
        if cost > self._bucket.add_frame(self._timestamp_s):
            return None
        self._bucket.spend_tokens(cost)
        if frame.objects is None:
            return _EMPTY_CELLS if self._is_recording else None
        return encode_objects(frame.objects, layout=model.layout, sequence=sequence)
