import signal
import subprocess

import pytest
from PIL import Image

from dpsplit.device.source.calibration import load_calibration
from tests.support.command import COMMAND, run_command
from tests.support.video import write_test_pattern


def test_calibration_is_saved_only_after_confirmation_and_leaves_no_raw_frame(tmp_path):
    arguments = ("calibrate", write_test_pattern(tmp_path / "street.mp4"), "--mask", "0,0,40,20")
    for answer in ("n\n", ""):
        run_command(*arguments, cwd=tmp_path, input=answer, expected_status=1)
        assert not list(tmp_path.glob("calibration*"))
    preview_path = tmp_path / "calibration-preview.png"
    pipes = {"stdin": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([*COMMAND, *map(str, arguments)], cwd=tmp_path, **pipes) as process:
        assert b"?" in iter(lambda: process.stderr.read(1), b"")
        assert Image.open(preview_path).size == (320, 180)
        process.communicate(b"y\n")
    assert not preview_path.exists()
    calibration = load_calibration(tmp_path / "calibration.toml")
    assert (calibration.format_version, calibration.source_width, len(calibration.masks)) == (4, 320, 1)


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGTERM])
def test_signal_at_the_prompt_deletes_the_preview(tmp_path, signal_number):
    command = [*COMMAND, "calibrate", write_test_pattern(tmp_path / "street.mp4")]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert b"?" in iter(lambda: process.stderr.read(1), b"")
        process.send_signal(signal_number)
        assert process.wait() != 0
    assert not list(tmp_path.glob("calibration*"))


def test_replacing_an_unreadable_calibration_is_announced_before_the_prompt(tmp_path):
    (tmp_path / "calibration.toml").write_text("[[masks]\n")
    arguments = ("calibrate", write_test_pattern(tmp_path / "street.mp4"))
    assert "this replaces" in run_command(*arguments, input="n\n", cwd=tmp_path, expected_status=1).stderr


def test_replacing_a_calibration_names_each_removed_mask_before_the_prompt(tmp_path):
    arguments = ("calibrate", write_test_pattern(tmp_path / "street.mp4"), "--mask", "0,0,9,9")
    assert "removes" not in run_command(*arguments, "--mask", "20,0,5,5", "--yes", cwd=tmp_path).stderr
    message = run_command(*arguments, input="n\n", cwd=tmp_path, expected_status=1).stderr
    assert message.count("removes the mask") == 1 and "x=20" in message
    assert len(load_calibration(tmp_path / "calibration.toml").masks) == 2
