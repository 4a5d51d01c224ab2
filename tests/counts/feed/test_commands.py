import csv
import dataclasses
import datetime
import itertools
import json
import re
import shutil
import sqlite3
import subprocess
import time
import tomllib
import zoneinfo
from pathlib import Path

import msgspec
import pytest
import tomli_w
import yaml

from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.common.errors import InvalidInputError, UnavailableError
from dpsplit.counts.queries.cameras import apply_layouts, read_layout_file
from dpsplit.counts.queries.counts import CSV_HEADER, build_boundaries, format_csv_rows, generate_rows
from dpsplit.counts.tracking.scene_states import SCENE_STATES
from dpsplit.protocol.camera_layout import CameraLayout, Line
from dpsplit.protocol.control_room_messages import CountSeries, CountsResponse
from dpsplit.protocol.feed_messages import READ_FRAMES, ReadFramesRequest
from dpsplit.protocol.identity import Role
from tests.support.command import replace_ports, run_command, start_command, wait_for_text
from tests.support.control_room import poll_until
from tests.support.deployment import wait_until
from tests.support.feed import WALK

RULES_PATH = Path(__file__).parents[3] / "deploy" / "prometheus-rules.yml"
LINE = {"name": "=gate", "points": [[0.5, 1], [0.5, 0]]}
NO_BUDGET = BudgetPlan(feature_budget=0, training_budget=0, planned_frame_count=1)


async def test_lines_change_while_the_fleet_runs_and_counts_are_exported(room, tmp_path):
    layouts = {"camera": {"lines": [LINE], "zones": []}}
    (tmp_path / "unknown.json").write_text(json.dumps({"cameras": layouts | {"absent": {}}}))
    (tmp_path / "lines.json").write_text(json.dumps({"cameras": layouts}, indent=1), "utf-8-sig", newline="\r\n")
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        assert "absent is not enrolled" in await room.run_command("lines", "import", "unknown.json", expected_status=2)
        assert (await room.run_command("lines", "import", "lines.json", "--json"))["changed"] == ["camera"]
        await wait_until(lambda: worker.layouts[-1].lines[0].name == "=gate")
        worker.add_frames(2 * WALK)
        await poll_until(room.count_crossings, lambda count: count == 3)
    assert (await room.run_command("lines", "export", "--json"))["cameras"] == layouts
    rows = (await room.run_command("counts", "--since", "5h", "--interval", "1H", "--csv", "counts.csv", "--json"))[
        "rows"
    ]
    assert [(row["line"], row["class_name"], row["direction"], row["count"]) for row in rows if row["count"]] == [
        ("=gate", "pedestrian", "forward", 2),
        ("gate", "pedestrian", "forward", 1),
    ]
    assert {(row["count"], row["mean_occupancy"], row["missing_s"]) for row in rows[: len(rows) // 2]} == {
        (None, None, 3600)
    }
    table = list(csv.DictReader((tmp_path / "counts.csv").read_text("utf-8-sig").splitlines()))
    assert len(table) == len(rows) and (table[0]["line"], table[0]["count"]) == ("'=gate", "")
    await room.enroll_devices("other")
    assert (await room.run_command("counts", "--device", "camera", "--device", "other", "--json"))["rows"]
    assert "'gat'" in await room.run_command("counts", "--line", "gat", expected_status=2)
    assert "not enrolled" in await room.run_command("counts", "--device", "absent", expected_status=2)


async def test_both_spellings_of_an_accent_are_one_line(room, tmp_path):
    async def import_lines(*names, **options):
        lines = [LINE | {"name": name} for name in names]
        (tmp_path / "lines.json").write_text(json.dumps({"cameras": {"camera": {"lines": lines}}}))
        return await room.run_command("lines", "import", "lines.json", **options)

    composed, decomposed = "entr\u00e9e", "entre\u0301e"
    stored_layout = CameraLayout((msgspec.convert(LINE | {"name": decomposed}, Line),))
    await apply_layouts(room.operator, {"camera": stored_layout})  # as an earlier version could store it
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await poll_until(room.count_crossings, lambda count: count == 1)
        await import_lines(decomposed)
        await wait_until(lambda: worker.layouts[-1].lines[0].name == composed)
        worker.add_frames(WALK)
        await poll_until(room.count_crossings, lambda count: count == 2)
    rows = (await room.run_command("counts", "--line", decomposed, "--interval", "1d", "--json"))["rows"]
    assert {row["line"] for row in rows} == {composed}
    assert sum(row["count"] or 0 for row in rows) == 2
    assert "twice" in await import_lines(composed, decomposed, expected_status=2)


@pytest.mark.parametrize(
    ("since", "interval", "step_minutes"), [("30d", "1h", 60), ("2h", "15m", 15), ("7d", "1d", 60)]
)
def test_rows_of_an_age_start_at_round_times(since, interval, step_minutes):
    now_s = datetime.datetime(2027, 1, 31, 8, 37).timestamp()
    *starts, _ = build_boundaries(since=since, until=None, interval=interval, now_s=now_s)
    assert {datetime.datetime.fromtimestamp(60 * minute).minute % step_minutes for minute in starts} == {0}
    assert len(build_boundaries(since=interval, until=None, interval=interval, now_s=now_s)) <= 3


async def test_devices_and_metrics_name_each_state(room):
    await room.enroll_devices("new")
    await room.enroll_devices("spent", plan=NO_BUDGET)

    metrics = await poll_until(
        room.fetch_metrics, lambda text: 'dpsplit_camera_alert{device="spent",kind="exhausted"} 1' in text
    )
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        worker.idle_reasons = {0: "no_video"}
        await poll_until(room.fetch_camera, lambda camera: camera.model_version and camera.idle_reason == "no_video")
        camera, new, spent = (await room.run_command("devices", "--json"))["devices"]
    assert [item["state"] for item in (camera, new, spent)] == ["idle", "never_seen", "exhausted"]
    assert camera["edge"] == "edge-0" and camera["last_release_at_s"] < time.time() < camera["runs_out_at_s"]
    assert re.findall(r"^\w+", await room.run_command("devices", "--search", "SPE", "--alerts"), re.M) == [
        "Device",
        "spent",
    ]
    assert "new" in await room.run_command("devices", "--search", "Never  seen")
    for word, expected_name in ("exh", "spent"), ("edge", "camera"):
        devices = (await room.run_command("devices", "--search", word, "--json"))["devices"]
        assert [item["device_id"] for item in devices] == [expected_name]
    for rule in yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]:
        assert all(f"# TYPE {name} " in metrics for name in re.findall(r"dpsplit_\w+", rule["expr"])), rule


