"""The checks of the store, the model versions and the rounds."""

import bisect
import collections
import functools
import hashlib
import itertools
import math
import zlib

import numpy as np
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec.msgpack import decode

FULL_SIGMA_STEPS, MIN_DEVICE_COUNT = 8192, 200
SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


def decode_statement(signed):
    return decode(signed["body"])


def list_calls(runs, method):
    records = (record for run in runs for record in run.records if record.kind == "response")
    return [(each, decode(each.request), decode(each.response)) for each in records if each.method == method]


def list_records(runs, kind):
    return [record for run in runs for record in run.records if record.kind == kind]


def check_store(records, findings):
    """Check each key as a linearizable register with compare-and-swap, from what all of the store's clients saw."""
    require, observations, replaced_revisions = findings.require, collections.defaultdict(list), set()
    for record in records:
        if record.kind == "store_read":
            for key, revision, value in record.entries:
                observations[key].append((record.time_s, record.started_at_s, revision, value, None))
        elif record.kind == "store_commit":
            for key, value in record.puts.items():
                expected = record.expected.get(key)
                observations[key].append((record.time_s, record.started_at_s, record.revision, value, expected))
                if expected is not None:
                    require("store: a revision is replaced once", (key, expected) not in replaced_revisions, key)
                    replaced_revisions.add((key, expected))
    for key, entries in observations.items():
        if "/blobs/" in key:  # the only keys that are deleted
            continue
        entries.sort(key=lambda entry: entry[0])
        end_times_s, values = [entry[0] for entry in entries], {}
        max_revisions = [0, *itertools.accumulate((entry[2] for entry in entries), max)]
        revisions = sorted({entry[2] for entry in entries})
        for _, started_at_s, revision, value, expected in entries:
            min_revision = max_revisions[bisect.bisect_left(end_times_s, started_at_s)]
            require("store: no stale read or lost write", revision >= min_revision, key, revision, min_revision)
            require("store: a revision has one value", values.setdefault(revision, value) == value, key, revision)
            if expected is not None:
                is_adjacent = bisect.bisect_right(revisions, expected) == bisect.bisect_left(revisions, revision)
                require("store: a comparison saw the latest write", is_adjacent, key, expected, revision)
        if key.startswith("accounts/"):
            accounts = [decode(values[revision]) for revision in revisions if revision]
            for earlier, later in itertools.pairwise(accounts):
                names = ("feature_spend", "training_spend", "incarnation", "last_round_number")
                require("B1 an account never goes back", all(earlier[name] <= later[name] for name in names), key)
                is_within_budget = all(
                    later[f"{kind}_spend"] <= later[f"{kind}_budget"] for kind in ("feature", "training")
                )
                require("B2 spend is within the budget", is_within_budget, key)


def check_versions(runs, final, findings):
    require, statements = findings.require, {statement["version"]: statement for statement in final.versions}
    findings.figures["versions"] = len(statements)
    for earlier, later in itertools.pairwise(final.versions):
        require("M4 one chain", later["parent_version"] == earlier["version"] == later["version"] - 1, later["version"])
    for record in list_records(runs, "committed"):
        require("M3 a commit survives", statements.get(record.version, {}).get("digest") == record.digest)
    for record in list_records(runs, "download"):
        statement = decode_statement(record.statement)
        require("M3, M4 a download is stored", statements.get(statement["version"]) == statement)
    reads = []
    for record, request, response in list_calls(runs, "get_version"):
        statement = decode_statement(response)
        require("M3, M4 a statement is stored", statements.get(statement["version"]) == statement)
        if not request["version"] and request["digest_prefix"] is None:
            reads.append((record.time_s, record.started_at_s, statement["version"]))
    for record, _, response in list_calls(runs, "open_incarnation"):
        reads.append((record.time_s, record.started_at_s, response["latest_version"]))
    reads.sort()
    max_versions = [0, *itertools.accumulate((read[2] for read in reads), max)]
    for _, started_at_s, version in reads:
        min_version = max_versions[bisect.bisect_left(reads, (started_at_s,))]
        require("M5 the latest version never decreases", version >= min_version, version, min_version)


def check_downloads(runs, blob_directory, findings):
    """Rebuild each download from the model that its request names. Some edge has downloaded every such model whole."""

    @functools.cache
    def compute_patched_digest(held_digest, delta_digest):
        held, delta = ((blob_directory / digest.hex()).read_bytes() for digest in (held_digest, delta_digest))
        findings.figures["max delta bytes"] = max(findings.figures["max delta bytes"], len(delta))
        try:
            return hashlib.sha256(bytes(a ^ b for a, b in zip(held, zlib.decompress(delta), strict=True))).digest()
        except (zlib.error, ValueError):
            return None

    for record in list_records(runs, "download"):
        request, statement = decode(record.request), decode_statement(record.statement)
        if record.delta_digest:
            kind, digest = "delta", compute_patched_digest(request["held_digest"], record.delta_digest)
        else:
            kind, digest = ("whole", record.digest) if record.digest else ("unchanged", request["held_digest"])
        version = statement["version"]
        findings.require(f"M4 a download has its signed digest: {kind}", digest == statement["digest"], version)
        findings.require("M5 a download meets its minimum version", version >= request["minimum_version"], version)


def expand_mask(header, parameters_body, private_key, size_bytes):
    context = b"dpsplit/1/seed/" + hashlib.sha256(parameters_body).digest() + header[0].encode()
    cipher = Cipher(algorithms.AES256(SUITE.decrypt(header[2], private_key, context)), modes.CTR(bytes(16)))
    return np.frombuffer(cipher.encryptor().update(bytes(size_bytes)), "<u4")


