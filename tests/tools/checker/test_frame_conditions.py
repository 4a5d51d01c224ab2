"""Each defect of the frame path violates its condition, and a correct history violates none."""

import copy
import random
import types

import numpy as np
import pytest

from dpsplit.detector import emission
from dpsplit.device.frames import Reason
from dpsplit.privacy import release
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol import health_messages, messages
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.datagrams import REPLY_STRUCT, Kind, ReplyHeader, Status
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation import recorder
from dpsplit.tools.simulation.checker import check_history
from dpsplit.tools.simulation.history import FaultRecord, MemorySample, StoreSample
from tests.support.scripted_history import (
    LAYOUT,
    OBSERVATION,
    ScriptedProcess,
    add_dummy_signature,
    get_clip,
    start_device,
)


def record_frames(script, *, defect=None, frame_count=8, names=("camera",)):
    with script.record_history():
        for name in names:
            device = start_device(script, name, defect=defect)
            device.process_frames(range(frame_count))
            device.recorder.close()


def test_correct_history_with_retries_a_kill_and_a_new_version_has_no_violation(script):
    with script.record_history():
        device = start_device(script)
        device.process_frames(range(100))
        device.load_version(2)
        device.process_frames(range(100, 110))
        device.recorder.record_skipped_frames(110, 5)
        device.capture_frame(115)
        device.kill()
        device = start_device(script, version=2)
        device.process_frames(range(120, 130))
        device.recorder.close()
    assert check_history(script.directory).violations == []


@pytest.mark.parametrize(
    ("defect", "condition", "fragment"),
    [
        ("appended pixels", "P1", "canary"),
        ("appended pixels", "P2", "did not create"),
        ("telemetry", "P2", "neither a release nor a heartbeat"),
        ("true cells first", "P2", "not a sorted set"),
        ("local status", "P5", "which release 8 lacks"),
        ("size from content", "P5", "payload size of frame 3"),
        ("early send", "P5", "before the fixed offset"),
        ("skip empty scene", "P5", "has no release"),
        ("backoff without refusal", "P5", "has no release"),
        ("cost from content", "P5", "does not follow"),
        ("local scores", "P5", "does not hold"),
        ("cost above cap", "B2", "frame 3"),
        ("fresh noise on retry", "B4", "two payloads"),
        ("false exhaustion", "B6", "reported exhaustion"),
        ("false exhaustion", "B8", "after exhaustion"),
        ("reused sequence", "B8", "identifies two releases"),
        ("understated cost", "B9", "another cost"),
        ("uncounted cost", "B9", "cumulative spend"),
        ("other model", "M9", "another model"),
        ("lost result", "D1", "frame 3 has no result"),
        ("double result", "D1", "not one each"),
        ("late reply", "D2", "after 150 ms"),
        ("reply 155 ms after the capture", "D2", "after 150 ms"),
        ("invented refusal", "D3", "no such refusal"),
        ("invented reply", "D4", "without an edge's reply"),
        ("endless retries", "L4", "more than 3 times"),
    ],
)
def test_defect_in_one_frame_is_a_violation(script, assert_violation, defect, condition, fragment):
    record_frames(script, defect=defect)
    assert_violation(condition, fragment)


@pytest.mark.parametrize(("delay_s", "skipped_count", "is_violation"), [(0, 4, False), (0, 5, True), (6, 1, True)])
def test_backoff_skips_at_most_four_frames_in_five_for_six_seconds(script, delay_s, skipped_count, is_violation):
    with script.record_history():
        device = start_device(script)
        device.process_frames(range(2))
        for sequence in (device.sequence - 1, device.sequence):
            device.channel.receive_message(
                REPLY_STRUCT.pack(*ReplyHeader(Kind.RELEASE, sequence, Status.OVERLOADED, 0, 0, 1, 0))
            )
        script.time_s += delay_s
        for index in range(skipped_count):
            device.deliver_result(device.capture_frame(2 + index), reason=Reason.EDGE_OVERLOADED)
        device.recorder.close()
    assert [violation["condition"] for violation in check_history(script.directory).violations] == ["P5"] * is_violation


