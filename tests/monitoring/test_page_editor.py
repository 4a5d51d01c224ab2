"""The page's editor of lines and zones, in Chromium, against two feed services."""

import asyncio
import json
import re

import pytest
from playwright.async_api import expect

from dpsplit.counts.queries.cameras import apply_layouts
from dpsplit.protocol import control_room_messages as messages
from dpsplit.protocol.camera_layout import CameraLayout, Line, Zone
from dpsplit.protocol.identity import Role
from tests.support.browser import open_page, requires_chromium
from tests.support.control_room import poll_until
from tests.support.page import get_part, serve_page, sign_in

pytestmark = requires_chromium


@pytest.fixture
async def editor(tmp_path):
    async with serve_page(tmp_path, service_names=("feed", "second")) as (room, url), open_page(url) as page:
        await room.enroll_devices("camera")
        await sign_in(room, page)
        await open_camera_view(page)
        yield room, page


async def open_camera_view(page):
    await page.get_by_role("link", name="Cameras", exact=True).click()
    await get_part(page, "cameras").get_by_role("link", name="camera").click()
    await expect(page.get_by_label("Zone name")).to_have_count(1)


async def wait_for_line_names(room, *expected_names):
    async def fetch_names():
        layouts = await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest(["camera"]))
        return tuple(line.name for line in layouts["camera"].lines)

    await poll_until(fetch_names, lambda names: names == expected_names)


async def save_new_line(page):
    await get_part(page, "addLine").click()
    await get_part(page, "save").click()


async def intercept_save(page):
    """Save a new line, and return the route of its request, which has not been sent."""
    routes = asyncio.Queue()
    await page.route("**/change_cameras", lambda route: routes.put_nowait(route))
    await save_new_line(page)
    route = await asyncio.wait_for(routes.get(), 90)
    await page.route("**/change_cameras", lambda route: route.continue_())
    return route


async def test_an_import_of_an_outdated_export_deletes_no_line(editor, tmp_path):
    room, page = editor
    export = await room.run_command("lines", "export", "--json")
    export["cameras"]["camera"]["lines"][0]["name"] = "edited"
    (tmp_path / "lines.json").write_text(json.dumps(export))
    for expected_ids in (["camera"], []):
        assert (await room.run_command("lines", "import", "lines.json", "--json"))["changed"] == expected_ids
    (tmp_path / "lines.json").write_text((await room.run_command("lines", "export")).replace("edited", "outdated"))
    await expect(page.get_by_label("Line name")).to_have_value("edited")
    await save_new_line(page)
    await wait_for_line_names(room, "edited", "Line 1")
    assert "'Line 1' of camera" in await room.run_command("lines", "import", "lines.json", expected_status=1)
    await wait_for_line_names(room, "edited", "Line 1")
    await room.run_command("lines", "import", "lines.json", "--overwrite")
    await wait_for_line_names(room, "outdated")


async def test_a_save_without_a_response_is_unknown_until_the_page_reads_its_lines(editor):
    room, page = editor
    await (route := await intercept_save(page)).abort()
    await expect(get_part(page, "error")).to_contain_text("unknown whether the change was applied")
    assert (await page.request.fetch(route.request)).ok
    await expect(get_part(page, "error")).to_be_hidden()
    await expect(get_part(page, "save")).to_be_disabled()
    await save_new_line(page)
    await wait_for_line_names(room, "gate", "Line 1", "Line 2")


@pytest.mark.parametrize("has_other_operator", [False, True])
async def test_a_save_after_an_unconfirmed_one_conflicts_only_with_another_operator(editor, has_other_operator):
    room, page = editor
    await page.evaluate("Object.defineProperty(document, 'hidden', { value: true }).hidden")  # stops the polling
    route = await intercept_save(page)
    assert (await route.fetch()).ok
    await page.route("**/api/get_layouts", lambda read_route: read_route.abort())  # a read would confirm the save
    async with page.expect_event("requestfailed", lambda request: request.url.endswith("get_layouts")):
        await route.fulfill(status=503, body="The feed service does not answer.")
    await expect(get_part(page, "error")).to_be_visible()
    await page.unroute("**/api/get_layouts")
    if has_other_operator:
        await apply_layouts(room.operator, {"camera": CameraLayout()})
    await save_new_line(page)
    if has_other_operator:
        await expect(get_part(page, "error")).to_contain_text("another operator")
    await wait_for_line_names(room, *([] if has_other_operator else ["gate", "Line 1", "Line 2"]))


