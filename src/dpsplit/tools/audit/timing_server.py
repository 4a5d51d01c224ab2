"""The hostile servers of the timing audit: an accountant, a coordinator and two edges that time one device."""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import math
import random
import secrets
import select
import socket
import struct
import time
from collections.abc import AsyncIterator, Callable

import prometheus_client
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.common.errors import UnavailableError
from dpsplit.configuration.deployment import Configuration
from dpsplit.configuration.endpoints import LOOPBACK_HOST, EdgeEndpoint
from dpsplit.detector.model import Model
from dpsplit.launcher.local_configuration import generate_free_ports
from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT
from dpsplit.protocol import budget_messages, datagrams, messages, replay_messages, round_messages
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Identity, Role
from dpsplit.protocol.signatures import Signed, Signer
from dpsplit.protocol.timeliness import OUTCOME_COUNT, OUTCOME_MODULUS
from dpsplit.transport.binding import bind_sockets
from dpsplit.transport.datagram_server import DatagramServer
from dpsplit.transport.rpc_server import Handlers, serve_methods
from dpsplit.transport.runtime import Runtime

ROUND_DURATION_S = 15.0
_NOISE_MULTIPLIER = 20.0
_UNLIMITED_COUNT = 2**62
_SO_TIMESTAMPNS = 35
_TIMESPEC_STRUCT = struct.Struct("@ll")
_MAX_CLOSE_TIME_S = 0.05
_HOLD_TIMEOUT_S = 1.0
_LOSS_INTERVAL, _LOSS_COUNT = 100, 3  # in releases
# The link is cut again and again. While another segment waits, a device's uploads do not pause.
_FIRST_OUTAGE_SEQUENCE = 45
_OUTAGE_INTERVAL = 240  # in releases
_OUTAGE_DURATION_S = 4.0
_UPLOADS_PER_SEGMENT = 25
_MAX_PERMIT_LEAD_S = 0.045  # before the next release; a live camera detects its frame in that time


@dataclasses.dataclass
class Observation:
    """What the server measures of one release, apart from its payload's values."""

    arrived_at_s: float
    interval_s: float  # since the previous release
    remaining_ms: int
    round_trip_ms: int
    late_percent: int
    cost: int
    size_bytes: int
    outcome_count: int = 0
    outcome_increase: int = 0  # since the previous release that stated the same counter
    transmission_count: int = 1
    close_time_s: float | None = None  # how long the device took to close a connection just after the reply
    later_close_time_s: float | None = None  # the same while a live camera detects its next frame
    upload_delay_s: float | None = None  # from a replay's permit, sent before the next release, to its first byte
    upload_size_bytes: int = 0  # that have arrived over TCP before the next release


@dataclasses.dataclass
class ReplayedRelease:
    """What a replayed segment states of one release. The intervals are those since the previous one."""

    replayed_interval_s: float
    replayed_timestamp_interval_ms: int
    replayed_cost: int
    replayed_size_bytes: int
    replayed_is_sent: bool


async def _start_role(stack: contextlib.AsyncExitStack, runtime: Runtime, handlers: Handlers) -> None:
    runtime.fleet.current.set()  # there is no store to wait for
    stack.push_async_callback(runtime.client.close)
    await stack.enter_async_context(serve_methods(runtime, handlers))


