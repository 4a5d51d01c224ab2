import resource
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from dpsplit.device.source import memory
from tests.support.command import COMMAND, wait_for_text
from tests.support.video import write_test_pattern


def read_status(process_id, name):
    return Path(f"/proc/{process_id}/status").read_text().split(f"{name}:")[1].split()[0]


def can_lock_memory():
    has_capability = (
        int(read_status("self", "CapEff"), 16) >> 14 & 1 and "4294967295" in Path("/proc/self/uid_map").read_text()
    )
    return has_capability or resource.getrlimit(resource.RLIMIT_MEMLOCK)[1] == resource.RLIM_INFINITY


def test_unit_keeps_frames_off_the_disk_without_the_memory_controller(pytestconfig):
    lines = (pytestconfig.rootpath / "deploy/dpsplit-device.service").read_text().splitlines()
    assert {"CoredumpFilter=0", "OOMPolicy=continue", "LimitMEMLOCK=infinity"} <= set(lines)


@pytest.mark.skipif(not can_lock_memory(), reason="needs CAP_IPC_LOCK or an unlimited RLIMIT_MEMLOCK")
def test_camera_process_locks_all_its_memory(tmp_path):
    path, output_path = write_test_pattern(tmp_path / "street.mp4", duration_s=120), tmp_path / "results.jsonl"
    with subprocess.Popen([*COMMAND, "detect", path, "--output", output_path]) as process:
        try:
            wait_for_text(output_path, "frame_index")
            assert int(read_status(process.pid, "VmLck")) > 0.9 * int(read_status(process.pid, "VmSize"))
        finally:
            process.terminate()


def test_process_allocates_beyond_a_finite_limit():
    code = "from dpsplit.device.source.memory import lock_memory; lock_memory(); bytearray(2**28)"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize(("swap_line", "has_warning"), [("", False), ("/dev/zram0", False), ("/swapfile", True)])
def test_process_that_cannot_lock_warns_only_of_swap_on_a_disk(tmp_path, monkeypatch, caplog, swap_line, has_warning):
    (path := tmp_path / "swaps").write_text(f"Filename Type Size Used Priority\n{swap_line}")
    monkeypatch.setattr(memory, "SWAPS_PATH", path)
    monkeypatch.setattr(memory, "lock_memory", mock.Mock(return_value=False))
    memory.protect_frames()
    assert ("can reach swap" in caplog.text) == has_warning
