"""A restore can lose the lease of a running board. Its holder renews early, and a waiting board goes on waiting."""

import asyncio
from unittest import mock

import pytest

from dpsplit.device.link import account_link
from dpsplit.protocol.budget_messages import OpenIncarnationResponse
from dpsplit.protocol.identity import Role
from tests.support.accountant import LinkedRun

RESTORE_VERSION = 10**7


@pytest.fixture
def link(deployment, monkeypatch):
    monkeypatch.setattr(account_link, "_LEASE_RETRY_DELAY_S", 0)
    monkeypatch.setattr(account_link, "_RESTORE_RENEWAL_SPREAD_S", 0)
    return LinkedRun(deployment.build_runtime(Role.DEVICE, "a")).link


@pytest.mark.parametrize(
    ("versions", "expected_count"),
    [([5, RESTORE_VERSION], 1), ([5, 0, RESTORE_VERSION], 1), ([0, RESTORE_VERSION, RESTORE_VERSION + 2], 0)],
)
async def test_holder_renews_when_its_edge_announces_a_restored_version(link, versions, expected_count):
    link.request_reservation = mock.Mock()
    for version in versions:
        link.observe_version(version)
    await asyncio.sleep(0.01)
    assert link.request_reservation.call_count == expected_count


@pytest.mark.parametrize(("last_incarnation", "expected_incarnation"), [(100, 1), (101, 101)], ids=["lost", "renewed"])
async def test_waiting_board_does_not_trust_the_lease_of_a_backup(link, last_incarnation, expected_incarnation):
    states = (1, True, 0), (100, True, RESTORE_VERSION)
    states += (last_incarnation, True, RESTORE_VERSION), (last_incarnation, False, RESTORE_VERSION)
    responses = [
        (OpenIncarnationResponse(False, incarnation, 1, is_leased=is_leased, restore_version=version), 0)
        for incarnation, is_leased, version in states
    ]
    link._call_accountants = mock.AsyncMock(side_effect=[*responses, EOFError])
    with pytest.raises(EOFError):
        await link.open_incarnation(None)
    assert link._call_accountants.call_args.args[1]().expected_incarnation == expected_incarnation
