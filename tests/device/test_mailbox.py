import numpy as np
import pytest

from dpsplit.detector.model import load_packaged_model
from dpsplit.device.link.mailbox import FrameMailbox
from dpsplit.device.link.slot_schedules import DueSlot, LiveSlots
from dpsplit.device.link_messages import FrameDetected, SlotTiming
from dpsplit.device.transitions import ModelLoaded
from dpsplit.privacy.emission import EmittedObjects
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S, compute_limits
from dpsplit.privacy.layout import SLOW_PHASE, STATUS_INTERVAL
from dpsplit.privacy.levels import MAX_CELL_COUNT
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.release import NO_CELL

LIMITS = compute_limits(get_profile("balanced"), fps=15)
LAYOUT = load_packaged_model().spec.layout
MODEL = ModelLoaded(1, bytes(32), LAYOUT)
OBJECTS = EmittedObjects(0, np.array([[20.0, 30, 3, 0]]), np.zeros(1, np.intp))


def build_mailbox(*, is_recording=False):
    return FrameMailbox(LiveSlots(), LIMITS, is_recording=is_recording)


def build_frame(number, **fields):
    defaults = {"slot_number": number, "timestamp_s": number / 15, "model_digest": MODEL.digest, "objects": OBJECTS}
    return FrameDetected(frame_index=number, **defaults | fields)


def take_cells(mailbox, number, *, cost=LIMITS.levels[0], sequence=1, reserved_indexes=None):
    mailbox.select_frame(DueSlot(number, number / 15, 0))
    return mailbox.build_cells(sequence, cost, MODEL, reserved_indexes)


@pytest.mark.parametrize("slot_number", [0, None])
def test_frame_is_taken_once(slot_number):
    (mailbox := build_mailbox()).add_frame(build_frame(0, slot_number=slot_number))
    assert take_cells(mailbox, 0) is not None and not mailbox.is_missed
    assert take_cells(mailbox, 1) is None and mailbox.is_missed


def test_late_frame_takes_no_other_slot():
    mailbox = build_mailbox()
    take_cells(mailbox, 0)
    mailbox.add_frame(build_frame(0))
    assert take_cells(mailbox, 1) is None


def test_frame_of_another_model_is_not_released():
    (mailbox := build_mailbox()).add_frame(build_frame(0, model_digest=b"other"))
    assert take_cells(mailbox, 0) is None


def test_only_reserved_frames_are_released():
    mailbox, is_released = build_mailbox(), []
    for number in range(4):
        mailbox.add_frame(build_frame(number))
        is_released.append(take_cells(mailbox, number, reserved_indexes=range(1, 3)) is not None)
    assert is_released == [False, True, True, False]


@pytest.mark.parametrize("start_s", [0, -100])
def test_bound_holds_in_the_frames_own_timestamps(start_s):
    mailbox, spend = build_mailbox(), 0
    for number in range(180):
        mailbox.add_frame(build_frame(number, timestamp_s=start_s + APPEARANCE_DURATION_S * number / 180))
        spend += LIMITS.cap * (take_cells(mailbox, number, cost=LIMITS.cap) is not None)
    assert 140 * LIMITS.cap < spend <= LIMITS.compute_max_spend(APPEARANCE_DURATION_S)


def test_repeated_frame_is_a_miss_unless_it_has_no_counts():
    for mailbox in (live := build_mailbox(), recording := build_mailbox(is_recording=True)):
        mailbox.add_frame(build_frame(0, objects=None))
    assert take_cells(live, 0) is None
    assert take_cells(recording, 0).tolist() == [NO_CELL] * MAX_CELL_COUNT


@pytest.mark.parametrize(("sequence", "has_request"), [(1, True), (SLOW_PHASE, False), (STATUS_INTERVAL, False)])
def test_missed_slot_carries_the_request_of_a_late_frame(sequence, has_request):
    (mailbox := build_mailbox()).add_frame(build_frame(0, timing=SlotTiming(0, 1, 0.02, 0.05)))
    cells = take_cells(mailbox, 1, sequence=sequence)
    assert (cells is not None) == has_request
    if has_request:
        assert LAYOUT.grid.cell_count <= cells[0] < LAYOUT.cell_count == cells[1] and len(cells) == MAX_CELL_COUNT
