"""Condition P7: what a device accepts, what the approver signs, and what the coordinator serves."""

import asyncio
import contextlib
import dataclasses
import hashlib
import sys
import threading
import types
from unittest.mock import AsyncMock

import numpy as np
import pytest
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError
from dpsplit.common.files import write_file_atomically
from dpsplit.configuration.deployment import load_configuration
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import build_model, load_packaged_model
from dpsplit.device.link.models import HeldModel, ModelUpdater, load_first_model
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.protocol.approval import Approval, sign_approval
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import get_digest_prefix
from dpsplit.protocol.fleet_statement import FleetStatement, sign_fleet_statement
from dpsplit.protocol.health_messages import GET_HEALTH
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty, GetModelResponse, ModelVersion, RoundParameters, ServingVersion
from dpsplit.protocol.signatures import Signer
from dpsplit.rounds.clients.approval_policy import check_approval, compute_graph_digest
from dpsplit.rounds.clients.model_file import StoredModel, write_model_file
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.rounds.coordinator.registry import Candidate, Registry
from dpsplit.store.interface import SERVING_VERSION_KEY, Transaction
from dpsplit.store.records import RESTORE_KEY, RestoreMarker
from dpsplit.tools.approval.approver import (
    STATE_FILE_NAME,
    Approver,
    ApproverState,
    find_untrusted_change,
    list_unattended_faults,
)
from dpsplit.tools.approval.inspection import Inspector, _CachedAppearance
from dpsplit.tools.approval.signed_models import SIGNED_MODELS_FILE_NAME
from dpsplit.tools.audit.appearances import SCENARIOS, render_appearance
from dpsplit.tools.audit.copies import AuditTarget, detect_entries
from dpsplit.tools.audit.galleries import render_faces
from dpsplit.trust.approval_key import find_key_directory, format_public_key, load_approval_key
from tests.support.accountant import open_operator
from tests.support.approval import build_trained_model, serve_model, sign_model
from tests.support.command import run_command, run_command_async
from tests.support.datasets import write_synthetic_yolo_dataset
from tests.support.deployment import wait_until
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.round_cluster import run_round_cluster
from tests.support.store import serve_store

PACKAGED, TRAINED = load_packaged_model(), build_trained_model()


def build_permuted_model(name="motion_input.weight"):
    weight = np.random.default_rng(0).permutation(PACKAGED.weights[name], axis=1)
    return build_model(PACKAGED.weights | {name: weight}, PACKAGED.spec, PACKAGED.metadata)


@pytest.fixture(scope="module")
def inspector():
    return Inspector(load_graphs(), clip_count=8, appearance_count=3)


class HostileEdge:
    """Answers every download of a device with `response`. It holds the coordinator's key too."""

    def __init__(self, deployment):
        self.runtime, self.loaded_digests, self.response = deployment.build_runtime(Role.DEVICE, "camera"), [], None
        self._signer = Signer(deployment.build_runtime(Role.COORDINATOR).credentials)
        self.runtime.client.call_method = self._answer_download
        link = types.SimpleNamespace(
            edge=deployment.configuration.edges[0], leave_edge=lambda reason: None, require_version=AsyncMock()
        )
        self.updater = ModelUpdater(
            self.runtime, HeldModel(PACKAGED), link=link, load_model=self._load_model, on_change=lambda *_: None
        )

    def offer_model(self, model, version, approval):
        statement = self._signer.sign_statement(ModelVersion(version, model.digest, version - 1, "round"))
        self.response = GetModelResponse(statement, model.content, approval=approval)
        self.updater.observe_version(version)

    async def _answer_download(self, *arguments, **options):
        await asyncio.sleep(0)
        return self.response

    async def _load_model(self, model):
        self.loaded_digests.append(model.digest)


@pytest.fixture
async def edge(deployment, monkeypatch):
    monkeypatch.setattr("dpsplit.device.link.models._MAX_DOWNLOAD_SPREAD_S", 0)
    monkeypatch.setattr("dpsplit.device.link.models._MAX_REFUSAL_DELAY_S", 0.05)
    edge = HostileEdge(deployment)
    edge.offer_model(PACKAGED, 1, None)
    task = asyncio.create_task(edge.updater.follow_versions(1))
    await wait_until(lambda: edge.updater.is_current)
    yield edge
    task.cancel()


