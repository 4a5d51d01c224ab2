"""D1, D2 and D4. A real camera's are on the rig's clock, from a frame's first byte until its line was read."""

import collections
import itertools
import math
import statistics

from history import OK_STATUS
from walks import FPS, SPEED_WIDTHS_PER_S, WIDTH, get_person_x

DEADLINE_S = 0.15
READ_DURATION_S = 0.001
MIN_RECONNECTION_LAG_MS = 1500
RECOVERY_S = 10
BOX_BIAS_FRAMES = 0.45  # as `dpsplit detect` gives on the same stream in a file, where each frame is known
MAX_UNFINISHED_COUNT = 20  # of a killed process, per device: 2 s of frames, which a stall can leave pending


def list_reply_times(history):
    """Return when each release's first served reply arrived."""
    return {reply.key: reply.time_s for reply in reversed(history.replies) if reply.status == OK_STATUS}


def check_scripted_results(history):
    frames = collections.defaultdict(list)
    results = collections.defaultdict(list)
    for time_s, name, run, index in history.records["frame"]:
        frames[name, run].append((index, time_s))
    for _, name, run, result in history.records["result"]:
        results[name, run].append(result)
    reply_times_s = {(reply.key, reply.body): reply.time_s for reply in reversed(history.replies) if not reply.status}
    reasons = collections.Counter()
    for (name, run), captures in frames.items():
        history.check_item("D1", 0 <= len(captures) - len(results[name, run]) <= MAX_UNFINISHED_COUNT, name, run)
        for (index, captured_at_s), result in zip(captures, results[name, run], strict=False):
            history.check_item("D1", result["frame_index"] == index, name, index)
            history.check_item("D4", (result["source"] == "local") == bool(result["reason"]), name, index)
            reasons[result["reason"] or "offloaded"] += 1
            if result["source"] == "offloaded":
                key = name, result["incarnation"], result["sequence"]
                latency_s = reply_times_s.get((key, result["reply"]), math.inf) - captured_at_s
                history.check_item("D2", latency_s <= DEADLINE_S, name, index, latency_s)
    print("scripted cameras:", dict(reasons))


def find_frame_offset(history, host, lines):
    """Return a run's frame number minus its `frame_index`. The latencies suggest it, and the boxes confirm it."""
    offset = round(
        statistics.median((time_s - line["latency_ms"] / 1000) * FPS - line["frame_index"] for time_s, line in lines)
    )
    errors = []
    for _, line in lines:
        x = get_person_x((line["frame_index"] + offset) / FPS)
        if x is not None and line["boxes"] and line["reason"] != "device_overloaded":  # that can repeat earlier boxes
            errors.append(min(((box["x0"] + box["x1"]) / 2 / WIDTH - x for box in line["boxes"]), key=abs))
    if len(errors) > 100:
        frame_error = statistics.median(errors) / (SPEED_WIDTHS_PER_S / FPS)
        history.check_item("frame identity", abs(frame_error - BOX_BIAS_FRAMES) < 0.5, host, frame_error)
    return offset


def number_frames(history, host, lines):
    """Yield each line with its frame's number. Only a pause or a reconnection after a lag may leave frames out."""
    parts = [[lines[0]]]
    for (earlier_s, earlier), (time_s, later) in itertools.pairwise(lines):
        step = later["frame_index"] - earlier["frame_index"]
        is_paused = any(fault.action == "pause" for fault in history.list_faults(time_s - 8, time_s, host))
        has_lagged = time_s - earlier_s > 1 and earlier["latency_ms"] > MIN_RECONNECTION_LAG_MS
        history.check_item(
            "D1 real", step == 1 or (step > 1 and (is_paused or has_lagged)), host, step, earlier["latency_ms"]
        )
        if step != 1:
            print(f"{host}: {step - 1} frames have no result {history.describe_time(time_s, host)}")
            parts.append([])
        parts[-1].append((time_s, later))
    for part in parts:
        offset = find_frame_offset(history, host, part)
        yield from ((time_s, line, line["frame_index"] + offset) for time_s, line in part)


def check_deadline(history, deadline_s, read_at_s, detail):
    """A line that was read late cannot be judged if the rig itself stalled from before the deadline until that read."""
    is_late = read_at_s > deadline_s
    stalls = history.records["rig_stall"] if is_late else ()
    if any(start_s < deadline_s and end_s > read_at_s - READ_DURATION_S for end_s, _, _, start_s in stalls):
        print("D2 cannot be judged for", detail)
    else:
        history.check_item("D2 real", not is_late, *detail)


