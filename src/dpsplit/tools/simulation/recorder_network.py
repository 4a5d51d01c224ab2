"""The network of a recorded process. It scans every message in plaintext, and records devices' and store calls."""

import asyncio
import fcntl
import hashlib
import itertools
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import numpy as np
from msgspec import structs

from dpsplit.common.errors import DpsplitError
from dpsplit.common.events import Event
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import REPLY_STRUCT, REQUEST_STRUCT, ReplyHeader, RequestHeader
from dpsplit.protocol.messages import GET_MODEL, GetModelRequest, GetModelResponse, SessionTicket
from dpsplit.protocol.model_download import ModelDownload
from dpsplit.protocol.replay_messages import REPLAY_SEGMENT, ReplayRequest
from dpsplit.protocol.round_messages import SEND_UPLOAD, SUM_UPLOADS, SumUploadsRequest, Upload
from dpsplit.tools.audit.canary import find_canary
from dpsplit.tools.simulation import recorded_events
from dpsplit.tools.simulation.history_frames import FrameWriter, compute_body_digest
from dpsplit.tools.simulation.recorder_store import describe_store_call
from dpsplit.transport.network import Channel, Network

MAX_RECORDED_BODY_BYTES = 4096
_MALFORMED_HEADER = b"\xff".ljust(max(REQUEST_STRUCT.size, REPLY_STRUCT.size), b"\0")  # no datagram has this kind
_SCAN_REPORT_INTERVAL = 1024

AppendEvent = Callable[[Event], None]


def _limit_body(body: bytes) -> bytes | None:
    return body if len(body) <= MAX_RECORDED_BODY_BYTES else None


