"""Release 0.3.0, with or without its fixes, writes a deployment and backups, which this release opens whole."""

import contextlib
import json
import shutil
import time

import pytest

from dpsplit.scenes.clips import SceneSettings, render_clip
from tests.support.approval import build_trained_model
from tests.support.command import run_command, run_init_command, start_command, wait_for_text
from tests.support.releases import FIXED_THIRD_RELEASE_COMMIT, THIRD_RELEASE_COMMIT, extract_release
from tests.support.video import run_ffmpeg, write_video

LINES = [{"name": f"line {x}", "points": [[x, 1], [x, 0]]} for x in (0.3, 0.5, 0.7)]


def wait_for_value(read_value, predicate):
    deadline_s = time.monotonic() + 180
    while not predicate(value := read_value()):
        assert time.monotonic() < deadline_s, value
    return value


class Fleet:
    def __init__(self, directory, **options):
        self.directory, self.options = directory, options | {"cwd": directory}

    def run_command(self, *arguments):
        return run_command(*arguments, **self.options).stdout

    def read_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))

    @contextlib.contextmanager
    def run_servers(self):
        with start_command("up", self.directory, log_path=self.directory / "up.log", **self.options):
            wait_for_text(self.directory / "up.log", "the page is at", timeout_s=300)
            yield

    def read_crossings(self):
        rows = self.read_json("counts", "--since", "60m", "--interval", "1m")["rows"]
        key_names = ("start", "device_id", "line", "class_name", "direction")
        return {tuple(row[name] for name in key_names): row["count"] for row in rows if row["count"]}

    def read_spend(self):
        return self.read_json("budget", "show", "gate")["devices"][0]["feature_epsilon_spent"]

    def read_state(self):
        """Return what neither an upgrade nor a restore may change."""
        statement, rows = self.read_json("fleet", "show"), self.read_json("budget", "show", "gate", "stolen")["devices"]
        self.run_command("models", "export", 2, "--output", "exported")
        actions = self.read_json("privacy-report")["actions"]
        return {
            "accounts": [
                [row[key] for key in ("device_id", "state", "feature_epsilon", "training_rho")] for row in rows
            ],
            "versions": [row["digest"] for row in self.read_json("models", "list")["versions"] if row["version"] <= 2],
            "model": (self.directory / "exported").read_bytes(),
            "statement": [statement[key] for key in ("revoked_device_count", "is_training_paused")],
            "lines": json.loads(self.run_command("lines", "export"))["cameras"]["gate"]["lines"],
            "actions": [(item["operator"], item["action"]) for item in actions if item["action"] != "restore"],
        }


@pytest.mark.slow
@pytest.mark.parametrize("store_kind", ["sqlite", "etcd"])
@pytest.mark.parametrize("commit", [THIRD_RELEASE_COMMIT, FIXED_THIRD_RELEASE_COMMIT])
def test_deployment_and_backups_of_the_third_release_open_whole(tmp_path, store_kind, commit):
    directory, options = tmp_path / "fleet", extract_release(commit, tmp_path)
    earlier, current = Fleet(directory, **options), Fleet(directory)
    frames = render_clip(SceneSettings(seed=11, frame_count=225)).frames
    clip_path = write_video(tmp_path / "clip.mp4", frames, options=("-pix_fmt", "yuv420p", "-g", 15, "-bf", 0))
    run_ffmpeg("-stream_loop", 19, "-i", clip_path, "-c", "copy", video_path := tmp_path / "street.mp4")
    (tmp_path / "lines.json").write_text(json.dumps({"cameras": {"gate": {"lines": LINES}}}))
    (tmp_path / "model").write_bytes(build_trained_model().select_network("large").content)

    run_init_command(directory, "--store", store_kind, **options)
    with earlier.run_servers():
        earlier.run_command("enroll", "local", "gate", "stolen")
        earlier.run_command("lines", "import", tmp_path / "lines.json")
        arguments = ("serve", "device", video_path, "--name", "gate")
        with start_command(*arguments, log_path=tmp_path / "device.log", **earlier.options):
            wait_for_value(earlier.read_crossings, bool)
        saved_crossings = earlier.read_crossings()
        earlier.run_command("backup", "store.backup")
        earlier.run_command("feed", "backup", "feed.backup")
        earlier.run_command("models", "import", tmp_path / "model")  # from here on, only the change log has it
        earlier.run_command("revoke", "stolen")
        earlier.run_command("rounds", "pause")
        expected_state, spend, last_crossings = earlier.read_state(), earlier.read_spend(), earlier.read_crossings()
    assert spend > 0 and expected_state["statement"] == [1, True]

    with current.run_servers():
        assert (current.read_state(), current.read_spend()) == (expected_state, spend)
        all_crossings = current.read_crossings()
        assert all_crossings == last_crossings
        # The upgraded camera keeps its directory and its account, and counts with the earlier release's model.
        run_ffmpeg("-stream_loop", 5, "-i", clip_path, "-vf", "hflip", "-bf", 0, other_path := tmp_path / "other.mp4")
        with start_command(
            "serve", "device", other_path, "--name", "gate", log_path=tmp_path / "new.log", cwd=directory
        ):
            wait_for_value(current.read_crossings, lambda counts: sum(counts.values()) > sum(last_crossings.values()))
        assert current.read_spend() > spend
        all_crossings = current.read_crossings()

    for restores_store in False, True:
        for name in ("feed", "edge", "store")[: 2 + restores_store]:
            shutil.rmtree(directory / "data" / name)
        current.run_command(*(("restore", "store.backup") if restores_store else ("feed", "restore", "feed.backup")))
        with current.run_servers():
            assert current.read_state() == expected_state and current.read_spend() >= spend
            crossings = current.read_crossings()
        # The camera's last crossings can have arrived while the backups were written.
        for key in crossings.keys() | saved_crossings.keys():
            assert saved_crossings.get(key, 0) <= crossings[key] <= all_crossings[key]
