"""Stored counts that are damaged, or that two services hold in parts."""

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed import count_copies, count_records
from dpsplit.protocol.count_messages import HourRequest
from tests.counts.feed.test_state import START_MINUTE, Edge, open_service
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.mark.xfail(reason="bug 211: copied sums of different reports merge by their maximum", raises=OpenBugError)
def test_copy_adds_the_crossings_of_an_edge_whose_reports_have_expired():
    with open_service() as service, open_service() as peer:
        service.edge.add_second(service.time_s, [100, 200])
        service.store_reports(service.edge.reports)
        (edge := Edge(run_id=2)).add_second(peer.time_s + 30, [5000, 5100, 5200])
        peer.store_reports(edge.reports, "edge-1")
        service.copy_counts(peer)
        assert peer.query_gate().values == [3]
        with expect_open_bug():
            assert service.query_gate().values == [5]


@pytest.mark.parametrize(("table", "age_s"), [("pending_counts", 0), ("recent_counts", 100)])
def test_flipped_bit_in_the_current_hour_gives_no_wrong_count(table, age_s):
    with open_service() as service:
        service.edge.add_second(service.time_s, [100, 200, 300])
        service.store_reports(service.edge.reports)
        service.advance_time(age_s)
        assert service.query_gate().values == [3]
        ((content,),) = service.connection.execute(f"SELECT records FROM {table}")
        records = count_records.join_records([content]).copy()
        records["total"][records["total"] == 3] ^= 64
        service.connection.execute(f"UPDATE {table} SET records = ?", [records.tobytes()])
        for duration_s in 0, 100, 7200:  # the row is due to be summed, and then to be archived
            service.advance_time(duration_s)
            with pytest.raises(InvalidInputError, match="malformed records"):
                service.query_gate()
            with pytest.raises(InvalidInputError, match="malformed records"):
                count_copies.read_hour(service.connection, HourRequest(START_MINUTE // 60))
        assert service.state.has_damaged_row
        service.report_interval(2)
        assert service.query_gate(120, 180).values == [2]
        for _ in range(2):
            service.advance_time(3 * 86400)
        assert not service.query_series(0, 1)


@pytest.mark.xfail(reason="bug 217: SQLite's keys and indexes have no checksum", raises=OpenBugError)
def test_flipped_bit_in_a_key_hides_no_count():
    with open_service() as service:
        for sequence in 100, 200:
            service.edge.add_second(service.time_s, [sequence])
            service.store_reports(service.edge.reports)
            service.advance_time(100)
        assert service.query_gate(0, 60).values == [2]
        service.connection.execute(
            "UPDATE recent_counts SET layout_id = layout_id + 1 - 2 * (layout_id & 1) WHERE rowid = 1"
        )
        try:
            values = service.query_gate(0, 60).values
        except InvalidInputError:
            values = None
    with expect_open_bug():
        assert values in (None, [2])
