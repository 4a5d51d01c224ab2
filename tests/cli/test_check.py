import json

import pytest

from tests.support.command import run_command
from tests.support.scripted_history import Script, start_device


@pytest.mark.parametrize(("defect", "status", "conditions"), [(None, 0, []), ("late reply", 1, ["D2"])])
def test_check_command_exits_with_1_on_a_violation(tmp_path, defect, status, conditions):
    with Script(tmp_path / "history").record_history() as script:
        start_device(script, defect=defect).process_frames(range(5))
    process = run_command("check", tmp_path, "--json", expected_status=status)
    assert [item["condition"] for item in json.loads(process.stdout)["violations"]] == conditions


def test_check_command_refuses_a_directory_without_a_history(tmp_path):
    assert "run.json" in run_command("check", tmp_path, expected_status=2).stderr
