"""The privacy report, from real server processes."""

import functools
import math
import re
import types

import msgspec
import pytest
from playwright.async_api import expect

from dpsplit.accountant import records
from dpsplit.accountant.ledger import merge_weakest_settings
from dpsplit.administration.operator_client import open_operator_client
from dpsplit.configuration.privacy import PrivacySettings
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.detector.view import CameraView
from dpsplit.device.frames import Camera
from dpsplit.monitoring.camera_guarantees import describe_masks, group_cameras, weaken_guarantees
from dpsplit.monitoring.privacy_report import describe_change
from dpsplit.privacy.guarantees import compute_guarantees, compute_limits
from dpsplit.privacy.profiles import get_profile
from dpsplit.protocol.account_messages import CameraSettings, FrozenLedger
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Role
from dpsplit.store.interface import Transaction
from tests.support.browser import PHONE_VIEWPORT, list_overflowing_elements, open_page, requires_chromium
from tests.support.control_room import DEFAULT_ROLES, ControlRoom
from tests.support.feed import LAYOUT
from tests.support.page import get_part, serve_page

MARKUP = '<img id="injected" src="x">'
FROZEN = FrozenLedger(
    feature_budget=9 * 10**9,
    feature_spend=1234 * 10**6,
    planned_frame_count=1,
    settings=None,
    weakest_settings=None,
    has_unreported_runs=True,
)


def build_settings(name, fps=15, **options):
    limits = compute_limits(get_profile(name, **options), fps=fps)
    return CameraSettings(name, limits.cap, math.ceil(limits.compute_max_spend(10)), fps, "1.0")


async def record_run(room, device_id, profile_name, mask_counts=(None,), **fields):
    async with open_operator_client(room.operator) as client:
        account = (await client.read_accounts([device_id]))[device_id]
        runs = [msgspec.structs.replace(build_settings(profile_name), mask_count=count) for count in mask_counts]
        weakest = functools.reduce(merge_weakest_settings, runs)
        account = msgspec.structs.replace(account, settings=runs[-1], weakest_settings=weakest, **fields)
        await client.store.commit_transaction(
            Transaction({}, {records.get_account_key(device_id): encode_message(account)})
        )


@requires_chromium
async def test_the_report_leads_with_the_worst_camera_and_keeps_the_kinds_of_claim_apart(tmp_path):
    async with ControlRoom(tmp_path).run_servers((*DEFAULT_ROLES, Role.COORDINATOR)) as room:
        await room.enroll_devices("bus-1", "gate-2", "spare")
        await record_run(room, "bus-1", "balanced", (0, 2), feature_spend=5000, frozen=FROZEN)
        await record_run(room, "gate-2", "accurate", feature_spend=777_000)
        await room.run_command("revoke", "gate-2")
        await apply_layouts(room.operator, {"bus-1": msgspec.structs.replace(LAYOUT, zones=())}, reason=MARKUP)
        report = await room.run_command("privacy-report", "--output", "report.html", "--json")
        assert "90 days, and per camera and hour for 730 days" in (tmp_path / "report.html").read_text()
        assert ".html" in await room.run_command("privacy-report", "--output", "report.PDF", expected_status=2)
        await room.kill_server()
        text = await room.run_command("privacy-report")
    assert report["guarantees"]["frame"] == {"epsilon": 64, "delta": 0, "unit": "one release"}
    assert report["max_spend"]["features"]["epsilon"] == 777 and not (tmp_path / "report.PDF").exists()
    assert re.search(r"gate-2 +accurate.* 64.00 .*\nbus-1 +balanced.* 32.00 ", text) and re.search(
        r"bus-1 +1,234", text
    )
    assert re.findall(r"^(PROVED|ENFORCED|MEASURED|NOT PROTECTED)$", text, re.M) == [
        kind.upper().replace("_", " ") for kind in report["claims"]
    ]
    assert "1 active, 1 revoked, 1 that never ran" in text
    assert re.search(r"gate-2 .* masks unknown *\nbus-1 .* 2 masks, earlier 0", text)
    assert [(item["profile"], item["network"], len(item["measurements"])) for item in report["audits"]] == [
        ("accurate", "large", 0),
        ("accurate", "small", 0),
        ("balanced", "large", 1),
        ("balanced", "small", 1),
    ]
    assert re.search(r"profile accurate:\nNot measured", text) and re.search(r"secret +face .* 10.2% +100.0%", text)
    assert not re.search(r"True|False|\w_\w|[0-9a-f]{20}|\d{7}", text.partition("OPERATOR ACTIONS")[2])
    async with open_page((tmp_path / "report.html").as_uri(), viewport=PHONE_VIEWPORT) as page:
        await expect(page.locator(".summary")).to_contain_text("epsilon 64.00")
        await expect(page.locator(".claim")).to_have_text(["Proved", "Enforced", "Measured", "Not protected"])
        await expect(page.locator("#groups strong")).to_have_text(["accurate", "balanced"])
        await expect(page.locator("#spend")).to_contain_text("777")
        await expect(page.locator(".audit").first).to_contain_text("Not measured")
        await expect(page.locator(".audit").nth(2)).to_contain_text("10.2%")
        await expect(page.locator("#masks")).to_contain_text("1 with masks, 0 without, 1 unknown")
        await expect(page.locator("div.cameras", has_text="bus-1:").first).to_contain_text("2 masks, earlier 0")
        await expect(page.locator("#frozen")).to_contain_text("rho 1,234")
        await expect(page.locator(".log strong")).to_have_text(
            ["Enrol", "Set lines and zones", "Revoke", "Set lines and zones"]
        )
        await expect(page.locator(".log")).to_contain_text(MARKUP)
        assert await page.evaluate("document.images[0].naturalWidth") and await page.locator("svg path").count()
        assert await list_overflowing_elements(page) == []


