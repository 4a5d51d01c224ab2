"""The control room's page, in Chromium, against real server processes."""

import contextlib
import functools
import re
import signal

import aiohttp
import msgspec
import pytest
from playwright.async_api import expect

from dpsplit.accountant.ledger import BudgetPlan
from dpsplit.counts.clients.feed_client import call_feed_service
from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.launcher.roles import SERVER_ROLES
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from tests.support.browser import PHONE_VIEWPORT, list_overflowing_elements, open_page, requires_chromium
from tests.support.control_room import compile_worker_kernels, poll_until, run_in_background
from tests.support.deployment import wait_until
from tests.support.feed import LAYOUT, SPEC, WALK, ScriptedWorker, build_boxes
from tests.support.page import get_part, repeat_frames, serve_page, sign_in

MARKUP = '<img id="injected" src="x">'
MARKUP_SPEC = msgspec.structs.replace(SPEC, class_names=(MARKUP, *SPEC.class_names[1:]))
NO_BUDGET = BudgetPlan(feature_budget=0, training_budget=0, planned_frame_count=1)


async def test_foreign_sites_and_viewers_can_change_nothing_and_see_no_tracks(tmp_path):
    change = {"layouts": {"camera": {}}}
    async with serve_page(tmp_path) as (room, url), aiohttp.ClientSession() as session:
        await room.enroll_devices("camera")
        link_token, token = (await call_feed_service(room.operator, messages.ISSUE_TOKEN, Empty())).token, "t" * 32
        signed_change = change | {"token": token}
        for path, body, headers, expected_status in [
            ("", None, {"Host": "localhost:9000"}, 200),
            ("status.json", None, {"Host": "[::1]:9000"}, 200),
            ("status.json", None, {"Host": "localhost.rebound.invalid"}, 403),
            ("status.json", {}, {}, 405),
            ("status_page.py", None, {}, 404),
            ("api/issue_token", {}, {}, 405),
            ("api/list_cameras", {"limit": -1}, {}, 400),
            ("api/change_cameras", None, {}, 405),
            ("api/change_cameras", change, {}, 403),
            ("api/change_cameras", change | {"token": "other"}, {}, 403),
            ("api/change_cameras", change | {"token": link_token}, {}, 403),
            ("api/sign_in", {"link_token": link_token, "token": token}, {}, 200),
            ("api/sign_in", {"link_token": link_token, "token": token}, {}, 200),
            ("api/sign_in", {"link_token": link_token, "token": "u" * 32}, {}, 403),
            ("api/read_frames", {"device_id": "camera"}, {}, 403),
            ("api/read_frames", {"device_id": "camera"}, {"Dpsplit-Token": link_token}, 403),
            ("api/read_frames", {"device_id": "camera"}, {"Dpsplit-Token": token}, 200),
            ("api/change_cameras", signed_change, {"Host": "rebound.invalid"}, 403),
            ("api/change_cameras", signed_change, {"Content-Type": "text/plain"}, 403),
            ("api/change_cameras", signed_change, {"Sec-Fetch-Site": "same-site"}, 403),
            ("api/change_cameras", {"token": token}, {}, 200),
            ("api/revoke_token", token, {}, 200),
            ("api/change_cameras", signed_change, {}, 403),
            ("api/read_frames", {"device_id": "camera"}, {"Dpsplit-Token": token}, 403),
        ]:
            async with session.request(
                "GET" if body is None else "POST", url + path, json=body, headers=headers
            ) as response:
                assert response.status == expected_status, (path, body, headers)
        assert await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest()) == {"camera": LAYOUT}


