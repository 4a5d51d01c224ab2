import asyncio
import contextlib
import shutil
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from dpsplit.common.errors import ConflictError, InvalidInputError, PermissionDeniedError
from dpsplit.privacy.aggregation.field import ELEMENT_SIZE_BYTES, decode_elements
from dpsplit.privacy.aggregation.masking import sum_masks, unmask_sum
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.round_messages import (
    GET_HELPER_STATE,
    GET_MASK_SUM,
    GET_VERIFIER_SHARES,
    HeaderList,
)
from dpsplit.rounds.aggregation_helper import witness
from dpsplit.rounds.aggregation_helper.server import open_helper_store, run_aggregation_helper
from dpsplit.rounds.aggregation_helper.witness import AnswerWitness
from tests.support.deployment import run_role
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.rounds import UploadFactory, list_device_ids


class HelperClient:
    def __init__(self, deployment):
        self.deployment = deployment
        self.factory = UploadFactory(deployment)
        self.factory.helper_epoch = AnswerWitness(
            deployment.build_runtime(Role.AGGREGATION_HELPER).credentials.role_key
        ).epoch
        self.runtime = deployment.build_runtime(Role.COORDINATOR)

    def serve_helper(self):
        return run_role(run_aggregation_helper, self.deployment.build_runtime(Role.AGGREGATION_HELPER))

    def build_request(self, device_count=200, **round_options):
        verified_round = self.factory.build_round(**round_options)
        uploads = [self.factory.build_upload(verified_round, name) for name in list_device_ids(device_count)]
        return HeaderList(verified_round.signed_parameters, [upload.header for upload in uploads])

    async def call_method(self, method, request, runtime=None):
        endpoint = self.deployment.configuration.aggregation_helper
        return await (runtime or self.runtime).client.call_method(endpoint, method, request, timeout_s=60)


@pytest.fixture
def client(deployment):
    return HelperClient(deployment)


async def test_one_manifest_per_round_is_answered_with_identical_bytes_across_restarts(client):
    request = client.build_request(202)
    first, second = replace(request, headers=request.headers[:201]), replace(request, headers=request.headers[1:])
    async with client.serve_helper():
        answer = await client.call_method(GET_MASK_SUM, first)
        assert await client.call_method(GET_MASK_SUM, replace(first, headers=first.headers[::-1])) == answer
    await client.runtime.client.close()
    async with client.serve_helper():
        for other in (second, request, client.build_request(noise_multiplier=3.0)):
            with pytest.raises(ConflictError, match="round 1 has been answered"):
                await client.call_method(GET_MASK_SUM, other)
        assert await client.call_method(GET_MASK_SUM, first) == answer


async def test_store_that_lost_its_answer_repeats_the_same_bytes(client, deployment, tmp_path):
    request, data_directory = client.build_request(), deployment.build_runtime(Role.AGGREGATION_HELPER).data_directory
    shutil.copytree(data_directory, tmp_path / "copy")
    answers = []
    for _ in range(2):
        async with client.serve_helper():
            assert (await client.call_method(GET_HELPER_STATE, Empty())).answered_round == 0
            answers.append(await client.call_method(GET_MASK_SUM, request))
        await client.runtime.client.close()
        shutil.rmtree(data_directory)
        shutil.copytree(tmp_path / "copy", data_directory)
    assert answers[0] == answers[1]


async def test_concurrent_manifests_get_one_answer(client):
    request = client.build_request(204)
    requests = [replace(request, headers=request.headers[start : start + 200]) for start in range(5)]
    async with client.serve_helper():
        results = await asyncio.gather(*(client.call_method(GET_MASK_SUM, r) for r in requests), return_exceptions=True)
    assert sorted(type(result).__name__ for result in results) == ["ConflictError"] * 4 + ["bytes"]


async def test_earlier_rounds_are_refused_and_their_answers_deleted(client, deployment):
    requests = [client.build_request(round_number=number) for number in (1, 2, 4, 5, 3)]
    async with client.serve_helper():
        for request in requests[:4]:
            await client.call_method(GET_MASK_SUM, request)
        for request in (requests[0], requests[4]):
            with pytest.raises(ConflictError, match="round 5 has been answered"):
                await client.call_method(GET_MASK_SUM, request)
    async with open_helper_store(deployment.build_runtime(Role.AGGREGATION_HELPER)) as store:
        assert len(await store.scan_prefix("answers/blobs/")) == 2


