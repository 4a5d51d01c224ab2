"""Each defect of an upload, a round or the registry violates its condition."""

import asyncio
import copy
import hashlib
import shutil
from unittest.mock import AsyncMock, Mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from dpsplit.device.events import ParentSelected
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.messages import GET_MODEL, MODEL_PART_BYTES, GetModelRequest, GetModelResponse
from dpsplit.protocol.signatures import Signed
from dpsplit.tools.simulation.checker import check_history
from dpsplit.tools.simulation.final_read import StoredVersion
from dpsplit.tools.simulation.recorded_events import ModelDownloaded
from dpsplit.tools.simulation.recorder_network import RecordingNetwork
from dpsplit.transport.network import Network
from tests.support.scripted_history import Script, ScriptedDevice, build_version, start_device
from tests.support.scripted_round import close_round, send_upload, send_uploads


@pytest.fixture(scope="module")
def open_round(tmp_path_factory):
    with Script(tmp_path_factory.mktemp("round")).record_history() as script:
        return script, send_uploads(script)


@pytest.fixture
def uploads(script, open_round):
    shutil.copytree(open_round[0].directory, script.directory)
    script.accounts = copy.copy(open_round[0].accounts)
    return open_round[1]


def test_correct_round_at_30_percent_dropout_has_the_declared_noise(script, uploads):
    with script.record_history():
        close_round(script, uploads)
    checked_run = check_history(script.directory)
    assert checked_run.violations == []
    (noise,) = checked_run.round_noise
    assert noise["measured_sigma_steps"] == pytest.approx(noise["declared_sigma_steps"], rel=0.05)


@pytest.mark.parametrize(
    ("defect", "condition", "fragment"),
    [
        ("unenrolled device", "M1", "of which enrolled devices sent 200"),
        ("unlisted upload", "M2", "not the listed one"),
        ("district sum off by one", "M2", "not the exact sum of its 150 uploads"),
        ("lost version", "M3", "coordinator saw version 3"),
        ("false abort", "M3", "logged as aborted, but its version is 3"),
        ("second sum", "M6", "2 sums of round 1"),
        ("unmasked district", "M6", "has no mask"),
        ("no dropout noise", "M7", "the servers' noise"),
        ("no helper noise", "M7", "the sum has"),
        ("all noise from the coordinator", "M7", "the aggregation helper's noise has the deviation 0 "),
        ("all noise from the helper", "M7", "the coordinator's noise has the deviation 0 "),
        ("fresh answer", "M8", "different bytes"),
        ("forged upload", "M9", "did not send"),
        ("valid upload rejected", "M10", "was rejected"),
    ],
)
def test_defect_in_the_close_is_a_violation(script, uploads, assert_violation, defect, condition, fragment):
    with script.record_history():
        close_round(script, uploads, defect)
    assert_violation(condition, fragment)


def test_oversized_upload_in_a_sum_is_a_violation(script, uploads, assert_violation):
    with script.record_history():
        close_round(script, [*uploads, send_upload(ScriptedDevice(script, "hostile"), "unclipped update")])
    assert_violation("M10", "an upload of hostile")


def test_199_devices_and_one_of_them_twice_are_violations(script, uploads):
    with script.record_history():
        close_round(script, [*uploads[:199], uploads[0]])
    details = {item["condition"]: item["detail"] for item in reversed(check_history(script.directory).violations)}
    assert "199 distinct devices" in details["M1"]
    assert "twice" in details["M2"]
    assert "of 199 devices" in details["M6"]


@pytest.mark.parametrize(
    ("defect", "condition", "fragment"),
    [
        ("partly masked", "P2", "has no mask"),
        ("unclipped update", "P3", "the update's norm"),
        ("halved share", "P3", "declared distribution"),
        ("constant mask", "P4", "(mask)"),
        ("no receipt", "B3", "before its receipt"),
        ("undercharged", "B9", "its receipts cost"),
    ],
)
def test_defect_in_an_upload_is_a_violation(script, assert_violation, defect, condition, fragment):
    with script.record_history():
        for name in ("camera-0", "camera-1"):
            send_upload(ScriptedDevice(script, name), defect)
    assert_violation(condition, fragment)


def test_second_upload_after_a_lost_disk_is_a_violation(script, assert_violation):
    with script.record_history():
        for _ in range(2):
            device = ScriptedDevice(script, "camera")
            send_upload(device)
            device.change_account(last_round_number=0)
    assert_violation("B4", "two different uploads")
    assert_violation("B5", "one upload for each requested round")


def test_uncommitted_version_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script, version=3)
    assert_violation("M4", "saw version 3")


def test_version_with_two_digests_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script).load_version(2, content=b"other weights")
    assert_violation("M4", "saw version 2")


def test_repeated_download_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script).load_version(1)
    assert_violation("M4", "rejected 1 downloads")


def test_download_that_starts_over_is_recorded_without_its_abandoned_part(tmp_path):
    events, content = [], bytes(MODEL_PART_BYTES + 1)
    network = RecordingNetwork(Network(), events.append, None, tmp_path)
    for offset_bytes in (0, 0, MODEL_PART_BYTES):
        request, part = GetModelRequest(1, offset_bytes=offset_bytes), content[offset_bytes:][:MODEL_PART_BYTES]
        response = GetModelResponse(Signed(b"", b""), part, transfer_digest=b"1", remaining_bytes=int(not offset_bytes))
        send = AsyncMock(return_value=encode_message(response))
        asyncio.run(network.exchange(Mock(), GET_MODEL.name, encode_message(request), send))
    digests = [event.content_digest for event in events if isinstance(event, ModelDownloaded)]
    assert digests == [hashlib.sha256(content).digest()]


def test_version_with_the_wrong_parent_is_a_violation(script, assert_violation):
    with script.record_history():
        script.versions.append(StoredVersion(replace(build_version(3), parent_version=1), 2))
    assert_violation("M4", "has parent 1")


def test_rollback_with_other_weights_than_its_original_is_a_violation(script, assert_violation):
    with script.record_history():
        script.versions.append(StoredVersion(build_version(3, origin="rollback"), 2, source_version=1))
    assert_violation("M1", "its original")


def test_older_version_after_a_restart_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script, version=2).process_frames([0])
        start_device(script, version=1).process_frames([1])
    assert_violation("M5", "saw the versions")
    assert_violation("M5", "frame 1 has an older version")


def test_training_from_an_older_version_is_a_violation(script, assert_violation):
    with script.record_history():
        for version in (2, 1):
            start_device(script, version=1).recorder.record_event(
                ParentSelected(version, build_version(version).digest)
            )
    assert_violation("M5", "trained from the versions [2, 1]")


def test_training_from_a_later_version_than_the_serving_one_is_no_violation(script):
    with script.record_history():
        device = start_device(script, version=1)
        device.recorder.record_event(ParentSelected(2, build_version(2).digest))
        device.process_frames([0])
    assert check_history(script.directory).violations == []


@pytest.mark.parametrize("approval_key", [None, Ed25519PrivateKey.generate()], ids=["no approval", "another key"])
def test_release_from_a_version_without_a_valid_approval_is_a_violation(script, assert_violation, approval_key):
    with script.record_history():
        device = start_device(script, version=1)
        device.load_version(2, approval_key=approval_key)
        device.process_frames([0])
    assert_violation("P7", "the release of frame 0")
    assert_violation("P7", "the result of frame 0")