@pytest.mark.parametrize(
    ("defect", "cause"),
    [
        ("no approval", "neither installed here nor approved"),
        ("another key", "not signed by approval.public_key"),
        ("another model", "is not for the model"),
        ("other graphs", "for other graphs"),
    ],
)
async def test_device_loads_no_model_without_its_approval(deployment, edge, caplog, defect, cause):
    approvals = {
        "no approval": None,
        "another key": sign_approval(
            Approval(1, TRAINED.digest, compute_graph_digest(None)), Ed25519PrivateKey.generate()
        ),
        "another model": sign_model(deployment, PACKAGED.digest, 1),
        "other graphs": sign_approval(Approval(1, TRAINED.digest, bytes(32)), deployment.approval_key),
    }
    edge.offer_model(TRAINED, 2, approvals[defect])
    await wait_until(lambda: cause in caplog.text)
    assert (edge.loaded_digests, edge.updater.held.version) == ([], 1)
    await write_model_file(edge.runtime, StoredModel(edge.response.version, TRAINED.content, approvals[defect]))
    assert load_first_model(edge.runtime, lambda model: model.digest)[1] == PACKAGED.digest
    edge.offer_model(TRAINED, 2, sign_model(deployment, TRAINED.digest, 1))
    await wait_until(lambda: edge.loaded_digests == [TRAINED.digest])


@pytest.mark.parametrize("serial", [0, 4])
async def test_device_returns_to_no_earlier_approval_under_a_later_version(deployment, edge, caplog, serial):
    edge.offer_model(TRAINED, 2, sign_model(deployment, TRAINED.digest, 5))
    await wait_until(lambda: edge.updater.held.version == 2)
    edge.offer_model(PACKAGED, 3, sign_model(deployment, PACKAGED.digest, serial) if serial else None)
    await wait_until(lambda: f"expected an approval of at least 5, got {serial}" in caplog.text)
    assert edge.loaded_digests == [TRAINED.digest]


async def test_withdrawn_approval_stops_the_releases_until_a_later_one_arrives(deployment, edge, caplog):
    edge.offer_model(TRAINED, 2, sign_model(deployment, TRAINED.digest, 1))
    await wait_until(lambda: edge.updater.held.version == 2)
    edge.runtime.fleet.statement = replace(edge.runtime.fleet.statement, min_approval_serial=2)
    edge.updater._observe_statement()
    await wait_until(lambda: "expected an approval of at least 2, got 1" in caplog.text)
    assert not edge.updater.is_current
    edge.offer_model(TRAINED, 2, sign_model(deployment, TRAINED.digest, 2))
    await wait_until(lambda: edge.updater.is_current)


@pytest.fixture
def disk_recovery(monkeypatch):
    """Every write of a model or a statement blocks until this event is set."""
    event = threading.Event()
    for module in ("rounds.clients.model_file", "transport.fleet_state"):
        monkeypatch.setattr(
            f"dpsplit.{module}.write_file_atomically",
            lambda *arguments: event.wait(60) and write_file_atomically(*arguments),
        )
    monkeypatch.setattr("dpsplit.rounds.clients.model_file._WRITE_TIMEOUT_S", 0.01, raising=False)
    monkeypatch.setattr("dpsplit.transport.fleet_state._SAVE_TIMEOUT_S", 0.01, raising=False)
    yield event
    event.set()


async def test_device_follows_versions_and_statements_while_its_disk_hangs(deployment, edge, disk_recovery):
    credentials, fleet = deployment.build_runtime(Role.OPERATOR).credentials, edge.runtime.fleet
    async with asyncio.timeout(30):
        for version in (2, 3, 4):
            statement = FleetStatement(
                deployment_id=credentials.trust.deployment_id, number=version, min_approval_serial=version
            )
            await fleet.adopt_statement(
                sign_fleet_statement(statement, b"", credentials.private_key, credentials.certificate_der)
            )
            model = build_trained_model(version)
            edge.offer_model(model, version, sign_model(deployment, model.digest, version))
            await wait_until(lambda: edge.updater.held.version == version and edge.updater.is_current)  # noqa: B023
    disk_recovery.set()
    await wait_until(lambda: load_first_model(edge.runtime, lambda model: None)[0].version == 4)


async def test_watch_waits_for_a_store_that_is_down_at_its_start(deployment, tmp_path):
    deployment.build_runtime(Role.OPERATOR)  # This writes its credentials.
    write_configuration(types.SimpleNamespace(deployment=deployment), tmp_path)
    data_path = write_synthetic_yolo_dataset(tmp_path / "set", clip_count=2, frame_count=4)
    options = "--watch", "--data", data_path, "--config", tmp_path
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-um", "dpsplit", "models", "approve", *options, stderr=asyncio.subprocess.PIPE
    )
    try:
        await process.stderr.readuntil(b"waiting: ")
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def test_parent_of_a_round_is_fetched_and_never_loaded(edge):
    edge.response = replace(edge.response, content=TRAINED.content)
    parent = await edge.updater.fetch_parent(RoundParameters(1, 2, TRAINED.digest, 1, 1, 2, 200))
    assert (parent.digest, edge.loaded_digests, edge.updater.held.model) == (TRAINED.digest, [], PACKAGED)


