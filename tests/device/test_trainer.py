"""A device's trainer against a real accountant and real edges. The test announces the rounds."""

import asyncio
import collections
import contextlib
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from dpsplit.accountant.ledger import Account
from dpsplit.accountant.records import get_account_key
from dpsplit.accountant.server import run_accountant
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.link_messages import CollectTrainingFrames, ComputeUpdate, DiscardTrainingFrames, UpdateComputed
from dpsplit.device.training import trainer as trainer_module
from dpsplit.device.training.trainer import UPLOAD_FILE_NAME, Schedule, Trainer, draw_schedule
from dpsplit.edge.federation import EdgeFederation
from dpsplit.privacy.accounting import compute_update_cost
from dpsplit.privacy.aggregation.masking import build_mechanism
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import RoundParameters
from dpsplit.protocol.round_messages import SEND_UPLOAD, SYNC_EDGE, RoundAnnouncement, SyncEdgeRequest
from dpsplit.store.interface import Transaction
from dpsplit.transport.network import Network
from dpsplit.transport.rpc_server import serve_methods
from tests.support.accountant import enroll_devices, open_operator
from tests.support.deployment import Deployment, run_role, wait_until
from tests.support.edge_cluster import poll_until
from tests.support.rounds import UploadFactory
from tests.support.store import open_store, serve_store

DEVICE_ID = "camera"
UPDATE_COST = compute_update_cost(noise_multiplier=2.0)
MODEL = load_packaged_model()
UPDATE = np.arange(len(MODEL.get_trainable_vector())) % 3


class TrainerHarness(Network):
    def __init__(self, deployment):
        self.deployment = deployment
        self.edges = {}
        self.edge_index = 0
        self.fps = 15
        self.sent_uploads = []
        self.events = collections.defaultdict(list)
        self.blocked_method_name = None
        self.upload_path = deployment.configuration.get_data_directory(Role.DEVICE, DEVICE_ID) / UPLOAD_FILE_NAME
        self.upload_path.parent.mkdir(parents=True)

    async def exchange(self, endpoint, method_name, request, send):
        self.events[method_name].append(self.upload_path.exists())
        if method_name == self.blocked_method_name:
            await asyncio.Event().wait()
        response = await send()
        if method_name == SEND_UPLOAD.name:
            self.sent_uploads.append((endpoint.name, request))
        return response

    async def announce_round(self, round_number=1, noise_multiplier=2.0, remaining_s=600):
        value_count = len(MODEL.get_trainable_vector())
        parameters = RoundParameters(round_number, 1, MODEL.digest, value_count, 1e-6, noise_multiplier, 200)
        announcement = RoundAnnouncement(
            UploadFactory(self.deployment).verify_round(parameters).signed_parameters, remaining_s
        )
        for edge in self.edges.values():
            await edge.handlers[SYNC_EDGE](None, SyncEdgeRequest(0, round_number, announcement, b"", [DEVICE_ID], 0))

    @contextlib.asynccontextmanager
    async def run_trainer(
        self, build_update=lambda due_at_s: UpdateComputed(due_at_s, UPDATE), tick_interval_s=0.01, tick_count=2**32
    ):
        def record_event(event):
            self.events[event.name].append(event.get_values())

        def take_update():
            return build_update(
                [each for each in self.events["messages"] if isinstance(each, ComputeUpdate)][-1].due_at_s
            )

        async def issue_ticks():
            for _ in range(tick_count):
                await wait_until(lambda: frame_times_s)
                await asyncio.sleep(tick_interval_s)
                self.events["training_ticks"].append(frame_times_s.pop(0))

        frame_times_s = []
        trainer = Trainer(
            self.deployment.build_runtime(Role.DEVICE, DEVICE_ID, network=self, on_event=record_event),
            fps=self.fps,
            send_message=self.events["messages"].append,
            take_update=take_update,
            frame_times_s=frame_times_s,
            fetch_parent=lambda parameters: asyncio.sleep(0, MODEL),
            get_edge=lambda: self.deployment.configuration.edges[self.edge_index],
        )
        trainer.observe_invitation(1)
        async with asyncio.TaskGroup() as task_group:
            tasks = [task_group.create_task(coroutine) for coroutine in (trainer.join_rounds(), issue_ticks())]
            yield trainer
            for task in tasks:
                task.cancel()

    async def read_spend(self):
        async with open_operator(self.deployment) as operator:
            return (await operator.read_accounts([DEVICE_ID]))[DEVICE_ID].training_spend


@pytest.fixture
async def harness(tmp_path, monkeypatch):
    monkeypatch.setattr(trainer_module, "draw_schedule", lambda *_, **__: Schedule(0, 0.1, 0.2))
    deployment = Deployment(tmp_path, overrides={"rounds": {"interval_s": 5}}, edge_count=2)
    harness = TrainerHarness(deployment)
    async with serve_store(deployment), contextlib.AsyncExitStack() as stack:
        await enroll_devices(deployment, [DEVICE_ID])
        await stack.enter_async_context(run_role(run_accountant, deployment.build_runtime(Role.ACCOUNTANT)))
        for endpoint in deployment.configuration.edges:
            runtime = deployment.build_runtime(Role.EDGE, endpoint.name)
            edge = EdgeFederation(runtime, get_online_devices=list, on_model=None, on_invitations=lambda: None)
            await stack.enter_async_context(serve_methods(runtime, edge.handlers))
            harness.edges[endpoint.name] = edge
        await harness.announce_round()
        yield harness
        await deployment.close()


