"""One run of the etcd child process."""

import asyncio
import contextlib
import ipaddress
import os
import re
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import IO, Any

import grpc
from aetcd import rpc
from cryptography import x509

from dpsplit.common.child_process import build_child_command
from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.identity import Role
from dpsplit.store.backend import MAX_BATCH_ITEM_COUNT
from dpsplit.store.etcd.directory import compute_read_timeout_s
from dpsplit.store.etcd.messages import Member, get_peer_url
from dpsplit.store.etcd.versions import MAX_MINOR_VERSION, MIN_VERSION, Version, format_version
from dpsplit.store.interface import MAX_TRANSACTION_KEY_COUNT
from dpsplit.transport.listener import open_listener
from dpsplit.transport.runtime import Runtime

Options = dict[str, object]

# etcd takes the host and port of a unix:// URL as a file name in its working directory.
_CLIENT_SOCKET_NAME = "client:0"
PEER_SOCKET_NAME = "peer:0"
_FIXED_OPTIONS: Options = {
    # etcd's own access control skips nested transactions, so only the supervisor may reach the client API.
    "listen-client-urls": f"unix://{_CLIENT_SOCKET_NAME}",
    "advertise-client-urls": f"unix://{_CLIENT_SOCKET_NAME}",
    "enable-grpc-gateway": "false",
    "heartbeat-interval": 50,
    "election-timeout": 500,
    "pre-vote": "true",
    # The check delays each membership change by 5 s. The supervisor confirms the quorum itself.
    "strict-reconfig-check": "false",
    "snapshot-count": 5000,
    "max-wals": 2,
    "auto-compaction-retention": 0,  # see space.py
    "quota-backend-bytes": -1,  # see space.py
    "max-txn-ops": MAX_BATCH_ITEM_COUNT + MAX_TRANSACTION_KEY_COUNT + 1,  # a batch may add one put
    "max-request-bytes": 10**7,  # etcd 3.4 cannot read back a log record of 10 MiB
    "logger": "zap",
    "log-level": "error",
}
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_retries", 0),
    ("grpc.default_authority", "localhost"),
]
_REQUIRE_LEADER_METADATA = (("hasleader", "true"),)
_PROGRAM_TIMEOUT_S = 120.0
_CALL_TIMEOUT_S = 10.0
_MEMBER_LIST_TIMEOUT_S = 1.0


def run_program(*command: str, extra_timeout_s: float = 0) -> subprocess.CompletedProcess[str]:
    try:
        return subprocess.run(
            build_child_command(*command),
            env=_build_environment(),
            capture_output=True,
            text=True,
            timeout=_PROGRAM_TIMEOUT_S + extra_timeout_s,
        )
    except subprocess.TimeoutExpired as error:
        raise UnavailableError(str(error)) from error


def read_etcd_version() -> Version:
    """Return the version of the installed etcd. Raise if it is missing, too old or too new."""
    for program, package in ("etcd", "etcd-server"), ("setpriv", "util-linux"):
        if shutil.which(program) is None:
            raise DpsplitError(f'store.kind = "etcd" needs `{program}` on PATH; run `apt install {package}`')
    result = run_program("etcd", "--version")
    match = re.search(r"^etcd Version: (\d+)\.(\d+)\.(\d+)", result.stdout, re.MULTILINE)
    version = tuple(map(int, match.groups())) if match else ()
    if version < MIN_VERSION or version[:2] > MAX_MINOR_VERSION:
        first_line = (result.stdout + result.stderr).partition("\n")[0]
        raise DpsplitError(
            f'store.kind = "etcd" needs etcd {format_version(MIN_VERSION)} to {format_version(MAX_MINOR_VERSION)} '
            f"first on PATH; `{shutil.which('etcd')} --version` printed {first_line!r}"
        )
    return version