def test_cached_inputs_give_another_model_the_candidates_of_a_new_detector():
    target = AuditTarget(load_graphs(), PACKAGED, get_profile(DEFAULT_PROFILE_NAME), {"face": render_faces(6)}, seed=0)
    appearance = render_appearance(0, "near", 0, 3)
    entries = _CachedAppearance(target, appearance).detect_entries(target.graphs, TRAINED)
    assert not np.array_equal(entries[0][-1], entries[1][-1])
    for index, frames in enumerate(entries):
        [expected_frames] = detect_entries(
            dataclasses.replace(target, model=TRAINED), appearance, "camera", range(index, index + 1)
        )
        assert [rows.tolist() for rows in frames] == [rows.tolist() for rows in expected_frames]


def test_small_network_is_measured_on_twice_the_appearances_of_each_scenario(inspector, monkeypatch):
    scenarios = {}

    def record_scenarios(graphs, model, appearances):
        scenarios[model.network_names] = sorted(each.appearance.scenario for each in appearances)
        return {}

    monkeypatch.setattr("dpsplit.tools.approval.inspection.measure_separations", record_scenarios)
    for name in PACKAGED.network_names:
        inspector._measure_model(PACKAGED.select_network(name))
    assert scenarios["large",] == sorted(3 * SCENARIOS)
    assert scenarios["small",] == sorted(6 * SCENARIOS)


def test_inspection_names_what_is_worse(inspector, monkeypatch):
    assert inspector.list_faults(TRAINED, PACKAGED) == []
    assert "the AP50 of pedestrian falls from" in inspector.list_faults(build_permuted_model(), PACKAGED)[0]
    renamed = build_model(
        PACKAGED.weights, replace(PACKAGED.spec, class_names=("a", "b", "c"), priority_class=None), {}
    )
    assert "no label of the classes a, b, c; pass --data" in inspector.list_faults(renamed, PACKAGED)[0]
    monkeypatch.setattr("dpsplit.tools.approval.inspection.measure_separations", lambda *_: {"face": 99, "plate": 0})
    fault, small_fault = inspector.list_faults(build_trained_model(1), PACKAGED)
    assert fault.startswith("another face moves its releases by 99.00")
    assert small_fault.startswith("with the small network, another face moves its releases by 99.00")


@pytest.mark.parametrize("reference", [PACKAGED, PACKAGED.select_network("large")], ids=["both", "large"])
def test_inspection_measures_the_small_network(inspector, reference):
    faults = inspector.list_faults(build_permuted_model("small.coarse_blocks.0.expansion.weight"), reference)
    assert "the AP50 of pedestrian falls" in faults[0]
    assert all(fault.startswith("with the small network, ") for fault in faults)


def test_models_and_approvals_of_release_0_3_stay_valid(deployment):
    """The digests are those that release 0.3 computes for its packaged model and graphs."""
    model = PACKAGED.select_network("large")
    assert model.digest.hex() == "4f30e775acf02dd40e4e7d5d6a5fe3fc6532c6ee79b8e1634a109045f6d6464d"
    assert check_approval(deployment.configuration, model.digest, None) == 0
    trained = TRAINED.select_network("large")
    graph_digest = bytes.fromhex("574ec434f09934a7395c2722681dd6b1df881e1cdd82d5e385c525f22cf10d9e")
    approval = sign_approval(Approval(7, trained.digest, graph_digest), deployment.approval_key)
    assert check_approval(deployment.configuration, trained.digest, approval) == 7
    assert list_unattended_faults(trained, PACKAGED, 10) == []
    assert "outside the basis" in list_unattended_faults(trained, TRAINED, 10)[0]


def test_inspection_follows_a_changed_grid_to_the_tracks(inspector):
    model = build_model(PACKAGED.weights, replace(PACKAGED.spec, log_aspects=(2.0, 2.0, -2.0)), {})
    fault, small_fault = inspector.list_faults(model, PACKAGED)
    assert fault.startswith("the mAP50 of the edge's tracks")
    assert small_fault.startswith("with the small network, the mAP50 of the edge's tracks")


def test_unattended_approval_needs_a_small_change_inside_the_basis():
    assert list_unattended_faults(TRAINED, PACKAGED, 10) == []
    assert "above 10" in list_unattended_faults(build_trained_model(deviation=1), PACKAGED, 10)[0]
    name = f"basis.{PACKAGED.spec.trainable_layers[0]}.left"
    for model in (
        build_permuted_model(),
        build_model(TRAINED.weights | {name: 2 * TRAINED.weights[name]}, TRAINED.spec, TRAINED.metadata),
        build_model(TRAINED.weights, replace(TRAINED.spec, priority_class=None), TRAINED.metadata),
    ):
        assert "outside the basis" in list_unattended_faults(model, PACKAGED, 10)[0]


