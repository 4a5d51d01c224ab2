"""The records of one run, and the outcomes of the checks on them. Wire formats are decoded without the product."""

import collections
import contextlib
import heapq
import math
import pickle
import struct
from typing import NamedTuple

from msgspec.msgpack import decode

RELEASE_KIND = 1
OK_STATUS = 0
STOPPED_STATUS = 7
REQUEST_STRUCT = struct.Struct("<BQQHQIIBHHBH")
REPLY_STRUCT = struct.Struct("<BQBBQIIBHQIB")
REPLAY_STRUCT = struct.Struct("<QqIIdH?")


class Transmission(NamedTuple):
    """One copy of a release, in a session or in a replay. `key` is (device, incarnation, sequence)."""

    time_s: float
    key: tuple
    edge: str
    is_replay: bool
    digest_prefix: int
    cost: int
    cumulative_spend: int
    timestamp_ms: int
    payload: bytes


class Reply(NamedTuple):
    time_s: float
    key: tuple
    edge: str
    status: int
    body: bytes


class Fault(NamedTuple):
    name: str
    action: str
    start_s: float
    end_s: float
    peer: str


class Command(NamedTuple):
    arguments: tuple
    start_s: float
    end_s: float
    status: int
    output: str


def read_records(path):
    with path.open("rb") as file, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(file)


def load_records(directory):
    """Return the lists of (time_s, name, run, *values) by kind. `run` is HOST@START_TIME."""
    records = collections.defaultdict(list)
    for path in (directory / "records").iterdir():
        run = path.name.rpartition(".")[0]
        for time_s, name, kind, *values in read_records(path):
            records[kind].append((time_s, name, run, *values))
    for rows in records.values():
        rows.sort(key=lambda row: row[0])
    return records


def decode_grant(signed):
    return decode(signed["body"])


class History:
    def __init__(self, directory, records):
        self.directory = directory
        self.records = records
        self.check_counts = collections.Counter()
        self.violations = collections.defaultdict(list)
        self.start_s, *_, self.schedule = records["schedule_started"][0]
        self.end_s = records["schedule_ended"][0][0]
        self.final_read_s = records["final_read_started"][0][0]
        self.faults = [Fault(row[1], row[3], row[4], row[0], row[5]) for row in records["fault"]]
        self.commands = [Command(row[3], row[4], row[0], row[5], row[6]) for row in records["command"]]
        # By key: the time, the run and the fields of the product's event.
        self.creations = {
            (name, event["incarnation"], event["sequence"]): (time_s, run, event)
            for time_s, name, run, event in records["release_created"]
        }
        self.transmissions = []
        self.replies = []
        self.accepted_replays = {}  # by key: when an edge first accepted a segment that counts this release
        self._decode_sessions()
        self._decode_replays()
        self.transmissions.sort()
        self.served_keys = {reply.key for reply in self.replies if reply.status == OK_STATUS}

    def _decode_sessions(self):
        """A session's releases belong to the incarnation of the grant that opened it."""
        incarnations = {
            response["key"]: decode_grant(decode(request)["grant"])["incarnation"]
            for _, _, request, response in self.list_responses("open_session")
        }
        for time_s, name, _, edge, session_key, content in self.records["sent"]:
            if content[0] == RELEASE_KIND:
                _, sequence, *fields = REQUEST_STRUCT.unpack_from(content)
                key = name, incarnations[session_key], sequence
                payload = content[REQUEST_STRUCT.size :]
                self.transmissions.append(Transmission(time_s, key, edge, False, *fields[:4], payload))
        for time_s, name, _, edge, session_key, content in self.records["received"]:
            if content[0] == RELEASE_KIND:
                _, sequence, status, *_ = REPLY_STRUCT.unpack_from(content)
                key = name, incarnations[session_key], sequence
                self.replies.append(Reply(time_s, key, edge, status, content[REPLY_STRUCT.size :]))

    def _decode_replays(self):
        for time_s, name, _, method, edge, content in self.records["request"]:
            if method != "replay_segment":
                continue
            request = decode(content)
            segment = request["segment"]
            incarnation = decode_grant(request["grant"])["incarnation"]
            offset = 0
            for sequence, fields in enumerate(
                REPLAY_STRUCT.iter_unpack(segment["releases"]), segment["start_sequence"]
            ):
                digest_prefix, cumulative_spend, cost, timestamp_ms, _, size_bytes, _ = fields
                header = digest_prefix, cost, cumulative_spend, timestamp_ms
                payload = segment["payloads"][offset : offset + size_bytes]
                offset += size_bytes
                self.transmissions.append(
                    Transmission(time_s, (name, incarnation, sequence), edge, True, *header, payload)
                )
        for time_s, name, content, _ in self.list_responses("replay_segment"):
            request = decode(content)
            segment = request["segment"]
            incarnation = decode_grant(request["grant"])["incarnation"]
            for sequence in range(segment["first_counted_sequence"], segment["last_counted_sequence"] + 1):
                self.accepted_replays.setdefault((name, incarnation, sequence), time_s)

    def list_responses(self, method_name, kinds=("response",)):
        """Yield the time, caller, encoded request and response of each answered call."""
        rows = heapq.merge(*(self.records[kind] for kind in kinds), key=lambda row: row[0])
        for time_s, name, _, method, _, request, response in rows:
            if method == method_name:
                yield time_s, name, request, decode(response)

    def check_item(self, condition, is_met, *detail):
        self.check_counts[condition] += 1
        if not is_met:
            self.violations[condition].append(detail)

    def list_faults(self, start_s, end_s, prefixes=""):
        return [f for f in self.faults if f.name.startswith(prefixes) and f.start_s <= end_s and f.end_s >= start_s]

    def describe_time(self, time_s, prefixes=""):
        faults = (
            f"{fault.name} {fault.action} {fault.start_s - time_s:.1f}..{fault.end_s - time_s:.1f}"
            for fault in self.list_faults(time_s - 10, time_s, prefixes)
        )
        return f"at {time_s - self.start_s:.1f} s ({', '.join(faults)})"

    def get_run_end_s(self, run):
        host, start_text = run.split("@")
        return next(row[0] for row in self.records["killed"] if row[1] == host and row[0] > float(start_text))

    def list_stops(self, name):
        """Return each period in which an operator has stopped, paused or revoked this camera.

        It has the start of the first such command, the end of the successful one, and the start of the reverse command.
        """
        stops = []
        started_at_s = confirmed_at_s = math.inf
        for command in self.commands:
            words = set(command.arguments)
            is_named = {"groups", "--pause", f"unit={name}"} <= words
            if {"revoke", name} <= words or {"offloading", "stop"} <= words or (is_named and "set" in words):
                started_at_s = min(started_at_s, command.start_s)
                confirmed_at_s = min(confirmed_at_s, math.inf if command.status else command.end_s)
            elif started_at_s < math.inf and ({"offloading", "resume"} <= words or (is_named and "remove" in words)):
                stops.append((started_at_s, confirmed_at_s, command.start_s))
                started_at_s = confirmed_at_s = math.inf
        return stops if started_at_s == math.inf else [*stops, (started_at_s, confirmed_at_s, math.inf)]
