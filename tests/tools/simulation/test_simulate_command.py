"""Whole simulations, through the command that users call. They assert safety and injection, never speed."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import numpy as np
import psutil
import pytest
import tomli_w

from dpsplit.device.frames import Reason
from dpsplit.launcher.roles import SERVER_ROLES
from dpsplit.protocol.datagrams import Kind
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.history import read_run_record
from dpsplit.tools.simulation.history_frames import RecordKind, compute_body_digest, read_records
from dpsplit.tools.simulation.scenario import TRIGGER_EVENTS
from tests.support.command import COMMAND, is_running
from tests.support.open_bugs import OpenBugError, expect_open_bug

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples" / "scenarios"
SMALL_TABLE = {"seed": 1, "duration_s": 600, "fleet": {"device_count": 4, "fps": 1}}


@contextlib.contextmanager
def start_simulation(scenario_path, output_directory, *options):
    command = [*COMMAND, "simulate", scenario_path, "--output-dir", output_directory, "--json"]
    environment = os.environ | {"DPSPLIT_SIMULATION_SECRET": "the secret of this test"}
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([*command, *map(str, options)], env=environment, text=True, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


def read_report(process, expected_status=0):
    stdout, stderr = process.communicate()
    assert stdout, stderr
    report = json.loads(stdout)
    assert (report["violations"], report["crashes"], process.returncode) == ([], [], expected_status)
    return report


def assert_districts_recover(report):
    assert min(district["last_offloaded_s"] for district in report["districts"]) >= report["duration_s"] - 10


def write_scenario(directory, table):
    (directory / "input.toml").write_text(tomli_w.dumps(table))
    return directory / "input.toml"


def find_free_port_range(port_count):
    """Return its first port. The range is below those of `generate_free_ports`, which concurrent tests take."""
    used_ports = {connection.laddr.port for connection in psutil.net_connections() if connection.laddr}
    ranges = [range(start, start + port_count) for start in range(2000, 10_000 - port_count, port_count)]
    return random.choice([ports.start for ports in ranges if used_ports.isdisjoint(ports)])


def wait_for_line(process, text):
    assert any(text in line for line in process.stderr), f"the simulation ended without printing {text!r}"


def wait_for_exit(processes):
    deadline_s = time.monotonic() + 60
    for process in processes:
        while is_running(process.pid):
            assert time.monotonic() < deadline_s, f"{process} outlived the simulation"
            time.sleep(0.05)


@pytest.mark.parametrize("content", [None, b"not a model"], ids=["missing", "malformed"])
def test_invalid_model_is_invalid_input(tmp_path, content):
    if content:
        (tmp_path / "model.safetensors").write_bytes(content)
    path = write_scenario(tmp_path, SMALL_TABLE | {"model": {"path": "model.safetensors"}})
    with start_simulation(path, tmp_path / "output") as process:
        stderr = process.communicate()[1]
    assert process.returncode == 2
    assert "model.safetensors" in stderr
    assert "Traceback" not in stderr


def test_files_of_another_program_are_not_replaced(tmp_path):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs" / "notes.txt").write_text("kept")
    with start_simulation(write_scenario(tmp_path, SMALL_TABLE), tmp_path) as process:
        assert "is not a simulation's" in process.communicate()[1]
    assert process.returncode == 2
    assert (tmp_path / "logs" / "notes.txt").read_text() == "kept"


@pytest.mark.cluster
def test_interrupt_leaves_no_process(tmp_path):
    fault = {"at_s": 0, "action": "pause", "role": "edge", "index": 0}
    with start_simulation(write_scenario(tmp_path, SMALL_TABLE | {"faults": [fault]}), tmp_path / "output") as process:
        wait_for_line(process, "fault begins")
        descendants = psutil.Process(process.pid).children(recursive=True)
        process.send_signal(signal.SIGINT)
        assert "interrupted" in process.communicate()[1]
    assert len(descendants) > 10
    assert not any(descendant.is_running() for descendant in descendants)


@pytest.mark.cluster
def test_promises_hold_when_a_process_dies_at_each_protocol_event(tmp_path):
    """A process's triggers are armed in the order of their events, so that one committed round can fire them all."""
    faults = []
    for role in (Role.ACCOUNTANT, Role.COORDINATOR, Role.AGGREGATION_HELPER, Role.DEVICE):
        target = {"district": 0, "fraction": 0.02} if role is Role.DEVICE else {"index": 0}
        fault = {"action": "kill", "role": role.value, "duration_s": 0.2} | target
        faults += [fault | {"at_s": index / 10, "on_event": name} for index, name in enumerate(TRIGGER_EVENTS[role])]
    table = {"seed": 2, "duration_s": 80, "cluster": {"round_interval_s": 15}, "faults": faults}
    table["fleet"] = {"device_count": 300, "devices_per_process": 5, "precomputed_fraction": 0.9, "fps": 2}
    path = write_scenario(tmp_path, table)
    with start_simulation(path, tmp_path / "output") as process:
        report = read_report(process)
    assert report["uninjected_fault_indexes"] == []
    assert report["versions"]