async def test_watch_measures_the_norm_from_the_last_model_that_a_person_approved(cluster, inspector):
    approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval")
    vector = TRAINED.get_trainable_vector()
    verdicts = approver.watch_versions(inspector, 1.5 * float(np.linalg.norm(vector)))

    async def judge_model(factor):
        await cluster.registry.commit_model(content=PACKAGED.replace_trainable_vector(factor * vector).content)
        return await anext(verdicts)

    assert (await judge_model(1))[:3] == (2, 1, [])
    assert "at a norm of" in (await judge_model(2)).faults[0]
    assert (await cluster.registry.get_serving_version()).version == 2
    assert (await approver.approve_version(3, inspector))[:3] == (3, 2, [])
    assert (await judge_model(3))[:3] == (4, 3, [])
    with pytest.raises(InvalidInputError, match="models rollback 2"):
        await approver.approve_version(2, inspector)
    await wait_until(lambda: cluster.loaded_versions[0][-1] == 4)


def write_configuration(cluster, directory):
    table = cluster.deployment.configuration.model_dump(mode="json", exclude_none=True)
    (directory / "dpsplit.toml").write_text(tomli_w.dumps(table))


def build_backdoored_model():
    """Return other base weights that pass every measurement, as those with an untriggered backdoor do."""
    name = "motion_input.bias"
    return build_model(PACKAGED.weights | {name: PACKAGED.weights[name] + 0.001}, PACKAGED.spec, PACKAGED.metadata)


async def test_base_weights_that_only_a_server_has_supplied_are_not_signed(cluster, inspector):
    approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval")
    model = build_backdoored_model()
    await cluster.registry.commit_model(content=model.content)
    assert "base weights are new" in (await approver.approve_version(0, inspector)).describe_outcome()
    assert (await approver.approve_version(0, inspector, expected_model=model)).serial == 1
    for serial, base in enumerate((PACKAGED, model), 2):  # A rollback returns to a base that was approved earlier.
        trained = base.replace_trainable_vector(TRAINED.get_trainable_vector())
        await cluster.registry.commit_model(content=trained.content)
        assert (await approver.approve_version(0, inspector)).serial == serial


async def test_large_change_of_the_coefficients_is_not_signed_although_it_passes_the_measurements(cluster):
    approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval")
    await cluster.registry.commit_model(content=build_trained_model(deviation=8).content)
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    assert "above 500" in (await approver.approve_version(0, inspector)).describe_outcome()


async def test_large_change_of_the_coefficients_is_not_signed_in_several_steps(cluster):
    approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval")
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    direction = TRAINED.get_trainable_vector() / np.linalg.norm(TRAINED.get_trainable_vector())

    async def judge_norm(norm, *, is_own_file=False, max_norm=None):
        model = PACKAGED.replace_trainable_vector(norm * direction)
        await cluster.registry.commit_model(content=model.content)
        expected_model = model if is_own_file else None
        verdict = await approver.approve_version(0, inspector, max_norm=max_norm, expected_model=expected_model)
        return verdict.describe_outcome()

    assert "is approved" in await judge_norm(450)
    assert "a norm of 900" in await judge_norm(900)
    assert "a norm of 650" in await judge_norm(650, max_norm=250)
    assert "is approved" in await judge_norm(900, is_own_file=True)
    assert "is approved" in await judge_norm(1350)
    assert "a norm of 900" in await judge_norm(1800)
    assert "is approved" in await judge_norm(100)  # a rollback


async def test_import_signs_no_model_that_the_coordinator_has_substituted(cluster, tmp_path, monkeypatch):
    write_configuration(cluster, tmp_path)
    substitution = {"content": build_trained_model(1, 1e-5).content}
    monkeypatch.setattr(
        "dpsplit.rounds.coordinator.server.Candidate", lambda **fields: Candidate(**fields | substitution)
    )
    arguments = ("models", "import", "packaged", "--config", tmp_path)
    assert "it is not the given model" in await run_command_async(None, *arguments, expected_status=1)
    assert (await cluster.registry.get_serving_version()).version == 1


async def test_model_with_permuted_weights_is_refused_with_the_measured_cause(cluster, tmp_path):
    write_configuration(cluster, tmp_path)
    (tmp_path / "permuted").write_bytes(build_permuted_model().content)
    await cluster.registry.commit_model(content=build_permuted_model().content)
    messages = await asyncio.gather(
        run_command_async(None, "models", "import", tmp_path / "permuted", "--config", tmp_path, expected_status=1),
        run_command_async(
            None, "models", "approve", "--model", tmp_path / "permuted", "--config", tmp_path, expected_status=1
        ),
    )
    assert all("the AP50 of pedestrian falls from" in message for message in messages)
    assert (await cluster.registry.get_version()).version == 2
    assert (await cluster.registry.get_serving_version()).version == 1


