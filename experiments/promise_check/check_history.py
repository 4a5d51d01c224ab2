"""Checks a run of record_history.py without the product's checker. Usage: check_history.py OUTPUT_DIRECTORY"""

import collections
import heapq
import itertools
import math
import sys
from pathlib import Path

import numpy as np
from check_counts import check_counts
from check_durability import check_durability
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from history import History
from msgspec.msgpack import decode

from dpsplit.configuration.deployment import load_configuration

FRAME_CAP = 32_000
MAX_WINDOW_COST = 4_865_000
MIN_CONTRIBUTOR_COUNT = 200
STATEMENT_LIMIT_S = 3
DEADLINE_S = 0.15


def list_responses(history, method_name, kinds=("response",)):
    """Yield the time, caller, process, request and response of each answered call."""
    for time_s, name, run, method, _, request, response, *_ in heapq.merge(*(history.records[kind] for kind in kinds)):
        if method == method_name:
            yield time_s, name, run, request, decode(response)


def check_releases(history):
    """Return the recomputed spend by (device, incarnation)."""
    grants, spend = collections.defaultdict(list), collections.Counter()
    for time_s, name, _, _, response in list_responses(history, "reserve_budget"):
        grant = decode(response["grant"]["body"])
        grants[name, grant["incarnation"]].append((time_s, grant["total_milliepsilon"]))
    for name, transmissions in history.transmissions.items():
        copies, window = collections.defaultdict(list), collections.deque()
        for item in transmissions:
            (earlier := copies[item.incarnation, item.sequence]).append(item)
            history.check_item("B4", (item.payload, item.cost) == (earlier[0].payload, earlier[0].cost), name, item[:4])
            history.check_item("L4", len(earlier) <= 3, name, item[:4])
            if len(earlier) == 1:
                spend[key := (name, item.incarnation)] += item.cost
                granted = max((total for time_s, total in grants[key] if time_s < item.time_s), default=0)
                history.check_item("B3", spend[key] <= min(granted, item.cumulative_spend), name, item[:4])
                window.append(item)
                while window[0].time_s < item.time_s - 10:
                    window.popleft()
                is_capped = item.cost <= FRAME_CAP and sum(other.cost for other in window) <= MAX_WINDOW_COST
                history.check_item("B2 rate", is_capped, name, item[:4])
    frames, runs, decoy_counts = set(), {}, collections.defaultdict(list)
    for _, name, run, event in history.records["release_created"]:
        frame = name, None if name.startswith("video") else run, event["frame_index"]
        history.check_item("B4 frame", frame not in frames, frame)
        frames.add(frame)
        history.check_item("B8", runs.setdefault((name, event["incarnation"]), run) == run, name)
    payloads = {(name, *item[2:4]): item for name, items in history.transmissions.items() for item in items}
    for item in payloads.values():
        cells = np.frombuffer(item.payload, "<u2")
        history.check_item("P2 sorted", (cells[1:] >= cells[:-1]).all(), item[:4])
        decoy_counts[item.cost, len(item.payload)].append((cells != 2**16 - 1).sum())
    history.check_item("P5 size", len({cost for cost, _ in decoy_counts}) == len(decoy_counts), list(decoy_counts))
    history.check_item("P4", len({item.payload for item in payloads.values()}) == len(payloads))
    print(
        "mean cells by (cost, bytes):", {key: round(float(np.mean(counts)), 1) for key, counts in decoy_counts.items()}
    )
    return spend


