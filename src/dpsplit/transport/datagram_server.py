"""A server's end of the calls in `protocol/datagram_calls.py`, on the UDP port with the number of its TCP port.

Overload costs no throughput: the kernel drops what the socket's buffer cannot hold, and a request whose caller has
stopped waiting reaches no handler.
"""

import asyncio
import collections
import contextlib
import hashlib
import socket
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from dpsplit.common.errors import DpsplitError, InvalidInputError, UnavailableError
from dpsplit.protocol import datagram_calls
from dpsplit.protocol.datagram_calls import ReplyHeader, ReplyKind, Result
from dpsplit.protocol.datagrams import MAX_DATAGRAM_BYTES
from dpsplit.protocol.identity import Identity, Role
from dpsplit.transport.credentials import Credentials
from dpsplit.transport.runtime import Runtime

# The caller has proved that it holds its key. Only the handler can know whether that key is the named device's.
CallHandler = Callable[[Identity, str, bytes], Awaitable[bytes]]

MAX_RUNNING_COUNT = 1024
MAX_RUNNING_COUNT_PER_KEY = 8
# The kernel doubles this, and then holds about 1,800 requests, which take under a second to answer.
RECEIVE_BUFFER_BYTES = 2**21
_MAX_READ_COUNT = 64  # before other tasks run
_IP_PKTINFO = 8
_PACKET_INFO_OPTIONS = {
    socket.AF_INET: (socket.IPPROTO_IP, _IP_PKTINFO),
    socket.AF_INET6: (socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO),
}
_PACKET_INFO_BYTES = socket.CMSG_SPACE(20)


class EphemeralKey(NamedTuple):
    private_key: X25519PrivateKey
    signed: datagram_calls.SignedKey


def generate_ephemeral_key(credentials: Credentials) -> EphemeralKey:
    key = X25519PrivateKey.generate()
    return EphemeralKey(
        key, datagram_calls.sign_ephemeral_key(credentials.private_key, credentials.certificate_der, key)
    )


async def serve_datagram_calls(runtime: Runtime, udp_socket: socket.socket, handle_call: CallHandler) -> None:
    """Answer the calls that reach `udp_socket` until cancelled."""
    udp_socket.setblocking(False)
    udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    udp_socket.setsockopt(*_PACKET_INFO_OPTIONS[udp_socket.family], True)
    loop, free_slots, is_readable = asyncio.get_running_loop(), asyncio.Semaphore(MAX_RUNNING_COUNT), asyncio.Event()
    running_counts: collections.Counter[bytes] = collections.Counter()
    ephemeral_key = generate_ephemeral_key(runtime.credentials)

    async def replace_ephemeral_keys() -> None:
        nonlocal ephemeral_key
        while True:
            await asyncio.sleep(datagram_calls.EPHEMERAL_KEY_LIFETIME_S)
            ephemeral_key = generate_ephemeral_key(runtime.credentials)

    async def answer_datagram(datagram: bytes, packet_info: list[Any], address: Any) -> None:
        try:
            if reply := await _build_reply(runtime, ephemeral_key, datagram, handle_call, running_counts):
                with contextlib.suppress(OSError):  # a full buffer or a missing route loses the reply
                    udp_socket.sendmsg([reply], packet_info, 0, address)  # from the address that the request had
        finally:
            free_slots.release()

    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(replace_ephemeral_keys())
        while True:
            is_readable.clear()
            loop.add_reader(udp_socket.fileno(), is_readable.set)
            try:
                await is_readable.wait()
            finally:
                loop.remove_reader(udp_socket.fileno())
            for _ in range(_MAX_READ_COUNT):
                await free_slots.acquire()
                try:
                    datagram, packet_info, _, address = udp_socket.recvmsg(MAX_DATAGRAM_BYTES + 1, _PACKET_INFO_BYTES)
                except BlockingIOError:
                    free_slots.release()
                    break
                task_group.create_task(answer_datagram(datagram, packet_info, address))


async def _build_reply(
    runtime: Runtime,
    ephemeral_key: EphemeralKey,
    datagram: bytes,
    handle_call: CallHandler,
    running_counts: collections.Counter[bytes],
) -> bytes | None:
    if (header := datagram_calls.read_request_header(datagram)) is None:
        return None
    credentials, now_s = runtime.credentials, runtime.get_wall_time_s()
    try:
        cipher, call = datagram_calls.decrypt_request(
            credentials.private_key, ephemeral_key.private_key, header, datagram
        )
    except (ValueError, InvalidTag, InvalidInputError):
        return datagram_calls.build_certificate_reply(header, ephemeral_key.signed)
    if call.path == datagram_calls.EPHEMERAL_KEY_PATH:  # an error would make the device use format 1
        result = Result(body=ephemeral_key.signed.ephemeral_key)
        return datagram_calls.encrypt_reply(cipher, ReplyHeader(ReplyKind.RESULT, header.nonce, now_s), result)
    if not now_s <= call.deadline_s <= now_s + datagram_calls.MAX_REQUEST_LIFETIME_S:
        return datagram_calls.encrypt_reply(cipher, ReplyHeader(ReplyKind.EXPIRED, header.nonce, now_s), Result())
    key_digest = hashlib.sha256(header.public_key).digest()
    running_counts[key_digest] += 1
    try:
        if running_counts[key_digest] > MAX_RUNNING_COUNT_PER_KEY:
            raise UnavailableError(f"device {call.device_id} has {MAX_RUNNING_COUNT_PER_KEY} calls in progress")
        result = Result(body=await handle_call(Identity(Role.DEVICE, call.device_id, key_digest), call.path, call.body))
    except DpsplitError as error:
        result = Result(error.code, str(error).encode()[: datagram_calls.MAX_ERROR_BYTES])
    finally:
        running_counts[key_digest] -= 1
        if not running_counts[key_digest]:
            del running_counts[key_digest]
    reply_header = ReplyHeader(ReplyKind.RESULT, header.nonce, runtime.get_wall_time_s())
    return datagram_calls.encrypt_reply(cipher, reply_header, result)