async def test_unapproved_version_is_trained_and_never_served(cluster):
    await cluster.fill_round(1, await cluster.connect_devices(200))
    assert (await cluster.close_round(1)).version == 2
    parameters = (await cluster.wait_for_round(2)).parameters
    cluster.edges[0].models.request_model(get_digest_prefix(parameters.parent_digest))
    await wait_until(lambda: not cluster.edges[0].models._requested_prefixes)
    assert (parameters.parent_version, set(cluster.loaded_versions[0])) == (2, {1})
    for approval in (None, sign_model(cluster.deployment, PACKAGED.digest, 1)):
        with pytest.raises(PermissionDeniedError):
            await cluster.registry.serve_version(ServingVersion(2, approval))
    await cluster.registry.serve_version(ServingVersion(2, sign_model(cluster.deployment, parameters.parent_digest, 7)))
    statement = await cluster.registry.commit_model(content=TRAINED.content)
    with pytest.raises(InvalidInputError, match="serial number 7 cannot follow version 2 with 7"):
        await cluster.registry.serve_version(ServingVersion(3, sign_model(cluster.deployment, statement.digest, 7)))


async def test_restore_serves_the_approved_weights_again_and_keeps_training_the_latest(cluster):
    await serve_model(cluster.deployment, TRAINED.content)
    latest = await cluster.registry.commit_model(content=build_trained_model(1).content)
    await cluster.store.commit_transaction(Transaction({}, {RESTORE_KEY: encode_message(RestoreMarker(100, 100))}))
    await wait_until(lambda: cluster.loaded_versions[0][-1:] == [100])
    digests = [(await cluster.registry.get_version(version)).digest for version in (100, 0)]
    assert digests == [TRAINED.digest, latest.digest]


@pytest.mark.parametrize("is_withdrawn", [False, True])
async def test_watch_renews_the_approval_of_a_restored_version_unless_it_is_withdrawn(cluster, is_withdrawn):
    await serve_model(cluster.deployment, TRAINED.content)
    await cluster.store.commit_transaction(Transaction({}, {RESTORE_KEY: encode_message(RestoreMarker(100, 100))}))
    await wait_until(lambda: cluster.loaded_versions[0][-1:] == [100])
    runtime, key_directory = cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval"
    (key_directory / STATE_FILE_NAME).write_bytes(encode_message(ApproverState(serial=40)))
    runtime.fleet.statement = replace(runtime.fleet.statement, number=9, min_approval_serial=40 if is_withdrawn else 0)
    rounds = runtime.configuration.rounds.model_copy(update={"interval_s": 5})
    runtime.configuration = runtime.configuration.model_copy(update={"rounds": rounds})
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    verdicts = Approver(runtime, key_directory).watch_versions(inspector, max_norm=10)
    if is_withdrawn:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(verdicts), 3)
    else:
        assert (await asyncio.wait_for(anext(verdicts), 60))[:2] == (100, 41)


async def test_version_written_into_the_store_is_never_signed(cluster):
    credentials = cluster.deployment.build_runtime(Role.COORDINATOR).credentials
    forger = types.SimpleNamespace(role_key=hashlib.sha256(b"another key").digest(), trust=credentials.trust)
    await Registry(cluster.store, forger).commit_version(
        Candidate(parent_version=1, content=TRAINED.content, origin="base"), 0
    )
    for call in (cluster.registry.get_signed_version(), cluster.registry.commit_model(source_version=2)):
        with pytest.raises(PermissionDeniedError, match="version 2 in the store has no valid signature"):
            await call
    *_, (_, summary) = await cluster.registry.list_versions()
    assert not summary.is_verified
    with pytest.raises(PermissionDeniedError):
        cluster.registry.verify_version(summary.statement)
    monitor, coordinator = (
        cluster.deployment.build_runtime(Role.MONITOR),
        cluster.deployment.configuration.coordinators[0],
    )
    assert "no valid signature" in (await monitor.client.call_method(coordinator, GET_HEALTH, Empty())).problem
    assert (await serve_model(cluster.deployment, build_trained_model(1).content)).version == 3


def test_init_creates_a_key_that_no_server_has_and_create_key_adds_one_later(tmp_path):
    directory = tmp_path / "fleet"
    run_command("init", directory)
    configuration_path = directory / "dpsplit.toml"
    key_path = find_key_directory(load_configuration(directory), directory) / "key.pem"
    assert load_configuration(directory).approval.public_key == format_public_key(load_approval_key(key_path.parent))
    paths = [path for path in directory.rglob("*") if path.is_file() and key_path.read_bytes() in path.read_bytes()]
    assert (paths, key_path.stat().st_mode & 0o077) == ([], 0)
    assert "--key-directory" in run_command("models", "create-key", cwd=directory, expected_status=2).stderr
    key_path.unlink()
    configuration_path.write_text(configuration_path.read_text().partition("[approval]")[0])
    run_command("models", "create-key", cwd=directory)
    key_directory = find_key_directory(load_configuration(directory), directory)
    assert load_configuration(directory).approval.public_key == format_public_key(load_approval_key(key_directory))
    assert not key_directory.is_relative_to(directory)