@requires_chromium
async def test_an_operator_draws_a_line_on_a_phone_and_exports_its_counts(tmp_path):
    async with serve_page(tmp_path) as (room, url):
        await room.enroll_devices("camera", layout=None)
        async with (
            room.run_scripted_edge(has_layout=False) as worker,
            run_in_background(repeat_frames(worker, WALK, spec=MARKUP_SPEC)),
            open_page(f"{url}#/camera/camera", viewport=PHONE_VIEWPORT) as page,
        ):
            await expect(get_part(page, "liveState")).to_contain_text("sign-in")
            await expect(get_part(page, "addLine")).to_be_hidden()
            await sign_in(room, page)
            await expect(page).to_have_url(f"{url}#/")
            await page.goto(f"{url}#/camera/camera")
            await expect(get_part(page, "legend")).to_have_text(f"{MARKUP} 1")
            await get_part(page, "addLine").click()
            await page.get_by_label("Line name").fill(MARKUP)
            await page.locator("circle").last.drag_to(get_part(page, "overlay"), target_position={"x": 140, "y": 2})
            await get_part(page, "addZone").click()
            await page.goto(f"{url}#/cameras/all/100%")  # Unsaved shapes outlast a visit to another view.
            await expect(get_part(page, "search")).to_have_value("100%")
            await page.go_back()
            await get_part(page, "save").click()
            (line,) = (await wait_until(lambda: worker.layouts))[-1].lines
            assert line.name == MARKUP and line.points[1] == pytest.approx((0.41, 0.01), abs=0.02)
            await expect(page.locator("figure").first).to_contain_text(re.compile("↑[1-9]"))
            async with page.expect_download() as download:
                await get_part(page, "export").click()
            assert re.search(r",forward,[1-9]", (await (await download.value).path()).read_text())
            assert await list_overflowing_elements(page) == [] and await page.locator("#injected").count() == 0
            actions = await room.list_actions()
            assert [(item.operator, item.action) for item in actions] == [
                ("operator", "sign_in"),
                ("operator", "set_lines_and_zones"),
            ]

            await page.get_by_label("Zone name").fill("mine")
            await apply_layouts(room.operator, {"camera": LAYOUT})
            await get_part(page, "save").click()
            await expect(get_part(page, "error")).to_contain_text("another operator has changed")


@requires_chromium
async def test_refreshes_keep_the_order_the_selection_and_the_colours(tmp_path):
    names = [f"bus-{index:02}" for index in range(52)]
    compile_worker_kernels()
    worker = ScriptedWorker(["bus-03"])
    async with serve_page(tmp_path) as (room, url), open_page(f"{url}#/cameras") as page:
        await sign_in(room, page)
        await page.goto(f"{url}#/cameras")
        await room.enroll_devices(*names)
        await room.enroll_devices("x" * 63, plan=NO_BUDGET)
        links = page.locator("tbody a")
        await expect(links).to_have_text(names[:50])
        await links.nth(3).select_text()
        async with room.run_scripted_edge(worker=worker):
            async with run_in_background(repeat_frames(worker, [build_boxes([(50, 50)], class_index=2)])):
                await expect(page.locator("tbody tr").nth(3)).to_contain_text("Offloading")
                await expect(links).to_have_text(names[:50])
                assert await page.evaluate("getSelection().toString()") == "bus-03"
                await page.get_by_label("Search cameras").fill("BUS edge-0")
                await expect(links).to_have_text(["bus-03"])
                await links.click()
                style = await get_part(page, "legend").get_by_text("vehicle").get_attribute("style")
            async with run_in_background(
                repeat_frames(worker, [build_boxes([(50, 50), (150, 50)], class_index=[2, 1])])
            ):
                await page.reload()
                assert style != await get_part(page, "legend").get_by_text("cyclist").get_attribute("style")
                assert style == await get_part(page, "legend").get_by_text("vehicle").get_attribute("style")
        await page.set_viewport_size(PHONE_VIEWPORT)
        for fragment in ("#/cameras/alerts", "#/"):
            await page.goto(url + fragment)
            await expect(links).to_have_text(["x" * 63])
            assert await list_overflowing_elements(page) == []


