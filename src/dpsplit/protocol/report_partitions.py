"""Selects the part of a report that belongs to one partition. The part keeps the report's run and number. No I/O."""

import functools
from typing import NamedTuple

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


class _Groups(NamedTuple):
    """A report whose rows are sorted by partition. A `stream_index` counts from its partition's first stream."""

    report: CountReport
    offsets: list[list[int]]  # for the streams, the records and the crossings: the start of each partition, and the end
    hours: NDArray[np.uint32]  # by stream
    first_hour_indexes: list[int]  # one stream of each hour


@functools.lru_cache(maxsize=64)  # for a partition's further replicas
def select_partition(content: bytes, partition: Partition) -> bytes:
    """Return the compressed report of the cameras of `partition`. An empty or malformed `content` stays as it is.

    An hour that only other cameras have keeps one stream without records, so that every partition has equal coverage.
    """
    if partition == ALL_CAMERAS:
        return content
    try:
        groups = _group_by_partition(content, partition.count)
    except InvalidInputError:  # the service logs a damaged report
        return content
    report = groups.report
    stream_slice, record_slice, crossing_slice = (
        slice(*offsets[partition.index : partition.index + 2]) for offsets in groups.offsets
    )
    hours = groups.hours[stream_slice]
    other_indexes = [index for index in groups.first_hour_indexes if groups.hours[index] not in hours]
    part = report._replace(
        cameras=report.cameras[stream_slice] + [_PLACEHOLDER_CAMERA] * len(other_indexes),
        streams=report.streams.take([*range(stream_slice.start, stream_slice.stop), *other_indexes]),
        records=report.records[record_slice],
        crossings=report.crossings[crossing_slice],
    )
    return compress_report(part)


@functools.lru_cache(maxsize=4)  # for the other partitions
def _group_by_partition(content: bytes, partition_count: int) -> _Groups:
    report = decompress_report(content)
    hashes = np.fromiter(map(_hash_camera, report.cameras), np.int64, len(report.cameras))
    partitions = (hashes % partition_count).astype(np.uint8)  # NumPy sorts these by radix
    order = partitions.argsort(kind="stable")

    def find_offsets(row_partitions: NDArray[np.uint8]) -> list[int]:
        return [0, *np.bincount(row_partitions, minlength=partition_count).cumsum().tolist()]

    offsets = [find_offsets(partitions)]
    new_indexes = np.empty_like(order)
    new_indexes[order] = np.arange(len(order)) - np.array(offsets[0])[partitions[order]]

    def group_rows(rows: NDArray[np.void]) -> NDArray[np.void]:
        row_partitions = partitions[rows["stream_index"]]
        offsets.append(find_offsets(row_partitions))
        rows = rows.take(row_partitions.argsort(kind="stable"))
        rows["stream_index"] = new_indexes[rows["stream_index"]]
        return rows

    grouped = report._replace(
        cameras=list(map(report.cameras.__getitem__, order.tolist())),
        streams=report.streams.take(order),
        records=group_rows(report.records),
        crossings=group_rows(report.crossings),
    )
    hours = grouped.streams["minute"] // 60
    return _Groups(grouped, offsets, hours, np.unique(hours, return_index=True)[1].tolist())


@functools.lru_cache(maxsize=2**17)
def _hash_camera(camera: bytes) -> int:
    return hash_device(decode_camera(camera)[0])