@pytest.mark.parametrize("comment_bytes", [0, 2**17])
def test_create_key_keeps_the_configuration_linked_and_readable(tmp_path, comment_bytes):
    run_command("init", directory := tmp_path / "fleet")
    link_path, shared_path = directory / "dpsplit.toml", directory / "shared.toml"
    shared_path.write_text(link_path.read_text().partition("[approval]")[0] + "#" * comment_bytes)
    shared_path.chmod(0o644)
    link_path.unlink()
    link_path.symlink_to(shared_path)
    run_command("models", "create-key", cwd=directory)
    assert (link_path.is_symlink(), shared_path.stat().st_mode & 0o777) == (True, 0o644)
    assert load_configuration(shared_path).approval


def build_renamed_model(*class_names):
    return build_model(PACKAGED.weights, replace(PACKAGED.spec, class_names=class_names, priority_class=None), {})


def test_class_that_vanishes_or_has_no_label_needs_a_decision(inspector, monkeypatch):
    monkeypatch.setattr(inspector, "_measure_tracks", lambda model: 1)
    model = build_renamed_model("pedestrian", "bicycle", "vehicle")
    lost_fault, unlabelled_fault = inspector.list_faults(model, PACKAGED)
    assert "lacks the classes cyclist" in lost_fault
    assert "no label of the classes bicycle" in unlabelled_fault
    monkeypatch.setattr(inspector, "_skipped_classes", {"cyclist", "bicycle"})
    assert inspector.list_faults(model, PACKAGED) == []
    [fault] = inspector.list_faults(
        build_renamed_model("bicycle", "Bicycle", "vehicle"), build_renamed_model("bicycle", "cyclist", "vehicle")
    )
    assert "several of its classes are named bicycle" in fault


def test_reference_for_graphs_with_other_class_outputs_is_measured(inspector):
    weights = {
        name: np.concatenate([weight, weight]) if ".output." in name else weight
        for name, weight in PACKAGED.get_base_weights().items()
    }
    reference = build_model(weights, replace(PACKAGED.spec, trainable_layers=()), {})
    assert inspector.list_faults(TRAINED, reference) == []
    assert inspector.measure_pair(TRAINED, reference)[0] == inspector.measure_pair(TRAINED, PACKAGED)[0]


def install_model(configuration, model, path):
    path.write_bytes(model.content)
    return configuration.model_copy(update={"model": configuration.model.model_copy(update={"path": path})})


async def test_model_that_overwrote_the_installed_file_is_compared_with_the_serving_one(cluster, inspector, tmp_path):
    runtime, model = cluster.deployment.build_runtime(Role.OPERATOR), build_permuted_model()
    runtime.configuration = install_model(runtime.configuration, model, tmp_path / "installed")
    await cluster.registry.commit_model(content=model.content)
    verdict = await Approver(runtime, tmp_path / "approval").approve_version(2, inspector, expected_model=model)
    assert "the AP50 of pedestrian falls from" in verdict.describe_outcome()


def test_init_keeps_its_own_copy_of_the_model(tmp_path):
    (model_path := tmp_path / "model.safetensors").write_bytes(TRAINED.content)
    run_command("init", tmp_path / "fleet", "--model", model_path)
    model_path.write_bytes(PACKAGED.content)
    assert hashlib.sha256(load_configuration(tmp_path / "fleet").model.path.read_bytes()).digest() == TRAINED.digest


def test_installed_model_stays_trusted_after_an_import(deployment, tmp_path):
    model, state = build_backdoored_model(), ApproverState(origin_content=TRAINED.content)
    assert find_untrusted_change(model, state, deployment.configuration)
    assert not find_untrusted_change(model, state, install_model(deployment.configuration, model, tmp_path / "own"))


async def test_rollback_that_cannot_be_approved_commits_nothing(cluster, tmp_path):
    write_configuration(cluster, tmp_path)
    await cluster.registry.commit_model(content=build_backdoored_model().content)
    arguments = "models", "rollback", 2, "--config", tmp_path
    assert "base weights are new" in await run_command_async(None, *arguments, expected_status=1)
    assert (await cluster.registry.get_version()).version == 2


