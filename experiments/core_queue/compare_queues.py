"""Runs `dpsplit` with a `CoreQueue` around all of a camera's work on a frame. See journal/multiple-cameras.md.

    python -m benchmarks.camera_latency ... --camera-count 8 --core-count 2 --in-phase --fps 5 --duration-s 42 \
        --device-command "python experiments/core_queue/compare_queues.py"

The number of permits changes every 0.6 s, so that all variants meet the same load. The times from a capture to the
frame's message to the link are written to the device's log.
"""

import collections
import contextlib
import select
import statistics
import sys
import threading
import time
import types

from core_queue import CoreQueue

from dpsplit.cli.main import main
from dpsplit.device.camera.camera_device import CameraDevice
from dpsplit.device.source.rtsp import client

QUEUES = {count: CoreQueue(count) for count in (99, 2, 3)}
camera_numbers = {}
delays_ms = collections.defaultdict(list)
is_measuring = threading.Event()


def choose_permit_count(time_s):
    return list(QUEUES)[int(time_s / 0.6) % len(QUEUES)]


class QueuedPoller:
    """Holds a permit from the end of one wait for data to the start of the next."""

    def __init__(self):
        self._poller = select.poll()
        self.register = self._poller.register
        self._permit = contextlib.ExitStack()

    def poll(self, timeout_ms):
        self._permit.close()
        events = self._poller.poll(timeout_ms)
        if is_measuring.is_set():
            number = camera_numbers.setdefault(id(self), len(camera_numbers))
            now_s = time.monotonic()
            self._permit.enter_context(QUEUES[choose_permit_count(now_s)].hold_core(number, now_s))
        return events


def pass_frame(device, processed, original=CameraDevice._pass_frame):
    original(device, processed)
    captured_at_s = processed.frame.captured_at_s
    delays_ms[choose_permit_count(captured_at_s), id(device)].append(1000 * (time.monotonic() - captured_at_s))


def report_delays():
    while len(delays_ms) < 8 * len(QUEUES):
        time.sleep(0.2)
    is_measuring.set()
    time.sleep(3)
    delays_ms.clear()
    time.sleep(45)
    is_measuring.clear()
    for count in QUEUES:
        rows = [row for (each_count, _), row in list(delays_ms.items()) if each_count == count]
        late_share = statistics.mean(delay_ms > 40 for row in rows for delay_ms in row)
        medians_ms = sorted(round(statistics.median(row)) for row in rows)
        print(f"{count} permits: medians {medians_ms} ms, {late_share:.1%} after 40 ms", file=sys.stderr, flush=True)


if __name__ == "__main__":
    client.select = types.SimpleNamespace(poll=QueuedPoller, POLLIN=select.POLLIN)
    CameraDevice._pass_frame = pass_frame
    threading.Thread(target=report_delays, daemon=True).start()
    main()
