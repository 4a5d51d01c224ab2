"""Who can read the page's data."""

import aiohttp
import pytest

from tests.monitoring.test_page import serve_page
from tests.support.open_bugs import OpenBugError, expect_open_bug


@pytest.mark.xfail(reason="bug 425: the page serves counts to every local user", raises=OpenBugError)
async def test_counts_need_credentials(tmp_path):
    async with serve_page(tmp_path) as (room, url), aiohttp.ClientSession() as session:
        await room.enroll_devices("camera")
        async with session.post(f"{url}api/query_counts", json={"boundaries": [0, 2**30]}) as response:
            assert response.status in (200, 401, 403), await response.text()
    with expect_open_bug():
        assert response.status != 200
