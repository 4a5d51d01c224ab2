"""Serves the control room's page for a `ControlRoom`, and drives it."""

import asyncio
import contextlib
import itertools

from playwright.async_api import expect

from dpsplit.monitoring.status_page import run_status_page
from tests.support.control_room import DEFAULT_ROLES, ControlRoom, run_in_background
from tests.support.deployment import wait_until


@contextlib.asynccontextmanager
async def serve_page(directory, roles=DEFAULT_ROLES, *, prepare_room=lambda room: None, **room_options):
    room, addresses = ControlRoom(directory, **room_options), []
    prepare_room(room)
    port = room.configuration.feed_services[0].page_port
    async with (
        room.run_servers(roles),
        run_in_background(run_status_page(room.monitor, host="127.0.0.1", port=port, on_ready=addresses.append)),
    ):
        yield room, (await wait_until(lambda: addresses))[0]


async def repeat_frames(worker, frames, **options):
    for boxes in itertools.cycle(frames):
        worker.add_frame(boxes, **options)
        await asyncio.sleep(0.05)


def get_part(page, name):
    return page.locator(f"[data-part={name}]")


async def sign_in(room, page):
    await page.goto(link := (await room.run_command("sign-in", "--json"))["url"])
    await expect(page.locator("#operator")).to_have_text("operator")
    return link
