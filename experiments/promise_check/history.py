"""The records of one run, and the outcomes of the checks on them. Wire formats are decoded without the product."""

import collections
import contextlib
import pickle
import struct
from typing import NamedTuple

RELEASE_KIND = 1
REQUEST_STRUCT, REPLY_STRUCT = struct.Struct("<BQQIQIIB"), struct.Struct("<BQBBQIIB")


class Transmission(NamedTuple):
    time_s: float
    edge: str
    incarnation: int
    sequence: int
    digest_prefix: int
    cost: int
    cumulative_spend: int
    timestamp_ms: int
    session_epoch: int
    payload: bytes


class Reply(NamedTuple):
    time_s: float
    edge: str
    incarnation: int
    sequence: int
    status: int
    body: bytes


class Fault(NamedTuple):
    name: str
    action: str
    start_s: float
    end_s: float
    peer: str


def read_records(path):
    with path.open("rb") as file, contextlib.suppress(EOFError, pickle.UnpicklingError):
        while True:
            yield pickle.load(file)


class History:
    """`records[kind]` lists (time_s, name, run, *values) in time order, where `run` identifies the process."""

    def __init__(self, directory):
        self.directory, self.records = directory, collections.defaultdict(list)
        self.transmissions, self.replies = collections.defaultdict(list), collections.defaultdict(list)
        self.check_counts, self.violations = collections.Counter(), collections.defaultdict(list)
        for path in (directory / "records").iterdir():
            self._add_process(path)
        for rows in (*self.records.values(), *self.transmissions.values(), *self.replies.values()):
            rows.sort(key=lambda row: row[0])
        self.start_s, *_, self.schedule = self.records["schedule_started"][0]
        self.end_s, self.final_read_s = (self.records[kind][0][0] for kind in ("schedule_ended", "final_read_started"))
        self.faults = [
            Fault(name, action, start_s, end_s, peer) for end_s, name, _, action, start_s, peer in self.records["fault"]
        ]

    def _add_process(self, path):
        incarnations = {}
        for time_s, name, kind, *values in read_records(path):
            if kind == "release_created":
                incarnations[name, values[0]["sequence"]] = values[0]["incarnation"]
            if kind not in ("sent", "received"):
                self.records[kind].append((time_s, name, path.name, *values))
            elif (content := values[1])[0] == RELEASE_KIND:
                layout = REQUEST_STRUCT if kind == "sent" else REPLY_STRUCT
                _, sequence, *fields = layout.unpack_from(content)
                key, body = (time_s, values[0], incarnations.get((name, sequence)), sequence), content[layout.size :]
                if kind == "sent":
                    self.transmissions[name].append(Transmission(*key, *fields[:-1], body))
                else:
                    self.replies[name].append(Reply(*key, fields[0], body))

    def check_item(self, condition, is_met, *detail):
        self.check_counts[condition] += 1
        if not is_met:
            self.violations[condition].append(detail)

    def list_faults(self, start_s, end_s, prefixes=""):
        return [f for f in self.faults if f.name.startswith(prefixes) and f.start_s <= end_s and f.end_s >= start_s]

    def describe_time(self, time_s, prefixes=""):
        faults = (
            f"{fault.name} {fault.action} {fault.peer} {fault.start_s - time_s:.1f}..{fault.end_s - time_s:.1f}"
            for fault in self.list_faults(time_s - 10, time_s, prefixes)
        )
        return f"at {time_s - self.start_s:.1f} s ({', '.join(faults)})"

    def list_commands(self, *words):
        """Return the start, end and arguments of each command that begins with `words`."""
        rows = self.records["command"]
        return [(start_s, end_s, args) for end_s, _, _, args, start_s, *_ in rows if args[: len(words)] == words]
