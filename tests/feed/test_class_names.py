"""Release 0.3 accepted a model in which two classes have one name."""

import pytest

from dpsplit.feed import database
from tests.feed import test_state
from tests.support.open_bugs import OpenBugError, expect_open_bug


def test_counts_of_classes_with_one_name_are_summed(tmp_path, monkeypatch):
    monkeypatch.setitem(test_state.CLASS_NAMES, 1, ("pedestrian", "pedestrian"))
    with database.open_writer(tmp_path / "feed.sqlite") as connection:
        service = test_state.Service(connection)
        service.edge.add_second(service.time_s, [100, 200, 300])
        service.store_reports(service.edge.reports)
        service.report_interval()
        assert service.query_gate().values == [3]


@pytest.mark.xfail(
    reason="bug 503: the maximum of two classes with one name is not that of their sum", raises=OpenBugError
)
def test_maximum_occupancy_covers_both_classes_with_one_name(monkeypatch):
    monkeypatch.setitem(test_state.CLASS_NAMES, 1, ("pedestrian", "pedestrian"))
    with test_state.open_service() as service:
        service.report_interval(occupancies=[(0, 0, 20, 2), (0, 1, 30, 3)])
        series = service.query_series(0, 1)["left", "pedestrian"]
    assert series.values == [5]
    with expect_open_bug():
        assert series.max_values == [5]
