import json
import time

import pytest
import typer.main

from dpsplit.cli import serve
from dpsplit.cli.serve_cameras import load_cameras
from dpsplit.common.errors import InvalidInputError
from dpsplit.configuration.cameras import CameraFile, CameraSettings
from dpsplit.configuration.settings import load_settings
from tests.support.command import read_results, run_command, run_init_command, start_command, wait_for_text
from tests.support.video import RTSP_PASSWORD, RtspServer, write_test_pattern

URL = f"rtsp://viewer:{RTSP_PASSWORD}@camera.invalid/street"


def write_cameras(directory, *tables):
    lines = [
        line
        for table in tables
        for line in ["[[cameras]]", *(f"{key} = {json.dumps(value)}" for key, value in table.items())]
    ]
    (directory / "cameras.toml").write_text("\ufeff" + "\r\n".join(lines))
    return directory / "cameras.toml"


@pytest.fixture(scope="module")
def fleet_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cameras") / "fleet"
    run_init_command(directory, "--detection-only", "--key-directory", directory.with_name("key"))
    for name in ("front", "rear"):
        (directory / "credentials/device" / name).mkdir(parents=True)
    return directory


def test_every_option_of_serve_device_is_a_key(pytestconfig):
    command = typer.main.get_command(serve.app).commands["device"]
    options = {
        each.opts[0][2:].replace("-", "_") for each in command.params if each.opts[0][:2] == "--" and not each.hidden
    }
    assert options | {"source"} == set(CameraSettings.model_fields)
    assert len(load_settings(pytestconfig.rootpath / "deploy/cameras.toml", CameraFile).cameras) == 2


def test_paths_count_from_the_file_and_keys_may_have_hyphens(tmp_path, fleet_directory):
    (tmp_path / "street.mp4").touch()
    path = write_cameras(
        tmp_path,
        {"name": "front", "source": "street.mp4", "feed-output": "feed.jsonl", "min_score": 1},
        {"name": "rear", "source": "/dev/video99", "config": str(fleet_directory)},
    )
    front, rear = load_cameras(path, fleet_directory, None)
    assert (front.settings.source, front.settings.feed_output) == (
        str(tmp_path / "street.mp4"),
        tmp_path / "feed.jsonl",
    )
    assert rear.settings.source == "/dev/video99"


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"sorce": URL}, "cameras.1.sorce = '...': unknown key"),
        ({"source": [URL]}, r"cameras.1.source = \['...'\]"),
        ({"source": URL.replace("://", ":/")}, "cameras.1.source: .* no such video file"),
        ({"source": URL.replace("rtsp", "http")}, "cameras.1.source: .* got http://"),
        ({"name": "front"}, "cameras.1.name = 'front': each camera needs its own"),
        ({"name": "../device/front"}, "cameras.1.name = .* holds no credentials"),
        ({"fps": 30}, "cameras.1.fps = 30: it exceeds fleet.fps"),
        ({"fps": True}, "cameras.1.fps = True"),
        ({"min_score": 2}, "cameras.1.min_score = 2"),
        ({"edge": "west"}, "cameras.1.edge = 'west': expected one of"),
        ({"calibration": "absent.toml"}, "cameras.1.calibration: .*absent.toml"),
        ({"config": "absent"}, "cameras.1.config: .*absent"),
        ({"label_directory": "absent"}, "cameras.1.label_directory: .* is not a directory"),
        ({"feed_output": "front.jsonl"}, "cameras.1.feed_output: .* would overwrite"),
        ({"output": "cameras.toml"}, "cameras.1.output: .* would overwrite"),
    ],
)
def test_mistake_is_named_without_the_password(tmp_path, fleet_directory, changes, message):
    front = {"name": "front", "source": URL, "output": "front.jsonl"}
    path = write_cameras(tmp_path, front, {"name": "rear", "source": URL} | changes)
    with pytest.raises(InvalidInputError, match=f"cameras.toml: {message}") as error:
        load_cameras(path, fleet_directory, None)
    assert RTSP_PASSWORD not in str(error.value)


def test_file_without_cameras_exits_with_status_2(tmp_path):
    assert (
        "cameras: Field required" in run_command("serve", "cameras", write_cameras(tmp_path), expected_status=2).stderr
    )


@pytest.mark.slow
def test_failing_cameras_do_not_stop_the_others(tmp_path):
    def wait_for_offloading(name):
        path = tmp_path / f"{name}.jsonl"
        wait_for_text(path, '"offloaded"', count=10 + (path.read_text().count('"offloaded"') if path.exists() else 0))

    directory = tmp_path / "fleet"
    log_path = tmp_path / "cameras.log"
    run_init_command(directory, "--detection-only", "--key-directory", tmp_path / "key")
    with (
        start_command("up", directory, log_path=tmp_path / "up.log"),
        RtspServer(write_test_pattern(tmp_path / "steady.mp4", duration_s=300)) as steady,
        RtspServer(write_test_pattern(tmp_path / "first.mp4", size="160x90", duration_s=300)) as resized,
    ):
        sources = {
            "steady": steady.url,
            "resized": resized.url,
            "refused": steady.url.replace("viewer", "unknown"),
            "unplugged": "/dev/video99",
            "keyless": steady.url,
        }
        wait_for_text(tmp_path / "up.log", "://")
        run_command("enroll", "local", *sources, cwd=directory)
        (directory / "credentials/device/keyless/certificate.pem").write_text("damaged")
        tables = ({"name": name, "source": source, "output": f"{name}.jsonl"} for name, source in sources.items())
        with start_command("serve", "cameras", write_cameras(tmp_path, *tables), log_path=log_path, cwd=directory):
            wait_for_offloading("resized")
            resized.stop()
            resized.video_path = write_test_pattern(tmp_path / "second.mp4", size="192x108", duration_s=300)
            resized.start()
            wait_for_text(log_path, "has changed its frame size")
            time.sleep(1)  # its last results are written
            wait_for_offloading("resized")
            wait_for_offloading("steady")
    log = log_path.read_text()
    assert "check the password" in log and "unplugged: /dev/video99" in log and "keyless: " in log
    assert RTSP_PASSWORD not in log
    frame_indexes = [result["frame_index"] for result in read_results(tmp_path / "steady.jsonl")]
    assert frame_indexes == list(range(frame_indexes[0], frame_indexes[-1] + 1))
