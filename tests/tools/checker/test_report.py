import json
import re
import shutil
import types

import msgspec
import numpy as np
import pytest

from dpsplit.device.frames import Reason
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.control_room_messages import CountSeries
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, Kind, ReplyHeader, RequestHeader, Status
from dpsplit.protocol.feed_messages import FeedTrack
from dpsplit.protocol.round_messages import RoundOutcome
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.simulation.checker import check_history, host
from dpsplit.tools.simulation.checker.host import write_host_summary
from dpsplit.tools.simulation.feed_observer import FILE_NAME, Answer, DeviceObservations
from dpsplit.tools.simulation.history import FaultRecord, read_run_record, write_run_record
from dpsplit.tools.simulation.history_events import EventLog
from dpsplit.tools.simulation.recorded_events import ResultSampled
from dpsplit.tools.simulation.report import write_report
from dpsplit.tools.simulation.report.conditions import CONDITION_TITLES
from dpsplit.tools.simulation.report.content import build_report
from dpsplit.tools.simulation.trace import Trace, save_trace
from tests.support.scripted_history import FPS, ScriptedDevice, start_device
from tests.support.scripted_round import close_round, send_upload


def test_report_counts_what_the_devices_did(script):
    with script.record_history():
        device = start_device(script)
        device.process_frames(range(200))
        device.recorder.record_skipped_frames(200, 5)
        device.deliver_result(device.capture_frame(205), reason=Reason.BUDGET_CLOSED)
        frame = device.capture_frame(206)
        script.time_s += 0.2
        device.deliver_result(frame, reason=Reason.DEVICE_OVERLOADED)
    write_report(script.directory.parent)
    report = json.loads((script.directory.parent / "report.json").read_text())
    assert report["violations"] == []
    assert set(report["conditions_checked"]) == CONDITION_TITLES.keys() - {
        "P6",
        "S1",
        "F1",
        "F2",
        "L1",
        "L2",
        "L3",
        "L6",
    }
    counts = {"scheduled": 207, "captured": 202, "skipped": 5, "eligible": 206, "offloaded": 200, "local": 2, "late": 1}
    assert report["frames"] == counts
    assert [district["offloaded_fraction"] for district in report["districts"]] == [200 / 206, None]
    assert not report["metrics"]["D5"]["is_met"]
    assert report["latency_ms"] == pytest.approx({"p50": 36.25, "p99": 36.25, "max": 200}, abs=0.3)
    assert report["edge_queue_time_ms"] == {"p99": 15, "worst_second_p99": 15}
    medians_ms = {name: phase["p50"] for name, phase in report["phases_ms"].items()}
    send_ms = medians_ms.pop("capture_to_send")
    assert medians_ms == pytest.approx({"network": 0, "edge": 12, "total": send_ms + 10}, abs=0.5)
    assert report["milestones_s"]["first_on_time_frame"] == {"count": 1} | dict.fromkeys(
        ("p50", "p90", "p99", "last"), 0.2
    )
    assert report["milestones_s"]["upload"]["last"] is None
    assert (report["opened_session_count"], sum(report["edges"]["edge-0"]["served_by_second"])) == (1, 200)
    assert report["retransmissions"] == {"releases": 100, "uploads": 0}
    assert (report["accuracy"]["delivered"]["map50"], report["accuracy"]["edge"]["map50"]) == (1, 0)
    assert report["privacy"]["guarantees"]["frame"]["epsilon"] == 32


def test_tracks_are_scored_on_the_sampled_frames_of_watched_devices_and_a_missing_frame_has_none(script, monkeypatch):
    monkeypatch.setattr("dpsplit.tools.simulation.recorder.ACCURACY_SAMPLE_FRACTION", 1)
    with script.record_history():
        start_device(script).process_frames(range(40))
        start_device(script, "unwatched").process_frames(range(40))
    observations = DeviceObservations()
    for _, result in EventLog(script.directory / "device/camera/000000.events").list_events(ResultSampled)[:20]:
        tracks = [FeedTrack(CLASS_NAMES[int(index)], 1, tuple(box), 1) for index, *box in result.labels.tolist()]
        frame = types.SimpleNamespace(incarnation=result.incarnation, sequence=result.sequence, tracks=tracks)
        observations.add_frame(frame)
    (script.directory / FILE_NAME).write_bytes(encode_message({"camera": observations}))
    accuracy = build_report(check_history(script.directory))["accuracy"]
    assert (accuracy["track_frame_count"], accuracy["tracks"]["map50"]) == (40, pytest.approx(0.5, abs=0.01))