@pytest.mark.slow
def test_devices_report_no_missing_video_before_time_0(tmp_path):
    """The first round would omit such devices. The delay of time 0 stands for the start of a large fleet."""
    code = (
        "import dpsplit.tools.simulation.host as h; h.START_POLL_INTERVAL_S = 2; import dpsplit.cli.main as m; m.main()"
    )
    path = write_scenario(tmp_path, SMALL_TABLE | {"duration_s": 5, "fleet": {"device_count": 2, "fps": 2}})
    subprocess.run([sys.executable, "-c", code, "simulate", path, "--output-dir", tmp_path / "output"], check=True)
    history_directory = tmp_path / "output" / "history"
    records = np.concatenate([read_records(path) for path in history_directory.glob("device/**/*.frames")])
    records = records[records["time_s"] < read_run_record(history_directory).start_monotonic_s]
    reasons = records[(records["kind"] == RecordKind.REQUEST) & (records["status"] == Kind.IDLE_REASON)]
    assert set(reasons["body_digest"].tolist()) == {compute_body_digest(Reason.STARTING.encode())}


@pytest.mark.cluster
@pytest.mark.parametrize("seed", [0, 1])
def test_promises_hold_under_a_random_fault_schedule(tmp_path, seed):
    with start_simulation(EXAMPLE_DIRECTORY / "replicated.toml", tmp_path, "--random-faults", seed) as process:
        report = read_report(process)
    assert report["faults_injected"] >= 5
    assert report["frames"]["offloaded"] > 0
    assert_districts_recover(report)


@pytest.mark.cluster
@pytest.mark.exclusive
def test_promises_hold_under_random_faults_with_only_full_devices(tmp_path):
    table = tomllib.loads((EXAMPLE_DIRECTORY / "replicated.toml").read_text())
    table["fleet"]["precomputed_fraction"] = 0
    with start_simulation(write_scenario(tmp_path, table), tmp_path / "output", "--random-faults", 0) as process:
        report = read_report(process)
    assert report["precomputed_device_count"] == 0
    assert report["faults_injected"] >= 5
    assert report["versions"] and report["evidence_counts"]["M7"]
    assert_districts_recover(report)