async def test_a_camera_that_is_too_old_is_listed_as_outdated(room):
    device, old_method = room.build_runtime(Role.DEVICE, "camera"), dataclasses.replace(READ_FRAMES, version=1)
    with pytest.raises(UnavailableError, match="upgrade dpsplit on camera"):
        await device.client.call_method(
            room.configuration.accountants[0], old_method, ReadFramesRequest("camera"), timeout_s=30
        )
    camera = await poll_until(room.fetch_camera, lambda camera: camera.alerts)
    assert (camera.state, camera.alerts[0].kind) == ("outdated", "outdated")


def test_the_example_rules_cover_every_state_that_flags_counts():
    patterns = re.findall(r'dpsplit_camera_alert\{kind=~"(.*?)"', RULES_PATH.read_text())
    assert set(SCENE_STATES) - set("|".join(patterns).split("|")) == {"clear"}


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_prometheus_accepts_the_example_rules():
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)


async def test_a_copy_of_the_database_replaces_a_lost_one(room, tmp_path):
    async with room.run_scripted_edge() as worker:
        worker.add_frames(WALK)
        await poll_until(room.count_crossings)
        await room.run_command("feed", "backup", "counts #1.backup")
        await room.kill_server()
        assert "exists" in await room.run_command("feed", "restore", "counts #1.backup", expected_status=2)
        shutil.rmtree(tmp_path / "data" / "feed")
        sqlite3.connect(shutil.copy(tmp_path / "counts #1.backup", tmp_path / "newer")).execute(
            "PRAGMA user_version = 4"
        )
        assert "got format version 4" in await room.run_command("feed", "restore", "newer", expected_status=2)
        await room.run_command("feed", "restore", "counts #1.backup")
        worker.add_frames(WALK)
        await room.start_server()
        await poll_until(room.count_crossings, lambda count: count == 2)


