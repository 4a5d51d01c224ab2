"""The values that the hosts of one simulation share: credentials, start time, fault targets, progress and summaries.

The first host holds them. Every message is encrypted and authenticated with a key derived from a secret that the user
gives to each host. A value is only ever data: each host derives its actions from its own copy of the scenario.
"""

import asyncio
import base64
import contextlib
import hashlib
import time
from collections.abc import AsyncIterator, Callable
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import web
from cryptography.fernet import Fernet, InvalidToken
from yarl import URL

from dpsplit.common.errors import DpsplitError, InvalidInputError
from dpsplit.common.tasks import wait_with_timeout
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.tools.simulation.placement import Placement

HOST_TIMEOUT_S = 600
SUMMARY_TOPIC = "summary"
_HEARTBEAT_INTERVAL_S, _HEARTBEAT_TIMEOUT_S = 5, 60
_SILENCE_REPORT_DELAY_S = 3 * _HEARTBEAT_INTERVAL_S
_PROBLEM_TOPIC = "problem"
_MAX_PROBLEM_LENGTH = 2000
_MAX_MESSAGE_BYTES = 256 * 2**20
_LONG_POLL_S = 5
_REQUEST_TIMEOUT_S = 60
_RETRY_INTERVAL_S = 0.5


class _Request(msgspec.Struct, frozen=True):
    topic: str
    min_count: int = 0
    host_index: int = 0
    value: bytes | None = None


class _Response(msgspec.Struct, frozen=True):
    values: dict[int, bytes]
    monotonic_s: float
    silent_host_indexes: list[int] = []


class LocalRendezvous:
    def __init__(self, on_problem: Callable[[int, str], None] = lambda host_index, text: None) -> None:
        """`on_problem` gets what another host reports, and the start of its silence."""
        self._on_problem = on_problem
        self._values_by_topic: dict[str, dict[int, bytes]] = {}
        self._written_at_s: dict[int, float] = {}
        self._changed = asyncio.Condition()

    async def send_request(self, request: _Request) -> _Response:
        """Store the request's value, or else return the topic's values after a short wait for `min_count` of them."""
        if request.topic == _PROBLEM_TOPIC and request.value:
            self._on_problem(request.host_index, request.value.decode(errors="replace"))
        values = self._values_by_topic.setdefault(request.topic, {})
        async with self._changed:
            if request.value is None:
                await wait_with_timeout(self._changed.wait_for(lambda: len(values) >= request.min_count), _LONG_POLL_S)
                now_s = time.monotonic()
                indexes = [index for index, at_s in self._written_at_s.items() if now_s - at_s > _HEARTBEAT_TIMEOUT_S]
                return _Response(dict(values), now_s, indexes)
            values[request.host_index], self._written_at_s[request.host_index] = request.value, time.monotonic()
            self._changed.notify_all()
        return _Response({}, time.monotonic())

    async def report_silent_hosts(self) -> NoReturn:
        """A host that has published its summary has ended."""
        reported_times_s: dict[int, float] = {}
        while True:
            await asyncio.sleep(_HEARTBEAT_INTERVAL_S)
            for index, written_at_s in self._written_at_s.items():
                is_running = index > 0 and index not in self._values_by_topic.get(SUMMARY_TOPIC, {})
                silence_s = time.monotonic() - written_at_s
                if is_running and silence_s > _SILENCE_REPORT_DELAY_S and reported_times_s.get(index) != written_at_s:
                    reported_times_s[index] = written_at_s
                    self._on_problem(index, f"no heartbeat for {silence_s:.0f} s")


def derive_cipher(secret: str, run_description: bytes) -> Fernet:
    """Hosts that disagree on the secret or on `run_description` cannot read each other's messages."""
    key = hashlib.scrypt(secret.encode(), salt=hashlib.sha256(run_description).digest(), n=2**14, r=8, p=1, dklen=32)
    return Fernet(base64.urlsafe_b64encode(key))


@contextlib.asynccontextmanager
async def serve_rendezvous(
    host: str, port: int, cipher: Fernet, on_problem: Callable[[int, str], None]
) -> AsyncIterator[LocalRendezvous]:
    rendezvous = LocalRendezvous(on_problem)

    async def handle_request(http_request: web.Request) -> web.Response:
        try:
            request = decode_message(cipher.decrypt(await http_request.read()), _Request)
        except InvalidToken:
            raise web.HTTPForbidden from None
        return web.Response(body=cipher.encrypt(encode_message(await rendezvous.send_request(request))))

    application = web.Application(client_max_size=_MAX_MESSAGE_BYTES)
    application.router.add_post("/", handle_request)
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1)
    await runner.setup()
    silence_task = asyncio.create_task(rendezvous.report_silent_hosts())
    try:
        await web.TCPSite(runner, host, port, backlog=1024).start()
        yield rendezvous
    finally:
        silence_task.cancel()
        await runner.cleanup()


