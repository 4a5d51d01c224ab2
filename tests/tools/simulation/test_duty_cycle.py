import subprocess
import sys

import psutil

from dpsplit.tools.simulation import duty_cycle
from tests.support.deployment import wait_until


async def test_process_is_stopped_and_runs_again_after_the_end():
    with psutil.Popen(["cat"], stdin=subprocess.PIPE) as process:
        command = [sys.executable, "-IS", duty_cycle.__file__, "0.001", "0.2", str(process.pid)]
        with psutil.Popen(command, stdin=subprocess.PIPE) as program:
            await wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
        assert program.returncode == 0 and process.status() != psutil.STATUS_STOPPED
