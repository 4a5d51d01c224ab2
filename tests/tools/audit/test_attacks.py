import dataclasses
import json

import numpy as np
import pytest
from PIL import Image
from scipy.stats import norm

from dpsplit.cli.audit import audit_model
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.detector.emission import Observation, compute_emissions, draw_emitted_indexes, select_cells
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.view import expand_frame
from dpsplit.monitoring.audit_records import match_records, read_audit_file
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.layout import get_layout
from dpsplit.privacy.profiles import get_profile
from dpsplit.tools.audit import informed_attack
from dpsplit.tools.audit.appearances import SCENARIOS, compute_max_costs, render_appearance
from dpsplit.tools.audit.evidence import collect_evidence, compute_sent_probabilities, compute_separation
from dpsplit.tools.audit.footage import collect_appearances, extract_appearances
from dpsplit.tools.audit.galleries import render_faces, render_plates
from dpsplit.tools.audit.likelihood import Sources, compute_cell_probabilities
from dpsplit.tools.audit.trained_audit import compute_ssim
from tests.support.command import run_command
from tests.support.open_bugs import OpenBugError, expect_open_bug
from tests.support.video import write_video

LAYOUT = get_layout((-0.7, -0.5, 0.2))


def build_candidates(changes, frame_count=150):
    """Return one walking person for each entry, whose row is changed by a constant."""
    rows = np.array([[20 + index, 60, 40 + index, 105, 0.9, 0] for index in range(frame_count)], np.float32)
    return [list((rows + np.array(change, np.float32))[:, None]) for change in changes]


def attack_candidates(candidates, *, repeat_count=1):
    costs = [32_000] * len(candidates[0])
    evidence = collect_evidence({"camera": candidates}, layout=LAYOUT, costs=costs, trial_count=400)
    prediction = informed_attack.predict_features("known_secret", evidence, None)
    return informed_attack.compute_success_rate([informed_attack.compute_scores(evidence, prediction, repeat_count)])


@pytest.mark.parametrize("options", [{}, {"rate_fraction": 0.5, "burst_frame_count": 10}])
def test_appearance_spends_the_bound_of_the_token_bucket(options):
    limits = compute_limits(get_profile("balanced", **options), fps=15)
    assert 0 <= limits.compute_max_spend(149 / 15) - sum(compute_max_costs(limits, 150)) <= limits.cap + 150


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_entries_differ_in_every_frame_and_only_inside_the_region(scenario):
    appearance = render_appearance(0, scenario, 0, 150)
    gallery = render_plates() if scenario == "parked" else render_faces(2)
    for frame, region in list(zip(appearance.frames[-150:], appearance.released_regions, strict=True))[::10]:
        first, second = (gallery.paste_entry(expand_frame(frame), index, region) for index in range(2))
        rows, columns = (first != second).any(2).nonzero()
        assert region[0] <= columns.min() <= columns.max() < region[2]
        assert region[1] <= rows.min() <= rows.max() < region[3]


def test_attackers_model_of_the_emission_matches_the_devices_draws():
    rows = [(100 + 4 * index, 60, 120 + 4 * index, 105, score, 0) for index, score in enumerate((0.5, 0.4, 0.3, 0.45))]
    emissions = compute_emissions(np.array(rows, np.float32))
    frequencies = np.bincount(np.concatenate([draw_emitted_indexes(emissions) for _ in range(5000)])) / 5000
    assert compute_sent_probabilities(emissions, 5) == pytest.approx(frequencies, abs=0.03)


@pytest.mark.parametrize("change", [(0.4, 0, 0.4, 0, 0, 0), (0, 1.2, 0, 0, 0, 0), (0, 0, 0, 0, -0.33, 0)])
def test_attack_reaches_the_rate_that_the_separation_predicts(change):
    candidates = build_candidates([np.zeros(6), change])
    separation = compute_separation(candidates, LAYOUT, LAYOUT.get_level(32_000))
    assert attack_candidates(candidates) == pytest.approx(norm.cdf(separation**0.5), abs=0.09)