def test_page_is_self_contained_and_keeps_names_as_text(script):
    script.faults.append(FaultRecord("kill", "accountant", ["<script>"], 0.1, 0.2))
    with script.record_history():
        start_device(script).process_frames(range(4))
    write_report(script.directory.parent)
    page = (script.directory.parent / "report.html").read_text()
    assert "<script" not in page
    assert "&lt;script&gt;" in page
    assert {url[:10] for url in re.findall(r'(?:src|href)="([^"]*)"', page)} == {"data:image", "#promises"}


def test_failover_time_and_other_districts_rate_are_measured(script):
    with script.record_history():
        device = start_device(script)
        device.process_frames(range(30))
        script.faults.append(FaultRecord("kill", "edge", ["edge-0"], script.time_s, script.time_s + 4, 0))
        for index in range(30, 30 + 2 * FPS):
            device.deliver_result(device.capture_frame(index), reason=Reason.EDGE_UNREACHABLE)
        device.connect_edge("edge-1")
        device.process_frames(range(60, 120))
        end_s, script.time_s = script.time_s, 0
        device = start_device(script, "other")
        device.connect_edge("edge-1")
        device.process_frames(range(120))
        script.time_s = max(script.time_s, end_s)
    (fault,) = build_report(check_history(script.directory))["faults"]
    assert (fault["failover_p95_s"], fault["failover_device_count"]) == (2.2, 1)
    assert (fault["other_districts_rate"], fault["not_offloaded_count"]) == (1, 2 * FPS)
    assert fault["recovery_s"] < 1


def test_time_until_a_standby_answers(script):
    with script.record_history():
        device = start_device(script)
        device.process_frames(range(5))
        script.faults.append(FaultRecord("kill", "edge", ["edge-0"], script.time_s, None, 0))
        for index, edge_name in enumerate(("edge-1", "edge-2", "edge-3")):
            if index == 1:
                device.channel.close()
            script.time_s += 1
            device.connect_edge(edge_name)
            device.process_frames([5 + index])
    report = build_report(check_history(script.directory))
    assert report["faults"][0]["standby_s"]["last"] == pytest.approx(3.3, abs=0.11)
    assert report["opened_session_count"] == 4


def test_silent_feed_service_is_a_violation_and_has_observed_nothing(script):
    with script.record_history():
        start_device(script).process_frames(range(2 * FPS))
    series = CountSeries("camera", "line", "west", "car", "forward", [2], [0], None)
    observations = DeviceObservations(answers=[Answer(3, "feed-0", [series], True)], silent_service_names=["feed-1"])
    (script.directory / FILE_NAME).write_bytes(encode_message({"camera": observations}))
    report = build_report(check_history(script.directory))
    assert report["feed"]["observed_fraction"] == 0.5
    assert report["violations"] == [
        {"condition": "F2", "detail": "camera: feed-1 answered no count query after the run"}
    ]


def record_devices(script, lost_intervals_s, *, duration_s=30, reason=Reason.EDGE_UNREACHABLE):
    """Device i is in district i % 2, on that district's edge. It has one frame per second."""
    script.run_fields["fps"] = 1
    with script.record_history():
        for device_index, lost_seconds in enumerate(lost_intervals_s):
            script.time_s = 0
            device = start_device(script, f"camera-{device_index}")
            device.connect_edge(f"edge-{device_index % 2}")
            for second in range(duration_s):
                script.time_s = second
                if second in lost_seconds:
                    device.deliver_result(device.capture_frame(second), reason=reason)
                else:
                    device.process_frame(second)
    return build_report(check_history(script.directory))