@pytest.mark.slow
@pytest.mark.xfail(reason="bug 607: a simulated device has no link process", raises=OpenBugError)
def test_full_device_has_a_link_process(tmp_path):
    fault = {"at_s": 0, "action": "pause", "role": "edge", "index": 0}
    with start_simulation(write_scenario(tmp_path, SMALL_TABLE | {"faults": [fault]}), tmp_path / "output") as process:
        wait_for_line(process, "fault begins")
        child_counts = []
        for descendant in psutil.Process(process.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if descendant.name().startswith("camera-"):
                    child_counts.append(len(descendant.children()))
        process.send_signal(signal.SIGINT)
        process.communicate()
    assert child_counts
    with expect_open_bug():
        assert any(child_counts)


@pytest.mark.cluster
@pytest.mark.parametrize(("service_count", "partition_count"), [(1, 1), (2, 1), (2, 2)])
def test_counts_outlive_the_disks_of_feed_services(tmp_path, service_count, partition_count):
    faults = [
        {"at_s": at_s, "action": action, "role": "feed", "index": index % service_count, "duration_s": 2}
        for index, (at_s, action) in enumerate([(8, "wipe_disk"), (16, "rollback_disk")])
    ]
    table = {
        "seed": 3,
        "duration_s": 22,
        "cluster": {"edge_count": 1, "feed_service_count": service_count, "feed_partition_count": partition_count},
        "faults": faults,
    }
    table["fleet"] = {"device_count": 12, "fps": 10, "precomputed_fraction": 1, "bus_fraction": 0, "clip_count": 4}
    with start_simulation(write_scenario(tmp_path, table), tmp_path / "run") as process:
        report = read_report(process)
    assert (
        report["faults_injected"] == 2 and report["feed"]["crossing_count"] > 0 and "F2" in report["conditions_checked"]
    )


@pytest.mark.cluster
def test_promises_hold_under_partial_failures(tmp_path):
    with start_simulation(EXAMPLE_DIRECTORY / "partial_failures.toml", tmp_path) as process:
        report = read_report(process)
    assert report["uninjected_fault_indexes"] == []
    lossy_actions = {fault["action"] for fault in report["faults"] if fault["not_offloaded_count"]}
    assert lossy_actions >= {"pause_worker", "drop_datagrams", "drop_requests", "slow_link"}
    assert_districts_recover(report)


@pytest.mark.cluster
def test_host_rejoins_after_a_crash_and_the_first_host_reports_for_all(tmp_path):
    table = {"seed": 3, "duration_s": 30, "cluster": {"store": "etcd", "accountant_count": 2, "round_interval_s": 10}}
    table["fleet"] = {"device_count": 220, "devices_per_process": 10, "fps": 1, "forks_for_training": True}
    table["faults"] = [{"at_s": 1, "action": "partition", "role": "store", "index": "leader", "duration_s": 3}]
    path, first_port = write_scenario(tmp_path, table), find_free_port_range(201)
    options = ["--hosts", "127.0.0.1,localhost", "--ports", f"{first_port}-{first_port + 200}", "--host-index"]
    with start_simulation(path, tmp_path / "first", *options, 0) as first:
        with start_simulation(path, tmp_path / "second", *options, 1) as second:
            wait_for_line(second, "fault ends")
            descendants = psutil.Process(second.pid).children(recursive=True)
        wait_for_exit(descendants)
        with start_simulation(path, tmp_path / "second", *options, 1) as second:
            wait_for_line(second, "rejoining")
            report = read_report(first)
            assert second.wait() == 0
    assert report["device_process_count"] == 22
    assert sum(district["device_count"] for district in report["districts"]) == 220
    assert report["faults_injected"] > 1
    assert report["frames"]["offloaded"] > 0


@pytest.mark.cluster
def test_failure_of_another_host_reaches_the_first_host_s_log(tmp_path):
    path = write_scenario(tmp_path, SMALL_TABLE)
    first_port = find_free_port_range(201)
    options = ["--hosts", "127.0.0.1,localhost", "--ports", f"{first_port}-{first_port + 200}"]
    options += ["--placement", "store=1", "--host-index"]
    with (
        socket.create_server(("127.0.0.1", first_port + 1)),  # the store's port
        start_simulation(path, tmp_path / "first", *options, 0) as first,
        start_simulation(path, tmp_path / "second", *options, 1) as second,
    ):
        assert second.wait() != 0
        wait_for_line(first, "host 1 (localhost): its simulation has failed: store")


@pytest.mark.cluster
def test_lost_device_host_is_named_in_the_report_of_the_other_hosts(tmp_path):
    """The host is killed after a version has listed its devices, whose uploads the checker then cannot find."""
    table = {"seed": 4, "duration_s": 45, "cluster": {"round_interval_s": 15}}
    table["fleet"] = {"device_count": 260, "precomputed_fraction": 1, "fps": 1}
    path, first_port = write_scenario(tmp_path, table), find_free_port_range(201)
    placement = ",".join(f"{role}=0" for role in SERVER_ROLES)
    options = ["--hosts", "127.0.0.1,localhost", "--ports", f"{first_port}-{first_port + 200}"]
    options += ["--placement", placement, "--host-index"]
    with start_simulation(path, tmp_path / "first", *options, 0) as first:
        with start_simulation(path, tmp_path / "second", *options, 1):
            wait_for_line(first, "committed from")
        report = read_report(first, expected_status=1)
    assert report["lost_hosts"] == {"localhost": 260 - report["device_count"]}
    assert 100 < report["device_count"] < 160
    assert report["evidence_counts"]["M1"] > 0
    assert report["frames"]["offloaded"] > 0
