"""The size of an etcd database.

etcd's own quota is off. Past it, etcd would refuse the transactions through which the store reads, and 3.5.16
does not count nested ones. The supervisor limits the writes instead.

etcd's own compaction is off too. It would drop the history at which a restart compares the disks.
"""

import asyncio
import collections
import contextlib
from collections.abc import Awaitable, Callable

from aetcd import rpc

from dpsplit.common.errors import DpsplitError
from dpsplit.store.etcd.backend import HISTORY_RETENTION_S, PROBE_KEY
from dpsplit.store.etcd.process import EtcdProcess

COMPACTION_TIMEOUT_S = 600.0
_MAX_SCAN_INTERVAL_COUNT = 10  # of `HISTORY_RETENTION_S`, for which a running scan keeps its snapshot


async def compact_history(
    get_serving_process: Callable[[], EtcdProcess], list_scanned_revisions: Callable[[], Awaitable[list[int]]]
) -> None:
    """Drop the values that were superseded over `HISTORY_RETENTION_S` ago and that no scan reads, until cancelled.

    A follower lags by one interval, so its request has an effect only while the leader's supervisor is stalled.
    """
    revisions = collections.deque[int](maxlen=_MAX_SCAN_INTERVAL_COUNT + 1)  # one per interval, oldest first
    sampled_process = None
    while True:
        with contextlib.suppress(DpsplitError):  # this member does not serve, or the revision is compacted
            process = get_serving_process()
            if process is not sampled_process:
                sampled_process = process
                revisions.clear()
            status = await process.send_request(rpc.StatusRequest())
            revisions.append(status.header.revision)
            age = 1 if status.leader == status.header.member_id else 2
            if len(revisions) > age:
                revision = min([revisions[-1 - age], *await list_scanned_revisions()])
                if len(revisions) == revisions.maxlen:
                    revision = max(revision, revisions[0])
                await process.send_request(rpc.CompactionRequest(revision=revision))
        await asyncio.sleep(HISTORY_RETENTION_S)


async def clear_space_alarms(process: EtcdProcess) -> None:
    """End the read-only state in which the quota of an earlier release may have left the database."""
    response = await process.send_request(rpc.AlarmRequest(action=rpc.AlarmRequest.GET))
    for alarm in response.alarms:
        if alarm.alarm == rpc.AlarmType.NOSPACE:
            request = rpc.AlarmRequest(action=rpc.AlarmRequest.DEACTIVATE, memberID=alarm.memberID, alarm=alarm.alarm)
            await process.send_request(request)


async def compact_database(process: EtcdProcess) -> None:
    """Drop every superseded value, and shrink this member's file. The member answers no request meanwhile."""
    # The write gives a revision that no earlier compaction has reached.
    response = await process.send_request(rpc.PutRequest(key=PROBE_KEY))
    request = rpc.CompactionRequest(revision=response.header.revision, physical=True)
    await process.send_request(request, COMPACTION_TIMEOUT_S)
    await process.send_request(rpc.DefragmentRequest(), COMPACTION_TIMEOUT_S)
