"""The recorder's CPU time and disk space per frame, and the checker's speed on one host's share of the full fleet.

Run it from the repository's root. One scripted device is recorded, and its history is checked under many names, so the
checker's violations of noise independence are expected. A feed service's host has the most events of any server, so it
is measured too.
"""

import argparse
import json
import resource
import sys
import tempfile
import time
import types
from pathlib import Path

import msgspec
import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))
from dpsplit.common.parallel import count_cores
from dpsplit.counts.feed.events import CrossingsStored
from dpsplit.protocol import count_messages
from dpsplit.tools.simulation import recorder, recorder_network
from dpsplit.tools.simulation.checker import feed
from dpsplit.tools.simulation.checker.host import write_host_summary
from dpsplit.tools.simulation.checker.summary import Summary
from dpsplit.tools.simulation.final_read import load_final_state, write_final_state
from dpsplit.tools.simulation.history import read_run_record, write_run_record
from dpsplit.tools.simulation.history_events import EventLog, EventWriter

from tests.support.scripted_history import FIRST_BLOCK, Script, start_device


class Timer:
    """Adds up the time spent in the recorder's entry points."""

    def __init__(self) -> None:
        self.total_s = 0.0
        for name in ("record_capture", "record_result", "record_event"):
            self._wrap_method(recorder.Recorder, name)
        for name in ("send_message", "receive_message"):
            self._wrap_method(recorder_network._RecordingChannel, name)

    def _wrap_method(self, owner: type, name: str) -> None:
        method = getattr(owner, name)

        def run_method(*arguments: object, **options: object) -> None:
            start_s = time.perf_counter()
            method(*arguments, **options)
            self.total_s += time.perf_counter() - start_s

        setattr(owner, name, run_method)


def measure_history_cost(
    directory: Path, *, device_count: int, frame_count: int, interval_s: float
) -> dict[str, float]:
    for index in range(1, device_count):
        (directory / "device").mkdir(exist_ok=True)
        (directory / "device" / f"camera-{index}").symlink_to("camera-0")
    timer = Timer()
    with Script(directory).record_history() as script:
        device = start_device(script, "camera-0")
        for index in range(frame_count):
            if device.granted_total - device.spend < FIRST_BLOCK:
                device.reserve_budget(device.spend + 2 * FIRST_BLOCK)
            device.process_frame(index, "no retry")
            time.sleep(interval_s)
    run_record, state = read_run_record(directory), load_final_state(directory)
    devices = [msgspec.structs.replace(run_record.devices[0], device_id=f"camera-{i}") for i in range(device_count)]
    accounts = {device.device_id: state.accounts["camera-0"] for device in devices}
    write_run_record(directory, msgspec.structs.replace(run_record, devices=devices))
    write_final_state(directory, msgspec.structs.replace(state, accounts=accounts))
    start_s = time.perf_counter()
    summary_path = write_host_summary(directory)
    return {
        "recorder_us_per_frame": timer.total_s / frame_count * 1e6,
        "history_bytes_per_frame": sum(p.stat().st_size for p in directory.glob("device/camera-0/*")) / frame_count,
        "checked_frame_count": device_count * frame_count,
        "check_s": time.perf_counter() - start_s,
        "worker_max_rss_bytes": 1024 * resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss,
        "core_count": count_cores(),
        "summary_bytes": summary_path.stat().st_size,
    }


def measure_feed_check(directory: Path, *, camera_count: int, crossing_rate: int, duration_s: int) -> dict[str, float]:
    """Check the events of one feed service that stored a report of each of 24 edges every second."""
    generator, writer = np.random.default_rng(0), EventWriter(directory / "feed.events")
    names = count_messages.ShapeNames(("west", "east"), ("road",))
    cameras = np.array([count_messages.encode_camera(f"camera-{i}", names) for i in range(camera_count)], object)
    for second in range(duration_s):
        for district in np.array_split(cameras, 24):
            stream_count = len(district) if second % count_messages.MAX_DEFERRED_REPORT_COUNT == 0 else 0
            crossings = np.zeros(crossing_rate // 24, count_messages.CROSSING_DTYPE)
            reported = generator.permutation(district)[: max(stream_count, len(crossings))].tolist()
            crossings["stream_index"], crossings["sequence"] = np.arange(len(crossings)), 15 * second
            streams = np.zeros(len(reported), count_messages.STREAM_DTYPE)
            records = np.zeros(len(crossings) + 3 * stream_count, count_messages.REPORTED_RECORD_DTYPE)
            writer.append_event(
                0, CrossingsStored(count_messages.CountReport(reported, [], streams, records, crossings))
            )
    start_s = time.perf_counter()
    summary, run_record = Summary(), types.SimpleNamespace(faults=[])
    feed.summarize_server_runs("feed-0", [EventLog(directory / "feed.events")], run_record, summary)
    return {
        "feed_check_s": time.perf_counter() - start_s,
        "feed_history_bytes": (directory / "feed.events").stat().st_size,
        "feed_max_rss_bytes": 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device-count", type=int, default=400)
    parser.add_argument("--frame-count", type=int, default=9900)
    parser.add_argument("--interval-s", type=float, default=0, help="Sleep between frames, so that caches go cold.")
    parser.add_argument("--crossing-rate", type=int, default=7000, help="Per second, of 40,000 cameras for 660 s.")
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        metrics = measure_history_cost(
            Path(name),
            device_count=options.device_count,
            frame_count=options.frame_count,
            interval_s=options.interval_s,
        )
        metrics |= measure_feed_check(
            Path(name), camera_count=40_000, crossing_rate=options.crossing_rate, duration_s=660
        )
    print(json.dumps(metrics, indent=None if options.json else 1))
