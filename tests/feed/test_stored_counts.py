"""Stored counts that are damaged, or that two services hold in parts."""

import pytest

from dpsplit.common.errors import DpsplitError
from dpsplit.feed import count_records
from tests.feed.test_state import Edge, open_service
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


@pytest.mark.xfail(reason="bug 217: the counts of the current hour have no checksum", raises=OpenBugError)
def test_flipped_bit_in_the_current_hour_gives_no_wrong_count():
    with open_service() as service:
        service.edge.add_second(service.time_s, [100, 200, 300])
        service.store_reports(service.edge.reports)
        assert service.query_gate().values == [3]
        ((content,),) = service.connection.execute("SELECT records FROM pending_counts")
        records = count_records.join_records([content]).copy()
        records["total"][records["total"] == 3] ^= 64
        service.connection.execute("UPDATE pending_counts SET records = ?", [records.tobytes()])
        try:
            values = service.query_gate().values
        except DpsplitError:
            values = None
    with expect_open_bug():
        assert values in (None, [3])