def measure_deviation(residues):
    return math.sqrt(np.mean(residues.view("<i4").astype(float) ** 2))


def check_rounds(runs, final, helper_key, findings):
    require, private_key, uploads = findings.require, X25519PrivateKey.from_private_bytes(helper_key), {}
    for run in runs:
        for record in list_records([run], "request"):
            if record.method == "send_upload":
                upload = decode(record.request)
                key = (upload["round_number"], run.name)
                findings.figures["uploads resent by devices"] += key in uploads and not record.is_duplicate
                require("B4 one upload per round", uploads.setdefault(key, upload) == upload, key)
    findings.figures["uploads"] = len(uploads)
    updates = {each.upload_digest: np.frombuffer(each.values, "<u4") for each in list_records(runs, "update")}
    for _, request, response in list_calls(runs, "sum_uploads"):
        keys = [(request["round_number"], name) for name in request["device_ids"]]
        parts = [np.frombuffer(uploads[key]["values"], "<u4") for key in keys if key in uploads]
        require("M2 a district sum is exact", np.sum(parts, axis=0, dtype="<u4").tobytes() == response)
    answers = {}
    for _, request, response in list_calls(runs, "get_mask_sum"):
        round_number = decode_statement(request["parameters"])["round_number"]
        require(
            "M6, M8 one answer per round", answers.setdefault(round_number, (request, response)) == (request, response)
        )
    unmasked_sums = {}
    for record in list_records(runs, "unmasked"):
        findings.figures["sums unmasked again after a failure"] += record.round_number in unmasked_sums
        require("M8 one sum per round", unmasked_sums.setdefault(record.round_number, record.values) == record.values)
    manifests = {}
    for round_number, (request, answer) in answers.items():
        headers, parameters = request["headers"], decode_statement(request["parameters"])
        require("M6 200 distinct devices", len({header[0] for header in headers}) == len(headers) >= MIN_DEVICE_COUNT)
        mask_sum, noised_sum, clean_sum = np.zeros((3, parameters["value_count"]), "<u4")
        tolerance, manifests[round_number] = 6 / math.sqrt(2 * len(mask_sum)), []
        for header in headers:
            upload = uploads.get((round_number, header[0]))
            require("M1 a listed upload was sent", upload and upload["header"] == header, round_number, header[0])
            if upload is None:
                continue
            digest = hashlib.sha256(hashlib.sha256(upload["values"]).digest() + header[2]).digest()
            manifests[round_number].append([header[0], digest])
            mask = expand_mask(header, request["parameters"]["body"], private_key, len(answer))
            noised_update = np.frombuffer(upload["values"], "<u4") - mask
            share_sigma = measure_deviation(noised_update - updates[digest]) * math.sqrt(parameters["planned_count"])
            require("P3 noise share", share_sigma > FULL_SIGMA_STEPS * (1 - tolerance), share_sigma)
            norm = measure_deviation(updates[digest]) * math.sqrt(len(mask))
            require("P3 clipped update", norm * parameters["noise_multiplier"] <= FULL_SIGMA_STEPS + 1e-6, norm)
            findings.figures["summed updates that are not zero"] += norm > 0
            mask_sum, noised_sum, clean_sum = mask_sum + mask, noised_sum + noised_update, clean_sum + updates[digest]
        helper_noise = mask_sum - np.frombuffer(answer, "<u4")
        ratio = measure_deviation(helper_noise) / FULL_SIGMA_STEPS
        require("M7 the helper's noise", abs(ratio - 1) < tolerance, round_number, ratio)
        if round_number in unmasked_sums:
            other_noise = np.frombuffer(unmasked_sums[round_number], "<u4") - clean_sum - helper_noise
            ratio = measure_deviation(other_noise) / FULL_SIGMA_STEPS
            expected_ratio = math.sqrt(max(1, len(headers) / parameters["planned_count"]))
            require("M2, M7 shares and dropout noise", abs(ratio / expected_ratio - 1) < tolerance, round_number, ratio)
            description = f"round {round_number}: {len(headers)} of {parameters['planned_count']}, noise per mille"
            findings.figures[description] = round(1000 * ratio)
    round_numbers = [statement["round_number"] for statement in final.versions if statement["origin"] == "round"]
    require("M2 a round has one version", len(round_numbers) == len(set(round_numbers)))
    for statement in final.versions:
        if statement["origin"] == "round" or statement["manifest_digest"]:
            contributions = final.manifests[statement["version"]]["contributions"]
            device_count = len({name for name, _ in contributions})
            has_enough_devices = (
                len(contributions) == statement["contributor_count"] == device_count >= MIN_DEVICE_COUNT
            )
            require("M1 a version lists 200 distinct devices", has_enough_devices, statement["version"], device_count)
            is_answered = contributions == manifests.get(statement["round_number"])
            require("M1 a version lists its unmasked sum", is_answered, statement["version"])
    for outcome in final.outcomes:
        findings.figures[f"rounds {outcome['state']}"] += 1
        require(
            "L2 an outcome is truthful", (outcome["state"] == "committed") == (outcome["round_number"] in round_numbers)
        )
    ended_rounds = [outcome["round_number"] for outcome in final.outcomes]
    require("L2 every earlier round ends explicitly", ended_rounds == list(range(1, len(ended_rounds) + 1)))
