"""The HTTP API, against real server processes."""

import asyncio
import contextlib
import ssl
import time
import urllib.parse

import aiohttp
import pandas as pd
import pytest

from dpsplit.administration import api_tokens
from dpsplit.administration.operator_client import open_operator_client
from dpsplit.common.errors import InvalidInputError, PermissionDeniedError
from dpsplit.counts.feed.api_tokens import check_api_token
from dpsplit.counts.queries import count_reports
from dpsplit.counts.queries.api.server import build_tls_context, run_api
from dpsplit.protocol.control_room_messages import compute_token_digest
from dpsplit.protocol.identity import Role
from tests.support.backups import create_backup, replace_store
from tests.support.control_room import ControlRoom, run_in_background
from tests.support.deployment import wait_until
from tests.support.store import open_store, serve_account_roles, serve_store
from tests.support.stored_counts import DEVICE_IDS, START_MINUTE, store_fleet_counts

RANGE = {"since": 60_000 * START_MINUTE, "until": 60_000 * (START_MINUTE + 120), "interval": "1h"}


@contextlib.asynccontextmanager
async def serve_api(room, tls_context=None):
    urls = []
    server = run_api(room.monitor, host="127.0.0.1", port=0, tls_context=tls_context, on_ready=urls.append)
    async with run_in_background(server):
        yield (await wait_until(lambda: urls))[0].removesuffix("openapi.json")


async def test_pandas_reads_counts_and_cameras_until_the_token_is_revoked(tmp_path, monkeypatch):
    crossings = store_fleet_counts(room := ControlRoom(tmp_path))
    (tmp_path / "labels.csv").write_text(
        "device_id,district,state,lat,lon\na1,Süd,NRW,51.5,-7\na2,Süd,,,\nb1,north,,,\n"
    )
    async with room.run_servers(), serve_api(room) as url, aiohttp.ClientSession() as session:
        await room.enroll_devices(*DEVICE_IDS)
        await room.run_command("labels", "import", "labels.csv")
        token = (await room.run_command("tokens", "create", "pandas", "--json"))["token"]
        headers = {"Authorization": f"Bearer {token}"}

        async def read_frame(read_table, path, **parameters):
            address = f"{url}{path}?{urllib.parse.urlencode(parameters, doseq=True)}"
            return await asyncio.to_thread(read_table, address, storage_options=headers)

        async def fetch_error(path, expected_status, method="GET", headers=headers):
            async with session.request(method, url + path, headers=headers) as response:
                assert response.status == expected_status, path
                return (await response.json())["error"]

        async with session.get(url + "openapi.json") as response:
            schemas = (await response.json())["components"]["schemas"]
        for read_table, suffix in (pd.read_json, ""), (pd.read_csv, ".csv"):
            frame = await read_frame(
                read_table, f"counts{suffix}", group_by="district", time_zone="Asia/Kolkata", **RANGE
            )
            assert frame.groupby("district")["count"].sum().to_dict() == {
                "Süd": crossings["a1"] + crossings["a2"],
                "north": crossings["b1"],
            }
            assert frame["start"][0].endswith("T05:30:00+05:30")
            assert set(schemas["counts"]["required"]) < set(frame) - {"district"} < set(schemas["counts"]["properties"])
            frame = await read_frame(read_table, f"counts{suffix}", kind="visit", total="true", **RANGE)
            assert set(frame["zone"]) == {"*"} and "mean_dwell_s" in set(frame) < set(schemas["counts"]["properties"])
            frame = await read_frame(read_table, f"counts{suffix}", device=["a1", "plain"], **RANGE)
            assert frame.groupby("device_id")["count"].sum().to_dict() == {
                name: crossings[name] for name in ("a1", "plain")
            }
            frame = await read_frame(read_table, f"cameras{suffix}", label="district=Süd")
            assert set(frame) == {*schemas["cameras"]["required"], "district", "label_state"}
            assert frame.loc[0, ["device_id", "state", "label_state", "longitude"]].tolist() == [
                "a1",
                "never_seen",
                "NRW",
                -7,
            ]
            assert len(frame) == 2

        assert "unknown parameter 'lable'" in await fetch_error("counts?lable=district=north", 400)
        assert "time_zone must be" in await fetch_error("counts?time_zone=../UTC", 400)
        assert "not enrolled" in await fetch_error("counts?device=a1&device=absent&sum=true", 400)
        assert "read-only" in await fetch_error("cameras", 405, "POST")
        monkeypatch.setattr(count_reports, "MAX_REPORT_ROW_COUNT", 100)
        assert "over 100 rows" in await fetch_error("counts?since=1d", 400)
        monkeypatch.setattr(count_reports, "MAX_MINUTE_CAMERA_HOUR_COUNT", 3)
        assert "limit is 3 camera-hours" in await fetch_error("counts?since=7d&total=true", 400)

        assert "Bearer" in await fetch_error("cameras", 401, headers={})
        assert "unknown" in await fetch_error("cameras", 401, headers={"Authorization": f"Bearer {token}x"})
        await room.run_command("tokens", "revoke", "pandas")
        assert "pandas is revoked" in await fetch_error("counts.csv", 401)


async def test_api_leaves_loopback_only_with_tls(tmp_path):
    room = ControlRoom(tmp_path)
    with pytest.raises(InvalidInputError, match="plain text"):
        await run_api(room.monitor, host="0.0.0.0", port=0, tls_context=None, on_ready=print)
    credentials = room.build_runtime(Role.FEED, "feed").credentials
    with pytest.raises(InvalidInputError, match="expected a PEM certificate"):
        build_tls_context(credentials.certificate_path, None)
    client_context = ssl.create_default_context(cafile=credentials.authority_path)
    async with (
        serve_api(room, build_tls_context(credentials.certificate_path, credentials.key_path)) as url,
        aiohttp.ClientSession() as session,
        session.get(url + "openapi.json", ssl=client_context) as response,
    ):
        assert (url[:6], response.status) == ("https:", 200)


async def test_restore_keeps_tokens_and_later_revocations_and_tokens_expire(deployment, tmp_path):
    async def run_operation(operation, *arguments, **options):
        async with open_operator_client(deployment.build_runtime(Role.OPERATOR)) as client:
            return await operation(client, *arguments, **options)

    async def check_token(secret, delay_s=0):
        runtime = deployment.build_runtime(Role.FEED, get_wall_time_s=lambda: time.time() + delay_s)
        async with open_store(deployment, Role.FEED) as store:
            return await check_api_token(runtime, store, None, compute_token_digest(secret))

    async with serve_account_roles(deployment):
        kept_secret, _ = await run_operation(api_tokens.create_token, "kept", lifetime_s=3600)
        leaked_secret, _ = await run_operation(api_tokens.create_token, "leaked", lifetime_s=3600)
        with pytest.raises(InvalidInputError, match="a valid token is named kept"):
            await run_operation(api_tokens.create_token, "kept", lifetime_s=1)
        path = await create_backup(deployment, tmp_path / "backup")
        assert await run_operation(api_tokens.revoke_tokens, ["leaked"]) == ["leaked"]
    await replace_store(deployment, path)
    async with serve_store(deployment):
        assert await check_token(kept_secret) == "kept"
        with pytest.raises(PermissionDeniedError, match="kept is expired"):
            await check_token(kept_secret, 3601)
        with pytest.raises(PermissionDeniedError, match="leaked is revoked"):
            await check_token(leaked_secret)
