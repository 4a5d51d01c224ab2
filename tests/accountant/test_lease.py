"""One key releases frames on one board at a time."""

import asyncio
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from dpsplit.accountant.lease_clock import LEASE_MARGIN_S, LeaseClock
from dpsplit.common.errors import FencedError
from dpsplit.device.link import board
from dpsplit.protocol.budget_messages import (
    CLOSE_INCARNATION,
    OPEN_INCARNATION,
    CloseIncarnationRequest,
    OpenIncarnationRequest,
)
from dpsplit.protocol.identity import Role
from dpsplit.transport.credentials import Credentials
from tests.support.accountant import DeviceRun, LinkedRun
from tests.support.detection import DetectionCluster, RecordingNetwork
from tests.support.open_bugs import OpenBugError, expect_open_bug

FIRST_BOARD, SECOND_BOARD = b"1" * 32, b"2" * 32


async def open_run(runtime, board_id):
    await (run := DeviceRun(runtime)).open_incarnation(board_id=board_id)
    return run


async def is_refused(run, board_id, hardware_id=None):
    request = OpenIncarnationRequest(run.incarnation, bytes(32), board_id=board_id, hardware_id=hardware_id)
    response = await run.call_method(OPEN_INCARNATION, request, replica_index=1)
    return response.is_leased and not response.is_opened


async def test_same_board_restarts_at_once_and_another_only_after_a_close(device_run):
    await open_run(device_run.runtime, FIRST_BOARD)
    run = await open_run(device_run.runtime, FIRST_BOARD)
    await run.call_method(CLOSE_INCARNATION, CloseIncarnationRequest(run.incarnation - 1))
    assert await is_refused(run, SECOND_BOARD)
    assert (await run.reserve_budget(10))[0] == 10
    await run.call_method(CLOSE_INCARNATION, CloseIncarnationRequest(run.incarnation))
    with pytest.raises(FencedError):
        await run.reserve_budget(10)
    assert not await is_refused(run, SECOND_BOARD)


async def test_other_board_waits_a_whole_lease_after_the_last_unchanged_reservation(device_run, monkeypatch):
    run = await open_run(device_run.runtime, FIRST_BOARD)
    await run.reserve_budget(10, lease_s=3)
    await asyncio.sleep(3)
    sent_at_s = time.monotonic()
    await run.reserve_budget(10, lease_s=1)
    monkeypatch.setattr("dpsplit.protocol.budget_messages.MIN_LEASE_S", 1)
    await open_run(device_run.runtime, SECOND_BOARD)
    assert time.monotonic() > sent_at_s + 3 + LEASE_MARGIN_S
    with pytest.raises(FencedError):
        await run.reserve_budget(10)


def test_each_lease_has_its_own_duration_and_a_restored_store_restarts_all():
    clock = LeaseClock()
    for now_s in range(1300):
        clock.observe_revision(1000 + now_s, now_s=now_s)
    assert [clock.is_expired(revision, lease_s=1200) for revision in (5, 1095, 1096, 9999)] == [
        True,
        True,
        False,
        False,
    ]
    assert [clock.is_expired(revision, lease_s=90) for revision in (2206, 2207)] == [True, False]
    clock.observe_revision(5, now_s=5000)
    assert not clock.is_expired(5, lease_s=90)


