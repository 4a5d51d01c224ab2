"""What a camera's process and its link process tell each other, beside `transitions.DeliverResult`."""

from typing import Any

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from dpsplit.common.errors import DpsplitError
from dpsplit.detector.model import Model
from dpsplit.device.source.slot_plan import Slot
from dpsplit.device.transitions import DeliverResult
from dpsplit.privacy.emission import EmittedObjects
from dpsplit.privacy.update_mechanism import UpdateMechanism


class PlanSlots(Struct, frozen=True):
    """Append slots to a live source's schedule. A connection's first ones have its rounded anchor as `offset_s`."""

    slots: tuple[Slot, ...]
    offset_s: float | None = None  # from a slot's time to its capture; only a schedule without slots takes it


class StartFile(Struct, frozen=True):
    """Start a file's slots, at most one per `period_s`. The first one follows `RequestFrames` after `lead_s`."""

    period_s: float
    lead_s: float


class StartCalls(Struct, frozen=True):
    """Start the slots of the Python interface. `captured_at_s` is the rounded anchor."""

    captured_at_s: float
    lead_s: float  # from a call to the time at which the link reads its cells


class SlotTiming(Struct, frozen=True):
    """The schedule that would suit a live source or a caller. It depends on pixels."""

    captured_at_s: float  # the earliest capture of a frame at `slot_time_s`, or the time of a call
    slot_time_s: float = 0.0  # on the plan's time axis
    wait_s: float = 0.0  # from the capture to the time at which the link reads the cells
    max_wait_s: float = 0.0  # with a longer one, replies would be late


class FrameDetected(Struct, frozen=True):
    """All that the link gets from a frame. Its content and its time of arrival reach the mechanism and nothing else."""

    frame_index: int
    slot_number: int | None  # None stands for the next slot
    timestamp_s: float | None  # None stands for that of its slot
    model_digest: bytes
    objects: EmittedObjects | None  # None for a repeated frame
    timing: SlotTiming | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        """Use built-in types only. With cold caches, pickling the arrays and the classes takes twice as long."""
        objects = self.objects
        fields = None
        if objects is not None:
            fields = objects.status, objects.states.tobytes(), objects.class_indexes.tobytes(), objects.is_slow
        timing = self.timing and structs.astuple(self.timing)
        return _restore_frame, (self.frame_index, self.slot_number, self.timestamp_s, self.model_digest, fields, timing)


def _restore_frame(
    frame_index: int, slot_number: int | None, timestamp_s: float | None, model_digest: bytes, fields: Any, timing: Any
) -> FrameDetected:
    objects = None
    if fields:
        status, states, class_indexes, is_slow = fields
        objects = EmittedObjects(
            status, np.frombuffer(states).reshape(-1, 4), np.frombuffer(class_indexes, np.intp), is_slow
        )
    return FrameDetected(frame_index, slot_number, timestamp_s, model_digest, objects, timing and SlotTiming(*timing))


class SlotStarted(Struct, frozen=True):
    """Precedes the slot's `DeliverResult`."""

    outcome: DeliverResult  # applies if the frame's deadline comes first
    captured_at_s: float
    model_digest: bytes
    frame_index: int | None  # of the frame that was there for the slot
    is_missed: bool  # the slot has a release, which holds no frame's cells
    read_at_s: float  # when the link was due to read the cells
    time_s: float = 0.0  # of the slot, on its schedule's time axis


class RequestFrames(Struct, frozen=True):
    """Detect this many frames of a file, and one more after each `SlotStarted`."""

    frame_count: int


class SlotsPaused(Struct, frozen=True):
    """The Python interface has no further slot until `StartCalls`."""


class CloseCamera(Struct, frozen=True):
    """End the run."""


class CameraClosed(Struct, frozen=True):
    """The link's last message to a camera."""

    error: DpsplitError | None


class RenewGrant(Struct, frozen=True):
    """Answer with `GrantRenewed` once an accountant has replied."""


class GrantRenewed(Struct, frozen=True):
    pass


class ModelChecked(Struct, frozen=True):
    digest: bytes
    error: DpsplitError | None


class UpdateComputed(Struct, frozen=True):
    due_at_s: float  # of the request
    clipped_update: NDArray[np.int64]


class LinkOnline(Struct, frozen=True):
    error: DpsplitError | None  # the accountant's refusal, or the failure of the feed service


class CheckModel(Struct, frozen=True):
    model: Model


class LoadCheckedModel(Struct, frozen=True):
    first_slot_number: int = 0


class RestoreModel(Struct, frozen=True):
    """Undo `LoadCheckedModel`, since the link has not changed to that model."""


class CollectTrainingFrames(Struct, frozen=True):
    times_s: tuple[float, ...]  # the earliest time of each frame


class ComputeUpdate(Struct, frozen=True):
    """Answer at `due_at_s`, and not when the computation ends."""

    model: Model
    mechanism: UpdateMechanism
    due_at_s: float


class DiscardTrainingFrames(Struct, frozen=True):
    pass
