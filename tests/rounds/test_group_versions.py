"""Which cameras get a group's version, under which number, and what the approver signs meanwhile."""

import collections
from unittest.mock import AsyncMock

import pytest

from dpsplit.common.errors import ConflictError, DpsplitError, InvalidInputError
from dpsplit.detector.model import load_packaged_model
from dpsplit.launcher.roles import load_entry_point
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import ServingVersion
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.tools.approval.approver import Approver, read_state
from tests.support.accountant import enroll_devices, open_operator
from tests.support.approval import build_trained_model
from tests.support.backups import create_backup, replace_store
from tests.support.deployment import run_role
from tests.support.groups import ACCEPTING_INSPECTOR, change_labels, open_editor, read_settings, set_version
from tests.support.store import serve_store

TRAINED = build_trained_model()
LABELS = {f"bus-{index}": {"depot": "north" if index < 100 else "south"} for index in range(200)}


def run_coordinator(deployment):
    return run_role(load_entry_point(Role.COORDINATOR), deployment.build_runtime(Role.COORDINATOR))


async def enroll_fleet(deployment):
    await enroll_devices(deployment, LABELS)
    await change_labels(deployment, LABELS)


@pytest.fixture
async def fleet(deployment):
    async with serve_store(deployment), run_coordinator(deployment):
        await enroll_fleet(deployment)
        yield deployment


def build_registry(deployment):
    return RegistryClient(deployment.build_runtime(Role.OPERATOR))


def build_approver(deployment):
    return Approver(deployment.build_runtime(Role.OPERATOR), deployment.directory / "approval")


async def serve_model(deployment, model):
    await build_registry(deployment).commit_model(content=model.content)
    return await build_approver(deployment).approve_version(0, ACCEPTING_INSPECTOR)


async def list_devices_by_version(deployment):
    devices = collections.defaultdict(set)
    for device_id, settings in (await read_settings(deployment, LABELS)).items():
        devices[settings.version].add(device_id)
    return devices


async def test_share_only_grows_and_its_cameras_stay_when_labels_change(fleet):
    await set_version(fleet, "depot=north", model=TRAINED, percent=1)
    first_ids = (await list_devices_by_version(fleet))[2]
    assert [LABELS[device_id] for device_id in first_ids] == [{"depot": "north"}]
    await set_version(fleet, "depot=north", model=TRAINED, percent=7, key_name="absent")
    later_ids = (await list_devices_by_version(fleet))[2]
    assert len(later_ids) == 7 and later_ids > first_ids
    with pytest.raises(InvalidInputError, match="--percent 5 is below the 7%"):
        await set_version(fleet, "depot=north", version=2, percent=5)
    await change_labels(fleet, {device_id: {"depot": "south"} for device_id in later_ids})
    assert (await list_devices_by_version(fleet))[2] == later_ids
    registry = build_registry(fleet)
    assert ((await registry.get_serving_version()).version, (await registry.get_version()).version) == (1, 2)


async def test_camera_keeps_the_version_of_its_first_group(fleet):
    await set_version(fleet, "depot=north", version=1, key_name="absent")
    await set_version(fleet, model=TRAINED, percent=10)
    devices = await list_devices_by_version(fleet)
    assert {version: len(device_ids) for version, device_ids in devices.items()} == {0: 90, 1: 100, 2: 10}
    await change_labels(fleet, {"bus-0": {"route": "1"}})
    with pytest.raises(InvalidInputError, match="version of another group"):
        await set_version(fleet, "route=1", version=2)


async def test_earlier_weights_get_a_later_number_once(fleet, monkeypatch):
    await serve_model(fleet, TRAINED)
    with pytest.raises(InvalidInputError, match="needs the approval key"):
        await set_version(fleet, "depot=north", version=1, key_name="absent")
    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(Approver, "renew_serving_model", AsyncMock(side_effect=InterruptedError))
        await set_version(fleet, "depot=north", version=1)
    registry = build_registry(fleet)
    for _ in range(2):
        await set_version(fleet, "depot=north", version=1)
        digests = [statement.digest for statement, _ in await registry.list_versions()]
        assert digests == [load_packaged_model().digest, TRAINED.digest] * 2
        assert (await registry.get_serving_version()).version == 4
    assert len((await list_devices_by_version(fleet))[3]) == 100


