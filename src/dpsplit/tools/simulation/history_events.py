"""Variable-size records: procedure calls, protocol events and samples. Each is a length and a MessagePack array."""

import array
import collections
import functools
import os
import struct
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.events import Event
from dpsplit.tools.simulation.full_disk import write_history

_LENGTH_STRUCT = struct.Struct("<I")
_ARRAY_EXTENSION_CODE = 1

EventT = TypeVar("EventT", bound=Event)


def _encode_object(value: object) -> object:
    if isinstance(value, np.ndarray):
        fields = (value.dtype.str, value.shape, value.tobytes())
        return msgspec.msgpack.Ext(_ARRAY_EXTENSION_CODE, msgspec.msgpack.encode(fields))
    if isinstance(value, np.generic):
        return value.item()
    raise TypeError(f"a history cannot hold a value of type {type(value).__name__}")


def _decode_array(code: int, data: memoryview) -> object:
    dtype, shape, content = msgspec.msgpack.decode(data)
    return np.frombuffer(content, dtype).reshape(shape)


# NumPy arrays survive a round trip.
encode_values = msgspec.msgpack.Encoder(enc_hook=_encode_object).encode
decode_values = msgspec.msgpack.Decoder(ext_hook=_decode_array).decode


class EventWriter:
    """Appends each event with one system call, so an event that was appended survives SIGKILL."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("xb", buffering=0)
        weakref.finalize(self, self._file.close).atexit = False

    def append_event(self, time_s: float, event: Event) -> None:
        content = encode_values((time_s, event.name, event))
        record = _LENGTH_STRUCT.pack(len(content)) + content
        if write_history(lambda: os.write(self._file.fileno(), record)) < len(record):
            raise OSError(f"{self._file.name}: the disk is full")


class EventLog:
    """The events of one file, without a last one that is torn. An event is decoded only when its type is requested."""

    def __init__(self, path: Path) -> None:
        self._path, self._content = path, memoryview(path.read_bytes())
        self._offsets_by_name: dict[str, array.array[int]] = collections.defaultdict(lambda: array.array("q"))
        self._events_by_name: dict[str, list[Any]] = {}
        offset = 0
        while (end := self._find_end(offset)) <= len(self._content):
            self._offsets_by_name[self._decode_record(offset, msgspec.Raw)[1]].append(offset)
            offset = end

    def iterate_events(self, event_type: type[EventT]) -> Iterator[tuple[float, EventT]]:
        """Yield the time and the value of each event of exactly this type, oldest first."""
        for offset in self._offsets_by_name[event_type.name]:
            time_s, _, event = self._decode_record(offset, event_type)
            yield time_s, event

    def list_events(self, event_type: type[EventT]) -> list[tuple[float, EventT]]:
        """Return the result of `iterate_events`, and keep it for later calls."""
        if event_type.name not in self._events_by_name:
            self._events_by_name[event_type.name] = list(self.iterate_events(event_type))
        return self._events_by_name[event_type.name]

    def _find_end(self, offset: int) -> int:
        start = offset + _LENGTH_STRUCT.size
        return start + int.from_bytes(self._content[offset:start], "little")

    def _decode_record(self, offset: int, value_type: type) -> tuple[float, str, Any]:
        content = self._content[offset + _LENGTH_STRUCT.size : self._find_end(offset)]
        try:
            return _build_decoder(value_type).decode(content)
        except (msgspec.DecodeError, TypeError, ValueError) as error:
            raise InvalidInputError(f"{self._path}: the event at byte {offset} is corrupt: {error}") from error


@functools.cache
def _build_decoder(value_type: Any) -> "msgspec.msgpack.Decoder[tuple[float, str, Any]]":
    return msgspec.msgpack.Decoder(tuple[float, str, value_type], ext_hook=_decode_array)