@pytest.mark.parametrize("box", [(100, 60, 120, 105), (0, 0, 5, 7), (20, 5, 250, 190)])
def test_attackers_cell_probabilities_match_the_devices_draws(box):
    observation = Observation(np.float32([(*box, 0.9, 1)]))
    emissions, grid = observation.emissions, LAYOUT.grid
    cells = [select_cells(observation, layout=LAYOUT, sequence=3)[0] for _ in range(4000)]
    sources = Sources(np.zeros(1, np.intp), emissions.states, emissions.class_indexes, emissions.probabilities)
    frequencies = np.bincount(cells, minlength=grid.cell_count) / len(cells)
    assert np.abs(compute_cell_probabilities(sources, 1, grid, 3)[0] - frequencies).max() < 0.04


def build_crowd():
    """Return nine small people who stand close together."""
    return np.array([(100 + 7 * index, 20, 110 + 7 * index, 45, 0.9, 0) for index in range(9)], np.float32)


def test_attackers_model_of_the_clip_favours_near_objects_as_the_device_does():
    emissions = compute_emissions(np.concatenate([build_crowd(), np.float32([(10, 40, 70, 180, 0.9, 0)])]))
    frequencies = np.bincount(np.concatenate([draw_emitted_indexes(emissions)[:4] for _ in range(5000)])) / 5000
    assert compute_sent_probabilities(emissions, 4) == pytest.approx(frequencies, abs=0.06)


def test_attack_in_a_crowd_is_not_misled_by_the_cells_of_neighbours():
    crowds = [build_crowd() + np.outer(np.eye(9)[0], (shift, 0, shift, 0, 0, 0)) for shift in (0, 0.4)]
    assert attack_candidates([[crowd.astype(np.float32)] * 150 for crowd in crowds]) > 0.66


def test_equal_entries_stay_at_chance_and_a_small_shift_shows_in_a_long_stay():
    assert attack_candidates(build_candidates(np.zeros((4, 6)), 30), repeat_count=1000) == pytest.approx(0.25, abs=0.07)
    shifts = np.outer(range(4), (0.1, 0, 0.1, 0, 0, 0))
    assert attack_candidates(build_candidates(shifts, 30), repeat_count=5000) > 0.95


def test_ssim_is_one_for_equal_images_and_near_zero_for_independent_noise():
    first, second = np.random.default_rng(0).integers(256, size=(2, 50, 13, 13, 3), dtype=np.uint8)
    assert compute_ssim(first, first) == pytest.approx(1)
    assert compute_ssim(first, second).mean() == pytest.approx(0, abs=0.03)


def test_heads_in_a_video_are_found_where_they_were_drawn(tmp_path):
    appearance = render_appearance(0, "walking", 3, 150)  # a pedestrian; a cyclist's head is off the centre
    write_video(tmp_path / "street.mkv", np.array(appearance.frames[-150:]))
    found = extract_appearances(tmp_path / "street.mkv", appearance_count=1, duration_s=10)[0]
    centers = (appearance.released_regions[:, :2] + appearance.released_regions[:, 2:]) / 2
    is_covered = ((found.released_regions[:, :2] <= centers) & (centers <= found.released_regions[:, 2:])).all(1)
    assert (found.subject, is_covered.mean() > 0.5) == ("face", True)
    assert np.median(np.abs(found.released_regions - appearance.released_regions).max(1)) <= 12
    write_video(tmp_path / "empty.mkv", np.full((20, 192, 256, 3), 100, np.uint8))
    with pytest.raises(InvalidInputError, match="no person or parked vehicle"):
        extract_appearances(tmp_path / "empty.mkv", appearance_count=1, duration_s=10)


