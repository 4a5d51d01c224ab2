"""The simulator's report.html, in Chromium."""

import json

import pytest
from playwright.async_api import expect

from dpsplit.device.frames import Reason
from dpsplit.tools.simulation.history import FaultRecord
from dpsplit.tools.simulation.report import write_report
from tests.support.browser import PHONE_VIEWPORT, open_page, requires_chromium
from tests.support.scripted_history import FPS, start_device


@requires_chromium
async def test_first_screen_of_a_phone_has_the_verdict_and_explains_a_missed_goal(script):
    with script.record_history():
        (device := start_device(script)).process_frames(range(4))
        device.deliver_result(device.capture_frame(4), reason=Reason.EDGE_UNREACHABLE)
    write_report(script.directory.parent)
    async with open_page((script.directory.parent / "report.html").as_uri(), viewport=PHONE_VIEWPORT) as page:
        for text in ("The run passed", '"99% are offloaded on time outside faults": 80.00%', "1 edge unreachable"):
            await expect(page.get_by_text(text)).to_be_in_viewport()


@requires_chromium
async def test_page_fits_a_phone_and_rounds_epsilons_up_at_a_stated_frame_rate(script):
    script.faults.append(FaultRecord("kill", "accountant", ["accountant-0"], 0.1, 0.2))
    with script.record_history():
        start_device(script).process_frames(range(4))
    output_directory = script.directory.parent
    write_report(output_directory)
    guarantees = json.loads((output_directory / "report.json").read_text())["privacy"]["guarantees"]
    async with open_page((output_directory / "report.html").as_uri(), viewport=PHONE_VIEWPORT) as page:
        assert await page.evaluate("document.documentElement.scrollWidth") == PHONE_VIEWPORT["width"]
        timeline_scale = await page.locator("picture img").evaluate("(image) => image.width / image.naturalWidth")
        assert timeline_scale > 0.7
        section = page.locator("section", has_text="Privacy guarantees")
        await expect(section).to_contain_text(f"{FPS} frames/s")
        cells = await section.locator("td:nth-child(2)").all_inner_texts()
    assert guarantees
    for cell, guarantee in zip(cells, guarantees.values(), strict=True):
        displayed_epsilon = float(cell.replace(",", ""))
        assert guarantee["epsilon"] <= displayed_epsilon == pytest.approx(guarantee["epsilon"], rel=0.01)
