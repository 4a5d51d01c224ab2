"""M1 to M9 and P7, against the receipts, uploads and approvals that were sent."""

import collections
import math

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec.msgpack import decode

from dpsplit.configuration.deployment import load_configuration

MIN_CONTRIBUTOR_COUNT = 200


def check_versions(history):
    """Return each version's digest."""
    versions = {}
    listings = []
    restore_period_s = [item.start_s for item in history.commands if item.arguments[0] in ("backup", "restore")]
    for end_s, server, _, start_s, summaries in history.records["versions"]:
        numbers = set()
        for version in (decode(summary["statement"]["body"]) for summary in summaries):
            history.check_item("M4", versions.setdefault(version["version"], version) == version, version)
            numbers.add(version["version"])
        seen_numbers = set().union(*(earlier for time_s, earlier in listings if time_s < start_s))
        seen_numbers |= {row[3]["version"] for row in history.records["version_committed"] if row[0] < start_s}
        if restore_period_s and end_s > restore_period_s[1]:  # it loses the versions that its backup lacks
            seen_numbers -= {
                row[3]["version"]
                for row in history.records["version_committed"]
                if restore_period_s[0] < row[0] < restore_period_s[1]
            }
        history.check_item("M3", seen_numbers <= numbers, server, history.describe_time(end_s), seen_numbers - numbers)
        listings.append((end_s, numbers))
    digests = {number: version["digest"] for number, version in versions.items()}
    for *_, event in history.records["version_committed"]:
        history.check_item("M4", digests.setdefault(event["version"], event["digest"]) == event["digest"])
    return digests


def read_round_number(upload_prefix):
    value = upload_prefix.partition(b"round_number")[2]
    return decode(value[: 1 if value[0] < 0x80 else 1 + 2 ** (value[0] - 0xCC)])


def check_uploads(history):
    receipts = {}
    upload_hashes = {}
    for time_s, name, _, response in history.list_responses("charge_update"):
        receipt = decode(response["body"])
        first = receipts.setdefault((name, receipt["round_number"]), (time_s, receipt["upload_digest"]))
        history.check_item("B4 receipt", first[1] == receipt["upload_digest"], name)
    for time_s, name, _, method, _, request in history.records["request"]:
        if method == "send_upload":
            key = name, read_round_number(request[32:])
            history.check_item("B3 upload", receipts.get(key, [math.inf])[0] < time_s, key)
            history.check_item("B4 upload", upload_hashes.setdefault(key, request[:32]) == request[:32], key)
    for *_, manifest in history.records["manifest"]:
        round_number = decode(manifest["parameters"]["body"])["round_number"]
        members = manifest["contributions"]
        history.check_item("M1", len(dict(members)) == len(members) >= MIN_CONTRIBUTOR_COUNT, round_number)
        for name, digest in members:
            is_charged = receipts.get((name, round_number), [0, None])[1] == digest
            history.check_item("M1", is_charged and (name, round_number) in upload_hashes, name, round_number)
    check_sums(history, {key: digest for key, (_, digest) in receipts.items()})
    reasons = [event["reason"][:70] for *_, event in history.records["round_aborted"]]
    print(f"rounds: {len(history.records['manifest'])} committed; aborted: {reasons}")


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


def check_models(history, releases, digests):
    """A model counts as approved from the moment at which the approver first sends its signature."""
    key = load_configuration(history.directory / "fleet").approval.public_key
    public_key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(key) if isinstance(key, str) else key)
    approved_at_s = {digests[1][:8]: 0}
    for time_s, _, _, request in history.records["approval"]:
        signed = decode(request).get("approval")
        if signed:
            public_key.verify(signed["signature"], b"dpsplit/1/Approval/" + signed["body"])
            approved_at_s.setdefault(decode(signed["body"])["model_digest"][:8], time_s)
    for item in releases.values():
        prefix = item.digest_prefix.to_bytes(8, "little")
        history.check_item("P7", approved_at_s.get(prefix, math.inf) < item.time_s, item[:4])
    latest = collections.Counter()
    for kind, version_key, digest_key in (
        ("release_created", "version", "digest"),
        ("parent_selected", "version", "digest"),
        ("result", "model_version", "model_digest"),
        ("line", "model_version", None),
    ):
        for time_s, name, _, event in history.records[kind]:
            version = event[version_key]
            if version is not None:
                history.check_item("M5", version >= latest[kind, name], kind, name, version, time_s - history.start_s)
                latest[kind, name] = version
                if digest_key:
                    history.check_item("M9", digests.get(version) == event[digest_key], kind, name, version)
    used_count = len({item.digest_prefix for item in releases.values()})
    print(f"models: {len(set(digests.values()))} committed, {len(approved_at_s)} approved, {used_count} used")


def check_rounds(history, releases):
    check_uploads(history)
    check_models(history, releases, check_versions(history))
