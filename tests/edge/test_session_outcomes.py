"""From a device's counters and noised cells to the timeliness in a worker's liveness, on a mock clock."""

import numpy as np
import pytest
from msgspec import structs

from dpsplit.counts.reporting.exchange import FeedCommand, FeedOutput
from dpsplit.edge.sessions import SessionTable
from dpsplit.privacy.emission import EmittedObjects, encode_objects
from dpsplit.privacy.layout import COVERED_STATUS
from dpsplit.privacy.release import create_release
from dpsplit.protocol.codec import decode_message
from dpsplit.protocol.timeliness import OUTCOME_MODULUS, Outcome
from tests.support.feed import COST, FIXED_CAMERA, FPS, SPEC, ScriptedWorker, build_boxes
from tests.support.noise import seed_noise

NO_BOXES = build_boxes([])


class Camera:
    """`liveness` is the latest that the worker has reported, and `late_reasons` are those of all."""

    def __init__(self, monkeypatch, **options):
        self.time_s = 1000.0
        self.worker = ScriptedWorker(get_time_s=lambda: self.time_s, **options)
        self.records = SessionTable().records
        self.records["round_trip_ms"] = 80
        self.stated_counts = np.zeros(len(Outcome), np.int64)
        self.district_counts = np.zeros(len(Outcome))
        self.late_reasons = set()
        monkeypatch.setattr("tests.support.feed.build_payload", lambda *_, **__: self._payload)

    def run_seconds(self, duration_s, counts=(FPS, 0, 0, 0), *, missed_count=0, cost=COST, status=0, is_slow=False):
        """`counts` and `missed_count` are per second."""
        objects = EmittedObjects(status, np.zeros((0, 4)), np.zeros(0, np.intp), is_slow)
        for _ in range(duration_s):
            for index in range(FPS):
                cells = encode_objects(objects, layout=SPEC.layout, sequence=self.worker.sequence + 1)
                cells = None if index < missed_count else cells
                self._payload = create_release(cells, cost=cost, layout=SPEC.layout).payload
                self.worker.add_frame(NO_BOXES, cost=cost)
                self.time_s += 1 / FPS
            self.stated_counts += counts
            self.records["outcome_counts"] = self.stated_counts % OUTCOME_MODULUS
            self.district_counts += self.worker.feed.update_outcomes(self.records, self.time_s)
            for liveness in decode_message(self.worker.feed.run_command(FeedCommand(0)), FeedOutput).liveness:
                self.liveness = liveness
                self.late_reasons.add(liveness.timeliness and liveness.timeliness.late_reason)
        return self.liveness.timeliness


@pytest.fixture(autouse=True)
def _seed_noise(request):
    with seed_noise(request.node.name):
        yield


@pytest.fixture
def camera(monkeypatch):
    return Camera(monkeypatch)


@pytest.mark.parametrize(
    ("counts", "expected_reason"), [((8, 2, 0, 0), "link"), ((0, 2, 8, 0), "edge"), ((5, 1, 1, 3), "board")]
)
def test_lasting_lateness_names_its_main_reason_and_then_ends(camera, counts, expected_reason):
    camera.run_seconds(30)
    assert camera.late_reasons == {None}
    timeliness = camera.run_seconds(30, counts)
    assert timeliness.late_reason == expected_reason and timeliness.round_trip_ms == 80
    assert timeliness.compute_on_time_fraction() == pytest.approx(counts[0] / FPS, abs=0.02)
    timeliness = camera.run_seconds(30)
    assert timeliness.late_reason is None and timeliness.compute_on_time_fraction() > 0.98


@pytest.mark.parametrize("start_s", range(10, 15))
def test_one_stall_lowers_the_share_but_is_not_late(camera, start_s):
    camera.run_seconds(start_s)
    camera.run_seconds(4, (0, FPS, 0, 0))
    assert camera.run_seconds(10).link_count == 4 * FPS
    camera.run_seconds(25)
    assert camera.late_reasons == {None}


@pytest.mark.parametrize("cost", [8_000, 32_000])
@pytest.mark.parametrize(("missed_count", "tolerance"), [(0, 0.002), (5, 0.02)])
def test_missed_slots_are_estimated_from_noised_cells(camera, cost, missed_count, tolerance):
    camera.run_seconds(300, missed_count=missed_count, cost=cost)
    assert camera.district_counts.sum() == pytest.approx(300 * FPS)
    assert camera.district_counts[Outcome.BOARD] / (300 * FPS) == pytest.approx(missed_count / FPS, abs=tolerance)
    assert camera.late_reasons == ({None, "board"} if missed_count else {None})


def test_slot_that_is_both_missed_and_late_counts_once(camera):
    timeliness = camera.run_seconds(30, (0, FPS, 0, 0), missed_count=FPS)
    assert timeliness.compute_local_fractions() == {"link": 1, "edge": 0, "board": 0}


def test_counters_wrap_around_and_an_older_request_adds_nothing(camera):
    camera.run_seconds(240, (0, 290, 0, 0))
    camera.run_seconds(1, (0, -20, 0, 0))
    camera.run_seconds(1, (0, 35, 0, 0))
    assert camera.district_counts.tolist() == [0, 240 * 290 + 15, 0, 0]


def test_one_device_has_a_limited_weight_in_its_district(camera):
    camera.run_seconds(2, (0, 16_000, 0, 0))
    assert camera.district_counts.sum() == pytest.approx(600)


def test_new_session_starts_without_the_outcomes_of_an_earlier_one(camera):
    camera.run_seconds(30, (0, FPS, 0, 0))
    camera.worker.feed.close_sessions([0])
    camera.worker.feed.open_session(0, "other", 1, FIXED_CAMERA)
    camera.worker.feed.start_stream(0, 1)
    camera.stated_counts[:] = 0
    timeliness = camera.run_seconds(7)
    assert (timeliness.link_count, timeliness.late_reason) == (0, None)


def test_recording_has_no_timeliness(monkeypatch):
    camera = Camera(monkeypatch, camera=structs.replace(FIXED_CAMERA, is_recorded=True))
    assert camera.run_seconds(30, (0, FPS, 0, 0)) is None and not camera.district_counts.any()


@pytest.mark.parametrize(("is_network_large", "expected_network"), [(False, "small"), (True, "large")])
def test_network_follows_the_cell_of_a_slow_board(monkeypatch, is_network_large, expected_network):
    camera = Camera(monkeypatch, camera=structs.replace(FIXED_CAMERA, is_network_large=is_network_large))
    camera.run_seconds(15, is_slow=True)
    assert camera.liveness.network == expected_network
    camera.run_seconds(15, is_slow=True, status=COVERED_STATUS)
    assert (camera.liveness.view_state, camera.liveness.network) == ("covered", expected_network)
    camera.run_seconds(15)
    assert camera.liveness.network == "large"


def test_network_is_unknown_at_the_start_and_while_slots_are_missed(camera):
    camera.run_seconds(2)
    assert camera.liveness.network is None
    camera.run_seconds(15)
    assert camera.liveness.network == "large"
    camera.run_seconds(15, missed_count=FPS, is_slow=True)
    assert camera.liveness.network is None