async def test_rollback_signs_only_weights_that_are_approved_and_not_withdrawn(fleet, monkeypatch):
    await serve_model(fleet, TRAINED)
    withdrawn = await build_registry(fleet).get_serving_version()
    await build_registry(fleet).commit_model(content=build_trained_model(seed=1).content)
    await build_approver(fleet).approve_version(3, ACCEPTING_INSPECTOR, withdraws_earlier=True)
    for serving, cause in (
        (withdrawn, "approval 1 is withdrawn"),
        (ServingVersion(2), "neither installed here nor approved"),
        (ServingVersion(3, withdrawn.approval), "is not for the model"),
    ):
        monkeypatch.setattr(RegistryClient, "get_serving_version", AsyncMock(return_value=serving))
        with pytest.raises(DpsplitError, match=cause):
            await build_approver(fleet).renew_serving_model()
    assert (await build_registry(fleet).get_version()).version == 3


@pytest.mark.parametrize("is_renewal", [False, True])
async def test_withdrawal_during_the_commit_prevents_the_signature(fleet, monkeypatch, is_renewal):
    async def withdraw_and_commit(registry, **arguments):
        monkeypatch.setattr(RegistryClient, "commit_model", commit_model)
        await registry.commit_model(content=load_packaged_model().content)
        await build_approver(fleet).approve_version(0, ACCEPTING_INSPECTOR, withdraws_earlier=True)
        return await registry.commit_model(**arguments)

    await serve_model(fleet, TRAINED)
    if not is_renewal:
        await serve_model(fleet, build_trained_model(seed=1))
    commit_model = RegistryClient.commit_model
    monkeypatch.setattr(RegistryClient, "commit_model", withdraw_and_commit)
    with pytest.raises(DpsplitError, match="withdrawn"):
        await (build_approver(fleet).renew_serving_model() if is_renewal else set_version(fleet, version=2))
    state = read_state(fleet.directory / "approval")
    assert state.serial == state.min_serial


async def test_watch_signs_nothing_during_a_trial_nor_just_before_it(fleet):
    approver = build_approver(fleet)
    await approver.reserve_group_model(TRAINED, ACCEPTING_INSPECTOR, expected_model=TRAINED)
    await build_registry(fleet).commit_model(content=TRAINED.content)
    verdicts = build_approver(fleet).watch_versions(ACCEPTING_INSPECTOR, 250)
    assert "for a group only" in (await anext(verdicts)).faults[0]
    await verdicts.aclose()
    await set_version(fleet, version=2, percent=1)
    await build_registry(fleet).commit_model(content=build_trained_model(seed=1).content)
    with pytest.raises(ConflictError, match="a group tries version 2"):
        await build_approver(fleet).approve_version(3, ACCEPTING_INSPECTOR, max_norm=250)
    assert (await approver.approve_version(2, ACCEPTING_INSPECTOR)).serial == 2
    assert (await approver.approve_version(3, ACCEPTING_INSPECTOR, max_norm=250)).serial == 3


async def test_withdrawal_ends_a_version_and_no_group_gets_its_weights_again(fleet):
    await serve_model(fleet, TRAINED)
    await set_version(fleet, "depot=north", version=2)
    verdict = await serve_model(fleet, load_packaged_model())
    async with open_operator(fleet) as operator:
        await operator.read_statement()
        assert operator.runtime.fleet.find_pinned_version("bus-0", 0) == 2
        assert operator.runtime.fleet.find_pinned_version("bus-0", 3) == 0
        await operator.change_statement(operator.build_action("approve_model", ""), min_approval_serial=verdict.serial)
        assert operator.runtime.fleet.find_pinned_version("bus-0", 0) == 0
    for request in {"version": 2}, {"model": TRAINED}:
        for condition in "depot=north", "depot=south":
            with pytest.raises(DpsplitError, match="withdrawn approval 1"):
                await set_version(fleet, condition, **request)
    assert (await build_registry(fleet).get_version()).version == 3


async def test_restore_keeps_a_later_version_and_its_weights(deployment, tmp_path):
    async with serve_store(deployment), run_coordinator(deployment):
        await enroll_fleet(deployment)
        path = await create_backup(deployment, tmp_path / "backup")
        await set_version(deployment, "depot=north", model=TRAINED)
    await replace_store(deployment, path)
    async with serve_store(deployment), run_coordinator(deployment), open_editor(deployment) as editor:
        assert editor.table.find_settings("bus-0").version == 2
        registry = build_registry(deployment)
        assert await registry.get_content(await registry.get_version(2)) == TRAINED.content
        assert (await registry.get_version((await registry.get_serving_version()).version)).digest != TRAINED.digest