def check_accounts(history, spend):
    """Every read of an account includes each grant, receipt and read that was acknowledged before it began."""
    charges, requested = [], collections.Counter()
    for time_s, name, _, _, response in list_responses(history, "reserve_budget", ("response", "repeated_response")):
        grant = decode(response["grant"]["body"])
        charges.append((time_s, name, "feature", grant["incarnation"], grant["total_milliepsilon"]))
    for time_s, name, _, request, _ in list_responses(history, "charge_update", ("response", "repeated_response")):
        parameters = decode(decode(request)["round_parameters"]["body"])
        cost = math.floor(1e6 / (2 * parameters["noise_multiplier"] ** 2))
        charges.append((time_s, name, "training", parameters["round_number"], cost))
    for _, name, _, method, _, request in history.records["request"]:
        if method == "reserve_budget":
            key = name, "feature", (request := decode(request))["incarnation"]
            requested[key] = max(requested[key], request["total_milliepsilon"])
        elif method == "charge_update":
            parameters = decode(decode(request)["round_parameters"]["body"])
            requested[name, "training", parameters["round_number"]] = 2 + 5e5 / parameters["noise_multiplier"] ** 2
    charges, acknowledged = collections.deque(sorted(charges)), collections.defaultdict(collections.Counter)
    for _, _, _, start_s, page in sorted(history.records["accounts"], key=lambda row: row[3]):
        while charges and charges[0][0] < start_s:
            _, name, kind, number, total = charges.popleft()
            acknowledged[name, kind] |= {number: total}
        for name, _, *totals in page["records"]:
            for kind, (stored, budget) in (("feature", totals[:2]), ("training", totals[2:4])):
                history.check_item("B1", stored >= acknowledged[name, kind].total(), name, kind, start_s)
                history.check_item("B2", stored <= budget, name, kind)
    for name, _, feature_spend, _, training_spend, *_ in history.records["accounts"][-1][-1]["records"]:
        history.check_item("B7", feature_spend >= sum(cost for key, cost in spend.items() if key[0] == name), name)
        for kind, stored in (("feature", feature_spend), ("training", training_spend)):
            if history.schedule != "restore":
                maximum = sum(total for key, total in requested.items() if key[:2] == (name, kind))
                history.check_item("B5", stored <= maximum, name, kind, stored, maximum)
    if history.schedule != "restore":
        check_forfeited_grants(history, acknowledged)


def check_forfeited_grants(history, acknowledged):
    """B6, with the age that a scripted run's own frames give it, up to its last release that left."""
    frame_counts = collections.Counter((name, run) for _, name, run, *_ in history.records["frame"])
    runs = {(name, event["incarnation"]): run for _, name, run, event in history.records["release_created"]}
    for (name, incarnation), run in runs.items():
        if frame_count := frame_counts[name, run]:
            spends = (item.cumulative_spend for item in history.transmissions[name] if item.incarnation == incarnation)
            unspent_count = (acknowledged[name, "feature"][incarnation] - max(spends, default=0)) / FRAME_CAP
            fps = 1 if name.startswith("training") else 10
            max_count = min(30 * fps + 2 * frame_count, 1200 * fps)
            history.check_item("B6", unspent_count <= max_count, name, incarnation, unspent_count, max_count)


def check_rounds(history):
    """Return each version's digest."""
    versions, latest_version = {}, 0
    for *_, summaries in history.records["versions"]:
        for version in (decode(summary["statement"]["body"]) for summary in summaries):
            history.check_item("M4", versions.setdefault(version["version"], version) == version, version)
        latest_version = version["version"] if summaries else 0
    digests = {number: version["digest"] for number, version in versions.items()}
    for *_, event in history.records["version_committed"]:
        history.check_item("M4", digests.setdefault(event["version"], event["digest"]) == event["digest"])
    history.check_item("M3", latest_version == max(digests), latest_version, max(digests))
    receipts, upload_hashes = {}, {}
    for time_s, name, _, _, response in list_responses(history, "charge_update"):
        receipt = decode(response["body"])
        first = receipts.setdefault((name, receipt["round_number"]), (time_s, receipt["upload_digest"]))
        history.check_item("B4 receipt", first[1] == receipt["upload_digest"], name)
    for time_s, name, _, method, _, request in history.records["request"]:
        if method == "send_upload":
            content_hash, round_number = request[:32], read_round_number(request[32:])
            history.check_item("B3 upload", receipts.get((name, round_number), [math.inf])[0] < time_s, name)
            history.check_item(
                "B4 upload", upload_hashes.setdefault((name, round_number), content_hash) == content_hash
            )
    for *_, manifest in history.records["manifest"]:
        round_number, members = decode(manifest["parameters"]["body"])["round_number"], manifest["contributions"]
        history.check_item("M1", len(dict(members)) == len(members) >= MIN_CONTRIBUTOR_COUNT, round_number)
        for name, digest in members:
            is_charged = receipts.get((name, round_number), [0, None])[1] == digest
            history.check_item("M1", is_charged and (name, round_number) in upload_hashes, name, round_number)
    check_sums(history, {key: digest for key, (_, digest) in receipts.items()})
    print("rounds:", {kind: len(history.records[kind]) for kind in ("version_committed", "round_aborted")})
    return digests