async def test_upload_holds_the_update_of_the_requested_frames(harness):
    async with harness.run_trainer():
        [(_, request)] = await wait_until(lambda: harness.sent_uploads)
    [event] = harness.events["upload_created"]
    assert len(harness.events["training_ticks"]) == 4
    assert [type(message) for message in harness.events["messages"]] == [
        CollectTrainingFrames,
        ComputeUpdate,
        DiscardTrainingFrames,
    ]
    assert np.array_equal(event["clipped_update"], UPDATE)
    assert event["values"] in request


@pytest.mark.parametrize("fault", ["silent", "cut_off_from_the_coordinator"])
async def test_move_resends_no_upload_until_its_edge_fails(harness, monkeypatch, fault):
    monkeypatch.setattr("dpsplit.edge.federation._MAX_SYNC_AGE_S", 600)
    monkeypatch.setattr("dpsplit.edge.federation._MAX_SYNC_AGE_FRACTION", 600)
    async with harness.run_trainer() as trainer:
        await wait_until(lambda: harness.sent_uploads)
        harness.edge_index = 1
        trainer.observe_edge_change()
        await wait_until(lambda: len(harness.events["confirm_upload"]) >= 3)
        assert len(harness.sent_uploads) == 1
        if fault == "silent":
            harness.blocked_method_name = "confirm_upload"
        else:
            monkeypatch.setattr("dpsplit.edge.federation._MAX_SYNC_AGE_S", 0)
        await wait_until(lambda: len(harness.sent_uploads) == 2)
    assert harness.sent_uploads[1] == ("edge-1", harness.sent_uploads[0][1])


async def test_failover_and_restart_resend_identical_bytes_for_one_charge(harness):
    async with harness.run_trainer() as trainer:
        await wait_until(lambda: len(harness.sent_uploads) == 1)
        harness.edge_index = 1
        harness.edges["edge-0"]._district_sum.uploader_keys.clear()
        trainer.observe_invitation(0)
        trainer.observe_edge_change()
        await wait_until(lambda: len(harness.sent_uploads) == 2)
    async with harness.run_trainer():
        await wait_until(lambda: len(harness.sent_uploads) == 3)
    edge_names, requests = zip(*harness.sent_uploads, strict=True)
    assert (edge_names, len(set(requests))) == (("edge-0", "edge-1", "edge-1"), 1)
    assert all(harness.events["charge_update"])  # the upload was on the disk before each charge
    assert len(harness.events["upload_created"]) == 1
    assert await harness.read_spend() == UPDATE_COST


@pytest.mark.parametrize("affordable_count", [1, 2])
async def test_charge_that_the_store_has_lost_is_repeated_by_the_device(harness, affordable_count):
    async with open_store(harness.deployment) as store:
        account = decode_message((await store.get_entry(key := get_account_key(DEVICE_ID))).value, Account)
        earlier_state = {key: encode_message(replace(account, training_budget=affordable_count * UPDATE_COST))}
        for round_number in 1, 2:
            await store.commit_transaction(Transaction({}, earlier_state))
            await harness.announce_round(round_number)
            async with harness.run_trainer() as trainer:
                trainer.observe_invitation(round_number)
                expected_count = min(round_number, affordable_count)
                await wait_until(lambda: len(harness.sent_uploads) >= expected_count)  # noqa: B023
                assert await poll_until(harness.read_spend, bool) == expected_count * UPDATE_COST
    assert len(harness.sent_uploads) == affordable_count


async def test_crash_before_the_charge_sends_the_stored_bytes_later(harness):
    harness.blocked_method_name = "charge_update"
    async with harness.run_trainer():
        await wait_until(lambda: harness.events["charge_update"])
    assert harness.events["send_upload"] == []
    harness.blocked_method_name = None
    async with harness.run_trainer():
        [(_, request)] = await wait_until(lambda: harness.sent_uploads)
    [event] = harness.events["upload_created"]
    assert event["values"] in request


async def test_charge_leaves_a_silent_accountant_within_the_last_fifth_of_the_round(harness):
    async with harness.run_trainer() as trainer:
        call = trainer._accountants.call_method = AsyncMock(wraps=trainer._accountants.call_method)
        await wait_until(lambda: harness.sent_uploads)
    assert call.call_args.kwargs["timeout_s"] < 0.2 * harness.deployment.configuration.rounds.interval_s


