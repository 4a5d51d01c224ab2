import types
from unittest import mock

import pytest

from dpsplit.device.link import link_process


@pytest.mark.parametrize("work_s", [0.0001, 0.0004, 0.0009])
def test_slot_occupies_a_shared_link_for_a_fixed_time(monkeypatch, work_s):
    delays_s = []
    clock = types.SimpleNamespace(monotonic=lambda: 5 + work_s, sleep=delays_s.append)
    monkeypatch.setattr(link_process, "time", clock)
    link_process._LinkProcess._pad_clean_work(mock.Mock(_runners={0: None}), 5)
    assert delays_s == []
    link_process._LinkProcess._pad_clean_work(mock.Mock(_runners={0: None, 1: None}), 5)
    assert work_s + sum(delays_s) == pytest.approx(0.001)


@pytest.mark.parametrize(
    ("slot_in_s", "due_times_s", "read_count"), [(0.0005, [], 0), (0.06, [5.001], 0), (0.06, [], 1)]
)
async def test_poll_reads_no_message_just_before_a_release(monkeypatch, slot_in_s, due_times_s, read_count):
    """The time to decode a frame's message depends on its objects."""

    async def close_parent(delay_s):
        parent.is_closed = True

    parent = mock.Mock(is_closed=False, **{"read_messages.return_value": []})
    writer = link_process._ParentWriter(mock.Mock(**{"socket.send": len}), quiet_interval_s=0)
    writer._due_times_s = due_times_s
    process = link_process._LinkProcess(parent, writer, noise_allowance_s=0.0015)
    process._runners[0] = mock.Mock(timer_s=5 + slot_in_s)
    monkeypatch.setattr(link_process, "time", types.SimpleNamespace(monotonic=lambda: 5))
    monkeypatch.setattr(link_process, "asyncio", types.SimpleNamespace(sleep=close_parent))
    await process._poll_messages()
    assert parent.read_messages.call_count == read_count
