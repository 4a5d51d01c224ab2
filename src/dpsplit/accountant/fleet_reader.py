"""The accountant's read-only procedures: the list of devices, and the summary of the fleet."""

import asyncio
import itertools
import time

from msgspec.structs import replace

from dpsplit.accountant import records
from dpsplit.accountant.summary import SummaryBuilder, build_device_record
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.protocol.account_messages import DevicePage, FleetSummary, ListDevicesRequest, SummaryResponse
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import Empty
from dpsplit.store.interface import Store
from dpsplit.transport.runtime import Runtime

_MAX_SUMMARY_WAIT_S = 5.0
# A summary is reused for 15 s with 40,000 accounts, so that scans take a bounded share of the accountant's time.
_SUMMARY_LIFETIME_S_PER_ACCOUNT = 15 / 40_000


class FleetReader:
    def __init__(self, runtime: Runtime, store: Store) -> None:
        self._runtime = runtime
        self._store = store
        self._scan: asyncio.Task[FleetSummary | DpsplitError] | None = None
        self._scan_started_at_s = 0.0
        self._summary_expires_at_s = 0.0

    async def list_devices(self, caller: Identity, request: ListDevicesRequest) -> DevicePage:
        entries, is_last = {}, True
        if request.device_ids:
            keys = list(map(records.get_account_key, request.device_ids))
            for key, entry in zip(keys, await asyncio.gather(*map(self._store.get_entry, keys)), strict=True):
                if entry is None:
                    raise InvalidInputError(f"device {key.removeprefix(records.ACCOUNT_PREFIX)} is not enrolled")
                entries[key] = entry
        else:
            after_key = records.get_account_key(request.after_device_id)
            entries, is_last = await self._store.read_page(records.ACCOUNT_PREFIX, after_key)
        device_ids = [key.removeprefix(records.ACCOUNT_PREFIX) for key in entries]
        entries = dict(itertools.compress(entries.items(), map(request.partition.has_device, device_ids)))
        configuration = self._runtime.configuration
        device_records = [build_device_record(account, configuration) for account in records.decode_entries(entries)]
        return DevicePage(device_records, is_last, device_ids[-1] if device_ids else "")

    async def get_fleet_summary(self, caller: Identity, request: Empty) -> SummaryResponse:
        if self._scan is None or (self._scan.done() and time.monotonic() > self._summary_expires_at_s):
            self._scan_started_at_s = time.monotonic()
            self._scan = asyncio.create_task(self._scan_accounts())
        scan, started_at_s = self._scan, self._scan_started_at_s
        await asyncio.wait([scan], timeout=_MAX_SUMMARY_WAIT_S)
        if not scan.done():
            return SummaryResponse(None)
        if isinstance(result := scan.result(), DpsplitError):
            raise result
        return SummaryResponse(replace(result, age_s=time.monotonic() - started_at_s))

    async def _scan_accounts(self) -> FleetSummary | DpsplitError:
        builder = SummaryBuilder(now_s=self._runtime.get_wall_time_s())
        try:
            async for accounts in records.iterate_accounts(self._store):
                builder.add_accounts(accounts)
        except DpsplitError as error:
            return error
        summary = builder.build_summary()
        account_count = summary.device_count + summary.revoked_count
        self._summary_expires_at_s = time.monotonic() + account_count * _SUMMARY_LIFETIME_S_PER_ACCOUNT
        return summary
