import contextlib
import fcntl
import json
import math
import os
import resource
import select
import stat
import subprocess
import time
import types

import av
import numpy as np
import pytest
from av.video.reformatter import Colorspace
from PIL import Image

from dpsplit.common.child_process import compute_in_child
from dpsplit.common.errors import DpsplitError
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.replies import Reply
from dpsplit.device.camera.annotated_video import compute_class_color, draw_result, open_video_writer
from dpsplit.device.camera.result_files import LineFile
from dpsplit.device.camera.results import Box, FrameResult, ResultFormat
from dpsplit.device.camera.timed_write import write_before
from dpsplit.device.frames import DetectionResult
from tests.support.command import COMMAND
from tests.support.replies import encode_reply
from tests.support.video import write_test_pattern


@pytest.mark.parametrize("is_service", [False, True])
def test_existing_output_becomes_private_and_a_service_continues_on_a_new_line(tmp_path, is_service):
    path = tmp_path / "results.jsonl"
    path.write_text("earlier results")
    path.chmod(0o644)
    with contextlib.closing(LineFile(path, is_service=is_service)) as file:
        file.write_line({})
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert path.read_text() == ("earlier results\n{}\n" if is_service else "{}\n")


def test_named_pipe_keeps_its_mode(tmp_path):
    path = tmp_path / "results"
    os.mkfifo(path)
    path.chmod(0o660)
    with os.fdopen(os.open(path, os.O_RDONLY | os.O_NONBLOCK)), contextlib.closing(LineFile(path, is_service=True)):
        assert stat.S_IMODE(path.stat().st_mode) == 0o660


@pytest.mark.parametrize(
    ("latencies_s", "write_latency_s", "expected_source"),
    [([0.148], -60, "offloaded"), ([0.149], -60, "local"), ([0.1, 0.149], 0.149, "local")],
    ids=["on time", "late before its encoding", "late after its encoding"],
)
def test_label_of_a_live_result_is_decided_at_its_write(
    tmp_path, monkeypatch, latencies_s, write_latency_s, expected_source
):
    captured_at_s = time.monotonic() - write_latency_s  # the write reads the real clock
    clock = types.SimpleNamespace(monotonic=(captured_at_s + each_s for each_s in latencies_s).__next__)
    monkeypatch.setattr("dpsplit.device.camera.results.time", clock)
    fields = {"device_id": "camera", "frame_index": 0, "timestamp": 0, "model_version": 1, "latency_ms": 90}
    result = FrameResult(**fields, source="offloaded", reason=None, boxes=(Box("cyclist", 1, 0, 0, 1, 1, 7),))
    with contextlib.closing(LineFile(path := tmp_path / "results.jsonl", is_service=False)) as file:
        assert file.write_live_result(result, captured_at_s).source == expected_source
    line = json.loads(path.read_text())
    assert line["source"] == expected_source
    assert ("track_id" in line["boxes"][0]) == (line["reason"] is None) == (expected_source == "offloaded")


def test_timed_write_reports_an_expiry_a_full_pipe_and_an_error():
    reader, writer = os.pipe2(os.O_NONBLOCK)
    size_bytes = fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)
    with os.fdopen(reader), os.fdopen(writer, "w"):
        assert write_before(writer, b"late", time.monotonic()) is None
        assert write_before(writer, bytes(size_bytes + 1), math.inf) == size_bytes
        assert write_before(writer, b"full", math.inf) == 0
        with pytest.raises(OSError, match="Bad file descriptor"):
            write_before(reader, b"text", math.inf)


def write_lines_around_a_new_reader(path):
    with contextlib.closing(LineFile(path, is_service=True)) as file:
        file.write_line({"index": 0})
        reader = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        file.write_line({"index": 1})
    return os.read(reader, 100)


async def test_service_does_not_wait_for_the_reader_of_a_named_pipe(tmp_path):
    os.mkfifo(path := tmp_path / "results")
    assert json.loads(await compute_in_child(write_lines_around_a_new_reader, path, timeout_s=60)) == {"index": 1}


def write_lines_past_a_size_limit(path):
    with contextlib.closing(LineFile(path, is_service=True)) as file:
        for index, size_limit in enumerate([30, 30, 30, 30, resource.RLIM_INFINITY]):
            resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, resource.RLIM_INFINITY))
            file.write_line({"index": index})


async def test_service_leaves_no_partial_line_on_a_full_disk_and_resumes(tmp_path):
    await compute_in_child(write_lines_past_a_size_limit, path := tmp_path / "results.jsonl", timeout_s=120)
    assert [json.loads(line)["index"] for line in path.read_text().splitlines()] == [0, 1, 4]


def test_output_that_cannot_be_opened_ends_a_job_and_not_a_service(tmp_path, caplog):
    path = tmp_path / "absent" / "results.jsonl"
    with pytest.raises(DpsplitError, match=r"results\.jsonl: No such file"):
        LineFile(path, is_service=False)
    LineFile(path, is_service=True).write_line({})
    assert caplog.text.count("results.jsonl: No such file") == 1


def test_annotated_video_starts_at_zero_and_states_its_color_matrix(tmp_path):
    with open_video_writer(tmp_path / "boxes.mp4", Letterbox(160, 90), 15) as write_image:
        write_image(Image.new("RGB", (160, 90), (200, 40, 30)), 7)
    with av.open(tmp_path / "boxes.mp4") as container:
        frame = next(container.decode(video=0))
    assert (frame.time, frame.colorspace) == (0, Colorspace.ITU709)
    np.testing.assert_allclose(frame.to_ndarray(format="rgb24")[-1, -1], (200, 40, 30), atol=4)


def test_device_boxes_are_solid_and_feed_boxes_dashed_in_the_color_of_their_class():
    feed_boxes = np.array([[150, 60, 200, 160, 0.9, 1], [10, 170, 20, 180, 0.9, 99]], np.float32)
    reply = encode_reply(Reply(feed_boxes, np.arange(2), 2))
    boxes = np.array([[50, 60, 100, 160, 0.9, 0, 7]], np.float32)
    result = DetectionResult(0, 0, "offloaded", None, 1, b"", 1, boxes, 1, reply, 1, ("pedestrian", "cyclist"))
    image = draw_result(result, np.zeros((192, 256, 3), np.uint8), ResultFormat("camera", Letterbox(256, 192), 0.25))
    colors = [{color for _, color in image.crop((x - 2, 80, x + 3, 140)).getcolors()} for x in (50, 150)]
    assert colors == [{(0, 0, 0), compute_class_color(0)}, {(0, 0, 0), (255, 255, 255), compute_class_color(1)}]
    assert len({compute_class_color(index) for index in range(128)}) == 128


def test_reader_that_stalls_does_not_block_a_stop(tmp_path):
    os.mkfifo(pipe_path := tmp_path / "results")
    with os.fdopen(os.open(pipe_path, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        fcntl.fcntl(reader, fcntl.F_SETPIPE_SZ, 4096)
        path = write_test_pattern(tmp_path / "street.mp4", duration_s=120)
        process = subprocess.Popen([*COMMAND, "detect", path, "--output", pipe_path])
        try:
            assert select.select([reader], [], [], 60)[0]
            with os.fdopen(os.open(pipe_path, os.O_WRONLY | os.O_NONBLOCK), "wb", 0) as writer:
                while writer.write(b" "):
                    pass
            process.terminate()
            assert process.wait(30) == 1
        finally:
            process.kill()
            process.wait()
