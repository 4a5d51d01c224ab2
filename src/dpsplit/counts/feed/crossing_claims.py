"""The range of sequences from which each session's stored crossings derive, so that no sequence is counted twice.

Each device has a fixed number of slots in memory for its highest claims, with a log of their changes in `claim_log`.
When they are full, the lowest ones are evicted into one row of `evicted_claims`, which only a late report reads. So a
new session costs no more than a further crossing of an old one.
"""

import itertools
import sqlite3
import zlib

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.errors import UnavailableError
from dpsplit.protocol.count_messages import REPLAY_EPOCH, CountReport, can_share_releases

# A claim is a row of integers. These are its columns.
_DEVICE_KEY = 0
_INCARNATION = 1
_EPOCH = 2
_STREAM_ID = 3
_FIRST = 4
_LAST = 5
_MINUTE = 6
_COLUMN_COUNT = 7
_STREAM_FIELDS = ("incarnation", "session_epoch", "stream_id", "first_sequence", "last_sequence", "minute")
_RANGE_DTYPE = np.dtype([("first_sequence", np.int64), ("sequence", np.int64)])
_SLOT_COUNT = 12
_KEPT_SLOT_COUNT = 3  # at an eviction
_MIN_COMPACTION_CLAIM_COUNT = 1000
_MAX_LOG_GROWTH_FACTOR = 8

Claims = NDArray[np.int64]


