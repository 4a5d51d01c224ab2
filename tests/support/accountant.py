"""Enrols devices in a `Deployment` whose store is running, and calls the accountants as one of them."""

import asyncio
import secrets
from unittest import mock

from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.administration.operator_client import open_operator_client
from dpsplit.detector.view import CameraView
from dpsplit.device.frames import Camera
from dpsplit.device.link.account_link import AccountLink
from dpsplit.device.link.budget import Budget
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.protocol import budget_messages
from dpsplit.protocol.identity import Role
from dpsplit.protocol.signatures import verify_statement
from dpsplit.trust.enrollment import build_default_plan, enroll_local_devices

SMALL_PLAN = BudgetPlan(feature_budget=1000, training_budget=1_000_000, planned_frame_count=500)
CALL_TIMEOUT_S = 60


async def enroll_devices(deployment, device_ids, plan=None):
    plans = dict.fromkeys(device_ids, plan or build_default_plan(deployment.configuration))
    return await enroll_local_devices(deployment.build_runtime(Role.OPERATOR), deployment.authority, plans)


def describe_key(device):
    """Return the `key` that an accountant puts into the device's grants."""
    credentials = device.credentials
    return budget_messages.CertifiedKey.from_digest(credentials.identity.key_digest, credentials.expires_at_s)


def open_operator(deployment, **runtime_options):
    return open_operator_client(deployment.build_runtime(Role.OPERATOR, **runtime_options))


class LinkedRun:
    """One run of a device's own `AccountLink`, with the files in its data directory."""

    def __init__(self, runtime):
        runtime.data_directory.mkdir(parents=True, exist_ok=True)
        budget = Budget(
            compute_limits(runtime.configuration.privacy.build_profile(), fps=15), fps=15, is_recorded=False
        )
        camera, self.inputs = Camera(view=CameraView(fps=15, warp_secret=None)), []
        self.link = AccountLink(runtime, camera, budget, handle_input=self.inputs.append, on_stricter_settings=print)

    async def request_grant(self, total):
        """Open an incarnation, and return the total that it is granted."""
        with mock.patch.object(Budget, "build_request", return_value=budget_messages.ReserveBudgetRequest(0, total, 0)):
            await self.link.open_incarnation(None)
        await self.link._apply_reservation(self.link._first_reservation)
        return self.inputs[-1].granted_total


class DeviceRun:
    """One process run of a device, reduced to its calls of the accountants."""

    def __init__(self, runtime):
        self.runtime = runtime
        self.nonce = secrets.token_bytes(32)
        self.incarnation = 0

    async def call_method(self, method, request, replica_index=0):
        endpoint = self.runtime.configuration.accountants[replica_index]
        return await self.runtime.client.call_method(endpoint, method, request, timeout_s=CALL_TIMEOUT_S)

    async def open_incarnation(self, source_id=None, replica_index=0, **fields):
        while True:
            request = budget_messages.OpenIncarnationRequest(self.incarnation, self.nonce, source_id, **fields)
            response = await self.call_method(budget_messages.OPEN_INCARNATION, request, replica_index)
            self.incarnation = response.incarnation
            if response.is_opened:
                return response
            await asyncio.sleep(0.1 if response.is_leased else 0)

    async def reserve_budget(self, total, frame_count=0, replica_index=0, **fields):
        """Return the verified grant's total, and the response."""
        request = budget_messages.ReserveBudgetRequest(self.incarnation, total, frame_count, **fields)
        response = await self.call_method(budget_messages.RESERVE_BUDGET, request, replica_index)
        grant = verify_statement(response.grant, budget_messages.Grant, self.runtime.credentials.trust)
        assert (grant.device_id, grant.incarnation) == (self.runtime.name, self.incarnation)
        return grant.cumulative_total, response

    async def charge_update(self, parameters, upload_digest, replica_index=0):
        request = budget_messages.ChargeUpdateRequest(parameters, upload_digest)
        return await self.call_method(budget_messages.CHARGE_UPDATE, request, replica_index)
