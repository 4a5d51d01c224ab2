"""Child processes, and the pickled messages that pass through their private socket pairs.

A child is a new interpreter. A fork would inherit the locks of its parent's threads without those threads.
"""

import asyncio
import contextlib
import ctypes
import os
import pickle
import signal
import socket
import struct
import subprocess
import sys
import traceback
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from typing import Any, NamedTuple, TypeVar

from dpsplit.common.errors import DpsplitError

ResultT = TypeVar("ResultT")

_PR_SET_PDEATHSIG = 1
STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
_LENGTH_STRUCT = struct.Struct("<I")
_BUFFER_BYTES = 2**20


class ChildLostError(DpsplitError):
    """A child process has ended without a result: a signal has killed it."""


class _Exit(NamedTuple):
    """A child's last message."""

    result: Any
    error: DpsplitError | None


def pack_message(message: object) -> bytes:
    content = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return _LENGTH_STRUCT.pack(len(content)) + content


class ParentConnection:
    """A child's end of the socket pair."""

    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.is_closed = False
        self._buffer = bytearray()

    def send_message(self, message: object) -> None:
        """Wait until the socket takes the message. Linux writes a short one atomically, so forks can share it."""
        with contextlib.suppress(ConnectionError):
            self.socket.sendall(pack_message(message))

    def read_messages(self, *, is_blocking: bool = True) -> Iterator[Any]:
        """Yield messages until the parent closes its end or, unless `is_blocking`, until none is complete."""
        start = _LENGTH_STRUCT.size
        while True:
            end = start + _LENGTH_STRUCT.unpack_from(self._buffer)[0] if len(self._buffer) >= start else start
            if len(self._buffer) >= end:
                message = pickle.loads(self._buffer[start:end])
                del self._buffer[:end]
                yield message
                continue
            try:
                content = self.socket.recv(2**16, 0 if is_blocking else socket.MSG_DONTWAIT)
            except BlockingIOError:
                return
            except ConnectionError:
                content = b""
            if not content:
                self.is_closed = True
                return
            self._buffer += content


class ChildProcess:
    """The parent's end. Sending never blocks."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader = reader
        self._writer = writer
        self._result: Any = None

    @property
    def backlog_bytes(self) -> int:
        return self._writer.transport.get_write_buffer_size()

    def send_message(self, message: object) -> None:
        if not self._writer.is_closing():
            self._writer.write(pack_message(message))

    async def read_messages(self) -> AsyncIterator[Any]:
        """Yield the child's messages until its function returns. Raise DpsplitError if it fails."""
        while True:
            try:
                (size_bytes,) = _LENGTH_STRUCT.unpack(await self._reader.readexactly(_LENGTH_STRUCT.size))
                message = pickle.loads(await self._reader.readexactly(size_bytes))
            except (EOFError, ConnectionError):
                raise ChildLostError("a child process ended without a result") from None
            if isinstance(message, _Exit):
                if message.error is not None:
                    raise message.error
                self._result = message.result
                return
            yield message

    def close_input(self) -> None:
        if not self._writer.is_closing():
            self._writer.write_eof()

    async def read_result(self) -> Any:
        """End the child's input, and return the result of its function."""
        self.close_input()
        async for _ in self.read_messages():
            pass
        return self._result


@contextlib.asynccontextmanager
async def start_child(
    function: Callable[..., object], *arguments: object, niceness: int = 0, environment: Mapping[str, str] | None = None
) -> AsyncIterator[ChildProcess]:
    """Run `function(parent_connection, *arguments)` in a child process, which is killed after the block."""
    parent_socket, child_socket = socket.socketpair()
    parent_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
    # The terminal and the service manager signal every process. A child ends when its parent does.
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    code = f"import os, sys; os.nice({niceness}); sys.path[:] = sys.argv[2:]; import {__name__} as m; m.run_child()"
    try:
        with child_socket:
            command = [sys.executable, "-P", "-c", code, function.__name__, *sys.path]  # `ps` shows the name
            process = subprocess.Popen(command, stdin=child_socket.fileno(), env=environment)  # noqa: ASYNC220
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
    try:
        reader, writer = await asyncio.open_unix_connection(sock=parent_socket, limit=_BUFFER_BYTES)
        try:
            child = ChildProcess(reader, writer)
            child.send_message((function, arguments))
            yield child
        finally:
            writer.transport.abort()
    finally:
        process.kill()
        await asyncio.to_thread(process.wait)


async def compute_in_child(function: Callable[..., ResultT], *arguments: object, timeout_s: float) -> ResultT:
    """Return `function(*arguments)`, computed at low priority. Raise DpsplitError if it fails, or TimeoutError."""
    async with (
        asyncio.timeout(timeout_s),
        start_child(_call_function, function, arguments, niceness=5) as child,
    ):
        return await child.read_result()


def _call_function(
    parent: ParentConnection, function: Callable[..., ResultT], arguments: tuple[object, ...]
) -> ResultT:
    return function(*arguments)


def build_child_command(*command: str) -> list[str]:
    """Kill `command` when this process exits. The shell covers an exit before `setpriv` has requested the signal."""
    script = f'[ "$PPID" = {os.getpid()} ] && exec "$@"'
    return ["setpriv", "--pdeathsig", "KILL", "sh", "-c", script, "sh", *command]


def set_parent_death_signal(signal_number: int) -> None:
    """0 lets this process outlive its parent."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal_number)


def describe_failure(error: Exception) -> DpsplitError:
    """Return what a parent may learn of `error`. Another library's message could quote frame data."""
    if isinstance(error, DpsplitError):
        return error
    frame = traceback.extract_tb(error.__traceback__)[-1]
    return DpsplitError(f"{type(error).__name__} at {frame.filename}:{frame.lineno}")


def run_child() -> None:
    set_parent_death_signal(signal.SIGKILL)
    parent = ParentConnection(socket.socket(fileno=os.dup(sys.stdin.fileno())))
    for function, arguments in parent.read_messages():
        try:
            message = _Exit(function(parent, *arguments), None)
        except Exception as error:
            message = _Exit(None, describe_failure(error))
        parent.socket.setblocking(True)
        parent.send_message(message)
        for _ in parent.read_messages():  # closing with unread data would reset the connection before the result
            pass
