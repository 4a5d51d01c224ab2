"""The forked workers of `map_in_processes`."""

import contextlib
import subprocess
import sys

import psutil


def test_workers_end_when_their_parent_is_killed():
    code = (
        "import os, time; from dpsplit.common.parallel import map_in_processes\n"
        "list(map_in_processes(lambda _: (os.write(1, b'%d\\n' % os.getpid()), time.sleep(600)), [0]))"
    )
    with subprocess.Popen([sys.executable, "-c", code], stdout=subprocess.PIPE) as process:
        worker = psutil.Process(int(process.stdout.readline()))
        process.kill()
        try:
            process.communicate(timeout=30)  # The pipe stays open while the worker runs.
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                worker.kill()
