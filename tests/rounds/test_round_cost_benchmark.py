import json
import os
import subprocess
import sys
from pathlib import Path

BENCHMARK_DIRECTORY = Path(__file__).parents[2] / "benchmarks"
PROGRAM = """
import asyncio, json, round_cost

class SlowLauncher(round_cost.Launcher):
    async def start_process(self, role, name):
        await asyncio.sleep(10 if role is round_cost.Role.DEVICE else 0)
        return await super().start_process(role, name)

round_cost.Launcher = SlowLauncher
counts = {"invited_count": 210, "upload_count": 210, "edge_count": 2, "accountant_count": 1}
print(json.dumps(asyncio.run(round_cost.measure_round(**counts, interval_s=5, store_kind="sqlite"))))
"""


def test_round_stays_open_for_uploads_that_take_longer_than_its_interval():
    search_path = os.pathsep.join(filter(None, [str(BENCHMARK_DIRECTORY), os.environ.get("PYTHONPATH")]))
    output = subprocess.check_output([sys.executable, "-c", PROGRAM], env=os.environ | {"PYTHONPATH": search_path})
    assert json.loads(output)["upload_count"] == 210
