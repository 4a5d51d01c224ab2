import pytest

from tests.support.fleet import run_fleet


@pytest.fixture
async def fleet(tmp_path):
    async with run_fleet(tmp_path) as fleet:
        yield fleet
