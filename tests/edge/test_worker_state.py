import pytest

from dpsplit.edge.move_planner import Placement
from dpsplit.edge.worker_messages import WorkerReport
from dpsplit.edge.worker_state import WorkerState
from dpsplit.protocol.datagrams import MAX_SESSION_COUNT
from dpsplit.protocol.messages import OpenSessionRequest
from tests.support.camera_description import CAMERA


@pytest.mark.parametrize(
    ("is_standby", "active_count", "expected_counts"),
    [
        (False, 1, [[100, 0, 0], [100, 100, 50], [200, 200, 200]]),
        (False, 0, [[60, 40, 0], [84, 83, 83], [200, 200, 200]]),
        (True, 0, [[100, 0, 0], [180, 70, 0], [200, 200, 200]]),
    ],
)
def test_sessions_fill_few_workers_first(is_standby, active_count, expected_counts):
    rank_load = WorkerState.rank_standby_load if is_standby else WorkerState.rank_load
    workers = [WorkerState(None, port) for port in range(3)]
    for worker in workers:
        worker.apply_report(WorkerReport(max_frame_rate=301 * CAMERA.fps, active_session_count=active_count))
    session_counts = []
    for index in range(600):
        worker = min(workers, key=lambda worker: rank_load(worker, CAMERA.fps))
        worker.allocate_session_id(f"camera-{index}", OpenSessionRequest(None, "edge-0", CAMERA, is_standby=is_standby))
        session_counts.append([len(worker.device_ids) for worker in workers])
    assert [session_counts[count - 1] for count in (100, 250, 600)] == expected_counts


def test_promotion_of_a_standby_is_its_arrival():
    """An earlier request to return would meet a device that still refuses its home edge."""
    worker = WorkerState(None, 0)
    worker.standby_session_ids = {0, 1}
    worker.placements = {index: Placement(15, "home", arrived_at_s=-100) for index in range(3)}
    worker.apply_report(WorkerReport(promoted_session_ids=[1, 2, 7]))
    assert worker.standby_session_ids == {0}
    assert [placement.arrived_at_s > 0 for placement in worker.placements.values()] == [False, True, False]


def test_slow_cameras_fill_no_worker_to_its_limit_of_sessions():
    workers = [WorkerState(None, port) for port in range(2)]
    for worker in workers:
        worker.apply_report(WorkerReport(max_frame_rate=1e9, spare_frame_rate=1e8))
    request = OpenSessionRequest(None, "edge-0", CAMERA, is_standby=True)
    for index in range(2 * MAX_SESSION_COUNT - 2):
        min(workers, key=lambda worker: worker.rank_standby_load(1)).allocate_session_id(f"camera-{index}", request)
    assert not any(worker.is_full or worker.spare_frame_rate for worker in workers)


def test_only_primary_sessions_can_be_asked_to_move():
    worker = WorkerState(None, 0)
    for is_standby in (False, True, True, False):
        worker.allocate_session_id("camera", OpenSessionRequest(None, "edge-0", CAMERA, is_standby=is_standby))
    worker.apply_report(WorkerReport(promoted_session_ids=[2]))
    worker.release_session_id(3)
    assert worker.primary_placements.keys() == {0, 2}
