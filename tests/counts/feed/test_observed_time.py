"""From a worker's releases to a service's answers, on a simulated clock."""

import msgspec
import pytest

from dpsplit.counts.reporting.detection_publisher import _build_frames
from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput, LayoutUpdate
from dpsplit.counts.reporting.report_builder import ReportBuilder
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.layout import MOVED_STATUS
from dpsplit.privacy.release import create_release
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import NumberedReport, compress_report
from tests.counts.feed.test_state import SHAPE_NAMES, open_service
from tests.support.feed import COST, FIXED_CAMERA, FPS, LAYOUT, SPEC, WALK, ScriptedWorker, build_boxes


class Pipeline:
    """One device's run on one edge, whose reports `service` stores."""

    def __init__(self, service, run_id=1):
        self._service, self._run_id, self._report_count = service, run_id, 0
        camera = msgspec.convert(msgspec.structs.asdict(FIXED_CAMERA) | {"run_tag": run_id}, type(FIXED_CAMERA))
        self.worker = ScriptedWorker(get_time_s=lambda: service.time_s, camera=camera)
        self._builder = ReportBuilder(SHAPE_NAMES)
        self.worker.feed.run_command(FeedCommand(0, [LayoutUpdate("camera", 1, encode_message(LAYOUT))]))

    def add_frames(self, frames, **options):
        for boxes in frames:
            self._service.time_s += 1 / FPS
            self.worker.add_frame(boxes, **options)
            if self.worker.sequence % FPS == 0:
                self._store_report()

    def _store_report(self):
        output = decode_message(self.worker.feed.run_command(FeedCommand(0)), FeedOutput)
        self._builder.add_summaries(output.summaries, output.class_names)
        for crossing in output.crossings:
            self._builder.add_crossing(crossing, output.class_names)
        self._report_count += 1
        content = compress_report(self._builder.take_report())
        self._service.store_reports([NumberedReport(self._run_id, self._report_count, content)])


@pytest.fixture
def service():
    with open_service() as service:
        yield service


def test_a_run_that_repeats_the_incarnation_of_a_lost_account_is_counted(service):
    for run_id in (1, 2):
        Pipeline(service, run_id).add_frames(2 * WALK)
    assert service.query_gate().values == [4]


@pytest.mark.parametrize(("last_x", "expected_count"), [(126, 0), (129.5, 1)])
def test_a_session_s_end_counts_a_person_who_has_just_passed_the_line(service, last_x, expected_count):
    worker = Pipeline(service).worker
    worker.add_frames([build_boxes([(last_x - offset, 100)]) for offset in range(50, -1, -1)])
    worker.feed.close_sessions([0])
    assert len(decode_message(worker.feed.run_command(FeedCommand(0)), FeedOutput).crossings) == expected_count


def test_a_gap_of_the_video_is_missing_and_the_time_after_it_is_flagged(service, monkeypatch):
    def build_missed_payload(*arguments, **options):
        return create_release(None, cost=COST, layout=SPEC.layout).payload

    pipeline = Pipeline(service)
    for _ in range(20):
        with monkeypatch.context() as patch:
            patch.setattr("tests.support.feed.build_payload", build_missed_payload)
            pipeline.add_frames(WALK[:1] * 17)
        pipeline.add_frames(WALK[:1] * 13)
    pipeline.add_frames(WALK[:1] * 61 * FPS)
    series = service.query_gate(0, 1, 2)
    assert series.observed_s[0] <= 41 and series.observed_s[1] == 60
    assert series.flagged_s[0] >= series.observed_s[0] - 1 and series.flagged_s[1] <= 6


@pytest.mark.parametrize(("lost_count", "is_flagged"), [(3, False), (4, True), (15, True)])
def test_the_time_after_consecutive_lost_releases_is_flagged(service, lost_count, is_flagged):
    pipeline = Pipeline(service)
    pipeline.add_frames(WALK[:1] * 20 * FPS)
    pipeline.worker.sequence += lost_count
    service.time_s += lost_count / FPS
    pipeline.add_frames(WALK[:1] * 50 * FPS)
    series = service.query_gate(0, 1)
    assert 5 * is_flagged <= sum(series.flagged_s) <= 8 * is_flagged


def test_the_time_in_which_a_camera_reports_a_move_is_missing(service):
    Pipeline(service).add_frames(WALK[:1] * 70 * FPS, status=MOVED_STATUS)
    series = service.query_gate(1, 2)
    assert (series.values, series.observed_s, series.flags) == ([None], [0], ["moved"])


def test_occupancy_is_stored_with_its_observed_second(service):
    for second in range(3):
        service.edge.add_second(service.time_s + second, occupancies=[(0, 0, 20, 2)])
    service.store_reports(service.edge.reports)
    service.store_reports(compress_report(service.edge.builder.build_tail()))
    zone = service.query_series(0, 1)["left", "pedestrian"]
    assert (zone.observed_s, zone.values, zone.max_values) == ([3], [2], [2])


def test_mean_occupancy_weights_minutes_by_their_time_at_any_frame_rate(service):
    service.report_interval(observed_frame_count=15, occupancies=[(0, 0, 90, 6)])
    service.advance_time(55)
    service.report_interval(observed_frame_count=4)
    assert service.query_series(0, 2)["left", "pedestrian"].values == [3]


def test_reports_that_return_under_another_edge_s_name_are_stored_once(service):
    service.report_interval(3)
    service.store_reports(service.edge.reports, "edge-1")
    assert service.query_gate().values == [3]


def test_a_snapshot_after_a_change_of_classes_has_no_track_of_the_previous_classes():
    worker = ScriptedWorker()
    worker.add_frames([build_boxes([(x, 100)], class_index=2) for x in range(70, 160, 3)])
    spec = ModelSpec(class_names=("tram",), priority_class="tram", log_aspects=SPEC.log_aspects[:1])
    worker.add_frame(build_boxes([]), version=2, spec=spec)
    output = decode_message(worker.feed.run_command(FeedCommand(0, needs_snapshot=True)), FeedOutput)
    (frame,) = _build_frames(output.snapshot, output.class_names, 0)
    assert (frame.model_version, frame.tracks) == (2, [])


@pytest.mark.parametrize("is_recorded", [False, True])
def test_a_recording_raises_no_alert_for_its_camera_and_its_published_frames_are_marked(is_recorded):
    worker = ScriptedWorker(camera=msgspec.structs.replace(FIXED_CAMERA, is_recorded=is_recorded))
    worker.add_frames(WALK[-1:] * 200, status=MOVED_STATUS)
    output = decode_message(worker.feed.run_command(FeedCommand(0, needs_snapshot=True)), FeedOutput)
    (frame,) = msgspec.to_builtins(_build_frames(output.snapshot, output.class_names, 0))
    worker.feed.close_sessions([0])
    liveness = output.liveness + decode_message(worker.feed.run_command(FeedCommand(0)), FeedOutput).liveness
    assert liveness and any(item.view_state == "moved" for item in liveness) != is_recorded
    assert frame.get("is_recorded", False) == is_recorded
