"""Requires a completed `fsync` between each write and its acknowledgement, from the traces of `slow_disks`."""

import collections
import re

from cluster import EDGES

CALL_PATTERN = re.compile(r"([\d.]+) f(?:data)?sync\(\d+<.*wal>\) += 0 \(DELAYED\) <([\d.]+)>")
QUORUM_SIZE = 2


def read_synchronizations(history):
    """Return the monotonic start and end of each synchronization of a write-ahead log, by server."""
    wall_offset_s, intervals = history.records["wall_offset"][0][-1], collections.defaultdict(list)
    for path in (history.directory / "logs").glob("*.trace.*"):
        for time_s, duration_s in CALL_PATTERN.findall(path.read_text()):
            start_s = float(time_s) - wall_offset_s
            intervals[path.name.split(".")[0]].append((start_s, start_s + float(duration_s)))
    return intervals


def check_durability(history):
    intervals, requested_at_s = read_synchronizations(history), {}

    def count_servers(role, start_s, end_s):
        names = [name for name in intervals if name.startswith(role)]
        return sum(any(start_s < first and last < end_s for first, last in intervals[name]) for name in names)

    def find_durable_time_s(name, time_s):
        return max((first for first, last in intervals[name] if last < time_s), default=0)

    for time_s, name, _, method, _, request in history.records["request"]:
        requested_at_s.setdefault((name, method, request), time_s)
    acknowledged = set()
    for time_s, name, _, method, _, request, response, start_s in history.records["response"]:
        start_s = requested_at_s.setdefault((name, method, request), start_s)
        is_charge = method == "charge_update" or (method == "reserve_budget" and not name.startswith("limited"))
        if is_charge and (name, response) not in acknowledged:
            acknowledged.add((name, response))
            history.check_item("durable charge", count_servers("store", start_s, time_s) >= QUORUM_SIZE, name, method)
        elif method == "get_mask_sum":
            history.check_item("durable answer", count_servers("helper", start_s, time_s))
    unmasked_at_s = [row[0] for row in history.records["sum_unmasked"]]
    for time_s, *_ in history.records["version_committed"]:
        start_s = max(earlier_s for earlier_s in unmasked_at_s if earlier_s < time_s)
        history.check_item("durable version", count_servers("store", start_s, time_s) >= QUORUM_SIZE)
    for time_s, service, _, _, response in history.records["counts"]:
        stored_at_s = find_durable_time_s(service, time_s)
        reported_at_s = max(find_durable_time_s(name, stored_at_s) for name in EDGES)
        count = sum(value or 0 for series in response["series"] for value in series["values"])
        durable_count = sum(row[0] < reported_at_s for row in history.records["crossing"])
        history.check_item("durable count", count <= durable_count, service, count, durable_count)
