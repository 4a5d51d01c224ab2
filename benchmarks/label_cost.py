"""Times `dpsplit labels` and `groups` for a large fleet: `python -m benchmarks.label_cost`.

The export must equal the import, and every camera's settings must be those of its labels.
"""

import argparse
import functools
import json
import math
import tempfile
import time
from pathlib import Path

from dpsplit.protocol.identity import Role
from dpsplit.transport.statement_relay import refresh_statement
from dpsplit.trust.device_table import read_label_table

import numpy as np
import uvloop
from benchmarks.count_queries import build_fleet, enroll_fleet, format_labels
from tests.support.control_room import ControlRoom


async def measure_commands(directory: Path, camera_count: int) -> dict[str, float]:
    fleet = build_fleet(camera_count)
    text = format_labels(fleet)
    (directory / "labels.csv").write_text(text)
    (directory / "moved.csv").write_text(text.replace(",d1,", ",d2,"))
    (directory / "one.csv").write_text(f"device_id,district\n{fleet.device_ids[0]},other\n")
    room = ControlRoom(directory)
    metrics = {"file_mb": round(len(text) / 1e6, 1)}

    async def time_command(name: str, *arguments: str, command: str = "labels") -> str:
        start_s = time.monotonic()
        output = await room.run_command(command, *arguments)
        metrics[name] = round(time.monotonic() - start_s, 2)
        return output

    async with room.run_servers((Role.STORE, Role.ACCOUNTANT, Role.COORDINATOR, Role.FEED)):
        await enroll_fleet(room, fleet.device_ids.tolist())
        await time_command("first_import_s", "import", "labels.csv")
        await time_command("unchanged_import_s", "import", "labels.csv")
        (directory / "exported.csv").write_text(await time_command("export_s", "export"))
        assert read_label_table(directory / "exported.csv") == read_label_table(directory / "labels.csv")
        await time_command("moved_district_import_s", "import", "moved.csv")
        await time_command("one_camera_import_s", "import", "one.csv")
        await time_command("restoring_import_s", "import", "labels.csv")
        time_groups = functools.partial(time_command, command="groups")
        await time_groups("pause_route_s", "set", "--label", "route=7", "--pause")
        districts = [f"--label=district=d{index}" for index in np.unique(fleet.districts)]
        await time_groups("home_for_all_s", "set", *districts, "--edge", "edge-1")
        await time_groups("version_on_1_percent_s", "set", "--version", "1", "--percent", "1")
        await time_groups("compare_s", "compare")
        await time_groups("list_s", "list")
        await time_command("regrouping_import_s", "import", "one.csv")
        await refresh_statement(room.operator)
    table = room.operator.fleet.groups
    device_ids = fleet.device_ids.tolist()
    start_s = time.process_time()
    settings = list(map(table.find_settings, device_ids))
    metrics["lookup_us"] = round(1e6 * (time.process_time() - start_s) / camera_count, 2)
    metrics["table_mb"] = round(len(table.content) / 1e6, 1)
    labels = read_label_table(directory / "labels.csv")
    assert [item.is_paused for item in settings] == [labels[name]["route"] == "7" for name in device_ids]
    assert [item.home_edge for item in settings] == ["", *["edge-1"] * (camera_count - 1)]
    assert sum(item.version for item in settings) == math.ceil(camera_count / 100)
    return metrics


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cameras", type=int, default=400_000)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        metrics = uvloop.run(measure_commands(Path(directory), options.cameras))
    print(json.dumps(metrics, indent=None if options.json else 1))


if __name__ == "__main__":
    main()
