"""F2, replays, sums, cells and labels, against the true walks, the cameras' traffic and every earlier answer."""

import collections
import csv
import datetime
import heapq
import itertools
import math
import zlib

from history import STOPPED_STATUS
from walks import WALK_INTERVAL_S

SERVER_PREFIXES = "edge", "feed"
RESTART_DURATION_S = 15
WALKS_PER_MINUTE = 60 // WALK_INTERVAL_S
TRACKING_ERROR_COUNT = 1  # per camera and minute; tracking errors are outside F2
MAX_EXCESS_FRACTION = 0.02
ROUNDING_S = 3  # per camera and minute
TAKEOVER_LOSS_S = 3
REPLAY_TIMEOUT_S = 50


def get_minute(row):
    return int(datetime.datetime.fromisoformat(row["start"]).timestamp()) // 60


def flatten_series(history, response):
    """Return the counts and the observed seconds by (device, quantity, minute)."""
    values = collections.Counter()
    for series in response["series"]:
        pairs = zip(series["values"], series["observed_s"], strict=True)
        for minute, (count, observed_s) in enumerate(pairs, history.records["first_minute"][0][-1]):
            if count is None and not observed_s:
                continue
            history.check_item("missing is not zero", count != 0 or observed_s > 0, series["device_id"], minute)
            values[series["device_id"], series["kind"], minute] += count or 0
            if series["kind"] == "line":
                values[series["device_id"], "observed_s", minute] = observed_s
    return +values


def flatten_rows(rows):
    values = collections.Counter()
    for row in rows:
        subject = row.get("device_id") or row.get("kind") or row["label_kind"]
        values[subject, "line", get_minute(row)] += row["count"] or 0
        if "device_id" in row:
            values[subject, "observed_s", get_minute(row)] = row["observed_s"]
    return +values


def check_order(history, subject, answers):
    """An answer includes all that was returned before its query began, unless two servers fail at once."""
    returned = collections.Counter()
    pending = []
    excused_count = 0
    for index, (start_s, end_s, server, values) in enumerate(sorted(answers, key=lambda answer: answer[0])):
        while pending and pending[0][0] < start_s:
            returned |= heapq.heappop(pending)[-1]
        heapq.heappush(pending, (end_s, index, values))
        missing = returned - values
        failed_names = {f.name for f in history.list_faults(start_s - RESTART_DURATION_S, end_s, SERVER_PREFIXES)}
        is_restored = history.schedule == "restore" and any(
            f.start_s < end_s for f in history.list_faults(0, 2e9, "feed")
        )
        if missing and (len(failed_names) > 1 or is_restored) and start_s < history.final_read_s - RESTART_DURATION_S:
            excused_count += 1
            continue
        description = history.describe_time(end_s, SERVER_PREFIXES)
        history.check_item("F2 order", not missing, subject, server, description, missing.most_common(3))
    end_times_s = sorted(answer[1] for answer in answers)
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(end_times_s))
    print(f"{subject}: {len(answers)} answers, {excused_count} lower in a double fault, none for {gap_s:.1f} s")


def list_covered_seconds(history, keys):
    seconds = collections.defaultdict(set)
    for key in keys:
        seconds[key[0]].add(int(history.creations[key][0]))
    return seconds


