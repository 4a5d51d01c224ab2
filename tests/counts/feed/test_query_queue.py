import asyncio
import threading
from types import SimpleNamespace

from dpsplit.common.errors import UnavailableError
from dpsplit.counts.feed import database, server
from dpsplit.counts.feed.cameras import CameraTable
from dpsplit.protocol.partitions import ALL_CAMERAS


async def test_query_that_waited_beyond_its_timeout_is_refused_without_running(tmp_path, monkeypatch):
    with database.open_writer(tmp_path / database.FILE_NAME):
        pass
    clock, is_released = SimpleNamespace(monotonic=lambda: 0), threading.Event()
    monkeypatch.setattr(server, "time", clock)
    state_thread = SimpleNamespace(
        state=SimpleNamespace(table=CameraTable({}, 0), partition=ALL_CAMERAS, get_time_s=None)
    )
    runtime = SimpleNamespace(name="feed", data_directory=tmp_path, configuration=SimpleNamespace(feed=None))
    service = server._FeedService(runtime, state_thread, None)
    slot_count = server._MAX_CONCURRENT_QUERY_COUNT
    tasks = [asyncio.create_task(service._read_database(lambda _: is_released.wait())) for _ in range(slot_count + 1)]
    await asyncio.sleep(0)
    clock.monotonic = lambda: server._MAX_QUERY_WAIT_S + 1
    tasks.append(asyncio.create_task(service._read_database(lambda _: True)))
    is_released.set()
    results = await asyncio.gather(*tasks, return_exceptions=True)
    assert isinstance(results.pop(slot_count), UnavailableError)
    assert results == [True] * (slot_count + 1)
