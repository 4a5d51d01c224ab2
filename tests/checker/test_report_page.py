"""The simulator's report.html, in Chromium."""

import json

import pytest
from playwright.async_api import expect

from dpsplit.detector.model import load_packaged_model
from dpsplit.simulation.final_read import FINAL_MODEL_FILE_NAME
from dpsplit.simulation.history import FaultRecord
from dpsplit.simulation.report import write_report
from tests.support.browser import PHONE_VIEWPORT, open_page, requires_chromium
from tests.support.scripted_history import FPS, start_device


@requires_chromium
async def test_page_fits_a_phone_and_rounds_epsilons_up_at_a_stated_frame_rate(script):
    script.faults.append(FaultRecord("kill", "accountant", ["accountant-0"], 0.1, 0.2))
    with script.record_history():
        start_device(script).process_frames(range(4))
    (script.directory / FINAL_MODEL_FILE_NAME).write_bytes(load_packaged_model().content)
    output_directory = script.directory.parent
    write_report(output_directory)
    guarantees = json.loads((output_directory / "report.json").read_text())["privacy"]["guarantees"]
    async with open_page((output_directory / "report.html").as_uri(), viewport=PHONE_VIEWPORT) as page:
        assert await page.evaluate("document.documentElement.scrollWidth") == PHONE_VIEWPORT["width"]
        timeline_scale = await page.locator("picture img").evaluate("(image) => image.width / image.naturalWidth")
        assert timeline_scale > 0.7
        section = page.locator("section", has_text="Privacy guarantees")
        await expect(section).to_contain_text(f"{FPS} frames/s")
        cells = await section.locator("td:last-child").all_inner_texts()
    assert guarantees
    for cell, guarantee in zip(cells, guarantees.values(), strict=True):
        displayed_epsilon = float(cell.replace(",", ""))
        assert guarantee["epsilon"] <= displayed_epsilon == pytest.approx(guarantee["epsilon"], rel=0.01)
