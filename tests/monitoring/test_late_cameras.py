"""What every interface says about late cameras. The servers are processes, and the devices' statements are scripted."""

import asyncio
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import yaml
from playwright.async_api import expect

from dpsplit.counts.feed.cameras import ALERT_DESCRIPTIONS, CameraTable
from dpsplit.launcher.roles import SERVER_ROLES
from dpsplit.protocol.control_room_messages import CamerasRequest
from dpsplit.protocol.feed_messages import FLAG_HOLD_S, StreamLiveness
from dpsplit.protocol.identity import Role
from dpsplit.protocol.timeliness import OUTCOME_COUNT, Timeliness
from tests.support.browser import PHONE_VIEWPORT, list_overflowing_elements, open_page, requires_chromium
from tests.support.control_room import poll_until, run_in_background
from tests.support.edge_cluster import open_raw_session
from tests.support.page import get_part, serve_page

ROOT = Path(__file__).parents[2]
RULES_PATH = ROOT / "deploy" / "prometheus-rules.yml"
# By camera: the outcome of all its frames, and its round trip.
STATEMENTS = {"board": (3, 30), "edge": (2, 40), "healthy": (0, 50), "link-1": (1, 160), "link-2": (1, 170)}
EXPECTED_ALERTS = {"board": "late_frames", "edge": "slow_edge", "link-1": "slow_link", "link-2": "slow_link"}


async def state_outcomes(room):
    """A session that a stalled machine has let expire is opened again."""
    edge, signer = room.configuration.edges[0], room.build_runtime(Role.ACCOUNTANT, "accountant-0")

    async def run_device(name, outcome, round_trip_ms):
        device = room.build_runtime(Role.DEVICE, name)
        for session_index in range(100):
            session = await open_raw_session(device, edge, signer)
            session.first_spend = session_index * 2**40
            with session.socket:
                failure_count = 0
                while failure_count < 5:
                    count = session.sequence if (session.sequence + 1) % OUTCOME_COUNT == outcome else 0
                    session.fields = {"outcome_count": count, "round_trip_ms": round_trip_ms}
                    failure_count = 0 if await session.send_release() else failure_count + 1
                    await asyncio.sleep(1 / 15)

    await asyncio.gather(*(run_device(name, *values) for name, values in STATEMENTS.items()))


def select_late_alerts(devices):
    kinds = ((item["device_id"], alert["kind"]) for item in devices for alert in item["alerts"])
    return {name: kind for name, kind in kinds if kind in EXPECTED_ALERTS.values()}


@requires_chromium
async def test_every_interface_names_the_cause_of_local_results(tmp_path):
    async with serve_page(tmp_path, SERVER_ROLES) as (room, url):
        await room.enroll_devices(*STATEMENTS, layout=None)
        async with run_in_background(state_outcomes(room)), open_page(url) as page:
            await expect(get_part(page, "problems")).to_contain_text(re.compile("At edge-0, .* the cameras' links"))
            await expect(get_part(page, "districts").locator("tbody tr").first).to_contain_text(
                re.compile("Late.*link")
            )
            await expect(get_part(page, "tiles")).to_contain_text(re.compile("worst district.*%edge-0: link"))

            async def fetch_devices():
                return (await room.run_command("devices", "--json"))["devices"]

            devices = await poll_until(fetch_devices, lambda items: select_late_alerts(items) == EXPECTED_ALERTS)
            text = await room.run_command("devices", "link-1")
            status = await room.run_command("status", "--json", expected_status=1)
            token = (await room.run_command("tokens", "create", "test", "--json"))["token"]
            headers = {"Authorization": f"Bearer {token}"}
            api_rows = await (await page.request.get(f"{url}v1/cameras?device=link-1", headers=headers)).json()
            metrics = await room.fetch_metrics(room.configuration.edges[0])
            await page.set_viewport_size(PHONE_VIEWPORT)
            assert await list_overflowing_elements(page) == []
            await page.goto(f"{url}#/camera/link-1")
            await expect(get_part(page, "state")).to_have_text("Late")
            await expect(get_part(page, "facts")).to_contain_text(
                "On time0.00%Local because oflink 100.0%Round trip160 ms"
            )
    assert [item["on_time_fraction"] for item in devices] == pytest.approx([0, 0, 1, 0, 0], abs=0.01)
    assert [item["round_trip_ms"] for item in devices] == [30, 40, 50, 160, 170]
    assert {item["network"] for item in devices} == {"large"}
    assert re.search(r"slow_link.* 0.00% +link 100.00% +160 +large", text)
    assert (api_rows[0]["local_link_fraction"], api_rows[0]["on_time_fraction"]) == (1, 0)
    district, empty_district = status["districts"]
    assert (district["late_reason"], district["round_trip_ms"]) == ("link", 50)
    assert district["on_time_fraction"] == pytest.approx(0.2, abs=0.1)
    assert empty_district["on_time_fraction"] is empty_district["error"] is None
    assert 'dpsplit_edge_late{reason="link"} 1' in metrics and 'dpsplit_edge_late{reason="edge"} 0' in metrics
    assert re.search(r'dpsplit_edge_frames_total\{outcome="on_time"\} [1-9]', metrics)


