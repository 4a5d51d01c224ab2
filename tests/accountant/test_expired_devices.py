"""A datagram proves only that a device holds its key, so its account records how long that key is certified."""

import time

import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from dpsplit.accountant import server
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.protocol import budget_messages
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.identity import Role
from dpsplit.transport import datagram_client
from dpsplit.trust.authority import Authority
from tests.support.accountant import DeviceRun, enroll_devices, open_operator
from tests.support.store import serve_account_roles
from tests.trust.test_certificate_expiry import issue_credentials, shift_clock


async def test_accountant_refuses_a_device_until_it_shows_a_renewed_certificate(deployment, monkeypatch, tmp_path):
    issue_credentials(deployment, Role.DEVICE, "camera", lifetime_days=-1)
    shift_clock(monkeypatch, datagram_client, days=-2)  # a device with a correct clock makes no call
    async with serve_account_roles(deployment, [Role.ACCOUNTANT]), open_operator(deployment) as operator:
        await enroll_devices(deployment, ["camera", "other"])
        run = DeviceRun(deployment.build_runtime(Role.DEVICE, "camera"))
        with pytest.raises(UnavailableError, match="expired"):
            await run.open_incarnation(certificate_expires_at_s=int(time.time()) + 86400, credential_number=1)
        public_key = run.runtime.credentials.private_key.public_key()
        foreign = Authority.create(tmp_path / "foreign").sign_certificate(Role.DEVICE, "camera", public_key)
        other = deployment.build_runtime(Role.DEVICE, "other").credentials
        for content in other.certificate_der, foreign.public_bytes(Encoding.DER), b"":
            with pytest.raises(DpsplitError, match=r"no trusted authority|malformed"):
                await run.call_method(budget_messages.PRESENT_CERTIFICATE, content)
        assert (await operator.read_accounts())["camera"].incarnation == 0

        issue_credentials(deployment, Role.DEVICE, "camera", lifetime_days=1)
        run = DeviceRun(deployment.build_runtime(Role.DEVICE, "camera"))
        await run.open_incarnation()
        assert (await run.reserve_budget(16_000))[0] == 16_000
        shift_clock(monkeypatch, server, days=2)
        with pytest.raises(UnavailableError, match="expired"):
            await run.reserve_budget(32_000)
        assert (await operator.read_accounts())["camera"].feature_spend == 16_000


async def test_grant_names_the_key_and_its_verified_expiry(deployment):
    issue_credentials(deployment, Role.DEVICE, "camera", lifetime_days=1)
    async with serve_account_roles(deployment, [Role.ACCOUNTANT]):
        await enroll_devices(deployment, ["camera"])
        issue_credentials(deployment, Role.DEVICE, "camera", lifetime_days=2)
        run = DeviceRun(deployment.build_runtime(Role.DEVICE, "camera"))
        credentials = run.runtime.credentials
        with pytest.raises(UnavailableError, match="outdated"):
            await run.open_incarnation(certificate_expires_at_s=credentials.expires_at_s + 1)
        await run.open_incarnation(certificate_expires_at_s=credentials.expires_at_s)
        _, response = await run.reserve_budget(16_000)
    key = decode_message(response.grant.body, budget_messages.Grant).key
    assert key.has_digest(credentials.identity.key_digest)
    assert key.expires_at_s == credentials.expires_at_s
