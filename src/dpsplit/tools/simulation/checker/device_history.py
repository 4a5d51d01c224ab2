"""One device's history, loaded for the checks."""

import dataclasses
import functools
import hashlib
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Generic, cast

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.budget_messages import (
    OPEN_INCARNATION,
    RESERVE_BUDGET,
    ReserveBudgetRequest,
    ReserveBudgetResponse,
)
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.datagrams import Kind
from dpsplit.protocol.method import Method, RequestT, ResponseT
from dpsplit.tools.simulation import recorded_events
from dpsplit.tools.simulation.checker.arithmetic import Limits, derive_limits
from dpsplit.tools.simulation.checker.summary import Subject, Summary
from dpsplit.tools.simulation.history import DeviceRecord, FaultRecord, RunRecord, list_process_runs
from dpsplit.tools.simulation.history_events import EventLog, EventT
from dpsplit.tools.simulation.history_frames import RECORD_DTYPE, RecordKind, Records, read_records
from dpsplit.tools.simulation.trace import Trace


@dataclass
class Call(Generic[RequestT, ResponseT]):
    """One procedure call. `answered_at_s` is infinite if no answer arrived."""

    method_name: str
    started_at_s: float
    request: RequestT
    response: ResponseT | None = None
    answered_at_s: float = math.inf
    error_code: str | None = None


def find_first_indexes(
    keys: NDArray[np.integer], queries: NDArray[np.integer]
) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return, for each query, the index of the first equal key, and whether there is one."""
    if not len(keys):
        return np.zeros(len(queries), np.intp), np.zeros(len(queries), bool)
    keys = np.ascontiguousarray(keys)
    sorted_indexes = keys.argsort(kind="stable")
    indexes = sorted_indexes.take(keys[sorted_indexes].searchsorted(queries), mode="clip")
    return indexes, keys[indexes] == queries


def join_records(records: Records, field: str, queries: NDArray[np.integer]) -> Records:
    """Return, for each query, the first record with that value in `field`, or a zero record, whose kind is 0."""
    indexes, is_found = find_first_indexes(records[field], queries)
    if not len(records):
        return np.zeros(len(queries), RECORD_DTYPE)
    joined = records.take(indexes)  # `take` and `compress` copy whole records, and indexing each field by itself
    joined[~is_found] = 0
    return joined


def get_end_s(fault: FaultRecord) -> float:
    return math.inf if fault.end_s is None else fault.end_s


def is_first_occurrence(values: NDArray[np.integer]) -> NDArray[np.bool_]:
    sorted_indexes = values.argsort(kind="stable")
    sorted_values = values[sorted_indexes]
    is_first = np.ones(len(values), bool)
    is_first[sorted_indexes[1:][sorted_values[1:] == sorted_values[:-1]]] = False
    return is_first


class ProcessRun(Subject):
    """One process's records, by kind and in time order. `transmissions` and `answers` leave out heartbeats."""

    def __init__(self, events: EventLog, records: Records, *, label: str, summary: Summary) -> None:
        super().__init__(label, summary)
        self.events = events
        kinds = records["kind"].copy()
        self.captures, self.skips, self.releases, self.requests, self.replies, self.results = (
            records.compress(kinds == kind) for kind in RecordKind
        )
        self.transmissions = self.requests.compress(self.requests["status"] == Kind.RELEASE)
        self.answers = self.replies.compress(self.replies["reason"] == Kind.RELEASE)
        self.offloaded_results = self.results.compress(self.results["status"] == 1)
        self.reason_names = [event.reason for _, event in events.iterate_events(recorded_events.ReasonNamed)]
        self.is_closed = bool(events.list_events(recorded_events.RunClosed))
        self.channels = events.list_events(recorded_events.ChannelOpened)
        self.calls = self._pair_calls()

    @functools.cached_property
    def transmitted_releases(self) -> Records:
        """The release of each transmission, or a zero record."""
        return join_records(self.releases, "sequence", self.transmissions["sequence"])

    @functools.cached_property
    def first_transmissions(self) -> Records:
        return self.transmissions.compress(is_first_occurrence(self.transmissions["sequence"]))

    @functools.cached_property
    def first_answers(self) -> Records:
        """The first answer to each of `first_transmissions`, or a zero record."""
        return join_records(self.answers, "sequence", self.first_transmissions["sequence"])

    def has_reason(self, results: Records, *reasons: str) -> NDArray[np.bool_]:
        is_listed = np.array([name in reasons for name in self.reason_names] + [False])
        return is_listed[results["reason"]] & (results["kind"] == RecordKind.RESULT)

    def find_edge_name(self, channel_id: int) -> str | None:
        return next((event.edge_name for _, event in self.channels if event.channel_id == channel_id), None)

    def decode_calls(self, method: Method[RequestT, ResponseT]) -> list[Call[RequestT, ResponseT]]:
        """Raise InvalidInputError if a body of one of these calls is malformed."""

        def decode_call(call: Any) -> Any:
            request = decode_message(call.request or b"", method.request_type)
            response = decode_message(call.response, method.response_type) if call.response else None
            return dataclasses.replace(call, request=request, response=response)

        return [decode_call(call) for call in self.calls if call.method_name == method.name]

    def list_reservations(self) -> list[Call[ReserveBudgetRequest, ReserveBudgetResponse]]:
        """Return the calls that reserve budget. One that opens an incarnation precedes all others of that."""
        first_calls: list[Any] = [
            dataclasses.replace(
                call, request=call.request.reservation, response=call.response and call.response.reservation
            )
            for call in cast(list[Any], self.decode_calls(OPEN_INCARNATION))
            if call.request.reservation and (call.response is None or call.response.reservation)
        ]
        return first_calls + self.decode_calls(RESERVE_BUDGET)

    def _pair_calls(self) -> list[Call[bytes | None, bytes]]:
        """A body is None if it was too large to record."""
        calls = {
            start.call_id: Call[bytes | None, bytes](start.method_name, time_s, start.body)
            for time_s, start in self.events.list_events(recorded_events.CallStarted)
        }
        for time_s, answer in self.events.list_events(recorded_events.CallAnswered):
            calls[answer.call_id].answered_at_s, calls[answer.call_id].response = time_s, answer.body
        for _, failure in self.events.iterate_events(recorded_events.CallFailed):
            calls[failure.call_id].error_code = failure.code
        return list(calls.values())


