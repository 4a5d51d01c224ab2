"""The duration of each command and page request, as a user runs it: `python -m benchmarks.command_times GROUP...`.

`start` runs every command's `--help`. `fleet` takes a deployment with real servers from `init` to `restore`, once for
each device count. `files` gives the commands that read videos and data sets a small input and a large one.
"""

import argparse
import contextlib
import json
import os
import random
import resource
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from dpsplit.cli.main import app
from dpsplit.configuration.deployment import load_configuration
from dpsplit.counts.feed.database import FILE_NAME
from dpsplit.protocol.identity import Role, build_subject
from dpsplit.tools.simulation.feed_observer import LAYOUT
from dpsplit.trust.authority import generate_tls_key

import msgspec
import typer.main
from benchmarks.feed_cost import fill_history
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from tests.support.command import COMMAND, start_command, wait_for_text
from tests.support.datasets import write_synthetic_yolo_dataset
from tests.support.video import write_test_pattern

TIMEOUT_S = 600
MONTH_MINUTE_COUNT = 30 * 24 * 60


class Timer:
    """Runs commands in `directory`, and prints one JSON line for each."""

    def __init__(self, directory: Path, input_name: str) -> None:
        self.directory, self._input_name = directory, input_name

    @contextlib.contextmanager
    def time_block(self, name: str) -> Iterator[None]:
        start_s, start_cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        yield
        wall_s, cpu_s = time.monotonic() - start_s, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s
        row = {"input": self._input_name, "name": name, "wall_s": round(wall_s, 2), "cpu_s": round(cpu_s, 2)}
        print(json.dumps(row | {"load_average": round(os.getloadavg()[0])}), flush=True)

    def time_commands(self, *lines: str) -> None:
        for line in lines:
            with self.time_block(line):
                options: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE, "text": True}
                result = subprocess.run([*COMMAND, *line.split()], cwd=self.directory, timeout=TIMEOUT_S, **options)
                if result.returncode:
                    raise RuntimeError(f"`dpsplit {line}` exited with status {result.returncode}: {result.stderr}")

    @contextlib.contextmanager
    def run_servers(self, line: str, ready_text: str) -> Iterator[None]:
        log_path = self.directory / "servers.log"
        with start_command(*line.split(), log_path=log_path, cwd=self.directory):
            with self.time_block(line):
                wait_for_text(log_path, ready_text)
            yield


def list_commands(command: Any, prefix: str = "") -> list[str]:
    children = getattr(command, "commands", {})
    return [line for name, child in children.items() for line in list_commands(child, f"{prefix}{name} ")] or [prefix]


def write_fleet_files(directory: Path, device_count: int) -> list[str]:
    """Write a device table, lines and certificate requests for names that are in no order, and return the names."""
    generator = random.Random()
    device_ids = [f"depot{int(generator.paretovariate(1))}-{generator.getrandbits(48):x}" for _ in range(device_count)]
    (directory / "devices.csv").write_text("\n".join(["device_id", *device_ids]))
    (directory / "lines.json").write_bytes(msgspec.json.encode({"cameras": dict.fromkeys(device_ids, LAYOUT)}))
    (directory / "requests").mkdir()
    for device_id in device_ids:
        builder = x509.CertificateSigningRequestBuilder().subject_name(build_subject(Role.DEVICE, device_id))
        request = builder.sign(generate_tls_key(), hashes.SHA256())
        (directory / "requests" / f"{device_id}.csr").write_bytes(request.public_bytes(serialization.Encoding.PEM))
    return device_ids