EDGE_KILL = FaultRecord("kill", "edge", ["edge-0"], 15, 20, 0)


@pytest.mark.parametrize(
    ("other_fault", "expected_rate"),
    [
        (FaultRecord("partition", "device", ["camera-1"], 15, 20, 1), 1),
        (FaultRecord("partition", "device", ["camera-1"], 1, 2, 1), 0.5),
        (FaultRecord("partition", "device", ["camera-3"], 15, 20, 1), 0),
        (FaultRecord("clock_skew", "device", ["camera-1"], 15, 20, 1), 0.5),
        (FaultRecord("kill", "accountant", ["accountant-0"], 15, 20), 0.5),
    ],
)
def test_l3_exempts_only_a_device_under_its_own_fault(script, other_fault, expected_rate):
    script.faults += [EDGE_KILL, other_fault]
    report = record_devices(script, [(), range(15, 20), (), ()])
    assert report["faults"][0]["other_districts_rate"] == expected_rate


@pytest.mark.parametrize(
    ("device_id", "start_s", "expected_rate", "expected_counts"),
    [("camera-1", 19.1, 1, [0, 1]), ("camera-1", 19.25, 0.9, [1, 0]), ("camera-3", 19.1, 8 / 9, [1, 0])],
)
def test_frame_in_flight_counts_for_its_own_fault_instead_of_l3(
    script, device_id, start_s, expected_rate, expected_counts
):
    script.faults += [EDGE_KILL, FaultRecord("partition", "device", [device_id], start_s, 20, 1)]
    faults = record_devices(script, [(), [19], (), ()])["faults"]
    assert faults[0]["other_districts_rate"] == pytest.approx(expected_rate)
    assert [fault["not_offloaded_count"] for fault in faults] == expected_counts


def test_l3_is_missed_by_a_district_that_loses_frames_throughout_the_run(script):
    script.faults.append(EDGE_KILL)
    metric = record_devices(script, [(), range(30), (), ()])["metrics"]["L3"]
    assert (metric["is_met"], metric["value"]) == (False, 0.5 / 0.99)


DEVICE_PARTITION = FaultRecord("partition", "device", ["camera-1"], 8, 10, 1)


@pytest.mark.parametrize(
    ("other_faults", "device_count", "lost_seconds", "expected_recovery_s"),
    [
        pytest.param([], 2, range(8, 13), 3, id="recovers in time"),
        pytest.param([], 2, range(8, 30), 20, id="run ends first"),
        pytest.param([], 44, range(8, 25), 15, id="under 5% of its district"),
        pytest.param([EDGE_KILL], 2, range(8, 25), 15, id="fault in another district"),
        pytest.param([FaultRecord("clock_skew", "device", ["camera-1"], 9, None, 1)], 2, range(8, 25), 15, id="skew"),
        pytest.param([FaultRecord("pause", "edge", ["edge-1"], 9, 24, 1)], 2, range(8, 25), None, id="later own fault"),
    ],
)
def test_l1_judges_a_device_that_l3_exempts(script, other_faults, device_count, lost_seconds, expected_recovery_s):
    script.faults += [DEVICE_PARTITION, *other_faults]
    report = record_devices(script, [(), lost_seconds, *[()] * (device_count - 2)])
    assert report["faults"][0]["recovery_s"] == expected_recovery_s
    assert report["metrics"]["L1"]["is_met"] is ((expected_recovery_s or 0) <= 10)


@pytest.mark.parametrize(("role", "expected_recovery_s"), [("store", None), ("accountant", None), ("feed", 15)])
def test_l1_excuses_a_missing_grant_only_under_a_store_or_accountant_fault(script, role, expected_recovery_s):
    script.faults += [DEVICE_PARTITION, FaultRecord("kill", role, [f"{role}-0"], 9, 24)]
    report = record_devices(script, [(), range(8, 25)], reason=Reason.BUDGET_UNAVAILABLE)
    assert report["faults"][0]["recovery_s"] == expected_recovery_s