async def test_stored_model_keeps_its_approval_after_the_coordinators_key_is_retired(deployment, edge):
    edge.offer_model(TRAINED, 2, approval := sign_model(deployment, TRAINED.digest, 5))
    runtime = deployment.build_runtime(Role.DEVICE, "restarted")
    await write_model_file(
        runtime, StoredModel(replace(edge.response.version, signature=bytes(64)), TRAINED.content, approval)
    )
    assert load_first_model(runtime, lambda model: None)[0] == HeldModel(TRAINED, serial=5)


async def test_watch_logs_each_approval(cluster, tmp_path):
    write_configuration(cluster, tmp_path)
    data_path = write_synthetic_yolo_dataset(tmp_path / "set", clip_count=2, frame_count=4)
    await cluster.registry.commit_model(content=TRAINED.content)
    options = "--watch", "--reason", "unattended", "--max-loss", "1", "--data", data_path, "--config", tmp_path
    process = await asyncio.create_subprocess_exec(
        sys.executable, "-um", "dpsplit", "models", "approve", *options, stdout=asyncio.subprocess.PIPE
    )
    try:
        await process.stdout.readuntil(b"version 2 is approved")
    finally:
        process.kill()
        await process.wait()
    async with open_operator(cluster.deployment) as operator:
        assert ("approve_model", "unattended") in [(item.action, item.reason) for item in await operator.read_actions()]


@pytest.mark.parametrize(("earlier_serial", "expected_serial"), [(300, 301), (2**63 - 1, 2**48 + 1)])
async def test_replaced_key_continues_the_serial_numbers(cluster, earlier_serial, expected_serial):
    approval = Approval(earlier_serial, PACKAGED.digest, compute_graph_digest(None))
    serving = ServingVersion(1, sign_approval(approval, Ed25519PrivateKey.generate()))
    await cluster.store.commit_transaction(Transaction({}, {SERVING_VERSION_KEY: encode_message(serving)}))
    approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval")
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    assert (await approver.approve_version(1, inspector)).serial == expected_serial


async def test_watch_does_not_sign_withdrawn_weights(cluster):
    approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval")
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    for serial, model in enumerate((TRAINED, PACKAGED), 1):
        await cluster.registry.commit_model(content=model.content)
        assert (await approver.approve_version(0, inspector)).serial == serial
    async with open_operator(cluster.deployment) as operator:
        await operator.change_statement(operator.build_action("approve_model", ""), min_approval_serial=2)
    await cluster.registry.commit_model(content=TRAINED.content)
    verdict = await approver.approve_version(0, inspector, max_norm=250)
    assert "withdrawn approval 1" in verdict.faults[0]


async def test_only_a_named_version_gets_withdrawn_weights_signed_while_the_statement_is_withheld(cluster):
    key_directory = cluster.deployment.directory / "approval"
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())

    async def judge_model(model, version=0, **options):
        await cluster.registry.commit_model(content=model.content)
        approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), key_directory)
        return await approver.approve_version(version, inspector, **options)

    vector, other = TRAINED.get_trainable_vector(), build_trained_model(1)
    near_copy = TRAINED.replace_trainable_vector(0.95 * vector + 0.1 * other.get_trainable_vector())
    assert (await judge_model(TRAINED, max_norm=250)).serial == 1
    with (key_directory / SIGNED_MODELS_FILE_NAME).open("ab") as file:
        file.write(b"torn")
    assert (await judge_model(build_trained_model(2), max_norm=250)).serial == 2
    assert (await judge_model(PACKAGED, withdraws_earlier=True)).serial == 5_000_000
    for model, serial in ((TRAINED, 1), (near_copy, 1), (build_trained_model(2), 2)):
        for max_norm in (250, None):
            assert f"withdrawn approval {serial}" in (await judge_model(model, max_norm=max_norm)).faults[0]
    assert (await judge_model(other, max_norm=250)).serial == 5_000_001
    assert (await judge_model(TRAINED, (await cluster.registry.get_version()).version + 1)).serial == 5_000_002
    assert (await judge_model(near_copy, max_norm=250)).serial == 5_000_003


async def test_withdrawn_base_weights_are_signed_again_only_if_their_version_is_named(cluster):
    approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval")
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    await cluster.registry.commit_model(content=(imported := build_permuted_model()).content)
    assert (await approver.approve_version(0, inspector, expected_model=imported)).serial == 1
    await cluster.registry.commit_model(content=PACKAGED.content)
    assert (await approver.approve_version(0, inspector, withdraws_earlier=True)).serial == 5_000_000
    for model in (imported, imported.replace_trainable_vector(TRAINED.get_trainable_vector())):
        statement = await cluster.registry.commit_model(content=model.content)
        assert "withdrawn approval 1" in "".join((await approver.approve_version(0, inspector)).faults)
    assert (await approver.approve_version(statement.version, inspector)).serial == 5_000_001