class EtcdProcess:
    """The child is killed when its parent exits. No call through this object reaches a later run of etcd."""

    def __init__(
        self, data_path: Path, lock_descriptor: int, options: Options, log_file: IO[bytes] | None = None
    ) -> None:
        """`lock_descriptor` is of the directory that holds `data_path`."""
        self.read_timeout_s = compute_read_timeout_s(data_path)
        options = _FIXED_OPTIONS | options | {"data-dir": data_path.name}
        for socket_name in _CLIENT_SOCKET_NAME, PEER_SOCKET_NAME:
            data_path.with_name(socket_name).unlink(missing_ok=True)
        self._process = subprocess.Popen(
            build_child_command("etcd", *(f"--{name}={value}" for name, value in options.items())),
            cwd=data_path.parent,
            stderr=log_file,
            env=_build_environment(),
            stdin=subprocess.DEVNULL,
            pass_fds=[lock_descriptor],
        )
        # A socket address has at most 107 bytes, which the directory's own path may exceed.
        socket_directory = f"/proc/self/fd/{lock_descriptor}"
        self._channel = grpc.aio.insecure_channel(f"unix:{socket_directory}/{_CLIENT_SOCKET_NAME}", _CHANNEL_OPTIONS)
        stubs = rpc.KVStub(self._channel), rpc.ClusterStub(self._channel), rpc.MaintenanceStub(self._channel)
        self._methods = {f"{name}Request": method for stub in stubs for name, method in vars(stub).items()}
        self._methods["CompactionRequest"] = self._methods["CompactRequest"]
        self._is_stopped = False

    def get_exit_status(self) -> int | None:
        return self._process.poll()

    async def send_request(self, request: Any, timeout_s: float = _CALL_TIMEOUT_S, *, needs_leader: bool = True) -> Any:
        """Call the method that takes this type of request. With `needs_leader`, it fails at once without a leader."""
        self._check_running()
        metadata = _REQUIRE_LEADER_METADATA if needs_leader else ()
        try:
            return await self._methods[type(request).__name__](request, timeout=timeout_s, metadata=metadata)
        except grpc.aio.AioRpcError as error:
            raise UnavailableError(f"etcd: {error.details()}") from error
        except asyncio.CancelledError:
            task = asyncio.current_task()
            if task is not None and not task.cancelling():
                self._check_running()  # closing the channel cancels its calls
            raise

    async def list_members(self) -> tuple[Member, ...]:
        """Return the configuration that this voter has applied. This needs no quorum."""
        response = await self.send_request(rpc.MemberListRequest(), _MEMBER_LIST_TIMEOUT_S, needs_leader=False)
        return tuple(sorted(Member(member.ID, member.peerURLs[0], member.isLearner) for member in response.members))

    async def stop(self) -> None:
        self._is_stopped = True
        self._process.kill()
        await asyncio.to_thread(self._process.wait)
        await self._channel.close()

    def _check_running(self) -> None:
        if self._is_stopped:
            raise UnavailableError("etcd was stopped")


def _build_environment() -> dict[str, str]:
    return {name: value for name, value in os.environ.items() if name in ("PATH", "ETCD_UNSUPPORTED_ARCH")}


def build_peer_options(runtime: Runtime, peer_urls: Mapping[str, str]) -> Options:
    """Return the options of a member of the cluster of `peer_urls`. Raise unless a supported etcd is installed."""
    endpoint, credentials = runtime.endpoint, runtime.credentials
    assert isinstance(endpoint, StoreEndpoint)
    read_etcd_version()
    return {
        "name": endpoint.name,
        "listen-peer-urls": f"unix://{PEER_SOCKET_NAME}",  # see peer_proxy.py
        "initial-advertise-peer-urls": get_peer_url(endpoint),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "peer-cert-allowed-cn": Role.STORE.value,
        "peer-cert-file": credentials.certificate_path.resolve(),
        "peer-key-file": credentials.key_path.resolve(),
        "peer-trusted-ca-file": credentials.authority_path.resolve(),
    }


def describe_certificate_problem(runtime: Runtime) -> str:
    """etcd, unlike dpsplit, verifies the host to which it connects against the peer's certificate."""
    extensions = x509.load_der_x509_certificate(runtime.credentials.certificate_der).extensions
    names = [str(name.value).lower() for name in extensions.get_extension_for_class(x509.SubjectAlternativeName).value]
    host = runtime.endpoint.host.lower()
    with contextlib.suppress(ValueError):
        host = str(ipaddress.ip_address(host))
    return "" if host in names else f", but its certificate lacks its host {host}: run `dpsplit enroll renew`"


def get_peer_address(endpoint: StoreEndpoint) -> tuple[str, int]:
    """Return the IP address and the port to bind for replication. Raise if they are not available."""
    port = endpoint.peer_listen_port or endpoint.peer_port
    with open_listener(endpoint.bind_host, port or 0) as listener:
        return listener.getsockname()[:2]