def check_real_results(history):
    captures = {(host, number): time_s for time_s, host, _, number in history.records["capture"]}
    reply_times_s = list_reply_times(history)
    reasons = collections.Counter()
    calm_counts = collections.Counter()
    latencies_s = collections.defaultdict(list)
    for run in sorted({row[2] for row in history.records["request"] if row[1].startswith("real")}):
        host, start_text = run.split("@")
        end_s = history.get_run_end_s(run)
        lines = [(row[0], row[3]) for row in history.records["line"] if row[1] == host]
        lines = [(time_s, line) for time_s, line in lines if float(start_text) < time_s < end_s + 0.1]
        if not lines:
            continue
        # When each served release was created and answered. No two results may rest on the same one.
        served = collections.deque(
            sorted(
                (row[0], reply_times_s[key])
                for key, row in history.creations.items()
                if row[1] == run and key in reply_times_s
            )
        )
        for time_s, line, number in number_frames(history, host, lines):
            captured_at_s = captures.get((host, number))
            history.check_item("D1 real", captured_at_s is not None, host, "no such frame", line["frame_index"])
            if captured_at_s is None:
                continue
            history.check_item("D4 real", (line["source"] == "local") == bool(line["reason"]), host, line)
            reasons[line["reason"] or "offloaded"] += 1
            latencies_s[line["source"]].append(time_s - captured_at_s)
            is_stopped = any(start_s < time_s < stop_s + RECOVERY_S for start_s, _, stop_s in history.list_stops(host))
            is_calm = time_s > history.start_s and not history.list_faults(time_s - RECOVERY_S, time_s)
            if is_calm and not is_stopped and host != "clone":
                calm_counts[line["reason"] or "offloaded"] += 1
            if line["source"] == "offloaded":
                detail = host, line["frame_index"], line["latency_ms"], round(1000 * (time_s - captured_at_s), 1)
                check_deadline(history, captured_at_s + DEADLINE_S, time_s, detail)
                while served and served[0][0] < captured_at_s:
                    served.popleft()
                match = next((item for item in itertools.islice(served, 3) if item[1] < time_s), None)
                history.check_item("D4 real", match is not None, *detail)
                if match:
                    served.remove(match)
            else:
                history.check_item("D4 real", all("track_id" not in box for box in line["boxes"]), host, line)
    print("real cameras:", dict(reasons), "\n  outside faults and stops:", dict(calm_counts))
    for source, values in latencies_s.items():
        values.sort()
        late_count = sum(value > DEADLINE_S for value in values)
        quantiles_ms = [round(1000 * values[int(share * (len(values) - 1))], 1) for share in (0.5, 0.99, 1)]
        print(f"  {source}: {quantiles_ms} ms at p50, p99 and most; {late_count} of {len(values)} later than 150 ms")


def report_recovery(history):
    """Print each run's longest time without a served release, beyond its own faults and stops. L5 allows 10 s."""
    times_s = collections.defaultdict(list)
    for key, time_s in list_reply_times(history).items():
        if key[0].startswith(("real", "pole", "bus")):
            times_s[key[0]].append(time_s)
    waits = []
    for name, values in times_s.items():
        stops = [(start_s, end_s) for start_s, _, end_s in history.list_stops(name)]
        for earlier_s, later_s in itertools.pairwise(sorted(values)):
            if later_s - earlier_s > 3 and later_s > history.start_s:
                host = name if name.startswith("real") else name.split("-")[0]
                ends_s = [fault.end_s for fault in history.list_faults(earlier_s, later_s, (host, "edge"))]
                ends_s += [end_s for start_s, end_s in stops if start_s < later_s and end_s > earlier_s]
                start_s = max([earlier_s, *(end_s for end_s in ends_s if end_s < later_s)])
                waits.append((round(later_s - start_s, 1), name, round(later_s - history.start_s)))
    print("longest waits for a served release, with the camera and the time:", sorted(waits, reverse=True)[:6])


def report_failovers(history):
    """Print the local results of each real camera in the 3 s after its edge alone has failed. The manual allows 3."""
    counts = []
    for fault in history.list_faults(0, math.inf, "edge"):
        for name in sorted({row[1] for row in history.records["line"]} - {"clone"}):
            edges = [
                r.edge for r in history.replies if r.key[0] == name and fault.start_s - 0.5 < r.time_s < fault.start_s
            ]
            is_alone = len(history.list_faults(fault.start_s - 5, fault.start_s + 3, ("edge", name))) == 1
            if is_alone and set(edges) == {fault.name}:
                lines = [row[3] for row in history.records["line"] if row[1] == name and 0 < row[0] - fault.start_s < 3]
                counts.append((sum(line["reason"] in ("timeout", "edge_unreachable") for line in lines), fault.action))
    print("frames lost in a failover:", sorted(counts))


def check_results(history):
    check_scripted_results(history)
    check_real_results(history)
    report_recovery(history)
    report_failovers(history)
