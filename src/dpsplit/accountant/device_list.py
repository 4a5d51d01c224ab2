"""Reads the fleet's accounts through the accountants, for operators, monitors and the feed service."""

import time
from collections.abc import Sequence

from dpsplit.common.errors import UnavailableError
from dpsplit.protocol import account_messages
from dpsplit.protocol.account_messages import DevicePage, DeviceRecord, FleetSummary, ListDevicesRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition
from dpsplit.transport.rpc_client import ReplicaClient
from dpsplit.transport.runtime import Runtime

_REQUEST_TIMEOUT_S = 15
_SUMMARY_TIMEOUT_S = 300


async def fetch_device_records(
    runtime: Runtime, device_ids: Sequence[str] | None = None, partition: Partition = ALL_CAMERAS
) -> list[DeviceRecord]:
    """Return the records of `device_ids`, which must be enrolled, or those of all of `partition` in name order."""
    endpoints = (
        runtime.fleet.primary_accountants if device_ids is None else runtime.fleet.get_endpoints(Role.ACCOUNTANT)
    )
    accountants = ReplicaClient(runtime.client, endpoints)
    records: list[DeviceRecord] = []

    async def fetch_page(request: ListDevicesRequest) -> DevicePage:
        page = await accountants.call_method(account_messages.LIST_DEVICES, request, timeout_s=_REQUEST_TIMEOUT_S)
        records.extend(page.records)
        return page

    if device_ids is None:
        page = DevicePage([], is_last=False)
        while not page.is_last:
            page = await fetch_page(ListDevicesRequest(page.last_device_id, partition=partition))
    else:
        page_size = account_messages.MAX_NAMED_DEVICE_COUNT
        for start in range(0, len(device_ids), page_size):
            await fetch_page(ListDevicesRequest(device_ids=tuple(device_ids[start : start + page_size])))
    return records


async def fetch_fleet_summary(runtime: Runtime) -> FleetSummary | None:
    """Return the summary, after waiting for the scan of a small fleet. Return None during a large one's first scan."""
    accountants = ReplicaClient(runtime.client, runtime.fleet.primary_accountants)
    deadline_s = time.monotonic() + _SUMMARY_TIMEOUT_S
    while time.monotonic() < deadline_s:
        response = await accountants.call_method(
            account_messages.GET_FLEET_SUMMARY, Empty(), timeout_s=_REQUEST_TIMEOUT_S
        )
        if response.summary or response.is_scan_long:
            return response.summary
    raise UnavailableError(f"no accountant finished its scan of the accounts within {_SUMMARY_TIMEOUT_S} s")