async def test_device_that_lost_its_disk_sends_no_second_upload_and_joins_the_next_round(harness):
    async with harness.run_trainer():
        await wait_until(lambda: harness.sent_uploads)
    harness.upload_path.unlink()
    harness.edge_index = 1
    async with harness.run_trainer() as trainer:
        await wait_until(lambda: len(harness.events["upload_stored"]) == 2 and not harness.upload_path.exists())
        assert (len(harness.sent_uploads), await harness.read_spend()) == (1, UPDATE_COST)
        await harness.announce_round(2, noise_multiplier=4.0)
        trainer.observe_invitation(2)
        await wait_until(lambda: len(harness.sent_uploads) == 2)
    assert await harness.read_spend() == UPDATE_COST + UPDATE_COST // 4


async def test_upload_that_cannot_be_stored_is_neither_charged_nor_sent(harness, caplog):
    harness.upload_path.parent.rmdir()
    async with harness.run_trainer():
        await wait_until(lambda: "leaves round 1" in caplog.text)
    assert harness.events["charge_update"] == harness.events["send_upload"] == []


async def test_capture_is_extended_until_the_training_frames_are_complete(harness):
    async with harness.run_trainer(tick_interval_s=0.25):
        await wait_until(lambda: harness.sent_uploads)
    assert len(harness.events["training_ticks"]) == 4


async def test_slow_camera_captures_each_rounds_frames_ahead_and_uses_each_frame_once(harness, monkeypatch):
    def record_schedule(remaining_s, *, frame_count, **_):
        missing_counts.append(frame_count)
        return Schedule(0, 0.1, 0.2)

    missing_counts, harness.fps = [], 0.01
    monkeypatch.setattr(trainer_module, "draw_schedule", record_schedule)
    async with harness.run_trainer() as trainer:
        trainer.observe_invitation(0)
        await wait_until(lambda: len(harness.events["training_ticks"]) == 4)
        trainer.observe_invitation(1)
        await wait_until(lambda: harness.sent_uploads and len(harness.events["training_ticks"]) == 8)
        await harness.announce_round(2)
        trainer.observe_invitation(2)
        await wait_until(lambda: len(harness.sent_uploads) == 2 and len(harness.events["training_ticks"]) == 12)
    assert missing_counts == [0, 0]
    assert [type(message) for message in harness.events["messages"]] == [
        CollectTrainingFrames,
        ComputeUpdate,
        DiscardTrainingFrames,
    ] * 2 + [CollectTrainingFrames]
    assert await harness.read_spend() == 2 * UPDATE_COST


async def test_frames_captured_ahead_are_discarded_if_no_round_follows(harness, monkeypatch):
    monkeypatch.setattr(trainer_module, "_MIN_RESEND_TIME_S", 0)
    harness.fps = 0.01
    await harness.announce_round(2, remaining_s=2)
    async with harness.run_trainer() as trainer:
        trainer.observe_invitation(2)
        await wait_until(lambda: harness.events["messages"].count(DiscardTrainingFrames()) == 2)
    assert len(harness.events["training_ticks"]) > 4


async def test_device_without_training_frames_is_not_charged(harness, caplog):
    await harness.announce_round(2, remaining_s=5)
    async with harness.run_trainer(tick_count=2) as trainer:
        trainer.observe_invitation(2)
        await wait_until(lambda: "2 of 4 training frames" in caplog.text)
    assert harness.events["charge_update"] == harness.events["upload_created"] == []


async def test_noise_multiplier_that_would_exceed_the_profiles_limit_is_refused(harness, caplog):
    await harness.announce_round(2, noise_multiplier=1.2)
    async with harness.run_trainer() as trainer:
        trainer.observe_invitation(2)
        await wait_until(lambda: "more than the profile's limit" in caplog.text)
    assert harness.events["training_ticks"] == harness.events["messages"] == harness.events["upload_created"] == []


@pytest.mark.parametrize("update", [None, UpdateComputed(0, UPDATE)], ids=["absent", "of an earlier request"])
async def test_failed_gradient_sends_a_noised_zero_update(harness, update):
    async with harness.run_trainer(lambda due_at_s: update):
        await wait_until(lambda: harness.sent_uploads)
    [event] = harness.events["upload_created"]
    assert not event["clipped_update"].any()
    assert event["noised_update"].std() == pytest.approx(
        build_mechanism(event["parameters"]).share_sigma_steps, rel=0.05
    )


def test_schedules_spread_over_the_round_and_end_before_its_close():
    send_times_s = [sum(draw_schedule(29, frame_count=4, fps=5)) for _ in range(2000)]
    assert max(send_times_s) <= 0.8 * 29
    assert np.histogram(send_times_s, [0, 9, 14, 19, 29])[0].min() > 200


def test_schedules_spread_when_the_capture_takes_half_of_the_round():
    send_times_s = [sum(draw_schedule(9, frame_count=4, fps=1)) for _ in range(2000)]
    assert max(send_times_s) <= 0.8 * 9
    assert np.histogram(send_times_s, [5.4, 6, 6.6, 7.2])[0].min() > 400


async def test_invitation_without_signed_parameters_does_not_block_later_rounds(harness):
    async with harness.run_trainer() as trainer:
        trainer.observe_invitation(2**32 - 1)
        await wait_until(lambda: harness.events["get_round"])
        trainer.observe_invitation(1)
        await wait_until(lambda: harness.sent_uploads)
    assert await harness.read_spend() == UPDATE_COST
