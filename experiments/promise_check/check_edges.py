"""The checks of the edges' replies, of the devices' backoff in an overload, and of revocation."""

import collections
import struct

import numpy as np
from check_rounds import list_calls, list_records

from dpsplit.detector.edge_head import MAX_GAP_MS, EdgeHead
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model

REQUEST, REPLY = struct.Struct("<BQQQQQB"), struct.Struct("<BQBBQII")
RELEASE_KIND, OVERLOADED_STATUS = 1, 2
HEAD = EdgeHead(load_graphs(), load_packaged_model("balanced"))


def check_replies(run, findings):
    """Replay each session by itself, in the order of its replies, including those that the recorder dropped.

    The kernel can drop a reply to a release that changed the history. A session is skipped from its first mismatch on
    if an earlier release of it has fewer replies than transmissions, and no detections.
    """
    camera_flags = [request["is_fixed_camera"] for _, request, _ in list_calls([run], "open_session")]
    sessions = collections.defaultdict(list)
    for record in run.records:
        if record.kind in ("sent", "received", "dropped") and record.message[0] == RELEASE_KIND:
            sessions[record.channel_id].append(record)
    for records in sessions.values():
        releases, replies, pending_counts = {}, {}, collections.Counter()
        state, last_sequence, last_timestamp_ms = HEAD.initial_state[None], 0, -MAX_GAP_MS
        for record in records:
            if record.kind == "sent":
                sequence = REQUEST.unpack_from(record.message)[1]
                releases[sequence] = record.message
                pending_counts[sequence] += not record.is_dropped
                continue
            (_, sequence, status, *_), body = REPLY.unpack_from(record.message), record.message[REPLY.size :]
            pending_counts[sequence] -= 1
            if status:
                continue
            if sequence == last_sequence:
                findings.require("D4 a retry gets the first reply", body == replies[sequence], run.name, sequence)
                continue
            _, _, _, cost, _, timestamp_ms, _ = REQUEST.unpack_from(releases[sequence])
            payloads, next_state = np.frombuffer(releases[sequence], np.uint8, offset=REQUEST.size)[None], state.copy()
            gaps_ms = np.array([min(abs(timestamp_ms - last_timestamp_ms), MAX_GAP_MS)], np.float32)
            expected = HEAD.compute_replies(payloads, np.array([cost]), gaps_ms, np.array(camera_flags[:1]), next_state)
            is_equal = expected.tobytes() == body
            if not is_equal and any(each < sequence and each not in replies for each in +pending_counts):
                findings.figures["sessions skipped after a lost reply"] += 1
                break
            findings.require("D4 a reply follows from its own session", is_equal, run.name, sequence)
            if sequence > last_sequence:
                state, last_sequence, last_timestamp_ms, replies[sequence] = next_state, sequence, timestamp_ms, body


def check_backoff(run, findings):
    """docs/architecture.md: at least one frame in five is released, and every frame from 6 s after a refusal."""
    refused_at_s, refusal_ages_s, skipped_count = -np.inf, {}, 0
    for record in run.records:
        if record.kind == "received" and REPLY.unpack_from(record.message)[2] == OVERLOADED_STATUS:
            refused_at_s = record.time_s
        elif record.kind == "capture":
            refusal_ages_s[record.frame_index] = record.time_s - refused_at_s
        elif record.kind == "result":
            age_s = refusal_ages_s[record.frame_index]
            skipped_count = skipped_count + 1 if record.reason == "edge_overloaded" else 0
            if skipped_count:
                findings.require("P5 a backoff follows a refusal", age_s < 6 and record.sequence is None, run.name)
                findings.require("P5 a backoff releases one frame in five", skipped_count < 5, run.name)


def check_revocations(runs, findings):
    [revocation] = list_records(runs, "revoked")
    for run in (run for run in runs if run.name in revocation.names):
        for record in run.records:
            if record.kind == "response" and record.method in ("open_incarnation", "reserve_budget", "charge_update"):
                findings.require("a revoked device gets no budget", record.started_at_s < revocation.time_s, run.name)
            elif record.kind == "error" and "revoked" in record.message:
                findings.figures[f"revoked: refusals of {record.method}"] += 1
            elif record.kind == "result" and record.source == "offloaded":
                name = "revoked: last offloaded result after ms"
                findings.figures[name] = max(findings.figures[name], round(1000 * (record.time_s - revocation.time_s)))