def check_true_counts(history, rows):
    """Compare each camera's minute with the walks that its releases covered."""
    stopped_keys = {reply.key for reply in history.replies if reply.status == STOPPED_STATUS} - history.served_keys
    sent_seconds = list_covered_seconds(history, {item.key for item in history.transmissions} - stopped_keys)
    served_seconds = list_covered_seconds(history, history.served_keys | history.accepted_replays.keys())
    for time_s, name, _, result in (*history.records["result"], *history.records["line"]):
        if result["reason"] in ("device_overloaded", "repeated_frame"):  # the time of missed slots can be missing
            served_seconds[name].discard(int(time_s))
    counts = collections.Counter()
    minutes = {}
    for row in rows:
        first_row = minutes.setdefault((row["device_id"], get_minute(row)), row)
        history.check_item("F2 equal times", row["observed_s"] == first_row["observed_s"], row)
        counts[row["device_id"], get_minute(row), row["direction"]] += row["count"] or 0
    totals = collections.Counter()
    for (name, minute), row in minutes.items():
        seconds = range(60 * minute, 60 * minute + 60)
        count = counts[name, minute, "forward"]
        detail = (
            name,
            f"from {60 * minute - history.start_s:.0f} s",
            count,
            row["observed_s"],
            row["flagged_s"],
            row["flags"],
        )
        sent_count = len({second // WALK_INTERVAL_S for second in sent_seconds[name].intersection(seconds)})
        history.check_item("F2 once", count <= sent_count + TRACKING_ERROR_COUNT, *detail, sent_count)
        sent_s = len(sent_seconds[name].intersection(seconds))
        history.check_item("F2 observed time", row["observed_s"] <= sent_s + ROUNDING_S, *detail, sent_s)
        served_s = len(served_seconds[name].intersection(seconds))
        host = name if name.startswith("real") else name.split("-")[0]
        faults = history.list_faults(seconds[0] - 2, seconds[-1] + 5, ("edge", host))
        change_count = len(faults) + sum(seconds[0] - 5 < c.end_s < seconds[-1] + 5 for c in history.commands)
        min_observed_s = served_s - ROUNDING_S - TAKEOVER_LOSS_S * change_count
        history.check_item("F2 served time", row["observed_s"] >= min_observed_s, *detail, served_s, change_count)
        if row["observed_s"] == 60 and not row["flagged_s"]:
            is_right = abs(count - WALKS_PER_MINUTE) <= TRACKING_ERROR_COUNT
            history.check_item("unflagged count", is_right, *detail)
            totals.update(unflagged_true=WALKS_PER_MINUTE, unflagged_stored=count)
        totals.update(stored=count, excess=max(0, count - sent_count), backward=counts[name, minute, "backward"])
        totals.update(observed_s=row["observed_s"], served_s=served_s)
    history.check_item("F2 excess", totals["excess"] <= MAX_EXCESS_FRACTION * totals["stored"], totals)
    print(f"crossings: {dict(totals)}; {totals['observed_s'] / WALK_INTERVAL_S:.0f} walks in the observed time")


def check_replays(history):
    """Three seconds or more of unserved releases are replayed, unless the run ends or an operator stops it first."""
    keys = sorted(key for key in history.creations if key[0].startswith(("real", "pole", "bus")))
    started_at_s = {key[:2]: history.creations[key][0] for key in reversed(keys)}
    for (name, incarnation, is_served), group in itertools.groupby(
        keys, lambda key: (*key[:2], key in history.served_keys)
    ):
        gap_keys = list(group)
        start_s, run, _ = history.creations[gap_keys[0]]
        end_s = history.creations[gap_keys[-1]][0]
        if is_served or end_s - start_s < 3 or start_s < history.start_s:
            continue
        due_s = end_s + REPLAY_TIMEOUT_S
        for fault in sorted(history.list_faults(end_s, math.inf, run.split("@")[0]), key=lambda fault: fault.start_s):
            due_s = fault.end_s + REPLAY_TIMEOUT_S if fault.start_s < due_s else due_s
        is_discarded = any(stop[0] < due_s and stop[2] > start_s - 5 for stop in history.list_stops(name))
        is_discarded |= started_at_s.get((name, incarnation + 1), math.inf) < due_s  # another board has taken over
        if due_s < history.get_run_end_s(run) and not is_discarded and history.schedule != "restore":
            absent_count = sum(key not in history.accepted_replays for key in gap_keys)
            description = f"{start_s - history.start_s:.0f} to {end_s - history.start_s:.0f} s"
            history.check_item("replay", not absent_count, name, description, absent_count, len(gap_keys))
    print(f"replays: {len(history.accepted_replays)} releases")


def check_sums(history, rows):
    """The final sums and cells equal the final rows."""
    expected = collections.Counter()
    for row in rows:
        key = row["device_id"].split("-")[0], get_minute(row), row["class_name"]
        expected.update({(*key, column): row[column] or 0 for column in ("count", "observed_s", "flagged_s")})
    actual = collections.Counter()
    for row in history.records["api_sums"][-1][-1]:
        key = row.get("label_kind") or row["kind"], get_minute(row), row["class_name"]
        actual.update({(*key, column): row[column] or 0 for column in ("count", "observed_s", "flagged_s")})
    history.check_item("sums", expected == actual, expected - actual, actual - expected)
    cell_count = sum(row["count"] or 0 for row in history.records["api_cells"][-1][-1])
    count = sum(row["count"] or 0 for row in rows)
    history.check_item("cells", math.isclose(cell_count, count, abs_tol=1), cell_count, count)


def check_labels(history):
    """Each import that succeeded is in the last export."""
    rows = list(csv.DictReader(history.commands[-1].output.lstrip("\ufeff").splitlines()))
    for command in history.commands:
        if command.arguments[:2] == ("labels", "import") and not command.status:
            key = command.arguments[2].rpartition("/")[2].removesuffix(".csv").replace("labels", "unit")
            history.check_item("labels stay", rows and all(row.get(key) for row in rows), key)


def check_final_answers(history, answers):
    """Replicas agree with each other and with the API, and hours are the sums of their minutes."""
    api_values = answers["api_rows"][-1][-1]
    for index in (0, 1):
        for start_s, _, server, values in answers[f"partition {index}"]:
            if start_s > history.final_read_s:
                actual = collections.Counter({key: value for key, value in values.items() if key[1] != "track"})
                expected = collections.Counter(
                    {key: value for key, value in api_values.items() if zlib.crc32(key[0].encode()) % 2 == index}
                )
                history.check_item(
                    "F2 equal replicas", actual == expected, server, actual - expected, expected - actual
                )
    if "api_hours" in answers:
        expected = collections.Counter()
        for (name, quantity, minute), value in api_values.items():
            expected[name, quantity, minute // 60 * 60] += value
        actual = answers["api_hours"][-1][-1]
        history.check_item("hours", actual == expected, actual - expected, expected - actual)


def check_counts(history):
    answers = collections.defaultdict(list)
    for end_s, server, _, start_s, response in history.records["counts"]:
        if not response.get("may_be_outdated"):
            partition = int(server[-1]) % 2
            answers[f"partition {partition}"].append((start_s, end_s, server, flatten_series(history, response)))
    for kind in ("api_rows", "api_sums", "api_hours"):
        if history.records[kind]:
            answers[kind] = [(row[3], row[0], "api", flatten_rows(row[4])) for row in history.records[kind]]
    for subject, items in answers.items():
        check_order(history, subject, items)
    check_final_answers(history, answers)
    for *_, is_valid, status in history.records["token_status"]:
        history.check_item("token", status == (200 if is_valid else 401), is_valid, status)
    rows = history.records["api_rows"][-1][-1]
    check_true_counts(history, rows)
    check_replays(history)
    check_sums(history, rows)
    check_labels(history)