class RecordingNetwork(Network):
    """Records a request before it passes to `network`, and a response before it returns to the caller."""

    def __init__(
        self,
        network: Network,
        append_event: AppendEvent,
        frame_writer: FrameWriter | None,
        scanned_directory: Path,
        get_time_s: Callable[[], float] = time.monotonic,
        is_suspect: Callable[[bytes], bool] | None = None,
    ) -> None:
        """`get_time_s` is the clock of the datagrams. With `is_suspect`, only those that it selects are scanned."""
        self.get_time_s = get_time_s
        self._is_suspect = is_suspect
        self.keeps_replies = False
        self._scanned_directory = scanned_directory
        self._network = network
        self._append_event = append_event
        self._frame_writer = frame_writer
        self._call_ids, self._channel_ids = itertools.count(1), itertools.count(1)
        self._reported_call_count = 0
        self._download = ModelDownload(None)
        self.latest_reply_body = b""  # only if `keeps_replies`

    async def exchange(
        self, endpoint: Endpoint, method_name: str, request: bytes, send: Callable[[], Awaitable[bytes]]
    ) -> bytes:
        call_id = next(self._call_ids)
        if method_name == REPLAY_SEGMENT.name:
            self._record_segment(request)
        else:
            self.screen_message(request, method_name)
        if call_id & (call_id - 1) == 0 or call_id % _SCAN_REPORT_INTERVAL == 0:
            self._append_event(recorded_events.CallsScanned(call_id - self._reported_call_count))
            self._reported_call_count = call_id
        self._record_call(
            recorded_events.CallStarted(call_id, _limit_body(request), len(request), method_name, endpoint.name)
        )
        if method_name == SEND_UPLOAD.name:
            self._record_upload(request)
        started_at_s = time.monotonic()
        try:
            response = await self._network.exchange(endpoint, method_name, request, send)
        except DpsplitError as error:
            self.scan_message(str(error).encode(), method_name)
            self._record_call(recorded_events.CallFailed(call_id, error.code, str(error)))
            raise
        if method_name == GET_MODEL.name:
            await self._scan_download(response)
            self._record_download(decode_message(request, GetModelRequest), response)
        else:
            self.screen_message(response, method_name)
        if method_name == SUM_UPLOADS.name:
            listing, masked_sum = decode_message(request, SumUploadsRequest), decode_message(response, bytes)
            self._append_event(
                recorded_events.DistrictSumReceived(listing.round_number, endpoint.name, listing.device_ids, masked_sum)
            )
        elif store_event := describe_store_call(method_name, request, response, started_at_s):
            self._append_event(store_event)
        self._record_call(recorded_events.CallAnswered(call_id, _limit_body(response), len(response)))
        return response

    def open_channel(
        self,
        endpoint: Endpoint,
        ticket: SessionTicket,
        on_message: Callable[[bytes], None],
        on_broken: Callable[[], None],
    ) -> Channel:
        assert self._frame_writer is not None, "only a device opens a channel"
        channel_id = next(self._channel_ids)
        self._append_event(recorded_events.ChannelOpened(channel_id, endpoint.name))

        channel = RecordingChannel(channel_id, self._frame_writer, self, on_message)
        channel.inner_channel = self._network.open_channel(endpoint, ticket, channel.receive_message, on_broken)
        return channel

    def record_closed_channel(self, channel_id: int) -> None:
        self._append_event(recorded_events.ChannelClosed(channel_id))

    def screen_message(self, plaintext: bytes, link_name: str = "a datagram") -> None:
        if self._is_suspect is None or self._is_suspect(plaintext):
            self.scan_message(plaintext, link_name)

    def scan_message(self, message: bytes, link_name: str) -> None:
        if (encoding := find_canary(message)) is not None:
            self._append_event(recorded_events.CanaryFound(link_name, encoding))

    async def _scan_download(self, response: bytes) -> None:
        """Every device receives the same bytes, and a scan takes up to 400 ms, so one device per host does it."""

        def scan_once() -> None:
            self._scanned_directory.mkdir(exist_ok=True)
            with marker_path.with_suffix(".lock").open("a") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                if not marker_path.exists():
                    self.scan_message(response, GET_MODEL.name)
                    marker_path.touch()

        marker_path = self._scanned_directory / hashlib.sha256(response).hexdigest()
        if marker_path.exists():
            return
        if self._is_suspect is None:
            scan_once()
        else:  # hundreds of devices share this event loop
            await asyncio.to_thread(scan_once)

    def _record_download(self, request: GetModelRequest, response: bytes) -> None:
        if not (request.is_parent or request.offset_bytes):  # the device may have abandoned the same transfer
            self._download = ModelDownload(None)
        if request.is_parent or (model := self._download.add_part(decode_message(response, GetModelResponse))) is None:
            return
        content_digest = hashlib.sha256(model.content).digest() if model.content else None
        self._append_event(recorded_events.ModelDownloaded(model.version.body, content_digest, model.approval))

    def _record_upload(self, request: bytes) -> None:
        upload = decode_message(request, Upload)
        self._append_event(
            recorded_events.UploadTransmitted(
                round_number=upload.round_number,
                upload_digest=upload.header.upload_digest,
                values_digest=hashlib.sha256(upload.values).digest(),
                is_canonical=encode_message(upload) == request,
            )
        )

    def _record_segment(self, content: bytes) -> None:
        self.screen_message(content, REPLAY_SEGMENT.name)
        request = decode_message(content, ReplayRequest)
        payloads = memoryview(request.segment.payloads)
        ends = request.segment.read_releases()["size_bytes"].cumsum().tolist()
        digests = [compute_body_digest(payloads[start:end]) for start, end in itertools.pairwise([0, *ends])]
        segment = structs.replace(request.segment, payloads=np.array(digests, np.uint64).tobytes())
        self._append_event(
            recorded_events.SegmentTransmitted(
                structs.replace(request, segment=segment), is_canonical=encode_message(request) == content
            )
        )

    def _record_call(self, event: Event) -> None:
        if self._frame_writer is not None:
            self._append_event(event)


class RecordingChannel:
    __slots__ = ("_network", "_on_message", "_writer", "channel_id", "inner_channel")
    inner_channel: Channel

    def __init__(
        self, channel_id: int, writer: FrameWriter, network: RecordingNetwork, on_message: Callable[[bytes], None]
    ) -> None:
        self.channel_id = channel_id
        self._writer = writer
        self._network = network
        self._on_message = on_message

    def send_message(self, plaintext: bytes) -> None:
        content = plaintext if len(plaintext) >= REQUEST_STRUCT.size else _MALFORMED_HEADER
        header = RequestHeader._make(REQUEST_STRUCT.unpack_from(content))
        body = plaintext[REQUEST_STRUCT.size :]
        self._writer.append_request(self._network.get_time_s(), self.channel_id, header, body)
        self._network.screen_message(plaintext)
        self.inner_channel.send_message(plaintext)

    def receive_message(self, plaintext: bytes) -> None:
        content = plaintext if len(plaintext) >= REPLY_STRUCT.size else _MALFORMED_HEADER
        header = ReplyHeader._make(REPLY_STRUCT.unpack_from(content))
        body = plaintext[REPLY_STRUCT.size :]
        if self._network.keeps_replies:
            self._network.latest_reply_body = body
        self._writer.append_reply(self._network.get_time_s(), self.channel_id, header, body)
        self._network.screen_message(plaintext)
        self._on_message(plaintext)

    def close(self) -> None:
        self._network.record_closed_channel(self.channel_id)
        self.inner_channel.close()