async def test_rebooted_board_takes_over_at_once_only_with_its_serial_number_and_the_lock(
    device_run, tmp_path, monkeypatch
):
    monkeypatch.setattr(board, "SERIAL_NUMBER_PATHS", [tmp_path / "missing", path := tmp_path / "serial-number"])
    monkeypatch.setattr(board, "BLOCK_DEVICE_DIRECTORY", tmp_path)
    credentials = device_run.runtime.credentials
    for placeholder in "0000000000000000\0", "Default string\n", "03000200-0400-0500-0006-000700080009":
        path.write_text(placeholder)
        assert board.HardwareLock(credentials).hardware_id is None
    path.write_text("10000000a3f7c2d1\0")
    lock = board.HardwareLock(credentials)
    await (run := DeviceRun(device_run.runtime)).open_incarnation(board_id=FIRST_BOARD, hardware_id=lock.hardware_id)
    await run.reserve_budget(10, lease_s=1200)
    assert await is_refused(run, SECOND_BOARD, board.HardwareLock(credentials).hardware_id)
    del lock
    path.write_text("10000000a3f7c2d2\0")
    assert await is_refused(run, SECOND_BOARD, board.HardwareLock(credentials).hardware_id)
    path.write_text("10000000a3f7c2d1\0")
    assert not await is_refused(run, SECOND_BOARD, board.HardwareLock(credentials).hardware_id)


async def test_board_without_a_serial_number_is_recognised_by_its_memory_card(device_run, tmp_path, monkeypatch):
    def get_hardware_id(serial_number):
        path.write_text(f"035344534333324780{serial_number}014a00\n")
        return board.HardwareLock(device_run.runtime.credentials).hardware_id

    monkeypatch.setattr(board, "SERIAL_NUMBER_PATHS", [])
    monkeypatch.setattr(board, "BLOCK_DEVICE_DIRECTORY", tmp_path)
    (path := tmp_path / "mmcblk0/device/cid").parent.mkdir(parents=True)
    assert get_hardware_id("00000000") is None
    run = DeviceRun(device_run.runtime)
    await run.open_incarnation(board_id=FIRST_BOARD, hardware_id=get_hardware_id("a3f7c2d1"))
    await run.reserve_budget(10, lease_s=1200)
    assert await is_refused(run, SECOND_BOARD, get_hardware_id("a3f7c2d2"))
    assert not await is_refused(run, SECOND_BOARD, get_hardware_id("a3f7c2d1"))


async def test_copied_key_releases_nothing_until_the_first_board_stops(tmp_path):
    async with DetectionCluster(tmp_path, edge_count=2, accountant_count=2).run_servers() as cluster:
        first_runtime = await cluster.enroll_device()
        second_runtime = cluster.deployment.build_runtime(Role.DEVICE, "camera", network=RecordingNetwork())
        second_runtime.configuration = cluster.configuration.model_copy(
            update={
                "credentials_directory": shutil.copytree(tmp_path / "credentials", tmp_path / "copy"),
                "data_directory": tmp_path / "copy-data",
                "edges": (cluster.configuration.edges[1].model_copy(update={"name": "edge-0"}),),
            }
        )
        first_run = cluster.run_device(first_runtime)
        first = await first_run.__aenter__()
        await first.detect_until_offloaded()
        async with cluster.run_device(second_runtime) as second:
            for name in "accountant-0", "accountant-1":
                await cluster.stop_server(name)
                for _ in range(15):
                    await asyncio.gather(first.detect_until_offloaded(), second.detect_frame())
                await cluster.start_server(Role.ACCOUNTANT, name)
            assert not second.network.transmissions
            await first_run.__aexit__(None, None, None)
            await first.device.driver.close_incarnation()
            await second.detect_until_offloaded()


