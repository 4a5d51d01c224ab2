"""One training round of a scripted fleet, with real noise and masks and at most one defect."""

import os
from typing import NamedTuple

import numpy as np

from dpsplit.accountant import ledger
from dpsplit.device.events import UploadCreated
from dpsplit.privacy.accounting import compute_update_cost
from dpsplit.privacy.aggregation import events
from dpsplit.privacy.aggregation.field import PRIME, convert_to_signed, encode_elements
from dpsplit.privacy.aggregation.masking import build_mechanism, sum_masks
from dpsplit.protocol import budget_messages, messages, round_messages
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import Commitment, Contribution, Manifest, SumUploadsRequest, Upload, UploadHeader
from dpsplit.tools.simulation.final_read import StoredVersion
from tests.support.scripted_history import ScriptedDevice, ScriptedProcess, add_dummy_signature, build_version

VALUE_COUNT = 12_000
PLANNED_COUNT = 286  # 200 contributors are a dropout of 30%
NOISE_MULTIPLIER = 2.0
PARAMETERS = messages.RoundParameters(1, 2, bytes(32), VALUE_COUNT, 1.0, NOISE_MULTIPLIER, PLANNED_COUNT)
MECHANISM = build_mechanism(PARAMETERS)


class SentUpload(NamedTuple):
    contribution: Contribution
    noised_update: np.ndarray
    mask: np.ndarray


def send_upload(device, defect=None):
    clipped_update = MECHANISM.clip_update(np.ones(VALUE_COUNT)) * (2 if defect == "unclipped update" else 1)
    noised_update = MECHANISM.add_noise_share(clipped_update)
    if defect == "halved share":
        noised_update = (noised_update + clipped_update) // 2
    mask = sum_masks([bytes(32) if defect == "constant mask" else os.urandom(32)], VALUE_COUNT)
    if defect == "partly masked":
        mask[-100:] = 0
    values = encode_elements((mask + noised_update) % PRIME)
    header = UploadHeader(device.name, Commitment(*[os.urandom(32)] * 4), bytes(80), bytes(64))
    digest = header.upload_digest
    device.recorder.record_event(UploadCreated(1, PARAMETERS, digest, clipped_update, noised_update, values))
    if defect != "no receipt":
        receipt = budget_messages.Receipt(device.name, 1, bytes(32), digest)
        cost = compute_update_cost(noise_multiplier=NOISE_MULTIPLIER) // (2 if defect == "undercharged" else 1)
        device.account = ledger.charge_update(device.account, receipt, cost=cost)
        device.record_call(
            budget_messages.CHARGE_UPDATE,
            budget_messages.ChargeUpdateRequest(add_dummy_signature(PARAMETERS), digest),
            add_dummy_signature(receipt),
        )
    device.record_call(round_messages.SEND_UPLOAD, Upload(1, header, values), messages.Empty())
    return SentUpload(Contribution(device.name, digest), noised_update, mask)


def send_uploads(script, device_count=200):
    return [send_upload(ScriptedDevice(script, f"camera-{index}")) for index in range(device_count)]


def sum_districts(coordinator, uploads, defect):
    """Record the sums of two districts, and return their total."""
    total = 0
    for district in filter(None, (uploads[:150], uploads[150:])):
        masked_sum = sum(upload.noised_update + upload.mask * (defect != "unmasked district") for upload in district)
        masked_sum[-1] += defect == "district sum off by one"
        request = SumUploadsRequest(1, [upload.contribution.device_id for upload in district])
        coordinator.record_call(round_messages.SUM_UPLOADS, request, encode_elements(masked_sum % PRIME))
        total += masked_sum
    coordinator.recorder.record_event(events.DistrictsSummed(1, len(uploads)))
    return total


def close_round(script, uploads, defect=None):
    helper = ScriptedProcess(script, Role.AGGREGATION_HELPER, "helper")
    coordinator = ScriptedProcess(script, Role.COORDINATOR, "coordinator")
    contributions = [upload.contribution for upload in uploads]
    if defect == "forged upload":
        contributions[0] = Contribution(contributions[0].device_id, bytes(32))
    if defect == "unenrolled device":
        contributions.append(Contribution("unenrolled", bytes(32)))
    device_ids, masked_sum = [item.device_id for item in contributions], sum_districts(coordinator, uploads, defect)
    dropout_noise = MECHANISM.sample_dropout_noise(contributor_count=len(uploads)) * (defect != "no dropout noise")
    helper_noise = MECHANISM.sample_full_noise() * (defect != "no helper noise")
    if defect == "all noise from the coordinator":
        dropout_noise, helper_noise = dropout_noise + helper_noise, 0
    if defect == "all noise from the helper":
        dropout_noise, helper_noise = 0, dropout_noise + helper_noise
    if defect == "unlisted upload":
        masked_sum += sum_masks([os.urandom(32)], VALUE_COUNT)
    if defect == "valid upload rejected":
        coordinator.recorder.record_event(events.UploadsRejected(1, device_ids[:1]))
    answer = sum(upload.mask for upload in uploads) - helper_noise
    for repeat_index in range(2):
        content = encode_elements((answer + repeat_index * (defect == "fresh answer")) % PRIME)
        answered_ids = [*device_ids[1:], "other"] if repeat_index and defect == "second sum" else device_ids
        helper.recorder.record_event(events.AnswerSent(1, answered_ids, content))
    total = convert_to_signed(masked_sum + dropout_noise - answer)
    coordinator.recorder.record_event(events.SumUnmasked(1, PARAMETERS, device_ids, total))
    statement = build_version(3, origin="round", round_number=1, contributor_count=len(contributions))
    coordinator.recorder.record_event(events.VersionCommitted(1, 3, statement.digest, len(contributions)))
    state, version = ("aborted", 0) if defect == "false abort" else ("committed", 3)
    script.outcomes.append(round_messages.RoundOutcome(1, state, 0, NOISE_MULTIPLIER, PLANNED_COUNT, 200, version))
    if defect != "lost version":
        script.versions.append(
            StoredVersion(statement, script.time_s, Manifest(add_dummy_signature(PARAMETERS), contributions))
        )
