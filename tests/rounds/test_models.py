"""The operator's model commands, and the edges' copy of the registry."""

import asyncio
import json
import re
from types import SimpleNamespace

import numpy as np
import pytest
import safetensors.numpy
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError, UnavailableError
from dpsplit.detector.datasets.dataset import load_dataset
from dpsplit.detector.datasets.labelled_images import LabelledImage
from dpsplit.detector.gradients import GradientFunction, build_examples
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import build_model, load_model, load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.detector.teacher import label_frames
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import get_digest_prefix
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import GET_MODEL, MODEL_PART_BYTES, Empty, GetModelRequest, ModelVersion
from dpsplit.protocol.round_messages import COMMIT_MODEL, CommitModelRequest
from dpsplit.protocol.signatures import Signer
from dpsplit.rounds.clients.model_file import MODEL_FILE_NAME
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.rounds.coordinator.model_builder import ModelBuilder
from dpsplit.rounds.coordinator.registry import RECENT_VERSION_COUNT, Candidate, Registry
from dpsplit.rounds.coordinator.server import run_coordinator
from dpsplit.scenes.training_samples import select_training_sample
from dpsplit.store.interface import Transaction
from dpsplit.store.records import RESTORE_KEY, RestoreMarker
from tests.support.accountant import open_operator
from tests.support.approval import build_trained_model, serve_model
from tests.support.command import run_command_async
from tests.support.datasets import write_synthetic_yolo_dataset
from tests.support.deployment import Deployment, run_role, wait_until
from tests.support.edge_cluster import poll_until
from tests.support.store import serve_store


async def run_models_command(directory, *arguments, **options):
    return await run_command_async(None, "models", *arguments, "--config", directory, "--json", **options)


async def test_import_and_rollback_are_new_logged_versions(cluster, tmp_path):
    table = cluster.deployment.configuration.model_dump(mode="json", exclude_none=True)
    (tmp_path / "dpsplit.toml").write_text(tomli_w.dumps(table))
    model_path, manifest_path = tmp_path / "model.safetensors", tmp_path / "manifest.csv"
    model_path.write_bytes(build_trained_model().content)
    device_ids = await cluster.connect_devices(200)
    await cluster.fill_round(1, device_ids)
    await cluster.close_round(1)
    await cluster.wait_for_round(2)
    assert (await run_models_command(tmp_path, "import", model_path))["version"] == 3
    assert (await cluster.wait_for_outcome(2)).reason == "an operator committed version 3 during the round"
    assert (await run_models_command(tmp_path, "rollback", 2, "--reason", "misses cyclists"))["version"] == 4
    listing, _, failure = await asyncio.gather(
        run_models_command(tmp_path, "list"),
        run_models_command(tmp_path, "export", "--output", model_path, "--manifest", manifest_path),
        run_models_command(tmp_path, "rollback", 9, expected_status=2),
    )
    rows = listing["versions"]
    assert [(row["origin"], row["contributor_count"], row["source_version"]) for row in rows] == [
        ("base", 0, None),
        ("round", 200, None),
        ("base", 0, None),
        ("rollback", 200, 2),
    ]
    assert [row["is_serving"] for row in rows] == [False, False, False, True]
    assert load_model(model_path).digest.hex() == rows[3]["digest"] == rows[1]["digest"] != rows[2]["digest"]
    assert [line.split(",")[0] for line in manifest_path.read_text().splitlines()] == ["device_id", *device_ids]
    assert failure == "error: the registry has no version 9; see `dpsplit models list`\n"
    async with open_operator(cluster.deployment) as operator:
        actions = {action.action: (action.operator, action.reason) for action in await operator.read_actions()}
    assert actions == {
        "import_model": ("operator", ""),
        "rollback_model": ("operator", "misses cyclists"),
        "approve_model": ("operator", "misses cyclists"),
    }


async def test_commit_is_idempotent_and_takes_only_an_operators_valid_model(cluster):
    async def commit_model(role, content):
        client, endpoint = (
            cluster.deployment.build_runtime(role).client,
            cluster.deployment.configuration.coordinators[0],
        )
        return await client.call_method(endpoint, COMMIT_MODEL, CommitModelRequest(1, content=content), timeout_s=60)

    content = build_trained_model().content
    for role in (Role.DEVICE, Role.EDGE, Role.MONITOR):
        with pytest.raises((PermissionDeniedError, UnavailableError)):
            await commit_model(role, content)
    with pytest.raises(InvalidInputError):
        await commit_model(Role.OPERATOR, content[:-1])
    assert (await cluster.registry.get_version()).version == 1
    assert await commit_model(Role.OPERATOR, content) == await commit_model(Role.OPERATOR, content)
    assert (await cluster.registry.get_version()).version == 2