def test_l1_does_not_count_the_time_under_a_later_own_fault(script):
    script.faults += [DEVICE_PARTITION, FaultRecord("partition", "device", ["camera-1"], 11, 15, 1)]
    report = record_devices(script, [(), range(8, 16)])
    assert [fault["recovery_s"] for fault in report["faults"]] == [None, 1]


def test_l1_is_missed_if_a_district_never_recovers_from_a_store_fault(script):
    script.faults.append(FaultRecord("kill", "store", ["store-0"], 8, 10))
    metric = record_devices(script, [(), range(8, 30)])["metrics"]["L1"]
    assert (metric["value"], metric["is_met"]) == (20, False)


def test_lost_frame_counts_for_one_of_two_overlapping_faults(script):
    script.faults += [EDGE_KILL, FaultRecord("kill", "accountant", ["accountant-0"], 16, 22)]
    report = record_devices(script, [range(15, 20), [17]])
    assert [fault["not_offloaded_count"] for fault in report["faults"]] == [5, 1]


@pytest.mark.parametrize(
    ("faults", "reason", "expected_wait_s"),
    [
        ([EDGE_KILL], Reason.EDGE_UNREACHABLE, 12),
        ([EDGE_KILL], Reason.STARTING, 12),
        ([EDGE_KILL], Reason.BUDGET_UNAVAILABLE, 0),
        ([EDGE_KILL, FaultRecord("pause", "edge", ["edge-1"], 15, 22, 1)], Reason.EDGE_UNREACHABLE, 7),
        ([FaultRecord("kill", "edge", ["edge-0", "edge-1"], 15, 20, [0, 1])], Reason.EDGE_UNREACHABLE, 7),
        ([FaultRecord("partition", "device", ["camera-0"], 15, 16, 0)], Reason.EDGE_UNREACHABLE, 11),
    ],
)
def test_l5_is_the_longest_wait_with_budget_and_a_working_edge(script, faults, reason, expected_wait_s):
    script.faults += faults
    metric = record_devices(script, [range(15, 27)], reason=reason)["metrics"]["L5"]
    assert (round(metric["value"]), metric["is_met"]) == (expected_wait_s, expected_wait_s <= 10)


@pytest.mark.parametrize(
    ("is_steady", "lost_seconds", "expected_figure"),
    [(True, (), (1, True)), (True, range(20, 25), (0.75, False)), (False, range(20, 25), None)],
)
def test_l6_is_the_share_of_steady_runs_frames_without_a_control_plane(
    script, is_steady, lost_seconds, expected_figure
):
    script.run_fields["has_steady_grants"] = is_steady
    script.faults.append(FaultRecord("kill", "store", ["store-0"], 10, None))
    metric = record_devices(script, [lost_seconds], reason=Reason.BUDGET_UNAVAILABLE)["metrics"].get("L6")
    assert (metric and (metric["value"], metric["is_met"])) == expected_figure


@pytest.mark.parametrize(
    ("crashes", "lost_seconds", "expected_statuses"),
    [([], (), ["passed"]), (["edge-0 ended"], (), ["violated"]), ([], [1], ["missed"])],
)
def test_page_header_is_green_only_without_a_crash_or_a_missed_goal(script, crashes, lost_seconds, expected_statuses):
    script.run_fields["extra"] = {"crashes": crashes}
    record_devices(script, [lost_seconds], duration_s=3)
    write_report(script.directory.parent)
    page = (script.directory.parent / "report.html").read_text()
    assert re.findall(r'class="status (\w+)"', page.partition("</h1>")[0]) == expected_statuses
    assert "mAP50 of each model version" not in page
    assert "at 1 frames/s, rounded up" in page


def test_report_explains_the_longest_wait(script):
    script.faults.append(EDGE_KILL)
    report = record_devices(script, [range(15, 27), ()], reason=Reason.EDGE_UNREACHABLE)
    (wait,) = report["longest_waits"]
    assert (wait["device_id"], round(wait["duration_s"])) == ("camera-0", 12)
    assert wait["reasons"] == {"edge_unreachable": 12}
    assert report["long_wait_device_count"] == 1