@requires_chromium
async def test_a_used_link_and_an_ended_sign_in_do_not_show_as_signed_in(tmp_path):
    async with serve_page(tmp_path) as (room, url), open_page(url) as page:
        async with open_page(await sign_in(room, page)) as other_page:
            await expect(other_page.locator("#account-error")).to_contain_text("already used")
            await expect(other_page.locator("#operator")).to_have_text("Read-only")
        await room.call_method(messages.REVOKE_TOKEN, await page.evaluate("JSON.parse(sessionStorage.session).token"))
        await expect(page.locator("#operator")).to_have_text("Read-only")


@requires_chromium
async def test_the_list_finds_states_keeps_its_page_and_fits_long_names(tmp_path):
    names = [f"{'w' * 60}{index:02}" for index in range(52)]
    async with (
        serve_page(tmp_path) as (room, url),
        open_page(f"{url}#/cameras", viewport={"width": 1000, "height": 700}) as page,
    ):
        await room.enroll_devices(*names, layout=None)
        await page.get_by_label("Search cameras").fill("Never seen")
        await expect(get_part(page, "range")).to_have_text("1 to 50 of 52")
        await get_part(page, "next").click()
        await page.get_by_role("link", name=names[-1]).click()
        await page.go_back()
        await expect(get_part(page, "range")).to_have_text("51 to 52 of 52")
        assert await page.locator("section").evaluate("(section) => section.scrollWidth <= section.clientWidth")


@requires_chromium
async def test_errors_are_plain_and_stay_until_they_are_resolved_and_an_export_has_the_chosen_class(tmp_path):
    async with serve_page(tmp_path) as (room, url), open_page(url) as page:
        await room.enroll_devices("camera")
        await sign_in(room, page)
        async with room.run_scripted_edge() as worker:
            worker.add_frames(WALK)
            await poll_until(room.count_crossings)
        await page.goto(f"{url}#/camera/camera")
        for name, expected in (("", "line 1 needs a name of 1 to 64 characters"), ("left", "got 'left' twice")):
            await page.get_by_label("Line name").fill(name)
            await get_part(page, "save").click()
            await expect(get_part(page, "error")).to_have_text(re.compile(f"{expected}$"))
        await get_part(page, "discard").click()
        await expect(get_part(page, "error")).to_be_hidden()
        await get_part(page, "className").select_option("cyclist")
        async with page.expect_download() as download:
            await get_part(page, "export").click()
        content = (await (await download.value).path()).read_bytes()
        assert content.startswith(b"\xef\xbb\xbf") and b"cyclist" in content and b"pedestrian" not in content
        await room.kill_server()
        await get_part(page, "export").click()
        await expect(get_part(page, "exportError")).to_contain_text("The export failed")
        await room.start_server()
        await get_part(page, "period").select_option("1")
        await expect(page.locator("figure .interval")).to_have_count(2 * 96)
        await expect(get_part(page, "exportError")).to_be_visible()