class RemoteRendezvous:
    """Retries while the first host is unreachable: it may start later, or be behind a partition."""

    def __init__(self, session: aiohttp.ClientSession, host: str, port: int, cipher: Fernet) -> None:
        self._session = session
        self._url = URL.build(scheme="http", host=host, port=port, path="/")
        self._cipher = cipher

    async def send_request(self, request: _Request) -> _Response:
        body, deadline_s = self._cipher.encrypt(encode_message(request)), time.monotonic() + HOST_TIMEOUT_S
        timeout = aiohttp.ClientTimeout(sock_connect=_LONG_POLL_S, sock_read=_REQUEST_TIMEOUT_S)
        while True:
            try:
                async with self._session.post(self._url, data=body, timeout=timeout, allow_redirects=False) as response:
                    return decode_message(self._cipher.decrypt(await response.read()), _Response)
            except InvalidToken:
                raise InvalidInputError(
                    f"{self._url} runs with another secret, scenario, --hosts, --placement or --ports than this host"
                ) from None
            except (OSError, aiohttp.ClientError) as error:
                if time.monotonic() > deadline_s:
                    raise DpsplitError(f"{self._url} was unreachable for {HOST_TIMEOUT_S} s: {error}") from error
                await asyncio.sleep(_RETRY_INTERVAL_S)


class HostGroup:
    """One host's view of the shared values. They stay for the whole run, so a restarted host reads them again."""

    def __init__(self, rendezvous: LocalRendezvous | RemoteRendezvous, placement: Placement) -> None:
        self._rendezvous = rendezvous
        self.host_index, self._addresses = placement.host_index, placement.addresses
        self._optional_indexes: set[int] = set()

    def allow_lost_hosts(self, host_indexes: set[int]) -> None:
        """From now on, wait for none of `host_indexes` while its heartbeats are missing."""
        self._optional_indexes = host_indexes

    async def send_heartbeats(self) -> NoReturn:
        while True:
            await self.publish_value("heartbeat")
            await asyncio.sleep(_HEARTBEAT_INTERVAL_S)

    async def report_problem(self, text: str) -> None:
        """Put `text` into the first host's log, if that host answers soon. It shows its own problems itself."""
        if self.host_index:
            with contextlib.suppress(DpsplitError):
                content = text[:_MAX_PROBLEM_LENGTH].encode(errors="replace")
                await wait_with_timeout(self.publish_value(_PROBLEM_TOPIC, content), _LONG_POLL_S)

    async def put_value(self, topic: str, host_index: int, value: bytes) -> None:
        await self._rendezvous.send_request(_Request(topic, host_index=host_index, value=value))

    async def get_values(self, topic: str, min_count: int) -> dict[int, bytes]:
        return (await self._rendezvous.send_request(_Request(topic, min_count))).values

    async def measure_clock_offset_s(self) -> float:
        """Use the fastest of several round trips; the error is at most half of it."""
        measurements = []
        for _ in range(5):
            sent_s = time.monotonic()
            remote_s = (await self._rendezvous.send_request(_Request(""))).monotonic_s
            round_trip_s = time.monotonic() - sent_s
            measurements.append((round_trip_s, sent_s + round_trip_s / 2 - remote_s))
        return min(measurements)[1]

    async def publish_value(self, topic: str, value: bytes = b"") -> None:
        await self.put_value(topic, self.host_index, value)

    async def wait_for_value(self, topic: str) -> bytes:
        while not (values := await self.get_values(topic, 1)):
            pass
        return next(iter(values.values()))

    async def broadcast_value(self, topic: str, build_value: Callable[[], bytes]) -> bytes:
        """Return the value that the first host builds."""
        if self.host_index == 0:
            await self.publish_value(topic, build_value())
        return await self.wait_for_value(topic)

    async def wait_for_all_values(self, topic: str, timeout_s: float = HOST_TIMEOUT_S) -> dict[int, bytes]:
        deadline_s = time.monotonic() + timeout_s
        while True:
            response = await self._rendezvous.send_request(_Request(topic, len(self._addresses)))
            settled_indexes = response.values.keys() | self._optional_indexes.intersection(response.silent_host_indexes)
            addresses = [address for index, address in enumerate(self._addresses) if index not in settled_indexes]
            if not addresses:
                return response.values
            if time.monotonic() > deadline_s:
                raise DpsplitError(f"the hosts {addresses} did not report {topic!r} within {timeout_s:g} s")

    async def synchronize_hosts(self, topic: str) -> None:
        await self.publish_value(topic)
        await self.wait_for_all_values(topic)
