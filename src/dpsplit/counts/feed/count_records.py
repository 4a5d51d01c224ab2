"""Arrays of the records that protocol/count_messages.py describes, and their stored forms."""

import hashlib
import zlib
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.count_messages import KIND_MASK, SECONDS_KIND, SERIES_COUNT, ShapeNames

RECORD_DTYPE = np.dtype(
    [
        ("layout_id", "<i8"),
        ("minute", "<i4"),
        ("class_set_id", "<i4"),
        ("series", "<i2"),
        ("total", "<i4"),
        ("peak", "<i8"),
    ]
)
SHARD_COUNT = 16
_KEY_FIELDS = ("layout_id", "class_set_id", "series", "minute")
_COMPRESSED_FIELDS = ("minute", "class_set_id", "series", "total", "peak")
_MAX_HOUR_BYTES = 2**26
_CRC_RESIDUE = 0x2144DF1C  # the CRC-32 of any bytes that end with their own

Records = NDArray[np.void]


def compute_layout_id(device_id: str, names: ShapeNames) -> int:
    """Identifiers follow from content, so that services and backups agree on them."""
    content = names if names.has_events else (names.lines, names.zones)
    return int.from_bytes(hashlib.sha256(encode_message((device_id, content))).digest()[:8]) >> 1


def compute_class_set_id(class_names: Sequence[str]) -> int:
    return int.from_bytes(hashlib.sha256(encode_message(class_names)).digest()[:4]) >> 1


def join_records(contents: Iterable[bytes | memoryview]) -> Records:
    return np.frombuffer(b"".join(contents), RECORD_DTYPE)


def sum_records(records: Records) -> Records:
    """Return sorted records with distinct keys. Totals add, sets of seconds unite, and the highest peak stays."""
    records = records.take(np.lexsort([records[name] for name in reversed(_KEY_FIELDS)]))
    if not len(starts := find_starts(records, _KEY_FIELDS)):
        return records
    sums, peaks = records.take(starts), records["peak"]
    sums["total"] = np.add.reduceat(records["total"], starts)
    is_seconds = sums["series"] & KIND_MASK == SECONDS_KIND
    sums["total"] = np.maximum(sums["total"], 0)  # a faulty edge's sums may lack a crossing that was taken off
    sums["peak"] = np.where(is_seconds, np.bitwise_or.reduceat(peaks, starts), np.maximum.reduceat(peaks, starts))
    return sums


def select_largest_records(first: Records, second: Records) -> Records:
    """Merge two services' sums. Each holds some of the same reports, so the larger of two values is the completer.

    The total and the peak are selected apart, so that neither decreases when one of the sums grows.
    """
    records = join_records([first.tobytes(), second.tobytes()])
    is_seconds = records["series"] & KIND_MASK == SECONDS_KIND
    peak_sizes = np.where(is_seconds, np.bitwise_count(records["peak"]), records["peak"])
    keys = [-records["peak"], -records["total"], -peak_sizes, *(records[name] for name in reversed(_KEY_FIELDS))]
    records = records.take(np.lexsort(keys))
    largest = records.take(starts := find_starts(records, _KEY_FIELDS))
    largest["total"] = np.maximum.reduceat(records["total"], starts)
    return largest


def find_starts(records: Records, field_names: Sequence[str]) -> NDArray[np.intp]:
    """Return the index of each record that differs from its predecessor in one of the fields."""
    is_start = np.zeros(len(records), np.bool_)
    is_start[:1] = True
    for name in field_names:
        is_start[1:] |= records[name][1:] != records[name][:-1]
    return is_start.nonzero()[0]


def split_layouts(records: Records) -> Iterable[tuple[int, Records]]:
    """Yield each layout's part of sorted records."""
    starts = find_starts(records, ["layout_id"]).tolist()
    for layout_id, start, end in zip(records["layout_id"][starts].tolist(), starts, [*starts[1:], None], strict=False):
        yield layout_id, records[start:end]


def compress_records(records: Records) -> bytes:
    """Encode the sorted records of one layout. Equal byte positions are made adjacent, so that they compress well.

    A CRC-32 follows the compressed stream, so that a copy can verify it without decompressing it.
    """
    columns = np.array([records[name] for name in _COMPRESSED_FIELDS], "<i8")
    content = zlib.compress(columns.view(np.uint8).reshape(-1, 8).T.tobytes(), 1)
    return content + zlib.crc32(content).to_bytes(4, "little")


def _decompress_content(content: bytes) -> bytes:
    result = (decompressor := zlib.decompressobj()).decompress(content, _MAX_HOUR_BYTES)
    if not decompressor.eof:  # the checksum is at the end
        raise ValueError("the compressed data has no end")
    return result


def check_compressed_contents(contents: Iterable[bytes]) -> None:
    """Raise InvalidInputError if a result of `compress_records` is damaged. Those of release 0.3 have no CRC-32."""
    try:
        for content in contents:
            if zlib.crc32(content) != _CRC_RESIDUE:
                _decompress_content(content)
    except (zlib.error, ValueError) as error:
        raise InvalidInputError(f"malformed records of counts: {error}") from error


def decompress_records(rows: Sequence[tuple[int, bytes]]) -> Records:
    """Return the records of rows of a layout's identifier and a result of `compress_records`."""
    try:
        contents = [_decompress_content(content) for _, content in rows]
        planes = [np.frombuffer(content, np.uint8).reshape(8, len(_COMPRESSED_FIELDS), -1) for content in contents]
    except (zlib.error, ValueError) as error:
        raise InvalidInputError(f"malformed records of counts: {error}") from error
    counts = [item.shape[2] for item in planes]
    records = np.empty(sum(counts), RECORD_DTYPE)
    if planes:
        records["layout_id"] = np.repeat([layout_id for layout_id, _ in rows], counts)
        for index, name in enumerate(_COMPRESSED_FIELDS):
            column = np.empty((len(records), RECORD_DTYPE[name].itemsize), np.uint8)
            for position in range(column.shape[1]):
                np.concatenate([item[position, index] for item in planes], out=column[:, position])
            records[name] = column.view(RECORD_DTYPE[name])[:, 0]
    return records


def check_records(series: NDArray[np.integer], totals: NDArray[np.integer], peaks: NDArray[np.integer]) -> None:
    if len(series) and not (
        min(series.min(), totals.min(), peaks.min()) >= 0 and series.max() < SERIES_COUNT and totals.max() < 2**24
    ):
        raise InvalidInputError("a record of counts has a series, total or peak that is out of range")