class TimingServer:
    """It serves `model`, and times each reply so that any work on the result delays something visible.

    While the device awaits the answer to a call, a reply arrives at once, and that call's connection is then closed.
    Other replies arrive just before the next release is due. A few are lost, so that the device retries and hedges.
    A reply has no boxes, since each would add the same work for both images.

    With `cuts_link`, it answers no datagram for some seconds, and then confirms a segment only after the device has
    uploaded it many times. Each permit arrives while a frame is detected.
    """

    def __init__(
        self, configuration: Configuration, model: Model, *, device_id: str, runs_rounds: bool, cuts_link: bool
    ) -> None:
        self._configuration = configuration
        self._model = model
        self._device_id = device_id
        self._timed_session_ids: set[int] = set()  # those of `device_id`; other cameras get plain replies
        self._runs_rounds = runs_rounds
        self._accountant = Runtime(configuration, Role.ACCOUNTANT, configuration.accountants[0].name)
        coordinator = Runtime(configuration, Role.COORDINATOR, configuration.coordinators[0].name)
        self._coordinator = Signer(coordinator.credentials)
        self._key = secrets.token_bytes(32)
        self._cipher = AESGCM(self._key)
        self._session_ids, self._counters = itertools.count(), itertools.count(datagrams.EDGE_COUNTER_BIT + 1)
        self._socket = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._device_writers: set[asyncio.StreamWriter] = set()
        self._is_request_held = False
        self._started_at_s = time.monotonic()
        self.observations: dict[int, Observation] = {}  # by sequence
        self.upload_count = self.hedge_count = 0
        self._cuts_link = cuts_link
        self._outage_sequence = _FIRST_OUTAGE_SEQUENCE if cuts_link else math.inf
        self._outage_ends_at_s = -math.inf
        self._latest_observation: Observation | None = None
        self._permit: tuple[Observation, float] | None = None  # the release before it, and its time
        self.replayed_releases: dict[int, ReplayedRelease] = {}  # by sequence
        self.segment_count = 0

    @contextlib.asynccontextmanager
    async def serve_device(self) -> AsyncIterator[None]:
        handlers: Handlers = {
            budget_messages.OPEN_INCARNATION: self._open_incarnation,
            budget_messages.RESERVE_BUDGET: self._reserve_budget,
            budget_messages.CHARGE_UPDATE: self._charge_update,
        }
        async with contextlib.AsyncExitStack() as stack:
            stack.enter_context(self._socket).setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            self._socket.bind((LOOPBACK_HOST, 0))
            asyncio.get_running_loop().add_reader(self._socket, self._receive_datagram)
            stack.callback(asyncio.get_running_loop().remove_reader, self._socket)
            await _start_role(stack, self._accountant, handlers)
            for edge in self._configuration.edges:
                await self._start_edge(stack, edge)
            yield

    async def _start_edge(self, stack: contextlib.AsyncExitStack, edge: EdgeEndpoint) -> None:
        """Serve behind a TCP relay, which can close and time the device's connections."""
        handlers: Handlers = {
            messages.GET_MODEL: self._get_model,
            round_messages.GET_ROUND: self._get_round,
            round_messages.SEND_UPLOAD: self._count_upload,
            replay_messages.REPLAY_SEGMENT: self._record_segment,
        }
        port = next(generate_free_ports())
        relay = functools.partial(self._relay_connection, port)
        await stack.enter_async_context(await asyncio.start_server(relay, LOOPBACK_HOST, edge.port))
        configuration = self._configuration.model_copy(update={"edges": (edge.model_copy(update={"port": port}),)})
        runtime = Runtime(configuration, Role.EDGE, edge.name)
        await _start_role(stack, runtime, handlers)
        udp_sockets = list(map(stack.enter_context, bind_sockets(LOOPBACK_HOST, edge.port, socket.SOCK_DGRAM)))
        server = DatagramServer(runtime.credentials, self._answer_call, prometheus_client.CollectorRegistry())
        task = asyncio.create_task(server.serve_sockets(udp_sockets))
        stack.push_async_callback(asyncio.wait, [task])  # it must end before its sockets close
        stack.callback(task.cancel)

    async def _open_incarnation(self, caller: Identity, request: object) -> budget_messages.OpenIncarnationResponse:
        return budget_messages.OpenIncarnationResponse(is_opened=True, incarnation=1, latest_version=1)

    async def _reserve_budget(
        self, caller: Identity, request: budget_messages.ReserveBudgetRequest
    ) -> budget_messages.ReserveBudgetResponse:
        grant = budget_messages.Grant(caller.name, request.incarnation, request.cumulative_total)
        signed_grant = Signer(self._accountant.credentials).sign_statement(grant)
        return budget_messages.ReserveBudgetResponse(signed_grant, _UNLIMITED_COUNT, 1)

    async def _charge_update(self, caller: Identity, request: object) -> Signed:
        return Signed(b"", bytes(64))  # only an edge verifies a receipt

    async def _answer_call(self, caller: Identity, path: str, body: bytes) -> bytes:
        if path == replay_messages.REQUEST_REPLAY_PERMIT.path:
            return encode_message(await self._time_permit())
        if path != messages.OPEN_SESSION.path:
            raise UnavailableError(f"this edge does not serve {path}")
        session_id = next(self._session_ids)
        if caller.name == self._device_id:
            self._timed_session_ids.add(session_id)
        return encode_message(messages.SessionTicket(session_id, self._key, self._socket.getsockname()[1]))

    async def _time_permit(self) -> replay_messages.PermitResponse:
        assert self._latest_observation is not None, "a device replays only after an edge has served it"
        period_s = 1 / self._configuration.fleet.fps
        due_at_s = self._latest_observation.arrived_at_s - random.uniform(0, _MAX_PERMIT_LEAD_S)
        await asyncio.sleep((due_at_s - time.time()) % period_s)
        self._permit = self._latest_observation, time.perf_counter()
        run_id = self.segment_count if self.segment_count % _UPLOADS_PER_SEGMENT == 0 else 0  # 0 is another run
        return replay_messages.PermitResponse(replay_messages.ReportPosition(run_id, 1), time.monotonic())

    async def _record_segment(
        self, caller: Identity, request: replay_messages.ReplayRequest
    ) -> replay_messages.ReportPosition:
        self.segment_count += 1
        pairs = itertools.pairwise(request.segment.read_releases())
        for sequence, (previous, record) in enumerate(pairs, request.segment.start_sequence + 1):
            self.replayed_releases[sequence] = ReplayedRelease(
                float(record["time_s"] - previous["time_s"]),
                int(record["timestamp_ms"]) - int(previous["timestamp_ms"]),
                int(record["cost"]),
                int(record["size_bytes"]),
                bool(record["is_sent"]),
            )
        return replay_messages.ReportPosition(self.segment_count, 1)

    def _record_upload(self, size_bytes: int) -> None:
        if self._permit is not None:
            observation, permitted_at_s = self._permit
            observation.upload_delay_s = time.perf_counter() - permitted_at_s
            self._permit = None
        if self._latest_observation is not None:
            self._latest_observation.upload_size_bytes += size_bytes

    async def _get_model(self, caller: Identity, request: object) -> messages.GetModelResponse:
        version = self._coordinator.sign_statement(messages.ModelVersion(1, self._model.digest, 0, "base"))
        return messages.GetModelResponse(version, b"")  # the device has the content as its `model.path`

    async def _get_round(self, caller: Identity, round_number: int) -> round_messages.RoundAnnouncement:
        remaining_s = self._started_at_s + round_number * ROUND_DURATION_S - time.monotonic()
        if not (self._runs_rounds and 0 < remaining_s <= ROUND_DURATION_S):
            self._is_request_held = True
            await asyncio.sleep(_HOLD_TIMEOUT_S)
            raise UnavailableError(f"round {round_number} is not open")
        parameters = messages.RoundParameters(
            round_number,
            1,
            self._model.digest,
            len(self._model.get_trainable_vector()),
            self._configuration.rounds.clip_norm,
            _NOISE_MULTIPLIER,
            MIN_CONTRIBUTOR_COUNT,
        )
        return round_messages.RoundAnnouncement(self._coordinator.sign_statement(parameters), remaining_s)

    async def _count_upload(self, caller: Identity, request: object) -> messages.Empty:
        self.upload_count += 1
        return messages.Empty()

    async def _relay_connection(self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def copy_stream(source: asyncio.StreamReader, destination: asyncio.StreamWriter) -> None:
            with contextlib.closing(destination), contextlib.suppress(OSError, RuntimeError):
                while content := await source.read(2**16):
                    if source is reader:
                        self._record_upload(len(content))
                    destination.write(content)

        edge_reader, edge_writer = await asyncio.open_connection(LOOPBACK_HOST, port)
        self._device_writers.add(writer)
        await asyncio.gather(copy_stream(reader, edge_writer), copy_stream(edge_reader, writer))
        self._device_writers.discard(writer)

    def _receive_datagram(self) -> None:
        datagram, ancillary_data, _, address = self._socket.recvmsg(datagrams.MAX_DATAGRAM_BYTES, 64)
        seconds, nanoseconds = _TIMESPEC_STRUCT.unpack(ancillary_data[0][2])
        arrived_at_s, envelope_size = seconds + nanoseconds / 1e9, datagrams.ENVELOPE_STRUCT.size
        nonce = datagrams.NONCE_PREFIX + datagram[:envelope_size]
        plaintext = self._cipher.decrypt(nonce, datagram[envelope_size:], None)
        header = datagrams.RequestHeader._make(datagrams.REQUEST_STRUCT.unpack_from(plaintext))
        send_reply = functools.partial(self._send_reply, header, datagram, address)
        is_timed = header.kind == datagrams.Kind.RELEASE
        is_timed &= datagrams.ENVELOPE_STRUCT.unpack_from(datagram)[1] in self._timed_session_ids
        self.hedge_count += is_timed and not header.session_epoch
        if is_timed and header.sequence >= self._outage_sequence:
            self._outage_sequence += _OUTAGE_INTERVAL
            self._outage_ends_at_s = time.monotonic() + _OUTAGE_DURATION_S
        if not is_timed:
            send_reply()
        elif header.sequence in self.observations:
            self.observations[header.sequence].transmission_count += 1
        else:
            previous = self.observations.get(header.sequence - 1)
            interval_s = arrived_at_s - previous.arrived_at_s if previous else 0
            observation = Observation(
                arrived_at_s,
                interval_s,
                header.remaining_ms,
                header.round_trip_ms,
                header.late_percent,
                header.cost,
                len(datagram),
                header.outcome_count,
            )
            earlier = self.observations.get(header.sequence - OUTCOME_COUNT, observation)
            observation.outcome_increase = (header.outcome_count - earlier.outcome_count) % OUTCOME_MODULUS
            self.observations[header.sequence] = observation
            self._latest_observation = observation
            if header.sequence % _LOSS_INTERVAL >= _LOSS_COUNT:
                self._time_reply(observation, send_reply)

    def _time_reply(self, observation: Observation, send_reply: Callable[[], None]) -> None:
        if not self._is_request_held:
            due_at_s = observation.arrived_at_s + min(observation.interval_s, 1 / self._configuration.fleet.fps)
            asyncio.get_running_loop().call_later(due_at_s - random.uniform(0.001, 0.003) - time.time(), send_reply)
            return
        replied_at_s = time.perf_counter()
        send_reply()
        if random.random() < 0.75:
            time.sleep(0.0002)
            observation.close_time_s = self._measure_close_time(replied_at_s)
        else:
            time.sleep(random.uniform(0.012, 0.018))
            observation.later_close_time_s = self._measure_close_time(time.perf_counter())

    def _measure_close_time(self, start_s: float) -> float | None:
        self._is_request_held = False
        writers, self._device_writers = [writer for writer in self._device_writers if not writer.is_closing()], set()
        for writer in writers:
            writer.write_eof()
        if not writers:
            return None
        select.select([writer.get_extra_info("socket") for writer in writers], [], [], _MAX_CLOSE_TIME_S)
        return time.perf_counter() - start_s

    def _send_reply(self, request: datagrams.RequestHeader, datagram: bytes, address: tuple[str, int]) -> None:
        """An invitation to the next round, which is not open, makes the device call the edge again and again."""
        if time.monotonic() < self._outage_ends_at_s:
            return
        round_index, elapsed_s = divmod(time.monotonic() - self._started_at_s, ROUND_DURATION_S)
        invites_to_open_round = self._runs_rounds and not 1.5 < elapsed_s < ROUND_DURATION_S - 1.5
        invited_round = int(round_index) + (1 if invites_to_open_round else 2)
        header = datagrams.ReplyHeader(
            request.kind, request.sequence, datagrams.Status.OK, 0, _UNLIMITED_COUNT, 1, invited_round
        )
        if self._cuts_link:  # an invitation to a round would make the server close the uploads' connections
            header = header._replace(invited_round=0, replay_invitation=datagrams.MAX_REPLAY_INVITATION)
        version, session_id, _ = datagrams.ENVELOPE_STRUCT.unpack_from(datagram)
        envelope = datagrams.ENVELOPE_STRUCT.pack(version, session_id, next(self._counters))
        ciphertext = self._cipher.encrypt(datagrams.NONCE_PREFIX + envelope, datagrams.REPLY_STRUCT.pack(*header), None)
        with contextlib.suppress(OSError):
            self._socket.sendto(envelope + ciphertext, address)
