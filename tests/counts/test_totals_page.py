"""The page's totals and map, in Chromium."""

import csv

from playwright.async_api import expect

from tests.support.browser import PHONE_VIEWPORT, list_overflowing_elements, open_page, requires_chromium
from tests.support.page import get_part, serve_page
from tests.support.stored_counts import DEVICE_IDS, store_fleet_counts

MARKUP = "<img id=injected src=x>"
LABELS = f"device_id,district,route,lat,lon\na1,{MARKUP},1,52,179.99\na2,{MARKUP},2,52,-179.99\nb1,south,1,52,180\n"


@requires_chromium
async def test_totals_and_map_show_labels_as_text(tmp_path):
    crossings = {}
    (tmp_path / "labels.csv").write_text(LABELS)
    async with serve_page(tmp_path, prepare_room=lambda room: crossings.update(store_fleet_counts(room))) as (
        room,
        url,
    ):
        await room.enroll_devices(*DEVICE_IDS)
        await room.run_command("labels", "import", "labels.csv")
        async with open_page(f"{url}#/totals", timezone_id="Asia/Kolkata") as page:
            rows = get_part(page, "totals").locator("tbody tr")

            async def read_totals():
                cells = [await row.locator("td").all_inner_texts() for row in await rows.all()]
                return {item[0]: int(item[2]) + int(item[3]) for item in cells}

            await expect(rows.first).to_contain_text("100.0%")  # today has only missing time
            await expect(rows.first.locator("td").nth(2)).to_have_text("\N{EN DASH}")
            await get_part(page, "period").select_option(label="Last 7 full days")
            await expect(rows.first).to_contain_text("crowded")
            assert await read_totals() == {
                MARKUP: crossings["a1"] + crossings["a2"],
                "south": crossings["b1"],
                "No label": crossings["plain"],
            }
            await get_part(page, "filterKey").select_option("route")
            await get_part(page, "filterValue").fill("2")
            await get_part(page, "filterValue").press("Enter")
            await expect(rows).to_have_count(1)
            assert await read_totals() == {MARKUP: crossings["a2"]}
            async with page.expect_download() as download:
                await get_part(page, "export").click()
            table = list(csv.DictReader((await (await download.value).path()).read_text("utf-8-sig").splitlines()))
            assert sum(int(row["count"] or 0) for row in table) == crossings["a2"]
            assert {row["start"][10:] for row in table} == {"T00:00:00+05:30"}
            await page.set_viewport_size(PHONE_VIEWPORT)
            assert not await list_overflowing_elements(page)

            await page.goto(f"{url}#/map")
            await expect(get_part(page, "legend")).to_have_text("Never seen 3")
            await expect(get_part(page, "note")).to_contain_text("without a position: 1")
            assert not await list_overflowing_elements(page)
            await page.evaluate("new Promise(requestAnimationFrame)")
            await get_part(page, "canvas").click()  # the middle camera is on the date line
            await get_part(page, "selection").get_by_role("link").click()
            await expect(get_part(page, "name")).to_have_text("b1")
            await page.goto(f"{url}#/camera/a1")
            await expect(get_part(page, "labels")).to_contain_text(MARKUP)
            assert not await page.locator("#injected").count()
