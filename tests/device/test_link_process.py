import types
from unittest import mock

import pytest

from dpsplit.device import link_process


@pytest.mark.parametrize("work_s", [0.0001, 0.0004, 0.0009])
def test_slot_occupies_a_shared_link_for_a_fixed_time(monkeypatch, work_s):
    delays_s = []
    clock = types.SimpleNamespace(monotonic=lambda: 5 + work_s, sleep=delays_s.append)
    monkeypatch.setattr(link_process, "time", clock)
    link_process._LinkProcess._pad_clean_work(mock.Mock(_runners={0: None}), 5)
    assert delays_s == []
    link_process._LinkProcess._pad_clean_work(mock.Mock(_runners={0: None, 1: None}), 5)
    assert work_s + sum(delays_s) == pytest.approx(0.001)
