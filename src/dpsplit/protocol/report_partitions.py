"""Selects the part of a report that belongs to one partition. The part keeps the report's run and number. No I/O."""

import functools

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.count_messages import (
    CountReport,
    ShapeNames,
    compress_report,
    decode_camera,
    decompress_report,
    encode_camera,
)
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition, hash_device

_PLACEHOLDER_CAMERA = encode_camera("none", ShapeNames((), ()))


@functools.lru_cache(maxsize=64)  # for a partition's further replicas
def select_partition(content: bytes, partition: Partition) -> bytes:
    """Return the compressed report of the cameras of `partition`. An empty or malformed `content` stays as it is.

    An hour that only other cameras have keeps one stream without records, so that every partition has equal coverage.
    """
    if partition == ALL_CAMERAS:
        return content
    try:
        report, hashes = _decompress_with_hashes(content)
    except InvalidInputError:  # the service logs a damaged report
        return content
    is_member = hashes % partition.count == partition.index
    hours = report.streams["minute"] // 60
    other_hours = np.setdiff1d(hours, hours[is_member])
    indexes = np.concatenate([is_member.nonzero()[0], (hours == other_hours[:, None]).argmax(1) if len(hours) else []])
    cameras = [report.cameras[index] for index in is_member.nonzero()[0].tolist()]
    cameras += [_PLACEHOLDER_CAMERA] * len(other_hours)
    new_indexes = is_member.cumsum() - 1

    def select_rows(rows: NDArray[np.void]) -> NDArray[np.void]:
        rows = rows.compress(is_member[rows["stream_index"]])
        rows["stream_index"] = new_indexes[rows["stream_index"]]
        return rows

    part = report._replace(
        cameras=cameras,
        streams=report.streams.take(indexes.astype(np.intp)),
        records=select_rows(report.records),
        crossings=select_rows(report.crossings),
    )
    return compress_report(part)


@functools.lru_cache(maxsize=4)  # for the other partitions
def _decompress_with_hashes(content: bytes) -> tuple[CountReport, NDArray[np.int64]]:
    report = decompress_report(content)
    return report, np.fromiter(map(_hash_camera, report.cameras), np.int64, len(report.cameras))


@functools.lru_cache(maxsize=2**17)
def _hash_camera(camera: bytes) -> int:
    return hash_device(decode_camera(camera)[0])