def test_a_deployment_without_the_service_gains_it_with_one_command(tmp_path):
    run_command("init", tmp_path)
    table = tomllib.loads((tmp_path / "dpsplit.toml").read_text())
    del table["feed_services"]
    (tmp_path / "dpsplit.toml").write_text(tomli_w.dumps(table))
    shutil.rmtree(tmp_path / "credentials" / "feed")
    assert "dpsplit feed init" in run_command("counts", cwd=tmp_path, expected_status=2).stderr
    assert run_command("feed", "init", cwd=tmp_path).stdout.count("wrote") == 2
    # The released form of the first table stays valid beside a second.
    (path := tmp_path / "dpsplit.toml").write_text(path.read_text().replace("[[feed_services]]", "[feed_service]"))
    assert run_command("feed", "init", "--name", "second", cwd=tmp_path).stdout.count("wrote") == 2
    assert "nothing is missing" in run_command("feed", "init", cwd=tmp_path).stdout
    replace_ports(path)
    with start_command("up", tmp_path, log_path=tmp_path / "up.log"):
        wait_for_text(tmp_path / "up.log", "the page is at")
        servers = json.loads(run_command("status", "--json", cwd=tmp_path).stdout)["servers"]
        assert [server["name"] for server in servers if server["role"] == "feed"] == ["feed", "second"]
        assert json.loads(run_command("counts", "--json", cwd=tmp_path).stdout)["rows"] == []
        assert run_command("sign-in", cwd=tmp_path).stdout.partition("#")[0] in (tmp_path / "up.log").read_text()


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (
            json.dumps({"cameras": {"a": {"lines": [LINE | {"points": [[0, 0], [640, 1]]}]}}}),
            r"camera 'a'.*<= 1.*points",
        ),
        (json.dumps({"cameras": {"a": {"lines": [LINE, LINE]}}}), "'=gate' twice"),
        (json.dumps({"cameras": {"a": {"line": [LINE]}}}), "unknown field `line`"),
        (json.dumps({"cameras": {"a": {"zones": [{"name": "z", "points": [[0, 0], [0.5, 0.5], [1, 1]]}]}}}), "no area"),
        ('{"cameras": {"a": {}, "a": {}}}', "'a' occurs twice"),
        pytest.param("[" * 100_000, "recursion", id="nested"),
    ],
)
def test_a_faulty_file_of_lines_names_its_fault(tmp_path, content, expected):
    (tmp_path / "lines.json").write_text(content)
    with pytest.raises(InvalidInputError, match=expected):
        read_layout_file(tmp_path / "lines.json")


@pytest.mark.parametrize(
    "options",
    [{"interval": "30s"}, {"interval": "0m"}, {"since": "soon"}, {"since": "1h", "until": "2h"}, {"since": "900d"}],
)
def test_an_invalid_period_names_its_option(options):
    with pytest.raises(InvalidInputError, match=r"since|interval"):
        build_boundaries(**{"since": None, "until": None, "interval": "15m"} | options, now_s=1.8e9)


@pytest.fixture
def set_zone(monkeypatch):
    def set_zone(name):
        monkeypatch.setenv("TZ", name)
        time.tzset()

    yield set_zone
    monkeypatch.undo()
    time.tzset()