@requires_chromium
async def test_the_tiles_claim_nothing_once_the_page_s_server_has_stopped(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        async with serve_page(tmp_path, SERVER_ROLES) as (_, url):
            page = await stack.enter_async_context(open_page(url))
            await expect(get_part(page, "tiles")).to_contain_text("6 of 6")
        await expect(get_part(page, "tiles").locator("strong")).to_have_text(["\N{EN DASH}"] * 6)


@requires_chromium
async def test_every_edge_kill_leaves_a_lasting_entry_in_plain_words(tmp_path):
    async with serve_page(tmp_path, SERVER_ROLES) as (room, url), open_page(url) as page:
        await expect(get_part(page, "tiles")).to_contain_text("6 of 6")
        await room.kill_server(Role.EDGE, "edge-0")
        await expect(get_part(page, "problems")).to_have_text("The edge server edge-0 does not answer.")
        await room.start_server(Role.EDGE, "edge-0")
        list_incidents = functools.partial(room.call_method, messages.LIST_INCIDENTS, messages.IncidentsRequest())
        for restart_count in range(1, 10):
            await poll_until(
                list_incidents, lambda incidents, count=restart_count: len(incidents) == count and incidents[0].end_s
            )
            await room.kill_server(Role.EDGE, "edge-0")
            await room.start_server(Role.EDGE, "edge-0")
        await page.get_by_role("link", name="Outages").click()
        restarts = page.locator("tbody tr", has_text="Restart")
        await expect(restarts).to_have_count(10)
        await room.kill_server()
        await expect(page.locator("#connection")).to_contain_text("The feed service does not answer.")
        await room.start_server()
        await expect(page.locator("#connection")).to_be_hidden()
        await expect(restarts.locator("td:first-child")).to_have_text(["feed"] + ["edge-0"] * 10)


@requires_chromium
@pytest.mark.slow
async def test_the_camera_views_show_nothing_outdated_while_all_feed_services_are_paused(tmp_path):
    async with serve_page(tmp_path, service_names=("feed", "second")) as (room, url):
        await room.enroll_devices("camera", "other")
        async with (
            room.run_scripted_edge() as worker,
            room.run_scripted_edge("edge-1", ScriptedWorker(["other"])) as other_worker,
            run_in_background(repeat_frames(worker, WALK)),
            run_in_background(repeat_frames(other_worker, WALK)),
            open_page(url) as page,
            open_page(f"{url}#/cameras") as list_page,
        ):

            async def expect_current_views():
                await expect(get_part(page, "state")).to_have_text("Offloading")
                await expect(page.locator("figure")).to_have_count(2)
                await expect(list_page.get_by_text("Seconds ago")).to_have_count(2)

            await sign_in(room, page)
            await page.goto(f"{url}#/camera/camera")
            await expect_current_views()
            await get_part(page, "addLine").click()
            services = [room.launcher.processes[Role.FEED, name] for name in ("feed", "second")]
            for service in services:
                service.send_signal(signal.SIGSTOP)
            try:
                await get_part(page, "save").click()
                await get_part(page, "lastDay").fill("2026-01-15")
                assert await page.locator("figure").count() == 0
                await expect(get_part(page, "state")).to_have_text("Unknown")
                await expect(get_part(page, "facts")).to_be_empty()
                await expect(get_part(page, "liveState")).to_have_text("The servers do not answer")
                await expect(get_part(page, "error")).to_contain_text("unknown whether the change was applied")
                await expect(list_page.get_by_text("Their state is unknown.")).to_be_visible()
                assert await list_page.get_by_text(re.compile("Offloading|Seconds ago")).count() == 0
            finally:
                for service in services:
                    service.send_signal(signal.SIGCONT)
            await get_part(page, "lastDay").fill("")
            await expect_current_views()
            await get_part(page, "addLine").click()
            await get_part(page, "save").click()
            await wait_until(lambda: len(worker.layouts[-1].lines) == 3)


@requires_chromium
async def test_the_page_names_the_browser_s_time_zone_and_exports_in_it(tmp_path):
    async with serve_page(tmp_path) as (room, url):
        await room.enroll_devices("camera")
        async with room.run_scripted_edge() as worker:
            worker.add_frames(WALK)
            await poll_until(room.count_crossings)
        async with open_page(f"{url}#/camera/camera", timezone_id="Australia/Darwin") as page:
            await get_part(page, "period").select_option(label="30 days")
            async with page.expect_download() as download:
                await get_part(page, "export").click()
            rows = (await (await download.value).path()).read_text().splitlines()[1:]
            assert {row.split(",")[1].partition("T")[2] for row in rows} == {"00:00:00+09:30"}
            await expect(page.locator("header")).to_contain_text("Australia/Darwin")
            for offsets in ("", "60,60", "1440"):
                body = {"device_id": "camera", "boundaries": [1, 2]}
                response = await page.request.post(f"{url}api/export_counts?utc_offsets_minutes={offsets}", data=body)
                assert response.status == 400 and "utc_offsets_minutes" in await response.text()