@pytest.mark.parametrize(("state_serial", "cause"), [(2, "predates the withdrawal"), (3, "withdrawn approval 2")])
async def test_watch_signs_no_withdrawn_weights_that_a_restore_brings_back(cluster, state_serial, cause):
    await serve_model(cluster.deployment, TRAINED.content)
    await cluster.registry.commit_model(source_version=2)
    runtime, key_directory = cluster.deployment.build_runtime(Role.OPERATOR), cluster.deployment.directory / "approval"
    (key_directory / STATE_FILE_NAME).write_bytes(encode_message(ApproverState(serial=state_serial)))
    runtime.fleet.statement = replace(runtime.fleet.statement, number=9, min_approval_serial=3)
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    assert cause in (await anext(Approver(runtime, key_directory).watch_versions(inspector, 250))).faults[0]


@pytest.mark.xfail(
    reason="bug 514: hostile servers hide a withdrawal from a camera without a disk", raises=OpenBugError
)
async def test_camera_with_an_empty_disk_loads_no_withdrawn_weights_from_hostile_servers(deployment, edge, caplog):
    async with serve_store(deployment), open_operator(deployment) as operator:
        await operator.change_statement(operator.build_action("approve_model", ""), min_approval_serial=2)
    edge.runtime.fleet.report_approval_serial(0)
    edge.offer_model(TRAINED, 2, sign_model(deployment, TRAINED.digest, 1))
    await wait_until(lambda: edge.loaded_digests or "is refused" in caplog.text)
    with expect_open_bug():
        assert edge.loaded_digests == []


async def test_withdrawal_reaches_a_camera_that_has_the_table_of_a_replaced_key(deployment, edge, caplog, monkeypatch):
    """Release 0.3 began the cluster's key at 1, after the camera's key had reached 300."""
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    (directory := deployment.directory / "replaced").mkdir()
    async with run_round_cluster(directory, monkeypatch) as cluster:
        approver = Approver(cluster.deployment.build_runtime(Role.OPERATOR), directory / "approval")
        assert (await approver.approve_version(1, inspector)).serial == 1
        verdict = await approver.approve_version(1, inspector, withdraws_earlier=True)
    edge.runtime.fleet.report_approval_serial(verdict.serial)
    edge.offer_model(TRAINED, 2, sign_model(deployment, TRAINED.digest, 300))
    await wait_until(lambda: edge.loaded_digests or "got 300" in caplog.text)
    assert edge.loaded_digests == []


async def test_watch_that_is_killed_leaves_no_unlogged_approval(cluster, tmp_path):
    write_configuration(cluster, tmp_path)
    data_path = write_synthetic_yolo_dataset(tmp_path / "set", clip_count=2, frame_count=4)
    await cluster.registry.commit_model(content=TRAINED.content)
    script = (
        "import os, runpy; from dpsplit.administration import model_changes; "
        "model_changes.log_serving_version = lambda _: os.kill(os.getpid(), 9); "
        "runpy.run_module('dpsplit', run_name='__main__')"
    )
    options = "--watch", "--max-loss", "1", "--data", data_path, "--config", tmp_path
    process = await asyncio.create_subprocess_exec(sys.executable, "-c", script, "models", "approve", *options)
    try:
        assert await process.wait() == -9
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
    serving = decode_message((await cluster.store.get_entry(SERVING_VERSION_KEY)).value, ServingVersion)
    async with open_operator(cluster.deployment) as operator:
        is_logged = "approve_model" in [item.action for item in await operator.read_actions()]
    assert is_logged or serving.version != 2


async def test_approval_is_logged_before_a_server_gets_it_and_its_retries_add_no_entry(cluster, monkeypatch):
    async def list_logged_serials():
        async with open_operator(cluster.deployment) as operator:
            actions = await operator.read_actions()
        return [action.changes["model"]["serial"] for action in actions if action.action == "approve_model"]

    async def refuse_four_times(registry, serving):
        logged_serials.append(await list_logged_serials())
        if len(logged_serials) <= 4:
            raise PermissionDeniedError("another approval key is configured")
        await serve_version(registry, serving)

    logged_serials, serve_version = [], RegistryClient.serve_version
    monkeypatch.setattr(RegistryClient, "serve_version", refuse_four_times)
    await cluster.registry.commit_model(content=TRAINED.content)
    runtime = cluster.deployment.build_runtime(Role.OPERATOR)
    rounds = runtime.configuration.rounds.model_copy(update={"interval_s": 2})
    runtime.configuration = runtime.configuration.model_copy(update={"rounds": rounds})
    inspector = types.SimpleNamespace(list_faults=lambda *_: [], measure_pair=lambda *_: ())
    outcomes = Approver(runtime, cluster.deployment.directory / "approval").watch_versions(inspector, 250)
    assert [await anext(outcomes) for _ in range(5)][-1][:3] == (2, 1, [])
    assert logged_serials == [[1]] * 5
