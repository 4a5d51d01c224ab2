"""The size of an etcd database.

etcd's own quota is off. Past it, etcd would refuse the transactions through which the store reads, and 3.5.16
does not count nested ones. The supervisor limits the writes instead.
"""

from aetcd import rpc

from dpsplit.store.etcd.backend import PROBE_KEY
from dpsplit.store.etcd.process import EtcdProcess

COMPACTION_TIMEOUT_S = 600.0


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
