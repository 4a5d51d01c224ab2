"""An unmodified Mosquitto process, which only its parent can reach.

It listens on a Unix socket in a private directory. Each role has a certificate there, which lasts as long as the
process, and from which Mosquitto takes the user name for its access rules. A socket per role would not do: Mosquitto
finds a saved session's listener by its port, and queues nothing for a session without one.
"""

import asyncio
import contextlib
import datetime
import os
import shutil
import ssl
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from dpsplit.common.child_process import build_child_command
from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.protocol.identity import Role
from dpsplit.transport.tls_proxy import Streams

ACCESS_RULES = {Role.EDGE: "write {}/detections/+", Role.FEED: "write {}/crossings/+", Role.MONITOR: "read {}/#"}
SESSION_FILE_NAME = "mosquitto.db"  # in Mosquitto's working directory
MAX_QUEUED_BYTES = 2**28  # of one reader's messages with QoS 1
_MAX_QUEUED_COUNT = 2**31 - 1  # so that only the limit in bytes applies
_SAVE_INTERVAL_S = 60  # each save writes every queue, and serves no client meanwhile
_STOP_TIMEOUT_S = 15
_START_POLL_INTERVAL_S = 0.02
_SOCKET_NAME = "socket"


class Mosquitto:
    def __init__(self, process: asyncio.subprocess.Process, directory: Path) -> None:
        self.process = process
        self._socket_path = directory / _SOCKET_NAME
        self._contexts = {role: _build_client_context(directory / f"{role}.pem") for role in ACCESS_RULES}

    async def open_connection(self, role: Role) -> Streams:
        return await asyncio.open_unix_connection(self._socket_path, ssl=self._contexts[role], server_hostname="")


def find_mosquitto() -> str | None:
    return shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")


@contextlib.asynccontextmanager
async def run_mosquitto(state_directory: Path, topic_prefix: str) -> AsyncIterator[Mosquitto]:
    """Yield once Mosquitto has loaded the sessions in `state_directory`, and listens. It saves them at the end."""
    program = find_mosquitto()
    if program is None:
        raise InvalidInputError("mosquitto is not installed; on Debian, run `apt-get install mosquitto`")
    with tempfile.TemporaryDirectory(prefix="dpsplit-") as directory_name:
        directory = Path(directory_name)
        command = build_child_command(program, "-c", str(_write_settings(directory, topic_prefix)))
        # In its own session, Mosquitto does not receive the terminal's SIGINT before this process.
        process = await asyncio.create_subprocess_exec(*command, cwd=state_directory, start_new_session=True)
        try:
            mosquitto = Mosquitto(process, directory)
            await _wait_until_listening(mosquitto, state_directory / SESSION_FILE_NAME)
            yield mosquitto
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.terminate()
                if not await wait_with_timeout(process.wait(), _STOP_TIMEOUT_S):
                    process.kill()
            await process.wait()


async def _wait_until_listening(mosquitto: Mosquitto, session_path: Path) -> None:
    while not await wait_with_timeout(mosquitto.process.wait(), _START_POLL_INTERVAL_S):
        with contextlib.suppress(OSError):
            _, writer = await mosquitto.open_connection(Role.MONITOR)
            writer.close()
            return
    raise DpsplitError(
        f"mosquitto has exited with status {mosquitto.process.returncode} at its start. If its log says that it cannot "
        f"restore {session_path}, move that file away, which ends every reader's session"
    )


def _write_settings(directory: Path, topic_prefix: str) -> Path:
    certificates_path = directory / "certificates.pem"
    certificates_path.write_bytes(
        b"".join(_write_credentials(directory / f"{role}.pem", role) for role in ACCESS_RULES)
    )
    server_path = directory / "server.pem"
    _write_credentials(server_path, "server")
    rules_path = directory / "access.acl"
    rules_path.write_text(
        "".join(f"user {role}\ntopic {rule.format(topic_prefix)}\n" for role, rule in ACCESS_RULES.items())
    )
    lines = [
        "retain_available false",
        "connection_messages false",
        "persistence true",
        f"autosave_interval {_SAVE_INTERVAL_S}",
        f"max_queued_messages {_MAX_QUEUED_COUNT}",
        f"max_queued_bytes {MAX_QUEUED_BYTES}",
        f"acl_file {rules_path}",
        f"listener 0 {directory / _SOCKET_NAME}",
        f"cafile {certificates_path}",
        f"certfile {server_path}",
        f"keyfile {server_path}",
        "require_certificate true",
        "use_identity_as_username true",
    ]
    if os.geteuid() == 0:  # Mosquitto would change to a user that cannot open `directory`
        lines.append("user root")
    path = directory / "mosquitto.conf"
    path.write_text("\n".join(lines) + "\n")
    return path


def _write_credentials(path: Path, common_name: str) -> bytes:
    """Write a new key with its self-signed certificate, and return the certificate. No clock can make it expire."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])
    builder = x509.CertificateBuilder(
        issuer_name=name,
        subject_name=name,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime.datetime(1970, 1, 1),
        not_valid_after=datetime.datetime(9999, 1, 1),
    )
    encoding = serialization.Encoding.PEM
    certificate = builder.sign(key, hashes.SHA256()).public_bytes(encoding)
    path.write_bytes(
        certificate + key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    return certificate


def _build_client_context(credentials_path: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(credentials_path.with_name("server.pem"))
    context.load_cert_chain(credentials_path)
    return context