@requires_chromium
async def test_the_report_lists_every_camera_and_agrees_with_the_page_on_the_spend(tmp_path):
    async with serve_page(tmp_path, (*DEFAULT_ROLES, Role.COORDINATOR)) as (room, url), open_page(url) as page:
        await room.enroll_devices("first", "second", "revoked", "spare-1", "spare-2", "spare-3", layout=None)
        for device_id, spend in (("first", 100_000), ("second", 300_000), ("revoked", 800_000)):
            await record_run(room, device_id, "balanced", feature_spend=spend, feature_budget=10**6)
        await room.run_command("revoke", "revoked")
        await room.run_command("sign-in")
        await room.run_command("privacy-report", "--output", "report.html")
        assert "spare-3" in (await room.run_command("privacy-report")).partition("LIMITS")[0]
        await expect(get_part(page, "budgets").locator("tbody tr").first).to_contain_text("30.0%80.0%")
        await page.goto((tmp_path / "report.html").as_uri())
        await expect(page.locator("#spend")).to_contain_text("30.00%80.00%")
        await expect(page.locator("#without-settings")).to_have_text("spare-1 spare-2 spare-3")
        await expect(page.locator(".log strong").last).to_have_text("Issue a sign-in link")


@pytest.mark.parametrize("options", [{}, {"rate_fraction": 0.5, "burst_frame_count": 70}, {"burst_frame_count": 1}])
@pytest.mark.parametrize("fps", [1, 15, 60])
def test_no_camera_exceeds_the_reported_guarantees(fps, options):
    def compute_epsilons(name, **options):
        return compute_guarantees(
            compute_limits(get_profile(name, **options), fps=fps), feature_budget=0, training_budget=0
        )

    record = type("Record", (), {"weakest_settings": build_settings("accurate", fps, **options)})
    reported, actual = weaken_guarantees(compute_epsilons("strict"), [record]), compute_epsilons("accurate", **options)
    assert all(reported[name].epsilon >= actual[name].epsilon - 1e-9 for name in actual)


@pytest.mark.parametrize(
    ("mask_counts", "has_unreported_runs", "expected_text"),
    [
        ((1, 1), False, "1 mask"),
        ((3, 0), False, "no masks"),
        ((3, 1, 2), False, "2 masks, earlier 1"),
        ((None, 2), False, "2 masks, earlier unknown"),
        ((0, None, 2), False, "2 masks, earlier 0"),
        ((2,), True, "2 masks, earlier unknown"),
    ],
)
def test_masks_are_reported_with_the_fewest_of_any_run(mask_counts, has_unreported_runs, expected_text):
    runs = [msgspec.structs.replace(build_settings("balanced"), mask_count=count) for count in mask_counts]
    record = types.SimpleNamespace(
        device_id="camera",
        settings=runs[-1],
        weakest_settings=functools.reduce(merge_weakest_settings, runs),
        has_unreported_runs=has_unreported_runs,
    )
    assert describe_masks(group_cameras([record])[0]["cameras"][0]) == expected_text


def test_device_reports_the_number_of_its_masks():
    view = CameraView(fps=15, warp_secret=None, masks=((0, 0, 8, 8), (16, 16, 32, 32)))
    assert Camera(view=view).build_settings(PrivacySettings()).mask_count == 2


def test_the_log_is_in_words():
    fields = {"is_revoked": True, "planned_frame_count": 2365200000, "key_digest": "ab", "role": "aggregation_helper"}
    assert describe_change(fields) == "revoked, planned for 2,365,200,000 frames, role aggregation helper"
