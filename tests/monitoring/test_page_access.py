"""Who can read the page's data."""

import os
import socket
from pathlib import Path

import aiohttp
import pytest

from dpsplit.monitoring.local_users import find_socket_owner
from dpsplit.monitoring.status_page import run_status_page
from tests.support.deployment import wait_until
from tests.support.page import run_in_background, serve_page

# The tests' own user is the other one, unless it is root, which can give its sockets away.
CLIENT_USER_ID = os.geteuid() or 65534


def create_socket(address_info):
    client_socket = socket.socket(*address_info[:3])
    os.fchown(client_socket.fileno(), CLIENT_USER_ID, -1)
    return client_socket


async def fetch_statuses(url):
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(socket_factory=create_socket)) as session:
        requests = (
            session.post(f"{url}api/query_counts", json={"boundaries": [0, 2**30]}),
            session.get(f"{url}status.json"),
        )
        statuses = []
        for request in requests:
            async with request as response:
                statuses.append(response.status)
        return statuses


async def test_another_local_user_reads_counts_only_if_allowed(tmp_path, monkeypatch):
    if os.geteuid():
        monkeypatch.setattr(os, "geteuid", lambda: CLIENT_USER_ID + 1)
    async with serve_page(tmp_path) as (room, url):
        await room.enroll_devices("camera")
        assert await fetch_statuses(url) == [403, 403]
        urls = []
        options = {"host": "127.0.0.1", "port": 0, "on_ready": urls.append, "allowed_user_ids": [CLIENT_USER_ID]}
        async with run_in_background(run_status_page(room.monitor, **options)):
            assert await fetch_statuses((await wait_until(lambda: urls))[0]) == [200, 200]


@pytest.mark.parametrize(("family", "host"), [(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::ffff:127.0.0.1")])
def test_only_an_open_socket_has_an_owner(family, host):
    if family == socket.AF_INET6 and not Path("/proc/net/tcp6").exists():
        pytest.skip("the kernel has no IPv6")
    with socket.create_server(("127.0.0.1", 0)) as listener, create_socket((family, socket.SOCK_STREAM, 0)) as client:
        client.connect((host, listener.getsockname()[1]))
        connection, client_address = listener.accept()
        with connection:
            assert find_socket_owner(client_address, listener.getsockname()) == CLIENT_USER_ID
            client.close()
            assert find_socket_owner(client_address, listener.getsockname()) is None