def read_round_number(upload_prefix):
    value = upload_prefix.partition(b"round_number")[2]
    return decode(value[: 1 if value[0] < 0x80 else 1 + 2 ** (value[0] - 0xCC)])


def check_sums(history, receipt_digests):
    answers = {}
    for *_, event in history.records["answer_sent"]:
        history.check_item("M6", len(set(event["device_ids"])) >= MIN_CONTRIBUTOR_COUNT, event["round_number"])
        history.check_item("M8", answers.setdefault(event["round_number"], event) == event, event["round_number"])
    updates = {event["upload_digest"]: event["clipped_update"] for *_, event in history.records["upload_created"]}
    for *_, event in history.records["sum_unmasked"]:
        members = np.array([updates[receipt_digests[name, event["round_number"]]] for name in event["device_ids"]])
        noise = event["values"] - members.sum(0)
        ratio = noise.std() / np.linalg.norm(members, axis=1).max() / event["parameters"].noise_multiplier
        is_declared = abs(ratio / math.sqrt(2) - 1) < 6 / math.sqrt(2 * len(noise))  # two servers each add z C
        history.check_item("M2 and M7", is_declared, event["round_number"], ratio)


def check_models(history, digests):
    """A model counts as approved from the moment at which the approver first sends its signature."""
    key = load_configuration(history.directory / "deployment").approval.public_key
    public_key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(key) if isinstance(key, str) else key)
    approved_at_s = {digests[1][:8]: 0}
    for time_s, _, _, request in history.records["approval"]:
        if signed := decode(request).get("approval"):
            public_key.verify(signed["signature"], b"dpsplit/1/Approval/" + signed["body"])
            approved_at_s.setdefault(decode(signed["body"])["model_digest"][:8], time_s)
    used_prefixes, latest = set(), collections.Counter()
    for name, transmissions in history.transmissions.items():
        for item in transmissions:
            used_prefixes.add(prefix := item.digest_prefix.to_bytes(8, "little"))
            history.check_item("P7", approved_at_s.get(prefix, math.inf) < item.time_s, name, item[:4])
    for kind, *fields in (
        ("release_created", "version", "digest"),
        ("parent_selected", "version", "digest"),
        ("result", "model_version", "model_digest"),
    ):
        for time_s, name, _, event in history.records[kind]:
            version, digest = map(event.get, fields)
            if version is not None:
                history.check_item("M5", version >= latest[kind, name], kind, name, version, time_s - history.start_s)
                history.check_item("M9", digests.get(version) == digest, kind, name, version)
                latest[kind, name] = version
    print(f"models: {len(set(digests.values()))} committed, {len(approved_at_s)} approved, {len(used_prefixes)} used")


