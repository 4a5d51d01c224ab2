"""Release 0.3 accepted a model in which two classes have one name."""

import msgspec
import numpy as np
import pytest

from dpsplit.counts.feed import database
from tests.counts.feed import test_state
from tests.counts.feed.test_observed_time import Pipeline
from tests.support.feed import FPS, SPEC, build_boxes
from tests.support.open_bugs import OpenBugError, expect_open_bug


def test_counts_of_classes_with_one_name_are_summed(tmp_path, monkeypatch):
    monkeypatch.setitem(test_state.CLASS_NAMES, 1, ("pedestrian", "pedestrian"))
    with database.open_writer(tmp_path / "feed.sqlite") as connection:
        service = test_state.Service(connection)
        service.edge.add_second(service.time_s, [100, 200, 300])
        service.store_reports(service.edge.reports)
        service.report_interval()
        assert service.query_gate().values == [3]


@pytest.mark.parametrize(("second_start_s", "expected_maximum"), [(0, 3), (15, 2)], ids=["together", "in turn"])
def test_maximum_occupancy_covers_both_classes_with_one_name(second_start_s, expected_maximum):
    spec = msgspec.structs.replace(SPEC, class_names=("cyclist", "pedestrian", "pedestrian"))
    groups = (
        (0, build_boxes([(30, 50), (90, 50)], class_index=1)),
        (second_start_s, build_boxes([(60, 140)], class_index=2)),
    )
    frames = [
        np.concatenate([build_boxes([]), *(boxes for start_s, boxes in groups if 0 <= index / FPS - start_s < 10)])
        for index in range(30 * FPS)
    ]
    with test_state.open_service() as service:
        Pipeline(service).add_frames(frames, spec=spec)
        series = service.query_series(0, 1)
    assert series["left", "pedestrian"].max_values == [expected_maximum]
    assert series["left", "cyclist"].max_values == [0]


@pytest.mark.xfail(
    reason="bug 503: release 0.3 stored the maxima of two classes with one name, and not that of their sum",
    raises=OpenBugError,
)
def test_stored_maximum_occupancy_covers_both_classes_with_one_name(monkeypatch):
    monkeypatch.setitem(test_state.CLASS_NAMES, 1, ("pedestrian", "pedestrian"))
    with test_state.open_service() as service:
        service.report_interval(occupancies=[(0, 0, 20, 2), (0, 1, 30, 3)])
        series = service.query_series(0, 1)["left", "pedestrian"]
    assert series.values == [5]
    with expect_open_bug():
        assert series.max_values == [5]
