from dpsplit.edge.worker_messages import WorkerReport
from dpsplit.edge.worker_state import WorkerState
from dpsplit.protocol.messages import OpenSessionRequest
from tests.support.camera_description import CAMERA


def test_sessions_fill_one_worker_a_little_before_the_next_and_then_all_evenly():
    workers = [WorkerState(None, port) for port in range(3)]
    for worker in workers:
        worker.apply_report(WorkerReport(max_frame_rate=502 * CAMERA.fps))
    session_counts = []
    for index in range(600):
        worker = min(workers, key=lambda worker: worker.rank_load(CAMERA.fps))
        worker.allocate_session_id(f"camera-{index}", OpenSessionRequest(None, "edge-0", CAMERA))
        session_counts.append([len(worker.device_ids) for worker in workers])
    assert [session_counts[count - 1] for count in (100, 150, 600)] == [[100, 0, 0], [100, 50, 0], [200, 200, 200]]
