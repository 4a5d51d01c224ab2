"""The processes of `round_cost.py`: production servers, and load generators that each act for many devices.

Each device has its own certificate and connections, is charged by the accountant, and sends a real masked upload.
Only detection is left out: an edge runs its round procedures alone, and reports a fixed district as online.
"""

import asyncio
import math
import time
from pathlib import Path

from dpsplit.common.events import Ready
from dpsplit.configuration.deployment import load_configuration
from dpsplit.device.training.uploads import build_upload
from dpsplit.edge.federation import EdgeFederation
from dpsplit.launcher.roles import ServerProgram, run_server
from dpsplit.privacy.aggregation.masking import VerifiedRound, build_mechanism
from dpsplit.privacy.aggregation.round_state import CLOSE_EVENTS
from dpsplit.privacy.update_mechanism import FULL_SIGMA_STEPS
from dpsplit.protocol.budget_messages import CHARGE_UPDATE, ChargeUpdateRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.round_messages import GET_ROUND, SEND_UPLOAD
from dpsplit.rounds.coordinator.districts import OpenRound
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.rpc_server import serve_methods
from dpsplit.transport.runtime import Runtime

import numpy as np

DISTRICT_SKEW = 0.5
CONCURRENT_DEVICE_COUNT = 16


def get_device_id(index):
    return f"device-{index:05d}"


def build_clipped_update(mechanism, value_count):
    return mechanism.clip_update(np.random.default_rng(0).normal(size=value_count))


def measure_noise_ratio(parameters, device_ids, values):
    """Return the standard deviation of the sum's error over the declared one. A wrong sum gives far more than 1."""
    mechanism = build_mechanism(parameters)
    noise = values - len(device_ids) * build_clipped_update(mechanism, parameters.value_count)
    return float(noise.std() / (math.sqrt(2) * FULL_SIGMA_STEPS))


class RoundProgram(ServerProgram):
    """Wall time is negative until the file `origin` beside the configuration holds the monotonic time of 0.

    The round closes once the file `close` is there, so that a slow machine delays the close and loses no upload.
    """

    def __init__(self, configuration_path, invited_count, upload_count, generator_count):
        super().__init__(configuration_path)
        self._configuration = load_configuration(Path(configuration_path))
        self._origin_path = Path(configuration_path).with_name("origin")
        self._upload_count, self._generator_count = int(upload_count), int(generator_count)
        shares = np.arange(1, len(self._configuration.edges) + 1) ** -DISTRICT_SKEW
        self._districts = np.random.default_rng(0).choice(len(shares), int(invited_count), p=shares / shares.sum())

    async def run_process(self, role, name, notify):
        def on_event(event):
            values = event.get_values()
            if event.name == "sum_unmasked":
                del values["round_number"]
                notify(event.name, time_s=self._get_wall_time_s(), noise_ratio=measure_noise_ratio(**values))
            elif event.name in (Ready.name, "round_aborted", *CLOSE_EVENTS):
                counts = {key: value for key, value in values.items() if isinstance(value, int | str)}
                notify(event.name, time_s=self._get_wall_time_s(), **counts)

        interval_s, close_path = self._configuration.rounds.interval_s, self._origin_path.with_name("close")
        OpenRound.remaining_s = property(lambda _: 0.0 if close_path.exists() else interval_s)
        runtime = Runtime(self._configuration, role, name, get_wall_time_s=self._get_wall_time_s, on_event=on_event)
        if role is Role.DEVICE:
            await self._run_generator(int(name), notify)
        else:
            await (self._run_edge if role is Role.EDGE else run_server)(runtime)

    def _get_wall_time_s(self):
        return time.monotonic() - float(self._origin_path.read_text()) if self._origin_path.exists() else -1.0

    async def _run_edge(self, runtime):
        async def report_ready(version, model):
            runtime.emit_event(Ready())

        indexes = np.flatnonzero(self._districts == self._configuration.edges.index(runtime.endpoint))
        online_ids = list(map(get_device_id, indexes))
        federation = EdgeFederation(
            runtime, get_online_devices=lambda: online_ids, on_model=report_ready, on_invitations=lambda: None
        )
        async with serve_methods(runtime, federation.handlers):
            await federation.models.follow_registry()

    async def _run_generator(self, generator_index, notify):
        indexes = iter(range(generator_index, self._upload_count, self._generator_count))
        clipped_updates = []

        async def run_devices():
            for index in indexes:
                runtime = Runtime(self._configuration, Role.DEVICE, get_device_id(index))
                await self._send_upload(runtime, self._configuration.edges[self._districts[index]], clipped_updates)
                await runtime.client.close()

        await asyncio.gather(*(run_devices() for _ in range(CONCURRENT_DEVICE_COUNT)))
        notify("uploads_sent", time_s=self._get_wall_time_s())

    async def _send_upload(self, runtime, edge, clipped_updates):
        edge_client = ReplicaClient(runtime.client, [edge])
        announcement = await edge_client.call_until_answered(GET_ROUND, 1)
        verified_round = VerifiedRound(announcement.parameters, runtime.credentials.trust)
        if not clipped_updates:
            clipped_updates.append(build_clipped_update(verified_round.mechanism, verified_round.value_count))
        noised_update = verified_round.mechanism.add_noise_share(clipped_updates[0])
        stored = build_upload(verified_round, self._configuration, runtime.name, noised_update)
        request = ChargeUpdateRequest(stored.parameters, stored.upload_digest)
        accountants = ReplicaClient(runtime.client, self._configuration.accountants)
        receipt = await accountants.call_until_answered(CHARGE_UPDATE, request)
        await edge_client.call_until_answered(SEND_UPLOAD, stored.attach_receipt(receipt))