class Board:
    """A board without a serial number or a memory card, whose kernel's attributes are files in `directory`."""

    def __init__(self, deployment, directory, monkeypatch):
        self._deployment = deployment
        self._directory = directory
        self.monkeypatch = monkeypatch
        self._boot_count = 0
        monkeypatch.setattr(board, "SERIAL_NUMBER_PATHS", [])

    def start_run(self, *, disk_id="disk-1", addresses=("02:01",), is_new_boot=True, copy_directory=None):
        """With `copy_directory`, the run uses copies of the files there, and otherwise the very same inodes."""
        self._boot_count += is_new_boot
        root = Path(tempfile.mkdtemp(dir=self._directory))
        attributes = {"boot_id": str(self._boot_count), "block/sda/device/wwid": disk_id}
        for index, address in enumerate(addresses):
            values = {"address": address, "addr_assign_type": "0", "device": ""}
            attributes |= {f"net/eth{index}/{name}": value for name, value in values.items()}
        for name, value in attributes.items():
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            (root / name).write_text(value)
        self.monkeypatch.setattr("dpsplit.transport.credentials._BOOT_ID_PATH", root / "boot_id")
        self.monkeypatch.setattr(board, "BLOCK_DEVICE_DIRECTORY", root / "block")
        self.monkeypatch.setattr(board, "NETWORK_DEVICE_DIRECTORY", root / "net")
        configuration = self._deployment.configuration
        if copy_directory:
            directories = {
                name: shutil.copytree(getattr(configuration, name), copy_directory / name)
                for name in ("credentials_directory", "data_directory")
            }
            configuration = configuration.model_copy(update=directories)
        runtime = self._deployment.build_runtime(Role.DEVICE, "bus")
        runtime.configuration = configuration
        return LinkedRun(runtime)


async def is_admitted(run):
    """Return whether `run` gets a grant without waiting for a lease."""
    is_waiting = asyncio.Event()
    run.link._problems.log_problem = lambda text: "another board" in text and is_waiting.set()
    tasks = [asyncio.create_task(coroutine) for coroutine in (run.request_grant(10), is_waiting.wait())]
    done_tasks, pending_tasks = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in pending_tasks:
        task.cancel()
    return done_tasks.pop().result() == 10


@pytest.fixture
async def plain_board(deployment, device_run, tmp_path, monkeypatch):
    await device_run.call_method(CLOSE_INCARNATION, CloseIncarnationRequest(device_run.incarnation))
    return Board(deployment, tmp_path, monkeypatch)


async def test_board_without_a_serial_number_offloads_again_after_each_power_loss(plain_board):
    assert await is_admitted(plain_board.start_run(addresses=["02:01", "modem"]))
    assert await is_admitted(plain_board.start_run(addresses=["02:01"]))
    assert await is_admitted(plain_board.start_run(addresses=["02:01"]))


@pytest.mark.parametrize("difference", ["files", "disk", "address", "no_address", "grant", "container"])
async def test_clone_waits_beside_a_holder_that_reaches_no_server(plain_board, tmp_path, difference):
    """Each clone differs from the rebooted holder in one respect. The holder is silent, as in a tunnel."""
    holder = plain_board.start_run()
    assert await is_admitted(holder)
    if difference == "grant":  # the holder renews after its disk was copied, so it saves nothing on this copy
        holder.link._budget.incarnation = holder.link._incarnation
        await holder.link._reserve_budget()
    if difference == "container":
        plain_board.monkeypatch.setattr(Credentials, "compute_board_id", lambda _: SECOND_BOARD)
    options = {
        "files": {"copy_directory": tmp_path / "copy"},
        "disk": {"disk_id": "disk-2"},
        "address": {"addresses": ["02:02"]},
        "no_address": {"addresses": []},
        "container": {"is_new_boot": False},
    }
    assert not await is_admitted(plain_board.start_run(**options.get(difference, {})))


async def test_only_the_first_of_two_identical_images_is_admitted(plain_board):
    assert await is_admitted(plain_board.start_run())
    second_run = plain_board.start_run()
    assert await is_admitted(plain_board.start_run())
    plain_board.start_run()  # only changes the boot ID, which `second_run` reads when it opens
    assert not await is_admitted(second_run)


@pytest.mark.xfail(reason="bug 1260: a running holder's exact copy looks like its reboot", raises=OpenBugError)
async def test_snapshot_of_a_running_machine_with_the_same_hardware_identifiers_waits(plain_board):
    assert await is_admitted(plain_board.start_run())
    is_clone_admitted = await is_admitted(plain_board.start_run())
    with expect_open_bug():
        assert not is_clone_admitted
