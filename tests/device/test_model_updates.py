"""A device follows new versions by deltas from the model that it holds."""

import contextlib
import zlib

import msgspec
import numpy as np
import pytest

from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.common.files import MAX_MODEL_BYTES
from dpsplit.detector.model import build_model, load_packaged_model
from dpsplit.detector.model_delta import apply_delta, encode_delta, estimate_delta_size
from dpsplit.protocol import messages
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.fleet_statement import GET_STATEMENT
from dpsplit.protocol.messages import MODEL_PART_BYTES
from dpsplit.protocol.model_download import ModelDownload
from tests.support.approval import build_trained_model, serve_model
from tests.support.detection import DetectionCluster


@contextlib.asynccontextmanager
async def run_device(cluster, responses, alter_message=lambda message: message):
    """Append each model response to `responses`."""
    download = ModelDownload(None)

    def alter_response(method_name, response):
        if method_name != messages.GET_MODEL.name:
            return response
        if (message := download.add_part(decode_message(response, messages.GetModelResponse))) is None:
            return response
        responses.append(message)
        return encode_message(alter_message(message))

    runtime = await cluster.enroll_device()
    runtime.network.alter_response = alter_response
    async with cluster.run_device(runtime) as running:
        await running.detect_until_offloaded()
        yield running


async def test_device_gets_a_delta_from_any_recent_version_and_verifies_it(tmp_path, monkeypatch):
    monkeypatch.setattr("dpsplit.device.models._MAX_DOWNLOAD_SPREAD_S", 0)
    models, responses = {1: load_packaged_model()}, []
    for version in range(2, 7):
        models[version] = build_trained_model(version)
    async with DetectionCluster(tmp_path).run_servers() as cluster:
        async with run_device(cluster, responses) as running:
            for version in (2, 3):
                await serve_model(cluster.deployment, models[version].content)
                await running.detect_until(lambda result, version=version: result.model_version == version)
        assert [response.content for response in responses] == [b""] * 3
        assert 0.7 < len(responses[-1].delta) / estimate_delta_size(models[1]) < 1.1

        # The restarted device has stored version 3, and a valid delta to other weights does not replace it.
        responses.clear()
        other_delta = encode_delta(models[3].content, models[6].content)
        async with run_device(
            cluster, responses, lambda message: msgspec.structs.replace(message, delta=other_delta)
        ) as running:
            assert not responses
            await serve_model(cluster.deployment, models[4].content)
            assert (await running.detect_until(lambda _: len(responses) > 2)).model_version == 3

        await serve_model(cluster.deployment, models[5].content)
        async with run_device(cluster, responses) as running:
            assert (running.results[-1].model_version, responses[-1].content) == (5, b"")


async def test_device_without_a_disk_refuses_a_withdrawn_approval_although_no_statement_reaches_it(tmp_path, caplog):
    async def exchange(endpoint, method_name, request, send):
        if method_name == GET_STATEMENT.name:
            raise UnavailableError("the statement is withheld")
        return await send()

    async with DetectionCluster(tmp_path).run_servers() as cluster:
        await serve_model(cluster.deployment, build_trained_model(2).content)
        async with cluster.open_operator() as client:
            await client.change_statement(client.build_action("approve_model", ""), min_approval_serial=1000)
        runtime = await cluster.enroll_device()
        runtime.network.exchange = exchange
        async with cluster.run_device(runtime) as running:
            await running.detect_until(lambda result: result.sequence or "of at least 1000" in caplog.text)
            assert all(result.sequence is None for result in running.results)
        assert runtime.fleet.statement.min_approval_serial == 0


async def test_download_resumes_over_a_link_that_breaks_repeatedly(tmp_path):
    model, offsets = load_packaged_model(), []
    model = build_model({name: weight * 0.999 for name, weight in model.weights.items()}, model.spec, {"note": "new"})

    async def exchange(endpoint, method_name, request, send):
        if method_name == messages.GET_MODEL.name:
            offsets.append(decode_message(request, messages.GetModelRequest).offset_bytes)
            if len(offsets) in (2, 4, 6):
                raise UnavailableError("the link is down")
        return await send()

    async with DetectionCluster(tmp_path).run_servers() as cluster:
        await serve_model(cluster.deployment, model.content)
        runtime = await cluster.enroll_device()
        runtime.network.exchange = exchange
        async with cluster.run_device(runtime) as running:
            assert (await running.detect_until_offloaded()).model_digest == model.digest
    assert offsets[:7] == [index * MODEL_PART_BYTES for index in (0, 1, 1, 2, 2, 3, 3)]


@pytest.mark.parametrize("delta", [b"other", zlib.compress(bytes(7))])
def test_malformed_delta_is_refused(delta):
    with pytest.raises(InvalidInputError, match="delta is damaged"):
        apply_delta(load_packaged_model().content, delta)


def test_delta_expands_no_further_than_the_model_size_limit():
    base = load_packaged_model()
    model = build_model(
        {"weight": np.zeros(MAX_MODEL_BYTES // 4, np.float32)},
        msgspec.structs.replace(base.spec, trainable_layers=()),
        {},
    )
    with pytest.raises(InvalidInputError, match="delta is damaged"):
        apply_delta(base.content, encode_delta(base.content, model.content))
