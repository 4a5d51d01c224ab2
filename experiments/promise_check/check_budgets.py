"""B1 to B8, the leases and the operators' stops, against what left the cameras and what the accountants answered."""

import collections
import itertools
import math

import numpy as np
from history import OK_STATUS, decode_grant
from msgspec.msgpack import decode

FRAME_CAP = 32_000
MAX_WINDOW_COST = 4_865_000
WINDOW_MS = 10_000
MAX_GRANT_S = 1200
MAX_SESSION_TRANSMISSION_COUNT = 3
ALL_RESPONSES = "response", "repeated_response"
FPS_BY_KIND = {"real": 15, "pole": 10, "bus": 10, "limited": 10, "training": 0.5}
OPENING_RESERVATION_INDEX = 13
# From a command's successful end until an edge's worker refuses, and until a connected camera has discarded its queue.
STOP_MARGIN_S = 0.5
DISCARD_MARGIN_S = 3


def get_fps(name):
    return FPS_BY_KIND[name.split("-")[0]]


def list_grants(history, kinds):
    """Return the time, device, incarnation and total of each grant that a device has received."""
    rows = [(*row[:2], row[3]) for row in history.list_responses("reserve_budget", kinds)]
    rows += [(*row[:2], row[3].get("reservation")) for row in history.list_responses("open_incarnation", kinds)]
    grants = [(time_s, name, decode_grant(response["grant"])) for time_s, name, response in rows if response]
    return sorted((time_s, name, grant["incarnation"], grant["total_milliepsilon"]) for time_s, name, grant in grants)


def check_releases(history):
    """Return the first transmission of each release."""
    grants = collections.defaultdict(list)
    for time_s, name, incarnation, total in list_grants(history, ("response",)):
        grants[name, incarnation].append((time_s, total))
    releases = {}
    session_counts = collections.Counter()
    spend = collections.Counter()
    for item in history.transmissions:
        first = releases.setdefault(item.key, item)
        history.check_item("B4 payload", item[4:] == first[4:], item[:4])
        if not item.is_replay:
            session_counts[item.key] += 1
            history.check_item("L4", session_counts[item.key] <= MAX_SESSION_TRANSMISSION_COUNT, item[:4])
        if item is first:
            spend[item.key[:2]] += item.cost
            granted = max((total for time_s, total in grants[item.key[:2]] if time_s < item.time_s), default=0)
            history.check_item("B3", max(spend[item.key[:2]], item.cumulative_spend) <= granted, item[:4])
    sizes = collections.defaultdict(set)
    for _, group in itertools.groupby(sorted(releases.items()), lambda pair: pair[0][:2]):
        items = [item for _, item in group]
        for earlier, later in itertools.pairwise(items):
            history.check_item("B7 sum", later.cumulative_spend >= earlier.cumulative_spend + later.cost, later[:4])
            history.check_item("B4 timestamp", later.timestamp_ms != earlier.timestamp_ms, later[:4])
        window = collections.deque()
        for item in items:
            window.append(item)
            while (item.timestamp_ms - window[0].timestamp_ms) % 2**32 >= WINDOW_MS:
                window.popleft()
            is_capped = item.cost <= FRAME_CAP and sum(other.cost for other in window) <= MAX_WINDOW_COST
            history.check_item("B2 rate", is_capped, item[:4])
            cells = np.frombuffer(item.payload, "<u2")
            history.check_item("P2 sorted", (cells[1:] >= cells[:-1]).all(), item[:4])
            sizes[item.cost].add(len(item.payload))
    history.check_item("P5 size", all(len(values) == 1 for values in sizes.values()), sizes)
    history.check_item("P4", len({item.payload for item in releases.values()}) == len(releases))
    return releases


def check_runs(history):
    """An incarnation belongs to one run, and two boards with one key never release at once."""
    runs = {}
    periods = collections.defaultdict(dict)
    slots = set()
    for time_s, name, run, event in history.records["release_created"]:
        history.check_item("B8", runs.setdefault((name, event["incarnation"]), run) == run, name, run)
        periods[name].setdefault(run, [time_s, time_s])[1] = time_s
        slot = name, run, event["frame_index"]
        history.check_item("B4 slot", slot not in slots, slot)
        slots.add(slot)
    for name, periods_by_run in periods.items():
        for earlier, later in itertools.pairwise(sorted(periods_by_run.values())):
            history.check_item("lease", earlier[1] < later[0], name, periods_by_run)


def compute_update_cost(request):
    """Return the round's number, and the charge in millionths of rho."""
    parameters = decode(decode(request)["round_parameters"]["body"])
    return parameters["round_number"], 5e5 / parameters["noise_multiplier"] ** 2


def compute_requested_totals(history):
    """Return the most that each device can have been charged, by kind and then by incarnation or round."""
    totals = collections.defaultdict(collections.Counter)
    for _, name, _, method, _, content in history.records["request"]:
        if method == "charge_update":
            round_number, cost = compute_update_cost(content)
            totals[name, "training"] |= {round_number: cost + 2}
        elif method in ("reserve_budget", "open_incarnation"):
            request = decode(content)
            reservation = request if method == "reserve_budget" else request[OPENING_RESERVATION_INDEX]
            if reservation:
                totals[name, "feature"] |= {reservation["incarnation"]: reservation["total_milliepsilon"]}
    return totals


