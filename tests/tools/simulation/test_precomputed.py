import numpy as np
import pytest

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.tools.simulation.device_memory import _open_unshared_file
from dpsplit.tools.simulation.fleet import Fleet
from dpsplit.tools.simulation.frame_bank import CameraKind, build_frame_bank
from dpsplit.tools.simulation.host import _choose_full_device_niceness
from dpsplit.tools.simulation.precomputed import DRAW_COUNT, observe_clip
from dpsplit.tools.simulation.scenario import Scenario


def test_precomputed_devices_share_processes_and_a_fault_selects_its_fraction_of_both_kinds():
    fault = {"at_s": 1, "action": "kill", "role": "device", "district": 0, "fraction": 0.3}
    settings = {"device_count": 4000, "precomputed_fraction": 0.975}
    scenario = Scenario.model_validate({"seed": 1, "duration_s": 9, "fleet": settings, "faults": [fault]})
    fleet = Fleet(scenario)
    assert sorted(device.index for process in fleet.processes for device in process.devices) == list(range(4000))
    assert [len(plan.devices) for plan in fleet.processes if not all(d.is_precomputed for d in plan.devices)] == [
        1
    ] * 100
    assert len(fleet.processes) - 100 <= 3900 / 100 + 3
    assert len({device.phase_s for process in fleet.processes for device in process.devices}) == 4000
    targets = [device for process in fleet.get_targets(0) for device in process.devices]
    assert len(targets) == pytest.approx(600, rel=0.1)
    assert sum(not device.is_precomputed for device in targets) == pytest.approx(15, abs=4)


@pytest.mark.parametrize(("round_interval_s", "process_count"), [(600, 1), (15, 20)])
def test_short_rounds_spread_precomputed_devices_over_more_processes(round_interval_s, process_count):
    table = {
        "cluster": {"round_interval_s": round_interval_s},
        "fleet": {"device_count": 300, "precomputed_fraction": 1},
    }
    assert len(Fleet(Scenario.model_validate({"seed": 1, "duration_s": 9} | table)).processes) == process_count


@pytest.mark.parametrize(
    ("action", "times_s", "process_count"),
    [("kill", (1, 1, 1), 4), ("delay_link", (1, 2, 3), 4), ("delay_link", (1, 1, 1), 8)],
)
def test_links_that_are_late_together_spread_their_devices_over_more_processes(action, times_s, process_count):
    options = {"action": action, "role": "edge"} | ({"delay_ms": 50} if action == "delay_link" else {})
    faults = [{"at_s": time_s, "index": index} | options for index, time_s in enumerate(times_s)]
    table = {"cluster": {"edge_count": 4}, "fleet": {"device_count": 1600, "precomputed_fraction": 1}, "faults": faults}
    processes = Fleet(Scenario.model_validate({"seed": 1, "duration_s": 9} | table)).processes
    assert len(processes) == process_count
    assert all(len({device.district for device in process.devices}) == 4 for process in processes)


@pytest.mark.parametrize(
    ("device_count", "precomputed_fraction", "fps", "has_lower_priority"),
    [(1100, 0.975, 15, True), (15_000, 0.999, 15, False), (240, 0.9, 1, False), (100, 0, 15, False)],
)
def test_full_devices_yield_only_to_a_few_dense_processes(device_count, precomputed_fraction, fps, has_lower_priority):
    settings = {"device_count": device_count, "precomputed_fraction": precomputed_fraction, "fps": fps}
    fleet = Fleet(Scenario.model_validate({"seed": 1, "duration_s": 9, "fleet": settings}))
    assert (_choose_full_device_niceness(fleet.processes) > 0) == has_lower_priority


def test_precomputed_emissions_follow_those_of_a_full_device(tmp_path):
    scene = build_frame_bank([CameraKind()], seed=0, frame_count=150)[0]
    arguments = (load_graphs(), load_packaged_model(), CameraView(fps=15, warp_secret=b"a"))
    draws, detector = observe_clip(CameraDetector(*arguments), scene), CameraDetector(*arguments)
    full_draws = [
        detector.draw_objects(detector.observe_frame(scene.get_frame(index), timestamp_s=index / 15)).states[:, :2]
        for index in range(300)
    ][150:]
    precomputed_draws = [draws[DRAW_COUNT * scene.locate_frame(index)].states[:, :2] for index in range(150, 300)]

    def measure_distance(frame_offset):
        pairs = zip(full_draws, precomputed_draws[frame_offset:], strict=False)
        return np.median([np.linalg.norm(row - full, axis=1).min(initial=256) for full, rows in pairs for row in rows])

    assert measure_distance(0) < measure_distance(20) / 2
    assert sum(map(len, precomputed_draws)) == pytest.approx(sum(map(len, full_draws)), rel=0.2)


def test_simulated_file_has_exactly_its_latest_content_and_leaves_a_shared_model_unchanged(tmp_path):
    path = tmp_path / "file"
    for content in (b"first", b"equal", b"a longer one", b"short", bytes(2**16)):
        with _open_unshared_file(path) as file:
            file.write(content)
        assert path.read_bytes() == content
    (tmp_path / "shared").hardlink_to(path)
    with _open_unshared_file(path) as file:
        file.write(b"1" * 2**16)
    assert (tmp_path / "shared").read_bytes() == bytes(2**16)
