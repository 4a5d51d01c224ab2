import os
import stat

import pytest

from dpsplit.data.frames import Letterbox
from dpsplit.device.result_files import open_annotated_video, open_result_lines


@pytest.mark.parametrize("append", [False, True])
def test_existing_world_readable_outputs_become_private(tmp_path, append):
    lines_path, video_path = paths = tmp_path / "results.jsonl", tmp_path / "boxes.mp4"
    for path in paths:
        path.write_text("earlier results")
        path.chmod(0o644)
    with open_result_lines(lines_path, append=append), open_annotated_video(video_path, Letterbox(160, 90), 15):
        assert [stat.S_IMODE(path.stat().st_mode) for path in paths] == [0o600, 0o600]
    assert lines_path.read_text() == ("earlier results" if append else "")


def test_named_pipe_keeps_its_mode(tmp_path):
    path = tmp_path / "results"
    os.mkfifo(path)
    path.chmod(0o660)
    with os.fdopen(os.open(path, os.O_RDONLY | os.O_NONBLOCK)), open_result_lines(path, append=True):
        assert stat.S_IMODE(path.stat().st_mode) == 0o660
