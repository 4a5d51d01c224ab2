"""Mosquitto with the settings of docs/operations.md."""

import asyncio
import contextlib
import getpass
import shutil

import pytest

from dpsplit.protocol.identity import Role

MOSQUITTO_PATH = shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")
requires_mosquitto = pytest.mark.skipif(not MOSQUITTO_PATH, reason="mosquitto is not installed")

_ACCESS_RULES = """\
user edge
topic write dpsplit/detections/+
user monitor
topic read dpsplit/detections/+
"""


@contextlib.asynccontextmanager
async def serve_broker(deployment, directory, credentials=None, *, extra_settings=""):
    """`credentials` hold the broker's certificate. Clients always need one of `deployment`."""
    own_credentials = deployment.build_runtime(Role.MONITOR, "feed-broker").credentials
    credentials = credentials or own_credentials
    (directory / "access.acl").write_text(_ACCESS_RULES)
    (directory / "mosquitto.conf").write_text(
        f"user {getpass.getuser()}\n"
        f"listener {deployment.configuration.feed.port} 127.0.0.1\n"
        f"cafile {own_credentials.authority_path}\n"
        f"certfile {credentials.certificate_path}\n"
        f"keyfile {credentials.key_path}\n"
        "tls_version tlsv1.3\n"
        "require_certificate true\n"
        "use_identity_as_username true\n"
        f"acl_file {directory / 'access.acl'}\n"
        f"{extra_settings}\n"
    )
    process = await asyncio.create_subprocess_exec(
        MOSQUITTO_PATH, "-c", directory / "mosquitto.conf", stderr=asyncio.subprocess.PIPE
    )
    try:
        while not (line := await process.stderr.readline()).endswith(b" running\n"):
            assert line, "mosquitto did not start"
        yield process
    finally:
        process.kill()
        await process.communicate()
