"""The accountant's read-only procedures: the list of devices, and the summary of the fleet.

One scan of the accounts serves both, for every caller. A small fleet is scanned on demand. A large one takes seconds,
so the primary accountants repeat its scan in the background, and answer from the last one.
"""

import asyncio
import bisect
import functools
import time
from typing import NamedTuple, cast

from msgspec import Raw
from msgspec.structs import replace

from dpsplit.accountant import records
from dpsplit.accountant.summary import SummaryBuilder, build_device_record
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.protocol.account_messages import (
    DevicePage,
    DeviceRecord,
    FleetSummary,
    ListDevicesRequest,
    SummaryResponse,
)
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import Empty
from dpsplit.store.interface import Store
from dpsplit.transport.retry_schedule import RetrySchedule
from dpsplit.transport.rpc_client import retry_unavailable
from dpsplit.transport.runtime import Runtime

_MAX_SCAN_WAIT_S = 1.0
# A scan is reused for 15 s with 40,000 accounts, so that scans take a bounded share of the accountant's time.
_SCAN_LIFETIME_S_PER_ACCOUNT = 15 / 40_000
_LARGE_FLEET_ACCOUNT_COUNT = 20_000
_POLL_INTERVAL_S = 5.0
_SMALL_FLEET_SCAN_INTERVAL_S = 30.0  # so that a fleet that has become large is noticed
_OVERLOAD_PAUSE_S = 1.0  # before each page of a scan, while cameras wait for their grants
_PAGE_DEVICE_COUNT = 4096  # before the partition's filter


class _Scan(NamedTuple):
    started_at_s: float
    expires_at_s: float
    summary: FleetSummary
    device_ids: list[str]  # in ascending order
    encoded_records: list[bytes]  # the `DeviceRecord` of each, in a quarter of its decoded size


class FleetReader:
    def __init__(self, runtime: Runtime, store: Store, retry_schedule: RetrySchedule) -> None:
        self._retry_schedule = retry_schedule
        self._runtime = runtime
        self._store = store
        self._scan: _Scan | None = None
        self._read_count = 0  # of the accounts that the running or the latest scan has read
        self._task: asyncio.Task[DpsplitError | None] | None = None

    async def list_devices(self, caller: Identity, request: ListDevicesRequest) -> DevicePage:
        if request.device_ids:
            return await self._read_named_devices(request)
        scan = self._scan if request.after_device_id and self._scan else await self._get_scan()
        if scan is None:
            return DevicePage([], False, request.after_device_id)
        start = bisect.bisect(scan.device_ids, request.after_device_id)
        device_ids = scan.device_ids[start : start + _PAGE_DEVICE_COUNT]
        page_records = [
            cast(DeviceRecord, Raw(scan.encoded_records[index]))
            for index, device_id in enumerate(device_ids, start)
            if request.partition.has_device(device_id)
        ]
        is_last = start + len(device_ids) == len(scan.device_ids)
        return DevicePage(page_records, is_last, device_ids[-1] if device_ids else "")

    async def get_fleet_summary(self, caller: Identity, request: Empty) -> SummaryResponse:
        scan = await self._get_scan()
        if scan is None:
            return SummaryResponse(None, is_scan_long=self._read_count >= _LARGE_FLEET_ACCOUNT_COUNT)
        return SummaryResponse(replace(scan.summary, age_s=time.monotonic() - scan.started_at_s))

    async def refresh_scans(self) -> None:
        """On a primary accountant, keep the scan of a large fleet recent, until cancelled."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            is_primary = any(item.name == self._runtime.name for item in self._runtime.fleet.primary_accountants)
            is_recent = self._scan and time.monotonic() < self._scan.started_at_s + _SMALL_FLEET_SCAN_INTERVAL_S
            if is_primary and (self._is_fleet_large() or not is_recent):
                self._start_scan()

    def _is_fleet_large(self) -> bool:
        return self._scan is not None and len(self._scan.device_ids) >= _LARGE_FLEET_ACCOUNT_COUNT

    def _start_scan(self) -> asyncio.Task[DpsplitError | None]:
        """Return the task of the running or the latest scan. Start one if the latest has expired."""
        is_expired = self._scan is None or time.monotonic() > self._scan.expires_at_s
        if self._task is None or (self._task.done() and is_expired):
            self._task = asyncio.create_task(self._scan_accounts())
        return self._task

    async def _get_scan(self) -> _Scan | None:
        """Return None if the caller has to ask again, because a scan is running and no recent one exists."""
        task = self._start_scan()
        if self._is_fleet_large():
            return self._scan
        await asyncio.wait([task], timeout=_MAX_SCAN_WAIT_S)
        if not task.done():
            return None
        if error := task.result():
            raise error
        return self._scan

    async def _scan_accounts(self) -> DpsplitError | None:
        started_at_s = time.monotonic()
        builder = SummaryBuilder(now_s=self._runtime.get_wall_time_s())
        configuration = self._runtime.configuration
        device_ids: list[str] = []
        encoded_records: list[bytes] = []
        self._read_count = 0
        is_last = False
        try:
            while not is_last:
                if device_ids and time.monotonic() < self._retry_schedule.ends_at_s:
                    await asyncio.sleep(_OVERLOAD_PAUSE_S)
                after_key = records.get_account_key(device_ids[-1]) if device_ids else ""
                read_page = functools.partial(self._store.read_page, records.ACCOUNT_PREFIX, after_key)
                # A failover of the store must not discard the seconds of work that a large fleet has taken.
                entries, is_last = await (retry_unavailable(read_page) if device_ids else read_page())
                accounts = records.decode_entries(entries)
                self._read_count += len(accounts)
                builder.add_accounts(accounts)
                device_ids += (account.device_id for account in accounts)
                encoded_records += (encode_message(build_device_record(item, configuration)) for item in accounts)
        except DpsplitError as error:
            self._scan = None  # or a scan from before an outage of the store would pass for a recent one
            return error
        expires_at_s = time.monotonic() + len(device_ids) * _SCAN_LIFETIME_S_PER_ACCOUNT
        self._scan = _Scan(started_at_s, expires_at_s, builder.build_summary(), device_ids, encoded_records)
        return None

    async def _read_named_devices(self, request: ListDevicesRequest) -> DevicePage:
        entries = await records.read_account_entries(self._store, request.device_ids)
        device_records = []
        for device_id, entry in entries.items():
            if entry is None:
                raise InvalidInputError(f"device {device_id} is not enrolled")
            if request.partition.has_device(device_id):
                account = records.decode_account(device_id, entry)
                device_records.append(build_device_record(account, self._runtime.configuration))
        return DevicePage(device_records, True, request.device_ids[-1])