def check_accounts(history, releases):
    """Every read of an account includes each grant and receipt that was acknowledged before it began."""
    charges = [(time_s, name, "feature", *grant) for time_s, name, *grant in list_grants(history, ALL_RESPONSES)]
    for time_s, name, request, _ in history.list_responses("charge_update", ALL_RESPONSES):
        round_number, cost = compute_update_cost(request)
        charges.append((time_s, name, "training", round_number, math.floor(cost)))
    charges = collections.deque(sorted(charges))
    acknowledged = collections.defaultdict(collections.Counter)
    for _, server, _, start_s, page in sorted(history.records["accounts"], key=lambda row: row[3]):
        while charges and charges[0][0] < start_s:
            _, name, kind, number, total = charges.popleft()
            acknowledged[name, kind] |= {number: total}
        for name, state, *totals in page["records"]:
            for kind, (stored, budget) in (("feature", totals[:2]), ("training", totals[2:4])):
                is_stored = stored >= acknowledged[name, kind].total()
                history.check_item("B1", is_stored, name, kind, server, round(start_s - history.start_s, 1))
                history.check_item("B2", stored <= budget, name, kind)
            if any(c.arguments == ("revoke", name) and not c.status and c.end_s < start_s for c in history.commands):
                history.check_item("revocation stays", state == "revoked", name, server)
    spend = collections.Counter()
    for key, item in releases.items():
        spend[key[0]] += item.cost
    requested = compute_requested_totals(history)
    for name, _, feature_spend, _, training_spend, *_ in history.records["accounts"][-1][-1]["records"]:
        history.check_item("B7", feature_spend >= spend[name], name)
        if history.schedule != "restore":
            for kind, stored in (("feature", feature_spend), ("training", training_spend)):
                history.check_item("B5", stored <= requested[name, kind].total(), name, kind, stored)
    last_releases = {key[:2]: item for key, item in sorted(releases.items())}
    last_sequences = {key[:2]: key[2] for key in sorted(history.creations)}
    for (name, incarnation), item in last_releases.items():
        unspent = acknowledged[name, "feature"][incarnation] - item.cumulative_spend
        max_count = MAX_GRANT_S * get_fps(name) + last_sequences[name, incarnation] - item.key[2]
        history.check_item("B6", unspent <= FRAME_CAP * max_count, name, incarnation, unspent / FRAME_CAP)


def check_stops(history, releases):
    """After a command has succeeded, no edge serves a release or a replay, and nothing of that time is replayed."""
    stops = {name: history.list_stops(name) for name in {key[0] for key in releases}}
    last_served_s = {}
    for reply in history.replies:
        for started_at_s, confirmed_at_s, resumed_at_s in stops[reply.key[0]]:
            if reply.status == OK_STATUS and started_at_s < reply.time_s < resumed_at_s:
                last_served_s[started_at_s] = round(reply.time_s - started_at_s, 1)
                is_early = releases[reply.key].time_s < confirmed_at_s + STOP_MARGIN_S
                history.check_item("stop", is_early, reply.key, reply.edge, round(reply.time_s - confirmed_at_s, 1))
    print("seconds from a stop's command to the last served release:", list(last_served_s.values()))
    totals = collections.Counter()
    for time_s, name, incarnation, total in list_grants(history, ("response",)):
        for _, confirmed_at_s, resumed_at_s in stops.get(name, ()):
            if confirmed_at_s + DISCARD_MARGIN_S < time_s < resumed_at_s:
                history.check_item(
                    "stop grants", total <= totals[name, incarnation], name, history.describe_time(time_s)
                )
        totals |= {(name, incarnation): total}
    for key, item in releases.items():
        for _, confirmed_at_s, resumed_at_s in stops[key[0]]:
            host = history.creations[key][1].split("@")[0]
            is_cut_off = any(
                fault.action != "power_loss" for fault in history.list_faults(item.time_s - 5, item.time_s, host)
            )
            if confirmed_at_s < item.time_s < resumed_at_s and not is_cut_off:
                is_early = item.time_s < confirmed_at_s + DISCARD_MARGIN_S
                history.check_item("stop releases", is_early, key, history.describe_time(item.time_s))
    for key, accepted_at_s in history.accepted_replays.items():
        created_at_s, run, _ = history.creations[key]
        for _, confirmed_at_s, resumed_at_s in stops[key[0]]:
            history.check_item("stop replay", not confirmed_at_s + DISCARD_MARGIN_S < accepted_at_s < resumed_at_s, key)
            if not history.list_faults(created_at_s - 15, resumed_at_s, (run.split("@")[0], "edge")):
                is_paused = confirmed_at_s + DISCARD_MARGIN_S < created_at_s < resumed_at_s
                history.check_item("stop discards", not is_paused, key)