def check_results(history):
    """Return each scripted device's capture times and reasons, of which None stands for offloaded."""
    frames, results, outcomes = (collections.defaultdict(list) for _ in range(3))
    for _, name, run, index, captured_at_s in history.records["frame"]:
        frames[name, run].append((index, captured_at_s))
    for time_s, name, run, result in history.records["result"]:
        results[name, run].append((time_s, result))
    replies = {
        (name, reply.incarnation, reply.sequence, reply.body): reply.time_s
        for name, items in history.replies.items()
        for reply in reversed(items)
        if not reply.status
    }
    late_count = 0
    for (name, run), captures in frames.items():
        history.check_item("D1", 0 <= len(captures) - len(results[name, run]) <= 3, name, run)
        for (index, captured_at_s), (time_s, result) in zip(captures, results[name, run], strict=False):
            history.check_item("D1", result["frame_index"] == index, name, index)
            history.check_item("D4", (result["source"] == "local") == bool(result["reason"]), name, index)
            if result["source"] == "offloaded":
                replied_at_s = replies.get((name, result["incarnation"], result["sequence"], result["reply"]), math.inf)
                history.check_item("D2", replied_at_s - captured_at_s <= DEADLINE_S, name, index, replied_at_s)
            late_count += time_s - captured_at_s > DEADLINE_S and not history.list_faults(captured_at_s, time_s, name)
            outcomes[name].append((captured_at_s, result["reason"]))
    reasons = collections.Counter(str(reason) for items in outcomes.values() for _, reason in items)
    print(f"results: {late_count} late; by reason {dict(reasons)}")
    return outcomes


def check_statements(history):
    """No edge answers a release that left `STATEMENT_LIMIT_S` after the command's start."""
    for words in (("revoke",), ("offloading", "stop")):
        for start_s, end_s, arguments in history.list_commands(*words):
            is_stop, resumes = "stop" in words, history.list_commands("offloading", "resume")
            resumed_at_s = min((item[0] for item in resumes if is_stop and item[0] > end_s), default=math.inf)
            replies = itertools.chain(*history.replies.values()) if is_stop else history.replies[arguments[1]]
            last_s = max(reply.time_s for reply in replies if not reply.status and reply.time_s < resumed_at_s)
            print(f"{arguments}: ran {end_s - start_s:.1f} s; last served release after {last_s - start_s:.1f} s")
            history.check_item(
                "statement", last_s < start_s + STATEMENT_LIMIT_S, arguments, history.describe_time(last_s)
            )


def report_availability(history, outcomes):
    revoked_names = {arguments[1] for *_, arguments in history.list_commands("revoke")}
    names = [name for name in outcomes if name.startswith(("counting", "faulty")) and name not in revoked_names]
    windows = {"L1": (history.end_s + 10, math.inf)}
    if history.schedule == "outage":
        windows["L6"] = history.list_faults(0, math.inf, "store")[0].start_s, history.end_s + 10
    for condition, (start_s, end_s) in windows.items():
        reasons = [str(reason) for name in names for time_s, reason in outcomes[name] if start_s < time_s < end_s]
        print(f"{condition}: {reasons.count('None') / len(reasons):.2%} offloaded", dict(collections.Counter(reasons)))
    gap_s, time_s = max(
        (later - earlier, later)
        for name in names
        if name.startswith("counting")
        for earlier, later in itertools.pairwise(
            time_s for time_s, reason in outcomes[name] if not reason or reason.startswith("budget") or "stop" in reason
        )
    )
    print(f"L5: the longest time without offloading is {gap_s:.1f} s, {history.describe_time(time_s, 'edge')}")


def check_history(directory):
    history = History(directory)
    for kind in ("exited", "device_ended"):
        for _, name, _, cause in history.records[kind]:
            history.check_item("crash", "revoked" in str(cause), name, cause)
    check_accounts(history, check_releases(history))
    check_models(history, check_rounds(history))
    report_availability(history, check_results(history))
    check_statements(history)
    check_counts(history)
    if history.schedule == "slow_disks":
        check_durability(history)
    print(f"{len(history.faults)} faults, {history.check_counts.total():,} checks:", dict(history.check_counts))
    for condition, details in history.violations.items():
        print(f"VIOLATED {condition}, {len(details)} times:", *details[:: len(details) // 12 + 1], sep="\n  ")
    return bool(history.violations)


if __name__ == "__main__":
    sys.exit(check_history(Path(sys.argv[1])))