@pytest.mark.parametrize("does_return_first", [False, True])
async def test_a_save_that_ends_after_its_view_is_the_base_of_the_next_save(editor, does_return_first):
    room, page = editor
    route = await intercept_save(page)
    await page.get_by_role("link", name="Outages").click()
    await expect(get_part(page, "save")).to_have_count(0)
    if does_return_first:
        await open_camera_view(page)
    async with page.expect_request_finished(lambda request: request == route.request):
        await route.continue_()
    if not does_return_first:
        await open_camera_view(page)
    await save_new_line(page)
    await wait_for_line_names(room, "gate", "Line 1", "Line 2")


async def test_a_conflict_after_a_return_is_shown_and_can_be_merged(editor):
    room, page = editor
    route = await intercept_save(page)
    layout = (await room.call_method(messages.GET_LAYOUTS, messages.LayoutsRequest(["camera"])))["camera"]
    other_line = Line("other", ((0.1, 0.1), (0.9, 0.9)))
    await apply_layouts(room.operator, {"camera": CameraLayout((*layout.lines, other_line), layout.zones)})
    for expected_state in "Saving…", "Not saved":
        await page.get_by_role("link", name="Outages").click()
        await expect(get_part(page, "save")).to_have_count(0)
        if expected_state == "Not saved":
            async with page.expect_request_finished(lambda request: request == route.request):
                await route.continue_()
        await open_camera_view(page)
        await expect(get_part(page, "saveState")).to_have_text(expected_state)
    await expect(get_part(page, "error")).to_contain_text("another operator")
    await expect(get_part(page, "discard")).to_have_text("Reload")
    await get_part(page, "merge").click()
    await expect(page.get_by_label("Line name")).to_have_count(3)
    await get_part(page, "save").click()
    await wait_for_line_names(room, "gate", "other", "Line 1")
    await expect(get_part(page, "saveState")).to_be_empty()


@pytest.mark.parametrize(
    ("servers", "expected"),
    [
        ([(Role.STORE, "store-0")], "The store does not answer"),
        ([(Role.FEED, "feed"), (Role.FEED, "second")], "The feed service does not answer"),
    ],
)
async def test_an_outage_is_described_without_connection_errors(editor, servers, expected):
    room, page = editor
    for server in servers:
        await room.kill_server(*server)
    await page.reload()
    await expect(page.locator("#connection")).to_contain_text(expected)
    await asyncio.sleep(3)  # every poll of the view fails
    assert not re.search(r"127\.0\.0\.1|failed:|Errno|ssl", await page.locator("body").inner_text())


async def test_a_draft_can_be_saved_after_a_new_sign_in(editor):
    room, page = editor
    await get_part(page, "addLine").click()
    await room.call_method(messages.REVOKE_TOKEN, await page.evaluate("JSON.parse(sessionStorage.session).token"))
    await expect(page.locator("#operator")).to_have_text("Read-only")
    await expect(page.get_by_label("Line name")).to_have_count(1)
    hint = await get_part(page, "hint").text_content()
    await sign_in(room, page)
    await open_camera_view(page)
    await get_part(page, "save").click()
    await wait_for_line_names(room, "gate", "Line 1")
    assert "keeps your unsaved changes" in hint


async def test_the_centre_of_a_star_shaped_zone_is_not_shaded(editor):
    room, page = editor
    star = Zone("star", ((0.5, 0.1), (0.75, 0.85), (0.1, 0.4), (0.9, 0.4), (0.25, 0.85)))
    await apply_layouts(room.operator, {"camera": CameraLayout(zones=(star,))})
    await expect(page.get_by_label("Zone name")).to_have_value("star")
    is_tip_shaded, is_centre_shaded = await get_part(page, "overlay").evaluate("""(svg) => [0.3, 0.5].map((y) =>
        svg.querySelector(".zones").isPointInFill(new DOMPoint(0.5 * svg.clientWidth, y * svg.clientHeight)))""")
    assert is_tip_shaded and not is_centre_shaded