def test_l5_does_not_count_the_time_for_which_a_device_was_paused(script):
    script.faults.append(FaultRecord("pause", "device", ["camera"], 2, 20, 0))
    with script.record_history():
        device = start_device(script)
        for frame_index, time_s in enumerate((1, 20)):
            script.time_s = time_s
            device.deliver_result(device.capture_frame(frame_index), reason=Reason.EDGE_UNREACHABLE)
    assert build_report(check_history(script.directory))["metrics"]["L5"]["value"] < 1


def test_hosts_merge_into_one_check_of_a_round(script, tmp_path):
    with script.record_history():
        close_round(script, [send_upload(ScriptedDevice(script, f"camera-{index}")) for index in range(200)])
    run_record, other = read_run_record(script.directory), tmp_path / "other"
    shutil.copytree(script.directory, other, ignore=shutil.ignore_patterns("coordinator", "aggregation_helper"))
    write_run_record(script.directory, msgspec.structs.replace(run_record, devices=run_record.devices[:120]))
    write_run_record(other, msgspec.structs.replace(run_record, devices=run_record.devices[120:]))
    assert [item["condition"] for item in check_history(script.directory).violations] == ["M1"]
    summary_path = write_host_summary(other)
    for copy_index in range(2):
        shutil.copy(summary_path, script.directory / f"summary-{copy_index}.msgpack")
    report = build_report(check_history(script.directory))
    assert (report["violations"], report["device_count"], report["host_count"]) == ([], 200, 2)
    assert report["round_noise"][0]["contributor_count"] == 200


@pytest.mark.parametrize(("remaining_s", "is_met"), [(5, True), (15, False)])
def test_version_that_no_device_loads_misses_l2_after_one_interval(script, remaining_s, is_met):
    script.run_fields["round_interval_s"] = 10
    with script.record_history():
        close_round(script, [send_upload(ScriptedDevice(script, "camera"))])
        script.time_s += remaining_s
    checked_run = check_history(script.directory)
    checked_run.final_state.outcomes.append(RoundOutcome(1, "committed", 0, 2, 1, 1, 3))
    assert build_report(checked_run)["metrics"]["L2"]["is_met"] is is_met


@pytest.mark.parametrize(
    ("own_faults", "loaded_at_s", "expected_s", "expected_missing_count"),
    [
        pytest.param([], 4, 3, 0, id="loads in time"),
        pytest.param([], None, 39, 1, id="never loads"),
        pytest.param([DEVICE_PARTITION], 25, 5, 0, id="loads after its own fault"),
        pytest.param([DEVICE_PARTITION], None, 20, 1, id="never loads after its own fault"),
        pytest.param([FaultRecord("kill", "device", ["camera-1"], 2, None, 1)], None, 2, 1, id="stays down"),
    ],
)
def test_l2_counts_every_device_under_faults(script, own_faults, loaded_at_s, expected_s, expected_missing_count):
    script.faults += [EDGE_KILL, *own_faults]
    with script.record_history():
        devices = [start_device(script, f"camera-{index}") for index in range(2)]
        for device, time_s in zip(devices, (3, loaded_at_s), strict=True):
            if time_s is not None:
                script.time_s = time_s
                device.load_version(2)  # committed at 1 s
        script.time_s = 40
    checked_run = check_history(script.directory)
    checked_run.final_state.outcomes.append(RoundOutcome(1, "committed", 0, 2, 1, 1, 2))
    report = build_report(checked_run)
    assert report["metrics"]["L2"]["value"] == pytest.approx(expected_s, abs=0.01)
    assert report["metrics"]["L2"]["is_met"] is (expected_s <= 10)
    assert report["versions"][0]["missing_device_count"] == expected_missing_count


def test_parallel_check_gives_the_same_report(script, monkeypatch):
    with script.record_history():
        for index in range(3):
            start_device(script, f"camera-{index}", defect="late reply" if index else None).process_frames(range(9))
    serial_report = build_report(check_history(script.directory))
    monkeypatch.setattr(host, "_MIN_FRAME_COUNT_PER_WORKER", 2500)
    parallel_report = build_report(check_history(script.directory))
    for report in (serial_report, parallel_report):
        report["violations"].sort(key=str)
    assert parallel_report == serial_report


