"""F2, against the scripted walks, the edges' findings, the devices' transmissions and every earlier answer."""

import collections
import heapq
import itertools

from cameras import CROSSING_INTERVAL_S, get_phase_s

SERVER_PREFIXES = ("edge", "feed")
RESTART_DURATION_S = 6


def flatten_answer(response):
    """Return the crossings and the observed seconds by (device, quantity, minute)."""
    values = collections.Counter()
    for series in response["series"]:
        for minute, (count, observed_s) in enumerate(zip(series["values"], series["observed_s"], strict=True)):
            if observed_s or count is not None:
                values[series["device_id"], "count", minute] += count or 0
                values[series["device_id"], "observed_s", minute] = observed_s
    return values


def check_order(history):
    """An answer includes all that was returned before its query began, unless two servers fail at once."""
    returned, pending, excused_count = collections.Counter(), [], 0
    for end_s, service, _, start_s, response in sorted(history.records["counts"], key=lambda row: row[3]):
        while pending and pending[0][0] < start_s:
            returned |= heapq.heappop(pending)[1]
        heapq.heappush(pending, (end_s, values := flatten_answer(response)))
        missing = returned - values
        failed_names = {f.name for f in history.list_faults(start_s - RESTART_DURATION_S, end_s, SERVER_PREFIXES)}
        if missing and len(failed_names) > 1:
            excused_count += 1
            print(f"F2: {service} lacked counts {history.describe_time(end_s, SERVER_PREFIXES)}")
            continue
        description = history.describe_time(end_s, SERVER_PREFIXES)
        history.check_item(
            "F2 order", not missing, service, description, f"{end_s - start_s:.1f} s", missing.most_common(2)
        )
    print(f"F2: {excused_count} answers lacked counts while two servers had faults")


def report_query_gap(history):
    """A service refuses queries while it is behind, so both may refuse at once."""
    times_s = [history.start_s, *(row[0] for row in history.records["counts"])]
    gap_s, time_s = max((later - earlier, later) for earlier, later in itertools.pairwise(times_s))
    print(f"F2: neither service answered for {gap_s:.1f} s, {history.describe_time(time_s, SERVER_PREFIXES)}")


def check_counts(history):
    check_order(history)
    report_query_gap(history)
    final = [flatten_answer(row[-1]) for row in history.records["counts"] if row[3] > history.final_read_s]
    history.check_item("F2 equal services", final[0] == final[1], final[0] - final[1], final[1] - final[0])
    found = collections.defaultdict(list)
    for _, name, _, crossing in history.records["crossing"]:
        found[name].append(crossing)
    totals = collections.Counter()
    for name in sorted({key[0] for key in final[0]}):
        count, observed_s = (
            sum(value for key, value in final[0].items() if key[:2] == (name, quantity))
            for quantity in ("count", "observed_s")
        )
        times_s = {(item.incarnation, item.sequence): item.time_s for item in history.transmissions[name]}
        positions = {key: (time_s + get_phase_s(name)) / CROSSING_INTERVAL_S for key, time_s in times_s.items()}
        # Noise can give one session a second track of a walk. Two sessions that both supply a walk count it twice.
        found_walks, crossings_by_walk = collections.Counter(), collections.defaultdict(list)
        for item in found[name]:
            position = positions[item.incarnation, item.sequence]
            walk = round(position - 0.2)
            crossings_by_walk[walk].append((round((position - walk) * CROSSING_INTERVAL_S, 2), item))
        for walk, items in crossings_by_walk.items():
            found_walks[walk] = max(collections.Counter(item.stream_id for _, item in items).values())
            if len(items) > 1:
                print("several crossings in one walk, with their seconds after it:", *items, sep="\n  ")
        seconds = {int(time_s) + offset for time_s in times_s.values() for offset in (0, 1)}
        history.check_item("F2 once", count <= found_walks.total(), name, count, found_walks.total())
        history.check_item("F2 observed time", observed_s <= len(seconds) + 2, name, observed_s, len(seconds))
        totals.update(stored=count, found=len(found[name]), distinct_walks_found=len(found_walks))
        totals.update(walks_in_observed_time=round(observed_s / CROSSING_INTERVAL_S))
        totals.update(walks_released=len({round(value) for value in positions.values() if value % 1 < 0.06}))
    for (name, quantity, minute), value in final[0].items():
        is_invented_zero = quantity == "observed_s" and not value and not final[0][name, "count", minute]
        history.check_item("F2 missing time", not is_invented_zero, name, minute)
    print("crossings:", dict(totals))