async def test_round_with_the_highest_number_does_not_block_later_rounds(client):
    async with client.serve_helper():
        with pytest.raises(PermissionDeniedError, match="above round 0"):
            await client.call_method(GET_MASK_SUM, client.build_request(round_number=2**63 - 1))
        await client.call_method(GET_MASK_SUM, client.build_request(round_number=2))
        assert (await client.call_method(GET_HELPER_STATE, Empty())).answered_round == 2


async def test_199_real_devices_cannot_be_padded_to_200(client):
    request, factory = client.build_request(), client.factory
    *headers, last = request.headers
    verified_round = factory.build_round()
    own_upload = factory.build_upload(verified_round, last.device_id)
    forger = UploadFactory(client.deployment)
    forger.accountant_signer = forger.coordinator_signer
    invalid_headers = [
        forger.build_upload(verified_round, last.device_id).header,  # a receipt that the coordinator signed
        factory.build_upload(factory.build_round(2), last.device_id).header,  # a receipt of another round
        replace(headers[0], device_id=last.device_id),  # a receipt of another device
        replace(last, sealed_seed=own_upload.header.sealed_seed),  # a seed that the coordinator knows
        factory.build_malformed_upload(verified_round, last.device_id, sealed_seed=bytes(range(80))).header,
    ]
    async with client.serve_helper():
        shares = await client.call_method(GET_VERIFIER_SHARES, replace(request, headers=[*invalid_headers, last]))
        assert list(map(bool, shares)) == [False] * 5 + [True]
        for header in invalid_headers:
            with pytest.raises(PermissionDeniedError, match=last.device_id):
                await client.call_method(GET_MASK_SUM, replace(request, headers=[*headers, header]))
        for padding in ([], headers[:1], [factory.build_upload(verified_round, headers[0].device_id).header]):
            with pytest.raises(ConflictError, match="of 199 devices"):
                await client.call_method(GET_MASK_SUM, replace(request, headers=headers + padding))
        assert (await client.call_method(GET_HELPER_STATE, Empty())).answered_round == 0
        await client.call_method(GET_MASK_SUM, request)
        assert (await client.call_method(GET_HELPER_STATE, Empty())).answered_round == 1


async def test_hostile_operator_gets_one_verifier_share_of_an_upload(client):
    """The operator holds the accountant's and the coordinator's keys, so it can sign any receipt and any round."""
    factory = client.factory
    verified_round = factory.build_round()
    header = factory.build_upload(verified_round, "victim").header

    async def request_share(other_round=verified_round, device_id="victim", **digests):
        upload = factory.charge_upload(
            other_round, device_id, b"", replace(header.commitment, **digests), header.sealed_seed
        )
        [share] = await client.call_method(
            GET_VERIFIER_SHARES, HeaderList(other_round.signed_parameters, [upload.header])
        )
        return share

    shares = []
    for _ in range(2):
        async with client.serve_helper():
            shares += [await request_share(), await request_share()]
            for field_name in header.commitment.__struct_fields__:
                assert await request_share(**{field_name: bytes(32)}) == b""
            assert await request_share(device_id="other") == b""
            for options in ({"round_number": 2}, {"value_count": 65}, {"planned_count": 201}):
                assert await request_share(factory.build_round(**options)) == b""
        await client.runtime.client.close()
    assert len(set(shares)) == 1
    assert len(shares[0]) == verified_round.proof.verifier_share_size_bytes


async def test_other_roles_and_malformed_requests_are_refused(client, deployment):
    request = client.build_request()
    async with client.serve_helper():
        for role in (Role.EDGE, Role.DEVICE, Role.OPERATOR):
            with pytest.raises(PermissionDeniedError, match="may not call"):
                await client.call_method(GET_MASK_SUM, request, deployment.build_runtime(role))
        with pytest.raises(PermissionDeniedError, match="no valid signature"):
            await client.call_method(
                GET_MASK_SUM, replace(request, parameters=replace(request.parameters, signature=b""))
            )
        with pytest.raises(InvalidInputError, match="malformed"):
            await client.call_method(
                GET_MASK_SUM, replace(request, headers=[replace(request.headers[0], sealed_seed=b"")])
            )