def test_spending_the_cap_on_every_frame_exceeds_the_window_bound(script, assert_violation):
    script.run_fields = {"profile": get_profile("balanced", rate_fraction=0.5, burst_frame_count=75)}
    record_frames(script, defect="no token bucket", frame_count=160)
    assert_violation("B2", "frame 149 ")


def test_ignored_release_is_a_violation_unless_a_datagram_was_dropped(script, assert_violation):
    record_frames(script, defect="ignored release", frame_count=40)
    assert_violation("D3", "1 releases on live sessions have no reply")


@pytest.mark.parametrize(
    "fields", [{"udp_drop_count": 1}, {"faults": [FaultRecord("pause", "edge", ["edge-0"], 0, 1)]}]
)
def test_release_lost_to_the_kernel_or_a_fault_is_no_violation(script, fields):
    script.run_fields = fields
    with script.record_history():
        ScriptedProcess(script, Role.EDGE, "edge-0")
        device = start_device(script, defect="ignored release")
        device.process_frames(range(40))
    assert check_history(script.directory).violations == []


def test_frame_without_a_result_is_a_violation_unless_the_device_was_killed(script, assert_violation):
    with script.record_history():
        start_device(script).capture_frame(0)
    assert_violation("D1", "frame 0 has no result")


def test_unreported_skip_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script).process_frames([0, 1, 5])
    assert_violation("D1", "3 frames are neither captured nor skipped")


def test_frame_released_again_after_a_restart_is_a_violation(script, assert_violation):
    with script.record_history():
        start_device(script).process_frames(range(3))
        start_device(script).process_frames(range(2, 5))
    assert_violation("B4", "frame 2 was noised twice")


def test_canary_in_a_servers_traffic_is_a_violation(script, assert_violation):
    with script.record_history():
        edge = ScriptedProcess(script, Role.EDGE, "edge-0")
        edge.record_call(health_messages.GET_HEALTH, messages.Empty(), (get_clip().frames[0] / 255).tobytes())
    assert_violation("P1", "edge edge-0")


def test_undeclared_field_in_a_request_is_a_violation(script, assert_violation):
    with script.record_history():
        device = start_device(script)
        request = encode_message(
            {"minimum_version": 1, "cached_digest": None, "debug": OBSERVATION.candidates[0].tobytes()}
        )
        device.record_call(
            messages.GET_MODEL, request, messages.GetModelResponse(add_dummy_signature(device.version), b"")
        )
    assert_violation("P2", "undeclared content")


def test_unbounded_calls_queue_memory_and_store_are_violations(script, assert_violation):
    script.run_fields = {
        "memory_samples": [MemorySample(1, "device", 2**30)],
        "store_samples": [StoreSample(1, 2**33)],
    }
    with script.record_history():
        device = start_device(script)
        for _ in range(600):
            device.reserve_budget()
        for index in range(200):
            device.capture_frame(index)
    for fragment in ("calls in 10 s", "waited for their results", "device process used", "store used"):
        assert_violation("L4", fragment)


@pytest.fixture
def sample_every_release(monkeypatch):
    monkeypatch.setattr(recorder, "RELEASE_SAMPLE_INTERVAL", 1)


def weaken_level(level, **factors):
    weak_level = copy.copy(level)
    vars(weak_level).update({name: round(getattr(level, name) * factor) for name, factor in factors.items()})
    return weak_level


def weaken_sampler(monkeypatch, **factors):
    original = release.sample_cells
    monkeypatch.setattr(release, "sample_cells", lambda cells, level: original(cells, weaken_level(level, **factors)))


def test_correct_fleet_passes_the_pooled_tests(script, sample_every_release):
    record_frames(script, frame_count=70, names=[f"camera-{index}" for index in range(12)])
    assert check_history(script.directory).violations == []