@pytest.mark.parametrize(
    ("zone", "since", "until", "expected_hours"),
    [
        ("Europe/Berlin", "2027-03-27", "2027-03-30", [24, 23, 24]),
        ("Europe/Berlin", "2026-03-29", "2026-03-30T00:45", [23, 0.75]),
        ("Europe/Berlin", "2026-10-25", "2026-10-26", [25]),
        ("Europe/Berlin", "2026-06-01T18:00", "2026-06-03T06:00", [6, 24, 6]),
        ("America/Santiago", "2026-09-05", "2026-09-08", [24, 23, 24]),  # skips a midnight
        ("America/Havana", "2026-10-31", "2026-11-03", [24, 25, 24]),  # repeats one
        ("Australia/Lord_Howe", "2026-10-03", "2026-10-05", [24, 23.5]),
        ("Pacific/Apia", "2011-12-29", "2012-01-01", [24, 24]),  # skips a day
    ],
)
def test_every_day_starts_at_its_local_midnight(set_zone, zone, since, until, expected_hours):
    set_zone(zone)
    boundaries = build_boundaries(since=since, until=until, interval="1d", now_s=1.9e9)
    assert [(end - start) / 60 for start, end in itertools.pairwise(boundaries)] == expected_hours


@pytest.mark.parametrize(
    ("zone", "since", "until", "interval", "expected_hours"),
    [
        ("Europe/Berlin", "2026-10-25", "2026-10-26T12:00", "12h", [13, 12, 12]),
        ("Europe/Berlin", "2026-03-28T22:00", "2026-03-29T22:00", "8h", [7, 8, 8]),
        ("Europe/Berlin", "2026-03-29", "2026-03-29T06:00", "2h", [2, 1, 2]),
        ("Europe/Berlin", "2026-10-25", "2026-10-25T06:00", "2h", [2, 3, 2]),
        ("Europe/Berlin", "2026-03-29", "2026-03-30", "1h", [1] * 23),
        ("Europe/Berlin", "2026-10-25", "2026-10-26", "1h", [1] * 25),
        ("Europe/Berlin", "2026-10-25T02:30+02:00", "2026-10-25T02:30+01:00", "15m", [0.25] * 4),
        ("America/Santiago", "2026-09-06", "2026-09-07T12:00", "12h", [11, 12, 12]),
        ("Australia/Lord_Howe", "2026-10-04", "2026-10-04T04:00", "1h", [1, 1, 0.5, 1]),
    ],
)
def test_intervals_that_divide_a_day_keep_their_local_times(set_zone, zone, since, until, interval, expected_hours):
    set_zone(zone)
    boundaries = build_boundaries(since=since, until=until, interval=interval, now_s=1.9e9)
    assert [(end - start) / 60 for start, end in itertools.pairwise(boundaries)] == expected_hours


@pytest.mark.parametrize(
    "zone", ["America/Santiago", "America/Havana", "Asia/Beirut", "Asia/Kathmandu", "Africa/Cairo"]
)
def test_a_year_and_each_default_period_begin_their_days_with_a_new_date(set_zone, zone):
    set_zone(zone)
    boundaries = build_boundaries(since="2026-01-01", until="2027-01-01", interval="1d", now_s=1.9e9)
    assert len(boundaries) == 366
    for minute in boundaries:
        before, after = (
            datetime.datetime.fromtimestamp(60 * minute + offset_s, zoneinfo.ZoneInfo(zone)) for offset_s in (-1, 0)
        )
        assert before.date() < after.date()
        assert build_boundaries(since=None, until=None, interval="1h", now_s=60 * minute + 7200)[0] == minute


def test_a_csv_file_has_a_byte_order_mark_and_the_values_of_the_rows():
    series = [
        CountSeries(
            "a",
            "line",
            'Südtor, "alt"',
            "tram",
            "forward",
            [60, 0],
            [3, None],
            None,
            [5, 0],
            ["moved crowded", "covered"],
        ),
        CountSeries("a", "zone", "kerb", "tram", None, [60, 10], [1.25, None], [4, None]),
        CountSeries("b", "line", "gate", "tram", "backward", [60, 10], [0, 1], None),
    ]
    arguments = CountsResponse(series, None), [29_000_000, 29_000_001, 29_000_002], 1.9e9
    content = CSV_HEADER + format_csv_rows(*arguments)
    assert content.startswith(b"\xef\xbb\xbfdevice_id,")
    assert list(csv.DictReader(content.decode("utf-8-sig").splitlines())) == [
        {name: "" if value is None else str(value) for name, value in msgspec.structs.asdict(row).items()}
        for row in generate_rows(*arguments)
    ]
