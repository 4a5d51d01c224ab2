import asyncio
import os
import signal
import sys
from pathlib import Path

import psutil
import pytest

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.launcher.processes import Launcher
from dpsplit.protocol.identity import Role
from tests.support.command import is_running
from tests.support.deployment import wait_until
from tests.support.launched_program import BUSY_CPU_S, ExampleProgram


@pytest.fixture(autouse=True)
def export_repository_path(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)


async def test_killed_group_is_gone_and_its_cpu_time_is_counted(tmp_path):
    async with Launcher(ExampleProgram, [], tmp_path) as launcher:
        process = await launcher.start_process(Role.EDGE, "parent")
        await process.wait_until_ready()
        process_ids = [member.pid for _, member in launcher.list_group_members()]
        assert len(process_ids) == 2
        os.kill(process.process_id, signal.SIGKILL)
        await process.wait_until_exited()
        assert process.exit_code == -signal.SIGKILL
        assert not any(map(psutil.pid_exists, process_ids))
        assert launcher.measure_cpu_seconds()[Role.EDGE] >= 0.9 * BUSY_CPU_S
    assert "output of parent" in process.log_path.read_text()


async def test_error_of_a_process_reaches_the_caller(tmp_path):
    async with Launcher(ExampleProgram, [], tmp_path) as launcher:
        process = await launcher.start_process(Role.ACCOUNTANT, "failing")
        with pytest.raises(InvalidInputError, match="accountant failing stopped: port = 0 is invalid"):
            await process.wait_until_ready()


async def test_error_of_the_program_reaches_the_caller(tmp_path):
    async with Launcher(ExampleProgram, ["the model is malformed"], tmp_path) as launcher:
        with pytest.raises(InvalidInputError, match="the model is malformed"):
            await launcher.start_process(Role.EDGE, "idle")


async def test_stop_ends_paused_and_unresponsive_processes(tmp_path):
    async with Launcher(ExampleProgram, [], tmp_path) as launcher:
        paused, unresponsive = [await launcher.start_process(Role.EDGE, name) for name in ("idle", "unresponsive")]
        await asyncio.gather(paused.wait_until_ready(), unresponsive.wait_until_ready())
        paused.send_signal(signal.SIGSTOP)
        await asyncio.gather(paused.stop(60), unresponsive.stop(0.1))
        assert (paused.exit_code, unresponsive.exit_code) == (0, -signal.SIGKILL)


async def test_exited_process_is_restarted(tmp_path):
    async with Launcher(ExampleProgram, [], tmp_path) as launcher:
        first_run = await launcher.start_process(Role.EDGE, "idle")
        restart_task = asyncio.create_task(launcher.restart_exited_processes())
        await first_run.kill()
        await wait_until(lambda: launcher.processes[Role.EDGE, "idle"] is not first_run)
        await launcher.processes[Role.EDGE, "idle"].wait_until_ready()
        restart_task.cancel()


async def test_killed_fork_server_leaves_no_process(tmp_path):
    async with Launcher(ExampleProgram, [], tmp_path) as launcher:
        process = await launcher.start_process(Role.EDGE, "parent")
        await process.wait_until_ready()
        process_ids = [member.pid for _, member in launcher.list_group_members()]
        psutil.Process(process.process_id).parent().kill()
        await wait_until(lambda: not any(map(is_running, process_ids)))
        with pytest.raises(DpsplitError, match="fork server stopped"):
            await launcher.start_process(Role.EDGE, "idle")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
async def test_no_process_outlives_the_launcher(tmp_path, signal_number):
    caller = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "tests.support.launched_program", tmp_path, stdout=asyncio.subprocess.PIPE
    )
    process_ids = list(map(int, (await caller.stdout.readline()).split()))
    assert len(process_ids) == 3
    assert all(map(is_running, process_ids))
    caller.send_signal(signal_number)
    await caller.wait()
    await wait_until(lambda: not any(map(is_running, process_ids)))


async def test_process_starts_with_the_niceness_of_its_role(tmp_path):
    async with Launcher(ExampleProgram, [], tmp_path) as launcher:
        launcher.niceness_by_role[Role.COORDINATOR] = 10
        for role, increment in ((Role.EDGE, 0), (Role.DEVICE, 5), (Role.COORDINATOR, 10)):
            process = await launcher.start_process(role, "example")
            await process.wait_until_ready()
            assert psutil.Process(process.process_id).nice() == min(psutil.Process().nice() + increment, 19)
