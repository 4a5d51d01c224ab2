"""Real coordinators, aggregation helper and edge round servers in one event loop, with scripted devices.

A round closes when the test calls `close_round`, so no test depends on the machine's speed.
"""

import asyncio
import collections
import contextlib
import functools

from dpsplit.accountant import ledger, records
from dpsplit.common.events import Ready
from dpsplit.edge.federation import EdgeFederation
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.launcher.roles import load_entry_point
from dpsplit.privacy.profiles import DEFAULT_TRAINING_BUDGET
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.round_messages import SEND_UPLOAD
from dpsplit.rounds.clients.registry_client import RegistryClient
from dpsplit.rounds.coordinator import model_builder
from dpsplit.rounds.coordinator.districts import OpenRound
from dpsplit.rounds.coordinator.round_log import RoundLog
from dpsplit.store.interface import Transaction
from dpsplit.transport.rpc_server import serve_methods
from tests.support.deployment import Deployment, run_role, wait_until
from tests.support.rounds import UploadFactory, list_device_ids
from tests.support.store import open_store, serve_store

INTERVAL_S = 5


class Crash(BaseException):
    """Raised from `on_event`. No handler in the product catches it, so the role stops at that exact point."""


class RoundCluster:
    def __init__(self, deployment, store):
        self.deployment = deployment
        self.store = store
        self.factory = UploadFactory(deployment)
        self.registry = RegistryClient(deployment.build_runtime(Role.OPERATOR))
        self.events = collections.defaultdict(list)
        self.event_hooks = {}  # by event name; each runs once
        self.edges = {}
        self.loaded_versions = collections.defaultdict(list)
        self.online_ids = []
        self.update_limits = {}
        self.closed_round = 0
        self.wall_time_s = 0.0
        self._stacks = {}

    async def start_role(self, role, index=0, **runtime_options):
        name = self.deployment.configuration.get_endpoints(role)[index].name
        run_function = functools.partial(self._run_edge, index) if role is Role.EDGE else load_entry_point(role)

        async def run_until_crash(runtime):
            with contextlib.suppress(Crash):
                try:
                    await run_function(runtime)
                except* Crash:
                    pass

        on_event = functools.partial(self._record_event, name)
        runtime = self.deployment.build_runtime(
            role, name, on_event=on_event, get_wall_time_s=lambda: self.wall_time_s, **runtime_options
        )
        self._stacks[role, index] = stack = contextlib.AsyncExitStack()
        stack.push_async_callback(runtime.client.close)
        await stack.enter_async_context(run_role(run_until_crash, runtime))

    async def stop_role(self, role, index=0):
        await self._stacks.pop((role, index)).aclose()

    async def stop_roles(self):
        await asyncio.gather(*(self.stop_role(*key) for key in list(self._stacks)))

    async def connect_devices(self, device_count, training_budget=DEFAULT_TRAINING_BUDGET):
        """Open accounts and show the devices as online, in the district of their index modulo the edge count."""
        device_ids = list_device_ids(device_count)
        plan = ledger.BudgetPlan(feature_budget=1, training_budget=training_budget, planned_frame_count=1)
        accounts = [ledger.create_account(device_id, bytes(32), plan) for device_id in device_ids]
        puts = [{records.get_account_key(account.device_id): encode_message(account)} for account in accounts]
        await asyncio.gather(*(self.store.commit_transaction(Transaction({}, put)) for put in puts))
        self.online_ids = device_ids
        return device_ids

    async def wait_for_event(self, name, round_number):
        def find_event():
            return next((event for event in self.events[name] if event["round_number"] == round_number), None)

        return await wait_until(find_event)

    async def wait_for_round(self, round_number):
        """Read the store: a coordinator that loses the reply to its commit reports no event."""
        while not (current := await RoundLog(self.store).read_round()) or current.record.round_number < round_number:  # noqa: ASYNC110
            await asyncio.sleep(0.02)
        return self.factory.verify_round(current.parameters)

    async def send_uploads(self, uploads, edge_index=0):
        """Call the edge's handler as each device. The tests of the edge and the trainer cover the TLS path."""
        for upload in uploads:
            device_id = upload.header.device_id
            await wait_until(lambda: self.edges[edge_index].get_invited_round(device_id) == upload.round_number)  # noqa: B023
            await self.edges[edge_index].handlers[SEND_UPLOAD](Identity(Role.DEVICE, device_id, b""), upload)

    async def fill_round(self, round_number, device_ids, update=None):
        """Send an upload of each device to alternating edges, and return the uploads."""
        verified_round = await self.wait_for_round(round_number)
        uploads = [self.factory.build_upload(verified_round, device_id, update) for device_id in device_ids]
        for edge_index in self.edges:
            await self.send_uploads(uploads[edge_index :: len(self.edges)], edge_index)
        return uploads

    async def close_round(self, round_number):
        """Return the round's outcome."""
        self.closed_round = round_number
        return await self.wait_for_outcome(round_number)

    async def wait_for_outcome(self, round_number):
        await wait_until(
            lambda: any(
                event["round_number"] == round_number
                for event in self.events["version_committed"] + self.events["round_aborted"]
            )
        )
        return next(outcome for outcome in await self.registry.list_outcomes() if outcome.round_number == round_number)

    def _record_event(self, server_name, event):
        self.events[event.name].append(event.get_values() | {"server_name": server_name})
        if hook := self.event_hooks.pop(event.name, None):
            hook()

    async def _run_edge(self, index, runtime):
        async def record_model(version, model):
            self.loaded_versions[index].append(version)

        edge_count = len(runtime.configuration.edges)
        federation = EdgeFederation(
            runtime,
            get_online_devices=lambda: self.online_ids[index::edge_count],
            get_update_limits=lambda: self.update_limits,
            on_model=record_model,
            on_invitations=lambda: None,
        )
        self.edges[index] = federation
        async with serve_methods(runtime, federation.handlers):
            runtime.emit_event(Ready())
            await federation.models.follow_registry()


@contextlib.asynccontextmanager
async def run_round_cluster(directory, monkeypatch, *, is_close_manual=True, deployment=None, **round_settings):
    """Start two edges and one of two coordinators, of a new deployment by default."""
    ports = generate_free_ports()
    overrides = {
        "rounds": {"interval_s": INTERVAL_S, **round_settings},
        "coordinators": [{"name": f"coordinator-{index}", "port": next(ports)} for index in range(2)],
    }
    deployment = deployment or Deployment(directory, overrides=overrides, edge_count=2)
    monkeypatch.setattr(model_builder, "VALIDATION_CLIP_COUNT", 2)
    monkeypatch.setattr(model_builder, "ANCHOR_CLIP_COUNT", 1)
    async with serve_store(deployment), open_store(deployment) as store:
        cluster = RoundCluster(deployment, store)

        def get_remaining_s(open_round):
            return 0.0 if open_round.round.round_number <= cluster.closed_round else float(INTERVAL_S)

        if is_close_manual:
            monkeypatch.setattr(OpenRound, "remaining_s", property(get_remaining_s))
        try:
            for role in (Role.ACCOUNTANT, Role.AGGREGATION_HELPER, Role.COORDINATOR):
                await cluster.start_role(role)
            for index in range(2):
                await cluster.start_role(Role.EDGE, index)
            yield cluster
        finally:
            await cluster.stop_roles()
            await deployment.close()
