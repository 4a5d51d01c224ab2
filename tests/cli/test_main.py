import importlib.metadata

import pytest

from tests.support.command import run_command


def test_version_is_the_installed_one():
    assert run_command("--version").stdout == f"dpsplit {importlib.metadata.version('dpsplit')}\n"


def test_help_has_no_markup_escapes():
    help_text = run_command("detect", "--help").stdout
    assert "[default" in help_text
    assert "\\" not in help_text


@pytest.mark.parametrize(
    "arguments", [("counts", "--csv"), ("privacy-report", "--output"), ("calibrate", "street.mp4", "--output")]
)
def test_a_directory_is_refused_as_an_output_file(arguments, tmp_path):
    assert "is a directory" in run_command(*arguments, ".", expected_status=2, cwd=tmp_path).stderr
