"""The layout of a history directory, and the record of the run as a whole.

    run.json                     the RunRecord of this host
    final.msgpack                the FinalState, read after recovery
    trace.npy                    the scenario's `network.trace`, if it has one
    ROLE/NAME/RUN.frames         one process run's fixed-size records (history_frames.py)
    ROLE/NAME/RUN.events         the same run's other records (history_events.py)
    scanned/DIGEST               marks a model download that has been scanned for canaries
    summary-HOST.msgpack         the checker's summaries of other hosts

Every `time_s` in a process's files is `time.monotonic()` of its host, which no injected fault moves.
"""

import functools
import math
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import write_file_atomically
from dpsplit.device.frames import Reason
from dpsplit.privacy.profiles import Profile

FORMAT_VERSION = 5
RUN_FILE_NAME = "run.json"
# The kinds of a device's processes, by which the report divides their CPU time.
FULL_DEVICE = "full_device"
PRECOMPUTED_DEVICE = "precomputed_device"
TRAINER = "trainer"
INELIGIBLE_REASONS = (Reason.BUDGET_EXHAUSTED, Reason.BUDGET_CLOSED)


def read_udp_drop_count() -> int:
    """Return the number of UDP datagrams that this host's kernel has dropped on receipt or for a full send buffer."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Udp:")
    counters = dict(zip(names, values, strict=True))
    return int(counters["InErrors"]) + int(counters["SndbufErrors"])


class DeviceRecord(Struct, frozen=True):
    device_id: str
    district: int
    is_fixed_camera: bool
    condition: str
    feature_budget: int
    training_budget: int
    is_precomputed: bool = False
    trace_position: float | None = None


class FaultRecord(Struct, frozen=True, dict=True):
    """A fault that was injected. Times count from time 0, and `end_s` is None if the fault was never undone."""

    action: str
    role: str
    names: list[str]
    start_s: float
    end_s: float | None = None
    district: int | list[int] | None = None
    offset_s: float | None = None  # of `clock_skew`

    @functools.cached_property
    def name_set(self) -> frozenset[str]:
        return frozenset(self.names)

    @property
    def districts(self) -> list[int]:
        return [self.district] if isinstance(self.district, int) else self.district or []


class MemorySample(Struct, frozen=True):
    time_s: float
    role: str
    max_pss_bytes: int


class StoreSample(Struct, frozen=True):
    time_s: float
    size_bytes: int


class CpuUsage(Struct, frozen=True):
    """The seconds of one host during the run."""

    duration_s: float
    cpu_seconds: dict[str, float]  # by a server's role or a device's kind
    wait_seconds: dict[str, float]  # likewise, for which processes were runnable without a core
    core_seconds: dict[str, float]  # by the state of the cores, other programs included
    edge_control_s: float  # the part of the edges' time that their workers did not take


class RunRecord(Struct, frozen=True, kw_only=True):
    """What the runner did on one host. `extra` is copied into the report."""

    format_version: int = FORMAT_VERSION
    seed: int
    duration_s: float
    fps: float
    precomputed_fps: float | None = None
    round_interval_s: float
    round_trip_ms: float = 0
    has_steady_grants: bool = False
    start_monotonic_s: float
    profile: Profile
    district_count: int
    devices: list[DeviceRecord]
    faults: list[FaultRecord] = []
    device_process_count: int = 0
    address: str = ""
    cpu_usage: CpuUsage | None = None
    memory_samples: list[MemorySample] = []
    store_samples: list[StoreSample] = []
    udp_drop_count: int = msgspec.field(default_factory=read_udp_drop_count)
    extra: dict[str, Any] = {}

    @property
    def second_count(self) -> int:
        return max(1, math.ceil(self.duration_s))


def write_run_record(history_directory: Path, run: RunRecord) -> None:
    history_directory.mkdir(parents=True, exist_ok=True)
    write_file_atomically(history_directory / RUN_FILE_NAME, msgspec.json.encode(run))


def read_run_record(history_directory: Path) -> RunRecord:
    path = history_directory / RUN_FILE_NAME
    try:
        run = msgspec.json.decode(path.read_bytes(), type=RunRecord)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
    if run.format_version != FORMAT_VERSION:
        raise InvalidInputError(f"{path}: format_version = {run.format_version}, expected {FORMAT_VERSION}")
    return run


def list_process_runs(process_directory: Path) -> list[Path]:
    """Return the event file of each run of one process, oldest first."""
    return sorted(process_directory.glob("*.events"))
