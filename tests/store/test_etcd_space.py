"""The compaction of etcd's history."""

import asyncio
from unittest import mock

import pytest
from aetcd import rpc

from dpsplit.common.errors import UnavailableError
from dpsplit.store.etcd import backend, space


class FakeProcess:
    """Its revision rises by 100 in each interval."""

    def __init__(self, *, is_leader):
        self.status = rpc.StatusResponse(leader=1, header={"member_id": 1 if is_leader else 2})
        self.compactions = []  # the current revision, and the compacted one

    async def send_request(self, request):
        if isinstance(request, rpc.CompactionRequest):
            self.compactions.append((self.status.header.revision, request.revision))
            raise UnavailableError("etcd: required revision has been compacted")
        self.status.header.revision += 100
        return self.status


async def run_intervals(processes, scanned_revisions=()):
    get_serving_process = mock.Mock(side_effect=[*processes, asyncio.CancelledError])
    with mock.patch.object(space, "HISTORY_RETENTION_S", 0), pytest.raises(asyncio.CancelledError):
        await space.compact_history(get_serving_process, mock.AsyncMock(return_value=scanned_revisions))


@pytest.mark.parametrize(
    ("is_leader", "expected"), [(True, [(200, 100), (300, 200), (400, 300)]), (False, [(300, 100), (400, 200)])]
)
async def test_history_of_one_interval_is_kept(is_leader, expected):
    process = FakeProcess(is_leader=is_leader)
    await run_intervals([process] * 4)
    assert process.compactions == expected


async def test_revision_of_an_earlier_process_is_not_compacted():
    earlier = FakeProcess(is_leader=True)
    later = FakeProcess(is_leader=True)
    await run_intervals([earlier, UnavailableError("no quorum"), later, later])
    assert later.compactions == [(200, 100)]


async def test_running_scan_keeps_its_snapshot_for_ten_intervals():
    process = FakeProcess(is_leader=True)
    await run_intervals([process] * 13, [250, 900])
    assert [revision for _, revision in process.compactions] == [100, 200, *[250] * 9, 300]


async def test_scan_counts_as_running_for_one_interval_after_a_page():
    process = mock.AsyncMock(**{"send_request.return_value": rpc.RangeResponse()})
    etcd_backend = backend.EtcdBackend(lambda: process)
    await etcd_backend.scan_page("accounts/", "accounts/a", 250)
    assert etcd_backend.list_scanned_revisions() == [250]
    with mock.patch.object(backend, "HISTORY_RETENTION_S", 0):
        assert etcd_backend.list_scanned_revisions() == []
