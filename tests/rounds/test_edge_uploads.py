"""An edge's round procedures over TLS, with the test as the coordinator and as the devices."""

import gc
import weakref

import pytest
from msgspec.structs import replace

from dpsplit.common.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.edge.federation import EdgeFederation
from dpsplit.privacy.aggregation.field import PRIME, decode_elements, encode_elements
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.round_messages import (
    CONFIRM_UPLOAD,
    GET_ROUND,
    MAX_VALUE_COUNT,
    SEND_UPLOAD,
    SUM_UPLOADS,
    SYNC_EDGE,
    RoundAnnouncement,
    SumUploadsRequest,
    SyncEdgeRequest,
)
from dpsplit.transport.rpc_server import serve_methods
from tests.support.deployment import Deployment
from tests.support.rounds import UploadFactory

MAX_UPLOAD_BYTES = 2**20


class EdgeClient:
    def __init__(self, deployment, federation):
        self.deployment = deployment
        self.federation = federation
        self.factory = UploadFactory(deployment)

    async def call_method(self, method, request, device_id=None):
        runtime = self.deployment.build_runtime(Role.DEVICE if device_id else Role.COORDINATOR, device_id)
        return await runtime.client.call_method(self.deployment.configuration.edges[0], method, request, timeout_s=60)

    async def announce_round(self, round_number=1, invited_ids="abc", **options):
        verified_round = self.factory.build_round(round_number, **options)
        announcement = RoundAnnouncement(verified_round.signed_parameters, 100)
        await self.call_method(SYNC_EDGE, SyncEdgeRequest(0, round_number, announcement, b"", list(invited_ids), 0))
        return verified_round

    async def send_upload(self, upload):
        await self.call_method(SEND_UPLOAD, upload, upload.header.device_id)


@pytest.fixture
async def edge(tmp_path):
    deployment = Deployment(tmp_path, overrides={"rounds": {"max_edge_upload_bytes": MAX_UPLOAD_BYTES}})
    runtime = deployment.build_runtime(Role.EDGE)
    federation = EdgeFederation(runtime, get_online_devices=list, on_model=None, on_invitations=lambda: None)
    async with serve_methods(runtime, federation.handlers):
        yield EdgeClient(deployment, federation)
        await deployment.close()


async def test_invalid_uploads_are_refused_and_leave_nothing_in_the_sum(edge):
    verified_round, factory = await edge.announce_round(), edge.factory
    first, valid, last = (factory.build_upload(verified_round, device_id) for device_id in "abc")
    forger = UploadFactory(edge.deployment)
    forger.accountant_signer = forger.coordinator_signer
    await edge.send_upload(first)
    for upload, error_type, message in [
        (factory.build_malformed_upload(verified_round, "b", values=valid.values[:-6]), InvalidInputError, "takes"),
        (factory.build_malformed_upload(verified_round, "b", values=valid.values + b"x"), InvalidInputError, "takes"),
        (replace(valid, values=first.values), InvalidInputError, "commitment"),
        (
            replace(valid, values=bytes(7 * MAX_VALUE_COUNT + 5000)),
            (InvalidInputError, UnavailableError),
            "send_upload",
        ),
        (first, PermissionDeniedError, "upload of device a"),
        (replace(first, header=replace(first.header, device_id="b")), PermissionDeniedError, "signature"),
        (forger.build_upload(verified_round, "b"), PermissionDeniedError, "signature"),
        (
            replace(factory.build_upload(factory.build_round(2), "b"), round_number=1),
            PermissionDeniedError,
            "signature",
        ),
        (factory.build_upload(factory.build_round(noise_multiplier=9.0), "b"), PermissionDeniedError, "signature"),
    ]:
        with pytest.raises(error_type, match=message):
            await edge.call_method(SEND_UPLOAD, upload, "b")
    await edge.send_upload(last)
    await edge.send_upload(last)
    with pytest.raises(ConflictError, match="another upload"):
        await edge.send_upload(factory.build_upload(verified_round, "c"))
    for device_ids in (["a", "b", "c"], ["a", "a"]):
        with pytest.raises(NotFoundError):
            await edge.call_method(SUM_UPLOADS, SumUploadsRequest(1, device_ids))
    expected_sum = sum(decode_elements(upload.values[: 6 * 64], 64) for upload in (first, last)) % PRIME
    assert await edge.call_method(SUM_UPLOADS, SumUploadsRequest(1, ["a", "c"])) == encode_elements(expected_sum)


async def test_only_invited_devices_get_parameters_or_storage(edge):
    verified_round = await edge.announce_round(invited_ids="a")
    assert [edge.federation.get_invited_round(device_id) for device_id in "ab"] == [1, 0]
    assert (await edge.call_method(GET_ROUND, 1, "a")).parameters == verified_round.signed_parameters
    for method, request in ((GET_ROUND, 1), (SEND_UPLOAD, edge.factory.build_upload(verified_round, "b"))):
        with pytest.raises(UnavailableError, match="no invitation"):
            await edge.call_method(method, request, "b")
    with pytest.raises(PermissionDeniedError, match="may not call"):
        await edge.call_method(SUM_UPLOADS, SumUploadsRequest(1, []), "a")


async def test_only_the_key_that_sent_an_upload_gets_it_confirmed(edge):
    await edge.send_upload(edge.factory.build_upload(await edge.announce_round(), "a"))
    await edge.announce_round()
    await edge.call_method(CONFIRM_UPLOAD, 1, "a")
    for device_id in "ab":
        with pytest.raises(UnavailableError, match="no upload from this key"):
            await edge.federation.handlers[CONFIRM_UPLOAD](Identity(Role.DEVICE, device_id, bytes(32)), 1)


async def test_memory_is_bounded_and_freed_when_the_round_ends(edge):
    verified_round = await edge.announce_round(value_count=MAX_UPLOAD_BYTES // 16)
    *uploads, excess_upload = (edge.factory.build_upload(verified_round, device_id) for device_id in "abc")
    for upload in uploads * 2:
        await edge.send_upload(upload)
    with pytest.raises(UnavailableError, match="max_edge_upload_bytes"):
        await edge.send_upload(excess_upload)
    sum_reference = weakref.ref(edge.federation._district_sum)
    assert 2 * len(excess_upload.values) < sum_reference().size_bytes <= MAX_UPLOAD_BYTES
    await edge.call_method(SYNC_EDGE, SyncEdgeRequest(0, 1, None, b"", [], 0))
    gc.collect()
    assert sum_reference() is None


async def test_stale_coordinator_neither_reopens_nor_ends_a_round(edge):
    verified_round = await edge.announce_round(1)
    await edge.call_method(SYNC_EDGE, SyncEdgeRequest(0, 1, None, b"", [], 0))
    await edge.announce_round(1)
    with pytest.raises(ConflictError, match="no more uploads"):
        await edge.send_upload(edge.factory.build_upload(verified_round, "a"))
    await edge.announce_round(2, invited_ids="a")
    await edge.announce_round(1, invited_ids="b")
    await edge.call_method(SYNC_EDGE, SyncEdgeRequest(0, 1, None, b"", [], 0))
    assert [edge.federation.get_invited_round(device_id) for device_id in "ab"] == [2, 0]


async def test_upload_that_precedes_its_announcement_can_be_retried(edge):
    upload = edge.factory.build_upload(edge.factory.build_round(1), "a")
    with pytest.raises(UnavailableError, match="no coordinator has announced round 1"):
        await edge.send_upload(upload)
    await edge.announce_round(1)
    await edge.send_upload(upload)
