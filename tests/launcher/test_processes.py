from pathlib import Path

from dpsplit.launcher.processes import Process, describe_wait
from dpsplit.protocol.edge_messages import COMPILATION_NOTICE
from dpsplit.protocol.identity import Role


def create_process(role, name):
    return Process(role, name, Path(f"logs/{name}.log"))


def test_long_wait_names_the_blocked_server_and_its_log():
    accountant = create_process(Role.ACCOUNTANT, "accountant-0")
    accountant.is_ready = True
    processes = [accountant, create_process(Role.COORDINATOR, "coordinator-0"), create_process(Role.DEVICE, "bus")]
    assert describe_wait(processes, elapsed_s=5) == ""
    assert describe_wait(processes, elapsed_s=20) == "waiting for coordinator-0; see logs/coordinator-0.log"
    processes[1].is_ready = True
    assert describe_wait(processes, elapsed_s=20) == ""


def test_wait_for_an_edge_names_the_compilation_at_once():
    processes = [create_process(Role.EDGE, "edge-0")]
    assert describe_wait(processes, elapsed_s=5) == f"waiting for edge-0; {COMPILATION_NOTICE}"