@pytest.mark.parametrize("memory_state", ["kept", "lost", "unwritable"])
async def test_store_that_lost_its_answer_answers_no_second_set_of_devices(
    client, deployment, tmp_path, monkeypatch, memory_state
):
    request, data_directory = (
        client.build_request(201),
        deployment.build_runtime(Role.AGGREGATION_HELPER).data_directory,
    )
    shutil.copytree(data_directory, tmp_path / "copy")
    async with client.serve_helper():
        answers = [await client.call_method(GET_MASK_SUM, request)]
    await client.runtime.client.close()
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "copy", data_directory)
    if memory_state != "kept":
        monkeypatch.setattr(witness, "MEMORY_DIRECTORY", tmp_path if memory_state == "lost" else Path("/proc"))
    async with client.serve_helper():
        with contextlib.suppress(ConflictError):
            answers.append(await client.call_method(GET_MASK_SUM, replace(request, headers=request.headers[1:])))
        assert len(answers) == 1
        client.factory.helper_epoch = (await client.call_method(GET_HELPER_STATE, Empty())).epoch
        await client.call_method(GET_MASK_SUM, client.build_request(round_number=2))


async def test_stored_answer_is_repeated_after_a_reboot(client, tmp_path, monkeypatch):
    request = client.build_request()
    async with client.serve_helper():
        answer = await client.call_method(GET_MASK_SUM, request)
    await client.runtime.client.close()
    monkeypatch.setattr(witness, "MEMORY_DIRECTORY", tmp_path)
    async with client.serve_helper():
        assert await client.call_method(GET_MASK_SUM, request) == answer


def test_two_processes_with_one_key_record_one_manifest(tmp_path, monkeypatch):
    monkeypatch.setattr(witness, "MEMORY_DIRECTORY", tmp_path)
    first, second = AnswerWitness(b"key"), AnswerWitness(b"key")
    first.record_answer(1, first.epoch, b"first")
    with pytest.raises(ConflictError, match="round 1 has been answered"):
        second.record_answer(1, second.epoch, b"second")
    with pytest.raises(ConflictError, match="upgrade dpsplit on the coordinators"):
        second.record_answer(2, b"", b"second")


@pytest.mark.xfail(reason="bug 516: an upload has little noise under its mask", raises=OpenBugError)
def test_upload_has_the_charged_noise_for_a_party_that_holds_an_edge_and_the_helpers_key(client, deployment):
    verified_round = client.factory.build_round(value_count=(value_count := 3000))
    upload = client.factory.build_upload(verified_round, "camera")
    helper_key = X25519PrivateKey.from_private_bytes(
        deployment.build_runtime(Role.AGGREGATION_HELPER).credentials.role_key
    )
    seed, _ = verified_round.open_seed(upload.header, helper_key)
    masked_values = decode_elements(upload.values[: value_count * ELEMENT_SIZE_BYTES], value_count)
    noise = unmask_sum(masked_values, sum_masks([seed], value_count))  # The update is zero.
    assert 0 < noise.std() < 2 * FULL_SIGMA_STEPS
    with expect_open_bug():
        assert noise.std() > 0.9 * FULL_SIGMA_STEPS


@pytest.mark.xfail(reason="bug 515: a snapshot with the machine's memory forgets an answer", raises=OpenBugError)
async def test_snapshot_with_memory_answers_no_second_set_of_devices(client, deployment, tmp_path, monkeypatch):
    (memory_directory := tmp_path / "memory").mkdir()
    monkeypatch.setattr(witness, "MEMORY_DIRECTORY", memory_directory)
    runtime = deployment.build_runtime(Role.AGGREGATION_HELPER)
    client.factory.helper_epoch = AnswerWitness(runtime.credentials.role_key).epoch
    request = client.build_request(201)
    copies = {
        path: shutil.copytree(path, tmp_path / f"{path.name}-copy")
        for path in (memory_directory, runtime.data_directory)
    }
    async with client.serve_helper():
        answers = [await client.call_method(GET_MASK_SUM, request)]
    await client.runtime.client.close()
    for path, copy_path in copies.items():
        shutil.rmtree(path)
        shutil.copytree(copy_path, path)
    async with client.serve_helper():
        with contextlib.suppress(ConflictError):
            answers.append(await client.call_method(GET_MASK_SUM, replace(request, headers=request.headers[1:])))
    with expect_open_bug():
        assert len(answers) == 1
