"""An audit's rates appear only for the weights and the profile on which they were measured."""

import codecs
import json
import re
from pathlib import Path

import pytest

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.model import COEFFICIENTS_NAME, build_model, load_packaged_model
from dpsplit.monitoring.audit_records import load_packaged_records, match_records, read_audit_file


def build_trained_model():
    model = load_packaged_model()
    weights = dict(model.weights) | {COEFFICIENTS_NAME: model.weights[COEFFICIENTS_NAME] + 0.001}
    return build_model(weights, model.spec, model.metadata)


def build_output(model, **fields):
    def build_row(control_rate):
        return {"subject": "face", "chance_rate": 0.01, "rate": 0.03, "long_rate": 0.5, "control_rate": control_rate}

    return {
        "network_digest": model.select_network("small").digest.hex(),
        "network": "small",
        "profile": "strict",
        "software_version": "0.4.0",
        "stride": 1,
        "duration_s": 10,
        "has_real_faces": False,
        "has_real_footage": True,
        "chance_rates": {"face": 0.01, "plate": 0.028},
        "training_count": 8000,
        "trial_count": 2000,
        "released": {"face_identification_rate": 0.011, "plate_character_rate": 0.031},
        "attackers": {
            "path": {"street": build_row(0.05), "empty": build_row(0.01)},
            "known_secret": {"street": build_row(0.9), "empty": build_row(0.02)},
        },
    } | fields


def count_measurements(*arguments):
    return {(item["network"], item["profile"]): len(item["measurements"]) for item in match_records(*arguments)}


def test_packaged_rates_apply_to_no_other_weights_or_profile():
    assert count_measurements(load_packaged_model(), ["balanced", "strict"], []) == {
        ("large", "balanced"): 1,
        ("small", "balanced"): 1,
        ("large", "strict"): 0,
        ("small", "strict"): 0,
    }
    assert set(count_measurements(build_trained_model(), ["balanced"], []).values()) == {0}


def test_packaged_rates_are_those_of_the_manual():
    text = (Path(__file__).parents[2] / "docs" / "audit.md").read_text()
    rows = [list(map(float, re.findall(r"\d+(?:\.\d+)?", line))) for line in text.splitlines() if line.startswith("|")]
    for record in load_packaged_records():
        percentages_by_row = {}
        for rate in record.rates:
            percentages = [round(100 * value, 1) for value in (rate.rate, rate.long_rate) if value is not None]
            percentages_by_row.setdefault(rate.footage, []).extend(percentages)
        for percentages in percentages_by_row.values():
            assert any(row[start:][: len(percentages)] == percentages for row in rows for start in range(len(row)))


def test_own_audit_is_shown_without_the_scenarios_whose_control_failed(tmp_path):
    model = build_trained_model()
    (tmp_path / "audit.json").write_bytes(codecs.BOM_UTF8 + json.dumps(build_output(model)).encode())
    large, small = match_records(model, ["strict"], [read_audit_file(tmp_path / "audit.json")])
    (measurement,) = small["measurements"]
    assert not large["measurements"] and "Synthetic faces leak less" in measurement["description"]
    assert [(rate["attacker"], rate["footage"], rate["rate"]) for rate in measurement["rates"]] == [
        ("trained", "synthetic", 0.011),
        ("trained", "synthetic", 0.031),
        ("path", "street", 0.03),
        ("known_secret", "street", 0.03),
    ]


@pytest.mark.parametrize(
    ("fields", "expected_error"),
    [
        ({"network_digest": "ab" * 32}, "has the network_digest abab"),
        ({"profile": "accurate"}, "has the profile accurate, but the cameras have strict"),
        ({"network_digest": None}, "audit.json: expected the output of .* `\\$.network_digest`"),
    ],
)
def test_audit_of_another_model_or_profile_is_refused(tmp_path, fields, expected_error):
    model = load_packaged_model()
    (tmp_path / "audit.json").write_text(json.dumps(build_output(model, **fields)))
    with pytest.raises(InvalidInputError, match=expected_error):
        match_records(model, ["strict"], [read_audit_file(tmp_path / "audit.json")])