def time_page(timer: Timer, port: int, device_id: str) -> None:
    minute = int(time.time() // 60)
    month = {"device_id": device_id, "boundaries": list(range(minute - MONTH_MINUTE_COUNT, minute, 15))}
    for name, path, body in (
        ("page", "", None),
        ("page: status", "status.json", None),
        ("page: cameras", "api/list_cameras", {"limit": 50}),
        ("page: search", "api/list_cameras", {"search": "depot3 7", "limit": 50}),
        ("page: incidents", "api/list_incidents", {}),
        ("page: lines", "api/get_layouts", {"device_ids": [device_id]}),
        ("page: a month of counts", "api/query_counts", month),
        ("page: a month as CSV", "api/export_counts", month),
    ):
        content = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            f"http://127.0.0.1:{port}/{path}", content, {"Content-Type": "application/json"}
        )
        with timer.time_block(name), urllib.request.urlopen(request, timeout=TIMEOUT_S) as response:
            response.read()


def time_fleet(timer: Timer, device_count: int) -> None:
    timer.time_commands("init .", "init-helper helper", "feed init", "budget plan", "epsilon --rho 1")
    configuration = load_configuration(timer.directory)
    database_path = configuration.get_data_directory(Role.FEED, configuration.feed_services[0].name) / FILE_NAME
    device_id = min(
        device_ids := write_fleet_files(timer.directory, device_count)
    )  # `fill_history` gives it a month of counts.
    with timer.run_servers("up .", "the page is at"):
        timer.time_commands("enroll local --csv devices.csv", "enroll renew", "lines import lines.json")
    fill_history(database_path, device_ids)
    with timer.run_servers("up .", "the page is at"):
        timer.time_commands("budget show", "budget show --json", f"budget show {device_id}", "status")
        timer.time_commands("budget raise --all --lifetime-years 20 --reason test -y", "lines export", "sign-in")
        timer.time_commands("privacy-report", "privacy-report --output report.html", f"acknowledge {device_id}")
        timer.time_commands("devices", "devices --json", "devices --alerts", "devices --search depot3")
        time_page(timer, configuration.feed_services[0].page_port, device_id)
        timer.time_commands(
            f"counts --device {device_id} --since 30d", "counts --since 3h --interval 1h --csv counts.csv"
        )
        timer.time_commands("offloading stop", "offloading resume", "rounds pause", "rounds resume", "models list")
        timer.time_commands("models export --output model", "models import model", "models rollback 1")
        timer.time_commands(
            "enroll sign requests --replace --output-dir bundles", "enroll renew bundles --output-dir new"
        )
        timer.time_commands("enroll request spare", "enroll sign spare.csr", "enroll install spare.bundle")
        timer.time_commands(
            "backup store.backup", "feed backup feed.backup", "revoke --csv devices.csv", "rotate start"
        )
    database_path.parent.rename(timer.directory / "old-feed")
    timer.time_commands("feed restore feed.backup", f"reset-store {configuration.store.members[0].name}")
    with timer.run_servers("serve store", "ready"):
        timer.time_commands("restore store.backup")


def time_files(timer: Timer, size: str, duration_s: int, clip_count: int) -> None:
    write_test_pattern(timer.directory / "video.mp4", size=size, duration_s=duration_s)
    write_synthetic_yolo_dataset(timer.directory / "data", clip_count=clip_count, frame_count=32)
    timer.time_commands(
        "detect video.mp4 --output results.jsonl",
        "detect video.mp4 --output annotated.jsonl --annotated-video annotated.mp4",
        "evaluate --data data/data.yaml",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="+", choices=("start", "fleet", "files"))
    parser.add_argument("--device-counts", type=int, nargs="+", default=[7, 40_000])
    options = parser.parse_args()
    jobs = {
        "start": [
            ("none", Timer.time_commands, [f"{line}--help" for line in list_commands(typer.main.get_command(app))])
        ],
        "fleet": [(f"{count} devices", time_fleet, [count]) for count in options.device_counts],
        "files": [
            ("3 s of 352x288, 32 images", time_files, ["352x288", 3, 1]),
            ("60 s of 1920x1080, 640 images", time_files, ["1920x1080", 60, 20]),
        ],
    }
    for input_name, time_group, arguments in (job for group in options.groups for job in jobs[group]):
        with tempfile.TemporaryDirectory() as directory:
            time_group(Timer(Path(directory), input_name), *arguments)


if __name__ == "__main__":
    main()
