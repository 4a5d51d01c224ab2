import asyncio
import time

import pytest
from msgspec.structs import replace

from dpsplit.accountant import fleet_reader, records
from dpsplit.accountant.device_list import fetch_device_records, fetch_fleet_summary
from dpsplit.administration.operator_client import Enrollment
from dpsplit.common.errors import InvalidInputError, PermissionDeniedError
from dpsplit.protocol.account_messages import CameraSettings, DevicePage, ListDevicesRequest
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import Partition
from dpsplit.store.client import StoreClient
from dpsplit.transport.retry_schedule import RetrySchedule
from tests.support.accountant import SMALL_PLAN, DeviceRun
from tests.support.control_room import poll_until
from tests.support.store import open_store

BALANCED = CameraSettings("balanced", 10, 1500, 15, "0.2.0")


async def test_account_keeps_the_weakest_settings_of_any_run(deployment, device_run):
    accurate = replace(BALANCED, profile="accurate", max_frame_cost=270, max_window_cost=1000, fps=0.5)
    fast_camera = replace(BALANCED, fps=30)
    for settings in accurate, fast_camera, BALANCED:
        await (run := DeviceRun(device_run.runtime)).open_incarnation(settings=settings)
        await run.reserve_budget(10)
    monitor = deployment.build_runtime(Role.MONITOR)
    bus, tram = await fetch_device_records(monitor)
    assert (bus.settings, bus.feature_spend, bus.has_unreported_runs, tram.settings) == (BALANCED, 30, False, None)
    assert bus.weakest_settings == replace(accurate, max_window_cost=1500, fps=30)
    assert (await fetch_fleet_summary(monitor)).max_frame_cost == 270


async def test_list_spans_pages_and_summary_names_the_first_certificates_to_expire(deployment, device_run, operator):
    now_s, names = int(time.time()), [f"camera-{index:04d}" for index in range(6000)]
    await operator.enroll_devices(
        {
            name: Enrollment(b"%32d" % index, SMALL_PLAN, now_s + 86400 * index - 43200)
            for index, name in enumerate(names)
        }
    )
    monitor = deployment.build_runtime(Role.MONITOR)
    assert [record.device_id for record in await fetch_device_records(monitor)] == ["bus", *names, "tram"]
    assert [record.device_id for record in await fetch_device_records(monitor, names[:300])] == names[:300]
    summary = await fetch_fleet_summary(monitor)
    assert (summary.device_count, summary.expiring_count, summary.expiring_device_ids) == (6002, 61, names[:10])
    with pytest.raises(InvalidInputError, match="device ferry is not enrolled"):
        await fetch_device_records(monitor, ["ferry"])
    with pytest.raises(PermissionDeniedError):
        await fetch_device_records(device_run.runtime)


async def test_large_fleet_is_listed_from_one_scan_without_the_store(deployment, device_run, operator, monkeypatch):
    monkeypatch.setattr(fleet_reader, "_LARGE_FLEET_ACCOUNT_COUNT", 2)
    monkeypatch.setattr(fleet_reader, "_SCAN_LIFETIME_S_PER_ACCOUNT", 3600)
    monkeypatch.setattr(fleet_reader, "_PAGE_DEVICE_COUNT", 7)
    names = [f"camera-{index:02d}" for index in range(40)]
    await operator.enroll_devices({name: Enrollment(name.encode().zfill(32), SMALL_PLAN) for name in names})
    reader = fleet_reader.FleetReader(operator.runtime, operator.store, RetrySchedule())
    await reader._start_scan()
    monkeypatch.setattr(operator.store, "read_page", None)
    for partition in Partition(0, 2), Partition(1, 2):
        page, listed_names = DevicePage([], is_last=False), []
        while not page.is_last:
            response = await reader.list_devices(None, ListDevicesRequest(page.last_device_id, partition=partition))
            page = decode_message(encode_message(response), DevicePage)
            listed_names += [record.device_id for record in page.records]
        assert listed_names == list(filter(partition.has_device, ["bus", *names, "tram"]))
    assert (await reader.get_fleet_summary(None, None)).summary.device_count == 42


async def test_budget_sample_grows_until_enough_devices_can_pay(deployment, device_run, operator, monkeypatch):
    monkeypatch.setattr(records, "READ_CHUNK_SIZE", 4)
    names = [f"camera-{index:02d}" for index in range(40)]
    await operator.enroll_devices({name: Enrollment(name.encode().zfill(32), SMALL_PLAN) for name in names})
    await operator.revoke_devices(names[10:])
    budgets = await records.sample_training_budgets(operator.store, names, min_budget=1, payer_count=3)
    assert 3 <= sum(map(bool, budgets.values())) <= 6
    budgets = await records.sample_training_budgets(operator.store, [*names, "ferry"], min_budget=1, payer_count=11)
    assert list(budgets.values()) == [SMALL_PLAN.training_budget] * 10 + [0] * 31


async def test_summary_does_not_wait_for_the_first_scan_of_a_large_fleet(deployment, device_run, monkeypatch):
    async def read_first_page_only(store, prefix, after_key):
        if after_key:
            await asyncio.Event().wait()
        return (await read_page(store, prefix, after_key))[0], False

    read_page = StoreClient.read_page
    monkeypatch.setattr(StoreClient, "read_page", read_first_page_only)
    monkeypatch.setattr(fleet_reader, "_LARGE_FLEET_ACCOUNT_COUNT", 2)
    async with open_store(deployment) as store:
        reader = fleet_reader.FleetReader(deployment.build_runtime(Role.ACCOUNTANT), store, RetrySchedule())
        response = await poll_until(lambda: reader.get_fleet_summary(None, None), lambda item: item.is_scan_long)
        reader._task.cancel()
    assert response.summary is None
