"""Times `dpsplit labels` for a large fleet: `python -m benchmarks.label_cost`. The export must equal the import."""

import argparse
import json
import tempfile
import time
from pathlib import Path

from dpsplit.pki.device_table import read_label_table
from dpsplit.protocol.identity import Role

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

    async def time_command(name: str, *arguments: str) -> str:
        start_s = time.monotonic()
        output = await room.run_command("labels", *arguments)
        metrics[name] = round(time.monotonic() - start_s, 2)
        return output

    async with room.run_servers((Role.STORE, Role.FEED)):
        await enroll_fleet(room, fleet.device_ids.tolist())
        await time_command("first_import_s", "import", "labels.csv")
        await time_command("unchanged_import_s", "import", "labels.csv")
        (directory / "exported.csv").write_text(await time_command("export_s", "export"))
        assert read_label_table(directory / "exported.csv") == read_label_table(directory / "labels.csv")
        await time_command("moved_district_import_s", "import", "moved.csv")
        await time_command("one_camera_import_s", "import", "one.csv")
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
