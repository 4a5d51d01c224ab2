"""The size of an etcd database.

etcd's own quota is off. Past it, etcd would refuse the transactions through which the store reads, and 3.5.16
does not count nested ones. The supervisor limits the writes instead.

etcd's own compaction is off too. It would drop the history at which a restart compares the disks.
"""

import asyncio
import collections
import contextlib
from collections.abc import Callable

from aetcd import rpc

from dpsplit.common.errors import UnavailableError
from dpsplit.store.etcd.backend import PROBE_KEY
from dpsplit.store.etcd.process import EtcdProcess

COMPACTION_TIMEOUT_S = 600.0
HISTORY_RETENTION_S = 60.0  # also the longest duration of a scan


async def compact_history(get_serving_process: Callable[[], EtcdProcess]) -> None:
    """Drop the values that were superseded over `HISTORY_RETENTION_S` ago, until cancelled.

    A follower lags by one interval, so its request has an effect only while the leader's supervisor is stalled.
    """
    samples = collections.deque[tuple[EtcdProcess, int]](maxlen=3)  # of the revision, oldest first
    while True:
        with contextlib.suppress(UnavailableError):  # this member does not serve, or the revision is compacted
            process = get_serving_process()
            status = await process.send_request(rpc.StatusRequest())
            samples.append((process, status.header.revision))
            age = 1 if status.leader == status.header.member_id else 2
            if len(samples) > age and samples[-1 - age][0] is process:
                await process.send_request(rpc.CompactionRequest(revision=samples[-1 - age][1]))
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
