"""A replay states its slots' times, so the duration of a slot's clean work must not move the next slot."""

from types import SimpleNamespace
from unittest import mock

from dpsplit.detector.view import CameraView
from dpsplit.device.frames import Camera
from dpsplit.device.link import slot_runner
from dpsplit.device.link.slot_schedules import CallSlots
from dpsplit.device.link_messages import StartCalls
from dpsplit.device.transitions import DeliverResult
from tests.device.test_release_log import start_dead_zone
from tests.device.test_state_machine import CLEAN_CELLS, FPS
from tests.support.noise import seed_noise

LEAD_S = 0.1  # above the period, so each slot follows the previous one's outcome
SLOT_COUNT = 15


def list_logged_times_s(work_s):
    """Run the Python interface's slots without a session. Building each slot's cells takes `work_s`."""

    def build_cells(sequence, cost):
        world.now_s += work_s
        return CLEAN_CELLS

    def handle_input(event, now_s):
        for action in world.machine.handle_input(event, now_s):
            if isinstance(action, DeliverResult):
                runner._forward_message(action)

    world = start_dead_zone()
    world.advance_clock(1)
    log = world.machine.log
    first_sequence = log.newest_sequence + 1
    schedule = CallSlots(1 / FPS)
    schedule.next_number = world.frame_index
    camera = Camera(view=CameraView(fps=FPS, warp_secret=b"secret"), awaits_results=True)
    port = slot_runner.LinkPort(mock.Mock(), mock.Mock(), mock.Mock(), 0.0015, mock.Mock())
    driver = SimpleNamespace(machine=world.machine, handle_input=handle_input)
    clock = SimpleNamespace(monotonic=lambda: world.now_s, time=lambda: world.now_s)
    with mock.patch.multiple(slot_runner, Driver=lambda *_, **__: driver, time=clock), seed_noise("offline"):
        runner = slot_runner.SlotRunner(None, camera, None, schedule, port, home_edge="edge", call_at=mock.Mock())
        runner._get_cells = build_cells
        runner.handle_message(StartCalls(world.now_s, LEAD_S))
        for _ in range(SLOT_COUNT):
            world.now_s = schedule.read_at_s
            runner._start_slot(world.now_s)
    assert log.newest_sequence == first_sequence + SLOT_COUNT - 1
    return log._records[["time_s", "timestamp_ms"]][first_sequence : log.newest_sequence + 1].tolist()


def test_clean_work_moves_no_slot_without_a_session():
    assert list_logged_times_s(0.0001) == list_logged_times_s(0.0009)