async def test_edge_serves_no_older_version_after_it_fetched_one(cluster):
    device, edge = cluster.deployment.build_runtime(Role.DEVICE, "a").client, cluster.deployment.configuration.edges[0]
    with pytest.raises(UnavailableError, match="not yet 2"):
        await device.call_method(edge, GET_MODEL, GetModelRequest(2), timeout_s=60)
    first, second = (
        await cluster.registry.get_version(),
        await serve_model(cluster.deployment, build_trained_model().content),
    )
    await cluster.stop_role(Role.EDGE)
    cluster.loaded_versions.clear()
    await cluster.start_role(Role.EDGE)
    for digest_prefix in (12345, get_digest_prefix(first.digest)):
        cluster.edges[0].models.request_model(digest_prefix)
    await wait_until(lambda: cluster.loaded_versions[0] == [2, 1])
    await device.close()
    response = await device.call_method(edge, GET_MODEL, GetModelRequest(1), timeout_s=60)
    assert (cluster.registry.verify_version(response.version), response.content) == (
        second,
        build_trained_model().content[:MODEL_PART_BYTES],
    )
    assert (await device.call_method(edge, GET_MODEL, GetModelRequest(2, second.digest), timeout_s=60)).content == b""


async def test_configured_model_is_version_1_and_is_served_without_rounds(tmp_path):
    model = build_trained_model()
    (tmp_path / "own.safetensors").write_bytes(model.content)
    overrides = {"rounds": {"enabled": False}, "aggregation_helper": None, "model": {"path": "own.safetensors"}}
    deployment = Deployment(tmp_path, overrides=overrides)
    async with serve_store(deployment), run_role(run_coordinator, deployment.build_runtime(Role.COORDINATOR)):
        registry = RegistryClient(deployment.build_runtime(Role.OPERATOR))
        statement = await registry.get_version()
        assert (statement.version, statement.origin, await registry.get_content(statement)) == (
            1,
            "base",
            model.content,
        )
        await deployment.close()


def rename_classes(model, class_names):
    spec = replace(model.spec, class_names=class_names, priority_class=None, log_aspects=(0.0,) * len(class_names))
    return build_model(model.weights, spec, model.metadata)


async def test_model_with_other_classes_is_imported_trained_rolled_back_and_restored(cluster):
    model = rename_classes(build_trained_model(), ("forklift", "pallet"))
    await cluster.registry.commit_model(content=model.content)
    await cluster.fill_round(1, await cluster.connect_devices(200))
    assert (await cluster.close_round(1)).version == 3
    await cluster.registry.commit_model(source_version=1)
    await serve_model(cluster.deployment, source_version=2)
    await cluster.stop_role(Role.COORDINATOR)
    marker = RestoreMarker(min_version=100, min_round_number=100)
    await cluster.store.commit_transaction(Transaction({}, {RESTORE_KEY: encode_message(marker)}))
    await cluster.start_role(Role.COORDINATOR)
    parameters = (await cluster.wait_for_round(100)).parameters
    assert (parameters.parent_version, parameters.parent_digest) == (100, model.digest)


async def test_model_that_cannot_work_is_refused_on_import(cluster):
    model = load_packaged_model()
    for invalid_model, cause in [
        (rename_classes(model, tuple(map(str, range(100)))), "100 classes"),
        (build_model(model.weights | {"extra": np.ones(3, np.float16)}, model.spec, {}), "its weight extra"),
    ]:
        with pytest.raises(InvalidInputError, match=cause):
            await cluster.registry.commit_model(content=invalid_model.content)
    assert (await cluster.registry.get_version()).version == 1


async def test_format_1_model_stays_exportable_and_health_says_what_to_do(cluster):
    metadata = {"dpsplit": json.dumps({"format_version": 1, "class_names": ["pedestrian"]})}
    content = safetensors.numpy.save({"fixed.weight": np.ones(1, np.float32)}, metadata)
    await cluster.stop_role(Role.COORDINATOR)
    candidate = Candidate(parent_version=1, content=content, origin="base")
    await Registry(cluster.store, cluster.deployment.build_runtime(Role.COORDINATOR).credentials).commit_version(
        candidate, 0
    )
    await cluster.start_role(Role.COORDINATOR)
    *_, (statement, summary) = await cluster.registry.list_versions()
    assert (summary.has_content, await cluster.registry.get_content(statement)) == (True, content)
    with pytest.raises(InvalidInputError, match="train --data"):
        await cluster.registry.commit_model(source_version=2)
    monitor, coordinator = (
        cluster.deployment.build_runtime(Role.MONITOR),
        cluster.deployment.configuration.coordinators[0],
    )
    assert re.search(
        "version 2 cannot run.*train --data.*models import packaged",
        (await monitor.client.call_method(coordinator, GET_HEALTH, Empty())).problem,
    )
    await cluster.registry.commit_model(content=build_trained_model().content)
    assert not (await monitor.client.call_method(coordinator, GET_HEALTH, Empty())).problem