class CrossingClaims:
    """Methods run inside the caller's transaction."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        self._device_indexes: dict[int, int] = {}  # by the hash of a device's name
        self._device_keys = np.zeros(0, np.int64)
        self._slots = np.zeros((0, _SLOT_COUNT, _COLUMN_COUNT), np.int64)  # by device
        self._used_counts = np.zeros(0, np.intp)
        self._evicted_ends = np.zeros((0, 2), np.int64)  # by device: the highest evicted incarnation and sequence
        self._changed_claims: list[bytes] = []
        self._min_minute = 0
        contents = [content for (content,) in self._execute("SELECT claims FROM claim_log ORDER BY rowid")]
        logged = np.frombuffer(b"".join(contents), "<i8").reshape(-1, _COLUMN_COUNT)[::-1]
        self._logged_count = len(logged)
        logged = logged[np.lexsort(logged[:, _STREAM_ID::-1].T)]  # stable, so each session's latest entry comes first
        is_first = np.ones(len(logged), np.bool_)
        is_first[1:] = (logged[1:, :_FIRST] != logged[:-1, :_FIRST]).any(1)
        claims = logged[is_first]
        device_keys, starts = np.unique(claims[:, _DEVICE_KEY], return_index=True)
        bounds = itertools.pairwise([*starts.tolist(), len(claims)])
        for device_key, (start, end) in zip(device_keys.tolist(), bounds, strict=True):
            self._set_claims(self.get_device_index(device_key), claims[start:end], _SLOT_COUNT)

    def get_device_index(self, device_key: int) -> int:
        if device_key not in self._device_indexes:
            index = len(self._device_indexes)
            if index == len(self._slots):
                self._device_keys = _extend_array(self._device_keys)
                self._slots = _extend_array(self._slots)
                self._used_counts = _extend_array(self._used_counts)
                self._evicted_ends = _extend_array(self._evicted_ends)
            query = """
                SELECT last_incarnation, last_sequence FROM evicted_claims WHERE device_key = ?
                ORDER BY last_incarnation DESC, last_sequence DESC LIMIT 1
            """
            self._evicted_ends[index] = self._execute(query, [device_key]).fetchone() or (-1, -1)
            self._device_keys[index] = device_key
            self._device_indexes[device_key] = index
        return self._device_indexes[device_key]

    def claim_crossings(self, report: CountReport, device_indexes: NDArray[np.intp]) -> NDArray[np.bool_]:
        """Claim the ranges of the report's crossings, and return which of them another session had supplied."""
        is_duplicate = np.zeros(len(report.crossings), np.bool_)
        stream_indexes = np.ascontiguousarray(report.crossings["stream_index"])
        for indexes in _list_passes(np.bincount(stream_indexes).nonzero()[0], device_indexes):
            devices = device_indexes[indexes]
            streams = report.streams.take(indexes)
            claims = np.column_stack([self._device_keys[devices], *(streams[name] for name in _STREAM_FIELDS)])
            is_contested = self._find_contested_claims(devices, claims)
            is_kept = np.ones(len(claims), np.bool_)
            for position in is_contested.nonzero()[0].tolist():
                (selected,) = (stream_indexes == indexes[position]).nonzero()
                crossings = report.crossings[selected]
                is_duplicate[selected] = self._find_duplicates(devices[position], claims[position], crossings)
                kept = crossings[~is_duplicate[selected]]
                is_kept[position] = len(kept) > 0
                if len(kept):
                    claims[position, [_FIRST, _LAST]] = kept["first_sequence"].min(), kept["sequence"].max()
            self._add_claims(devices[is_kept], claims[is_kept])
        return is_duplicate

    def claim_segments(self, report: CountReport, device_indexes: NDArray[np.intp]) -> NDArray[np.bool_]:
        """Return which streams repeat a replayed segment that is stored, and claim the other segments.

        A segment's claim has the complement of its incarnation, so it overlaps no claim of crossings.
        """
        is_repeated = np.zeros(len(report.streams), np.bool_)
        for index in (report.streams["session_epoch"] == REPLAY_EPOCH).nonzero()[0].tolist():
            stream = report.streams[index]
            device = device_indexes[index]
            claim = np.array([self._device_keys[device], *(stream[name] for name in _STREAM_FIELDS)], np.int64)
            claim[_INCARNATION] = ~claim[_INCARNATION]
            sequences = np.array([(claim[_FIRST], claim[_LAST])], _RANGE_DTYPE)
            is_repeated[index] = self._find_duplicates(device, claim, sequences)[0]
            if not is_repeated[index]:
                self._add_claims(device_indexes[index : index + 1], claim[None])
        return is_repeated

    def write_changes(self, min_minute: int) -> None:
        """Append to the log, or replace a long one. Claims that were last extended before `min_minute` may expire."""
        self._min_minute = min_minute
        content = b"".join(self._changed_claims)
        self._changed_claims = []
        max_count = _MAX_LOG_GROWTH_FACTOR * max(int(self._used_counts.sum()), _MIN_COMPACTION_CLAIM_COUNT)
        if self._logged_count > max_count:
            content = self._slots[np.arange(_SLOT_COUNT) < self._used_counts[:, None]].tobytes()
            self._execute("DELETE FROM claim_log")
            self._logged_count = 0
        if content:
            self._execute("INSERT INTO claim_log VALUES (?)", [content])
            self._logged_count += len(content) // (8 * _COLUMN_COUNT)

    def _find_contested_claims(self, devices: NDArray[np.intp], claims: Claims) -> NDArray[np.bool_]:
        """Return which of `claims` may overlap a claim of another session."""
        slots = self._slots[devices]
        columns = claims.T[:, :, None]
        overlaps = (slots[..., _FIRST] <= columns[_LAST]) & (slots[..., _LAST] >= columns[_FIRST])
        overlaps &= slots[..., _INCARNATION] == columns[_INCARNATION]
        overlaps &= (slots[..., _STREAM_ID] != columns[_STREAM_ID]) | (slots[..., _EPOCH] != columns[_EPOCH])
        incarnations, sequences = self._evicted_ends[devices].T
        is_late = np.where(
            claims[:, _INCARNATION] == incarnations,
            claims[:, _FIRST] <= sequences,
            claims[:, _INCARNATION] < incarnations,
        )
        return overlaps.any(1) | is_late

    def _find_duplicates(self, device: int, claim: Claims, crossings: NDArray[np.void]) -> list[bool]:
        device_key, incarnation, epoch, stream_id, first_sequence, last_sequence, _ = claim.tolist()
        query = """
            SELECT claims FROM evicted_claims WHERE device_key = ?1
            AND (last_incarnation, last_sequence) >= (?2, ?3) AND (first_incarnation, first_sequence) <= (?2, ?4)
        """
        others = self._slots[device, : self._used_counts[device]].tolist()
        for (content,) in self._execute(query, [device_key, incarnation, first_sequence, last_sequence]).fetchall():
            others += _decompress_claims(content).tolist()
        ranges = [
            (other[_FIRST], other[_LAST])
            for other in others
            if other[_INCARNATION] == incarnation
            and (other[_EPOCH], other[_STREAM_ID]) != (epoch, stream_id)
            and can_share_releases(other[_STREAM_ID], stream_id)
        ]
        return [
            any(first <= end and start <= last for first, last in ranges)
            for start, end in crossings[["first_sequence", "sequence"]].tolist()
        ]

    def _add_claims(self, devices: NDArray[np.intp], claims: Claims) -> None:
        """Extend each session's claim, or give it a slot. `devices` are distinct."""
        is_own = (self._slots[devices, :, :_FIRST] == claims[:, None, :_FIRST]).all(2)
        is_new = ~is_own.any(1)
        for device in devices[is_new & (self._used_counts[devices] == _SLOT_COUNT)].tolist():
            self._set_claims(device, self._slots[device].copy(), _KEPT_SLOT_COUNT)
        slot_indexes = np.where(is_new, self._used_counts[devices], is_own.argmax(1))
        self._used_counts[devices] += is_new
        previous = np.where(is_new[:, None], claims, self._slots[devices, slot_indexes])
        extended = np.maximum(previous, claims)
        extended[:, _FIRST] = np.minimum(previous[:, _FIRST], claims[:, _FIRST])
        self._slots[devices, slot_indexes] = extended
        self._changed_claims.append(extended.tobytes())

    def _set_claims(self, device: int, claims: Claims, max_count: int) -> None:
        """Put the highest `max_count` of `claims` into the device's slots, and evict the others."""
        if len(claims) > max_count:
            claims = claims[np.lexsort([claims[:, _LAST], claims[:, _INCARNATION]])]
            self._evict_claims(device, claims[:-max_count])
            claims = claims[-max_count:]
        self._slots[device] = 0
        self._slots[device, : len(claims)] = claims
        self._used_counts[device] = len(claims)

    def _evict_claims(self, device: int, claims: Claims) -> None:
        """This also deletes the device's lowest rows if they have expired, so its rows stay bounded."""
        rows, device_key = claims.tolist(), int(self._device_keys[device])
        start = min((row[_INCARNATION], row[_FIRST]) for row in rows)
        end = rows[-1][_INCARNATION], rows[-1][_LAST]
        content = zlib.compress(claims.view(np.uint8).T.tobytes(), 1)
        values = [device_key, *end, *start, max(row[_MINUTE] for row in rows), content]
        self._execute("INSERT INTO evicted_claims VALUES (?, ?, ?, ?, ?, ?, ?)", values)
        statement = """
            DELETE FROM evicted_claims WHERE minute < ? AND rowid IN
            (SELECT rowid FROM evicted_claims WHERE device_key = ? ORDER BY last_incarnation, last_sequence LIMIT 2)
        """
        self._execute(statement, [self._min_minute, device_key])
        self._evicted_ends[device] = max(end, tuple(self._evicted_ends[device].tolist()))


def _list_passes(stream_indexes: NDArray[np.intp], device_indexes: NDArray[np.intp]) -> list[NDArray[np.intp]]:
    """Divide `stream_indexes`, so that pass i has the i-th stream of each device."""
    stream_indexes = stream_indexes[device_indexes[stream_indexes].argsort(kind="stable")]
    devices = device_indexes[stream_indexes]
    ranks = np.arange(len(devices)) - devices.searchsorted(devices)
    return np.split(stream_indexes[ranks.argsort(kind="stable")], np.bincount(ranks).cumsum())[:-1]


def _decompress_claims(content: bytes) -> Claims:
    try:
        planes = np.frombuffer(zlib.decompress(content), np.uint8).reshape(8 * _COLUMN_COUNT, -1)
    except (zlib.error, TypeError) as error:
        raise UnavailableError(f"the feed's database is damaged: a row of evicted_claims: {error}") from error
    return planes.T.copy().view("<i8")


def _extend_array(array: np.ndarray) -> np.ndarray:
    return np.concatenate([array, np.zeros((len(array) // 2 + 16, *array.shape[1:]), array.dtype)])
