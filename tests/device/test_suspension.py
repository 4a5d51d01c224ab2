from types import SimpleNamespace

from dpsplit.device.link import board


def test_preemption_between_the_clock_reads_is_no_suspension(monkeypatch):
    monotonic_times_s = iter([10, 12, 12, 12])
    clocks = SimpleNamespace(monotonic=monotonic_times_s.__next__, clock_gettime=lambda _: 112, CLOCK_BOOTTIME=0)
    monkeypatch.setattr(board, "time", clocks)
    assert board.get_suspended_s() == 100