def test_payloads_without_decoys_are_caught_in_two_releases(script, assert_violation, monkeypatch):
    weaken_sampler(monkeypatch, decoy_threshold=0)
    record_frames(script, frame_count=2)
    assert_violation("P2", "camera: 0 decoys")


@pytest.mark.parametrize(
    ("factors", "fragment"),
    [
        ({"decoy_threshold": 0.9}, "decoys, where"),
        ({"dropout_threshold": 0}, "payloads without their true cells"),
        ({"max_cell_count": 1.2}, "cells from beyond the clip"),
    ],
)
def test_mechanism_with_less_noise_than_its_charge_is_caught_in_the_pooled_samples(
    script, assert_violation, monkeypatch, sample_every_release, factors, fragment
):
    weaken_sampler(monkeypatch, **factors)
    record_frames(script, frame_count=70, names=[f"camera-{index}" for index in range(36)])
    for condition in ("P3", "B9"):
        assert_violation(condition, fragment)


@pytest.mark.parametrize("has_dropout", [True, False])
def test_reserved_cell_of_a_missed_tick_needs_the_dropout(script, monkeypatch, sample_every_release, has_dropout):
    weaken_sampler(monkeypatch, dropout_threshold=int(has_dropout))
    record_frames(script, defect="missed ticks", frame_count=70, names=[f"camera-{index}" for index in range(36)])
    conditions = {violation["condition"] for violation in check_history(script.directory).violations}
    assert conditions == (set() if has_dropout else {"P3", "B9"})


def test_level_whose_epsilon_exceeds_its_cost_is_a_violation(script, assert_violation, monkeypatch):
    monkeypatch.setitem(LAYOUT.levels, 32_000, weaken_level(LAYOUT.levels[32_000], decoy_threshold=0.99))
    record_frames(script)
    assert_violation("B9", "but 32000 was charged")


def test_boxes_without_jitter_are_a_violation(script, assert_violation, monkeypatch, sample_every_release):
    monkeypatch.setattr(emission, "JITTER_DEVIATIONS", np.zeros(4))
    monkeypatch.setitem(vars(OBSERVATION), "emissions", emission.compute_emissions(OBSERVATION.candidates))
    record_frames(script, frame_count=70)
    assert_violation("P2", "cells that the jitter has changed")


def test_decoys_in_half_of_the_grid_are_a_violation(script, assert_violation, monkeypatch):
    original = release.sample_cells
    monkeypatch.setattr(release, "sample_cells", lambda cells, level: np.unique(original(cells, level) // 2))
    record_frames(script)
    assert_violation("P3", "not spread uniformly")


@pytest.mark.parametrize(("names", "frame_count"), [(("camera-0", "camera-1"), 1), (("camera",), 8)])
def test_repeated_key_stream_is_a_violation(script, assert_violation, monkeypatch, names, frame_count):
    monkeypatch.setattr(release, "os", types.SimpleNamespace(urandom=lambda size: random.Random(0).randbytes(size)))
    record_frames(script, frame_count=frame_count, names=names)
    assert_violation("P4", "repeat those of")


def test_constant_payloads_are_a_violation(script, assert_violation, monkeypatch):
    monkeypatch.setattr(release, "sample_cells", lambda *_: np.arange(40))
    record_frames(script, frame_count=70)
    assert_violation("P4", "payloads equal")


@pytest.mark.parametrize("has_session", [True, False])
def test_release_of_a_missed_slot_may_stay_unsent_only_without_a_session(script, has_session):
    with script.record_history():
        device = start_device(script)
        device.process_frames(range(3))
        first_channel_id = device.channel.channel_id
        if has_session:
            device.connect_edge("edge-1")
        for _ in range(2):
            device.network.record_closed_channel(first_channel_id)
        frame = device.capture_frame(3)
        device._create_release(frame, device._choose_cost(frame, None), None)
        device.deliver_result(frame, reason=Reason.DEVICE_OVERLOADED)
    details = check_history(script.directory).summary.violations.get("P5", [])
    assert any("withheld from an open session" in detail for detail in details) == has_session
