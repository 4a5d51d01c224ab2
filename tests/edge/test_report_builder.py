from dpsplit.counts.reporting.exchange import Crossing
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.protocol.count_messages import CROSSING_DTYPE, STREAM_DTYPE, ShapeNames


def test_crossing_before_the_first_minute_keeps_its_time():
    builder = ReportBuilder({1: ShapeNames(("gate",), (), False)})
    builder.is_flushing = True
    builder.add_crossing(Crossing("camera", 1, 0, 1, 1, -1, 1, -0.25, 1, 2, 0, 0, 0, 1), {1: ("pedestrian",)})
    report = builder.take_report()
    assert report.streams.view(STREAM_DTYPE)["minute"].tolist() == [0]
    assert report.crossings.view(CROSSING_DTYPE)["time_ms"].tolist() == [-250]
