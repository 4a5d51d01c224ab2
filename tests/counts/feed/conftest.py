import pytest

from tests.support.control_room import ControlRoom


@pytest.fixture
async def room(tmp_path):
    async with ControlRoom(tmp_path).run_servers() as room:
        await room.enroll_devices("camera")
        yield room
