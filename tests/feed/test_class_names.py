"""Release 0.3 accepted a model in which two classes have one name."""

from dpsplit.feed import database
from tests.feed import test_state


def test_counts_of_classes_with_one_name_are_summed(tmp_path, monkeypatch):
    monkeypatch.setitem(test_state.CLASS_NAMES, 1, ("pedestrian", "pedestrian"))
    with database.open_writer(tmp_path / "feed.sqlite") as connection:
        service = test_state.Service(connection)
        service.edge.add_second(service.time_s, [100, 200, 300])
        service.store_reports(service.edge.reports)
        service.report_interval()
        assert service.query_gate().values == [3]