def test_alert_outlasts_a_restart_and_ends_after_its_cause():
    def report_camera(table, now_s, late_reason):
        timeliness = Timeliness(30, 270, 0, 0, 140, late_reason)
        stream = StreamLiveness("camera", 1, now_s, now_s, 15, 1, "clear", "", False, 1.5, 15, timeliness, "small")
        table.add_stream("edge-0", stream, now_s)
        table.update_alerts(now_s)
        return table.list_cameras(CamerasRequest(), now_s).cameras[0]

    table = CameraTable({}, 1000)
    camera = report_camera(table, 1000, "link")
    assert (camera.on_time_fraction, camera.round_trip_ms, camera.network) == (0.1, 140, "small")
    peer = CameraTable({}, 1000)
    peer.merge_cameras(table.copy_cameras(None, 1000), 1000, has_missed_time=True)
    assert peer.list_cameras(CamerasRequest(), 1000).cameras == [camera]
    assert table.list_cameras(CamerasRequest(), 1020).cameras[0].on_time_fraction is None
    table = CameraTable({"camera": table.cameras["camera"].record}, 1005)
    for now_s in range(1005, 1005 + FLAG_HOLD_S, 5):
        assert [(alert.kind, alert.since_s) for alert in report_camera(table, now_s, None).alerts] == [
            ("slow_link", 1000)
        ]
    assert not report_camera(table, 1005 + FLAG_HOLD_S, None).alerts


def test_large_table_is_swept_within_four_seconds_and_moves_at_once():
    names = [f"camera-{index}" for index in range(10_001)]
    table = CameraTable({}, 1000)
    for now_s in range(1000, 1030):
        table.update_alerts(now_s)
    timeliness = Timeliness(0, 300, 0, 0, 140, "link")
    for name in names:
        stream = StreamLiveness(name, 1, 1029, 1029, 15, 1, "clear", "", False, 1.5, 15, timeliness)
        table.add_stream("edge-0", stream, 1029)
    table.record_move(names[-1], 1029, 1029)
    table.update_alerts(1030)
    assert table.list_moved_devices() == {"edge-0": names[-1:]}
    assert table.count_cameras()[1]["slow_link"] < len(names) / 3
    for now_s in range(1031, 1034):
        table.update_alerts(now_s)
    assert table.count_cameras()[1]["slow_link"] == len(names)


def test_manual_has_an_action_for_every_alert_and_rule():
    names = [rule["alert"] for group in yaml.safe_load(RULES_PATH.read_text())["groups"] for rule in group["rules"]]
    text = (ROOT / "docs" / "on-call.md").read_text()
    assert [name for name in (*ALERT_DESCRIPTIONS, *names) if f"`{name}`" not in text] == []


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_prometheus_rules_fire_only_for_late_districts(tmp_path):
    series = {
        'dpsplit_edge_late{instance="late", reason="link"}': "1x40",
        'dpsplit_edge_late{instance="late", reason="edge"}': "0x40",
        'dpsplit_edge_frames_total{instance="late", outcome="on_time"}': "0+750x40",
        'dpsplit_edge_frames_total{instance="late", outcome="link"}': "0+250x40",
        'dpsplit_edge_frames_total{instance="healthy", outcome="on_time"}': "0+998x40",
        'dpsplit_edge_frames_total{instance="healthy", outcome="board"}': "0+2x40",
        'dpsplit_edge_frames_total{instance="empty", outcome="on_time"}': "0x40",
    }
    expected_alerts = {
        "DistrictLate": ({"reason": "link"}, "Over 5% of the results at late are local. Cause: link"),
        "DistrictBelowTarget": ({}, "75% of the frames at late are on time"),
    }
    cases = [
        {
            "alertname": name,
            "eval_time": "30m",
            "exp_alerts": [{"exp_labels": labels | {"instance": "late"}, "exp_annotations": {"summary": summary}}],
        }
        for name, (labels, summary) in expected_alerts.items()
    ]
    test = {
        "input_series": [{"series": name, "values": text} for name, text in series.items()],
        "alert_rule_test": cases,
        "interval": "1m",
    }
    (tmp_path / "test.yml").write_text(yaml.safe_dump({"rule_files": [str(RULES_PATH)], "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