@pytest.mark.parametrize(("owner_status", "expected_count"), [(Status.OK, 1), (Status.DEADLINE, 0)])
def test_f1_expects_a_hedged_release_only_if_its_owning_edge_served_it(script, owner_status, expected_count):
    with script.record_history():
        device = start_device(script)
        script.time_s, owner = 5, device.channel
        device.connect_edge("edge-1")
        for channel in (owner, device.channel):
            channel.send_message(REQUEST_STRUCT.pack(*RequestHeader(Kind.RELEASE, 1)))
        for channel, status in ((device.channel, Status.OK), (owner, owner_status)):
            channel.receive_message(REPLY_STRUCT.pack(*ReplyHeader(Kind.RELEASE, 1, status, 0, 0, 1, 0)))
        script.time_s = 20
    (script.directory / FILE_NAME).write_bytes(encode_message({"camera": DeviceObservations()}))
    assert build_report(check_history(script.directory))["feed"]["expected_count"] == expected_count


@pytest.mark.parametrize(
    ("fault", "has_commit", "aborted_at_s", "is_met"),
    [
        (EDGE_KILL, True, 20, True),
        (EDGE_KILL, False, 20, False),
        (EDGE_KILL, True, 10, False),
        (EDGE_KILL, True, 50, False),
        (FaultRecord("kill", "feed", ["feed-0"], 15, 20), True, 20, False),
    ],
)
def test_l2_needs_a_commit_and_a_fault_during_each_aborted_round(script, fault, has_commit, aborted_at_s, is_met):
    script.run_fields["round_interval_s"] = 10
    script.faults.append(fault)
    record_devices(script, [()], duration_s=2)
    checked_run = check_history(script.directory)
    checked_run.final_state.outcomes.extend([RoundOutcome(1, "committed", 0, 2, 1, 1, 2)] * has_commit)
    checked_run.final_state.outcomes.append(RoundOutcome(2, "aborted", aborted_at_s, 2, 1, 1, reason="too few"))
    assert build_report(checked_run)["metrics"]["L2"]["is_met"] is is_met


def test_l1_is_missed_by_a_district_that_offloads_half_of_its_frames_throughout(script):
    script.faults.append(FaultRecord("kill", "store", ["store-0"], 8, 10))
    assert not record_devices(script, [(), range(30), (), ()])["metrics"]["L1"]["is_met"]


@pytest.mark.parametrize(("role", "expected_count"), [("feed", 0), ("edge", 1)])
def test_f1_is_missed_by_a_refused_query_outside_feed_faults(script, role, expected_count):
    script.faults.append(FaultRecord("kill", role, [f"{role}-0"], 55, 58))
    record_devices(script, [()], duration_s=60)
    refused_at_s = read_run_record(script.directory).start_monotonic_s + 56
    observations = DeviceObservations([(1, sequence) for sequence in range(61)], refusal_times_s=[refused_at_s])
    (script.directory / FILE_NAME).write_bytes(encode_message({"camera-0": observations}))
    report = build_report(check_history(script.directory))
    assert (report["feed"]["refused_count"], report["metrics"]["F1"]["is_met"]) == (expected_count, not expected_count)


@pytest.mark.parametrize(("lost_until_s", "is_met"), [(10, True), (12, False)])
def test_d5_excuses_only_the_frames_that_a_trace_rules_out(script, lost_until_s, is_met):
    record_devices(script, [range(5, lost_until_s)], duration_s=20)
    run_record = read_run_record(script.directory)
    devices = [msgspec.structs.replace(device, trace_position=0.0) for device in run_record.devices]
    write_run_record(script.directory, msgspec.structs.replace(run_record, devices=devices))
    save_trace(script.directory, Trace(np.array([[5, 0.05], [10, 0.11], [100, 0.05]])))
    report = build_report(check_history(script.directory))
    assert report["metrics"]["D5"]["is_met"] == is_met
    assert report["trace"] == {"allowed_fraction": 0.75, "offloaded_fraction": 1 - (lost_until_s - 5) / 20}