@pytest.mark.parametrize("class_names", [("pedestrian", "cyclist", "vehicle"), ("x", "y", "z")])
def test_validation_uses_the_operators_images_whatever_their_classes(tmp_path, class_names):
    path = write_synthetic_yolo_dataset(tmp_path / "set", clip_count=2, frame_count=4, class_names=class_names)
    network = Network(load_graphs(), load_packaged_model())
    samples = [select_training_sample(video.images, LabelledImage.read_frame) for video in load_dataset(path).sequences]
    if class_names != network.model.class_names:
        samples = [sample._replace(labels=label_frames(network, sample.pairs)) for sample in samples]
    examples = [example for sample in samples for example in build_examples(network, sample)[::-2]]
    builder = ModelBuilder(Deployment(tmp_path, overrides={"rounds": {"validation_data": "set"}}).configuration)
    expected_loss, _ = GradientFunction(load_graphs(), network.model).compute_gradient(examples)
    assert expected_loss.min() > 0
    assert builder.compute_loss(network.model) == pytest.approx(expected_loss, rel=1e-4)


async def test_edge_that_restarts_without_a_coordinator_serves_the_version_on_its_disk(cluster):
    await serve_model(cluster.deployment, build_trained_model().content)
    path = cluster.deployment.configuration.get_data_directory(Role.EDGE, "edge-0") / MODEL_FILE_NAME
    await wait_until(lambda: path.exists() and build_trained_model().content in path.read_bytes())
    await cluster.stop_role(Role.COORDINATOR)
    await cluster.stop_role(Role.EDGE)
    await cluster.start_role(Role.EDGE)
    await wait_until(lambda: cluster.edges[0].models.latest_version == 2)


async def test_edge_offers_the_coordinators_new_signature_during_a_rotation(cluster, monkeypatch):
    models, next_key = cluster.edges[0].models, Ed25519PrivateKey.generate()
    await wait_until(lambda: models.latest_version)
    signed = (await models.get_model(models._runtime.credentials.identity, GetModelRequest(1))).version
    renewed = Signer(SimpleNamespace(role_key=next_key.private_bytes_raw())).sign_body(signed.body, ModelVersion)
    models._runtime.credentials.trust.rotation_keys[Role.COORDINATOR] = next_key.public_key().public_bytes_raw()
    monkeypatch.setattr(
        Registry, "_verify_record", lambda _, record, version: replace(record, signed_statement=renewed)
    )
    response = await poll_until(
        lambda: models.get_model(models._runtime.credentials.identity, GetModelRequest(1)),
        lambda item: item.version != signed,
    )
    assert response.version == renewed


async def test_withdrawal_that_another_approval_overtakes_says_that_nothing_was_withdrawn(cluster, tmp_path):
    table = cluster.deployment.configuration.model_dump(mode="json", exclude_unset=True)
    (tmp_path / "dpsplit.toml").write_text(tomli_w.dumps(table))
    await serve_model(cluster.deployment, build_trained_model().content)
    data_path = write_synthetic_yolo_dataset(tmp_path / "set", clip_count=2, frame_count=4)
    options = "--withdraw-earlier", "--max-loss", "1", "--data", data_path, "--config", tmp_path
    output = await run_command_async(None, "models", "approve", 1, *options, expected_status=2)
    assert "versions only grow" in output and "no approval was withdrawn" in output


async def test_restarted_edge_loads_the_version_that_served_before_a_late_approval(cluster):
    first, trained = await cluster.registry.get_version(), build_trained_model()
    for _ in range(RECENT_VERSION_COUNT):
        await cluster.registry.commit_model(content=trained.content)
    version = (await serve_model(cluster.deployment, trained.content)).version
    await cluster.stop_role(Role.EDGE)
    cluster.loaded_versions.clear()
    await cluster.start_role(Role.EDGE)
    assert await cluster.registry.get_signed_version(version, get_digest_prefix(first.digest))
    cluster.edges[0].models.request_model(get_digest_prefix(first.digest))
    await wait_until(lambda: cluster.loaded_versions[0] == [version, 1])