@dataclass
class DeviceHistory(Subject):
    device: DeviceRecord
    run_record: RunRecord
    runs: list[ProcessRun]
    trace: Trace | None = None

    @functools.cached_property
    def own_faults(self) -> list[FaultRecord]:
        device_id = self.device.device_id
        return [fault for fault in self.run_record.faults if fault.role == "device" and device_id in fault.name_set]

    @functools.cached_property
    def releases(self) -> Records:
        return np.frombuffer(b"".join(run.releases.tobytes() for run in self.runs), RECORD_DTYPE)

    @property
    def limits(self) -> Limits:
        return derive_limits(self.run_record.profile, self.fps)

    @property
    def fps(self) -> float:
        return (self.device.is_precomputed and self.run_record.precomputed_fps) or self.run_record.fps

    def list_events(self, event_type: type[EventT]) -> list[tuple[float, EventT]]:
        return [entry for run in self.runs for entry in run.events.list_events(event_type)]

    def find_serving_edge(self, time_s: float) -> str | None:
        """Return the edge to which the last release before the monotonic `time_s` was sent."""
        for run in reversed(self.runs):
            if len(channels := run.transmissions["channel"][run.transmissions["time_s"] < time_s]):
                return run.find_edge_name(channels[-1])
        return None

    def is_during(
        self, times_s: NDArray[np.float64], faults: list[FaultRecord], *, margin_s: float
    ) -> NDArray[np.bool_]:
        """Return which monotonic times lie within `margin_s` of one of `faults`."""
        run_times_s = times_s - self.run_record.start_monotonic_s
        is_during = np.zeros(len(times_s), bool)
        for fault in faults:
            is_during |= (run_times_s >= fault.start_s - margin_s) & (run_times_s <= get_end_s(fault) + margin_s)
        return is_during

    def get_traced_round_trips_s(self, times_s: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the trace's round trip at each monotonic time, or 0 if this device replays none."""
        if self.trace is None or self.device.trace_position is None:
            return np.zeros(len(times_s))
        offset_s = self.device.trace_position * self.trace.duration_s - self.run_record.start_monotonic_s
        return self.trace.get_round_trips_s(times_s + offset_s)

    def create_generator(self, purpose: str) -> np.random.Generator:
        """Return a generator that is independent of the noise, and the same whenever this history is checked."""
        digest = hashlib.sha256(f"{self.device.device_id}/{purpose}".encode()).digest()
        return np.random.default_rng(int.from_bytes(digest))


def load_device_history(
    history_directory: Path, device: DeviceRecord, run_record: RunRecord, summary: Summary, trace: Trace | None = None
) -> DeviceHistory:
    runs = []
    for index, path in enumerate(list_process_runs(history_directory / "device" / device.device_id)):
        frame_path = path.with_suffix(".frames")
        records = read_records(frame_path) if frame_path.exists() else np.zeros(0, RECORD_DTYPE)
        runs.append(ProcessRun(EventLog(path), records, label=f"{device.device_id} run {index}", summary=summary))
    return DeviceHistory(device.device_id, summary, device, run_record, runs, trace)