@pytest.mark.timeout(1200)
def test_command_runs_every_attacker_and_its_controls_leak(tmp_path):
    for index, image in enumerate(render_faces(4).images):
        image.save(tmp_path / f"head-{index}.PNG")
    options = ("--faces", tmp_path, "--duration", 0.6, "--appearance-count", 1, "--picture", tmp_path / "audit.png")
    report = json.loads(run_command("audit", "--json", "--training-count", 480, "--trial-count", 96, *options).stdout)
    assert (
        report["noise_free"]["face_identification_rate"] > 0.7 > 0.5 > report["no_access"]["face_identification_rate"]
    )
    assert report["noise_free"]["reconstruction_ssim"] > report["released"]["reconstruction_ssim"]
    (tmp_path / "audit.json").write_text(json.dumps(report))
    large, _ = match_records(load_packaged_model(), ["balanced"], [read_audit_file(tmp_path / "audit.json")])
    first_rate = large["measurements"][0]["rates"][0]
    assert (first_rate["chance_rate"], first_rate["rate"]) == (1 / 4, report["released"]["face_identification_rate"])
    door = report["attackers"].pop("door")["all doors"]
    assert (door["chance_rate"], door["trial_count"]) == (1 / 4, 64)
    assert door["control_rate"] > 0.5
    assert list(report["attackers"]) == list(informed_attack.ATTACKERS)
    for rows in report["attackers"].values():
        assert {name: row["chance_rate"] for name, row in rows.items()} == dict(
            zip((*SCENARIOS, "all faces"), (1 / 4, 1 / 4, 1 / 4, 1 / 36, 1 / 4), strict=True)
        )
        assert np.mean([row["control_rate"] for row in rows.values()]) > 0.5
        assert rows["parked"]["control_rate"] > 4 * rows["parked"]["chance_rate"]
    assert Image.open(tmp_path / "audit.png").width > 0


@pytest.mark.parametrize("attacker", ["known_secret", "door", "timing"])
def test_audit_whose_control_does_not_leak_fails(monkeypatch, attacker):
    rows = {"known_secret": {}, "door": {}, attacker: {"walking": {"chance_rate": 0.01, "control_rate": 0.02}}}
    for name, result in {
        "footage.collect_appearances": [],
        "informed_audit.audit_appearances": {"known_secret": rows["known_secret"]},
        "door_footage.collect_doors": [],
        "door_audit.audit_doors": rows["door"],
        "trained_audit.run_trained_attacks": {},
        "timing.run_timing_audit": {"control_bits_per_s": 0},
    }.items():
        monkeypatch.setattr(f"dpsplit.tools.audit.{name}", lambda *_, result=result, **__: result)
    with pytest.raises(DpsplitError, match=r"shows? nothing"):
        audit_model(timing=attacker == "timing", as_json=True)


def list_covered_fractions(tmp_path, indexes):
    """Return the share of the frames in which the pasted head covers the face's centre, for each synthetic subject."""
    covered_fractions = []
    for index in indexes:
        appearance = render_appearance(0, "walking", index, 150)
        write_video(path := tmp_path / f"street-{index}.mkv", np.array(appearance.frames[-150:]))
        regions = extract_appearances(path, appearance_count=1, duration_s=10)[0].released_regions
        centers = (appearance.released_regions[:, :2] + appearance.released_regions[:, 2:]) / 2
        covered_fractions.append(((regions[:, :2] <= centers) & (centers <= regions[:, 2:])).all(1).mean())
    return covered_fractions


def test_pasted_heads_cover_the_faces_of_cyclists(tmp_path):
    assert min(list_covered_fractions(tmp_path, (2, 4, 5))) > 0.5


@pytest.mark.xfail(reason="bug 605: a head before a moving background is pasted beside the face", raises=OpenBugError)
def test_pasted_heads_cover_the_faces_before_a_moving_car(tmp_path):
    covered_fractions = list_covered_fractions(tmp_path, (0, 1))
    with expect_open_bug():
        assert min(covered_fractions) > 0.5


def test_videos_with_one_file_name_are_separate_scenarios(tmp_path, monkeypatch):
    appearance = dataclasses.replace(render_appearance(0, SCENARIOS[0], 0, 1), scenario="street face")
    monkeypatch.setattr("dpsplit.tools.audit.footage.extract_appearances", lambda *_, **__: [appearance] * 2)
    paths = [tmp_path / "north/street.mkv", tmp_path / "south/street.mkv"]
    for selected_paths, expected_names in (paths[:1], ["street"]), (paths, paths):
        appearances = collect_appearances(selected_paths, seed=0, appearance_count=2)
        assert [item.scenario for item in appearances] == [f"{name} face" for name in expected_names for _ in range(2)]
