"""The range of sequences from which each session's stored crossings derive, so that no sequence is counted twice."""

import sqlite3

import numpy as np
from numpy.typing import NDArray

from dpsplit.protocol.count_messages import CountReport, can_share_releases

_SESSION_FIELDS = ("incarnation", "session_epoch", "stream_id")
_CLAIM_DTYPE = np.dtype(
    [(name, "<i8") for name in ("device_key", *_SESSION_FIELDS, "first_sequence", "last_sequence", "minute")]
)
_MIN_COMPACTION_CLAIM_COUNT = 1000
_MAX_LOG_GROWTH_FACTOR = 16


class CrossingClaims:
    """Held in memory, with a log of their changes in the database. Methods run inside the caller's transaction.

    Nearly every report only extends each camera's newest claim beyond all its others, which takes no loop.
    """

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        self._device_indexes: dict[int, int] = {}  # by the hash of a device's name
        self._device_keys: list[int] = []
        contents = [content for (content,) in self._execute("SELECT claims FROM claim_log ORDER BY rowid DESC")]
        logged = np.frombuffer(b"".join(contents), _CLAIM_DTYPE)
        self._logged_count = len(logged)
        columns = [logged[name] for name in ("device_key", *_SESSION_FIELDS)]
        order = np.lexsort(columns)  # stable, so each session's latest entry comes first
        is_first = np.ones(len(order), np.bool_)
        is_first[1:] = np.any([np.diff(column[order]) for column in columns], 0)
        self._set_claims(logged[order[is_first]])

    def _set_claims(self, claims: NDArray[np.void]) -> None:
        """Index 0 stands for no claim. Each device's first report after this call takes the loop."""
        self._claims, self._count = np.concatenate([np.zeros(1, _CLAIM_DTYPE), claims]), 1 + len(claims)
        self._device_claims: dict[int, list[int]] = {}
        for index, device_key in enumerate(claims["device_key"].tolist(), 1):
            self._device_claims.setdefault(self.get_device_index(device_key), []).append(index)
        self._newest = np.zeros(len(self._device_keys), np.intp)  # by device: the claim that was extended last
        self._other_ends = np.zeros(self._count, np.int64)  # by claim: the last sequence that other sessions hold
        self._changed_indexes: list[NDArray[np.intp] | int] = []

    def get_device_index(self, device_key: int) -> int:
        if device_key not in self._device_indexes:
            self._device_indexes[device_key] = len(self._device_keys)
            self._device_keys.append(device_key)
        return self._device_indexes[device_key]

    def claim_crossings(self, report: CountReport, device_indexes: NDArray[np.intp]) -> NDArray[np.bool_]:
        """Claim the ranges of the report's crossings, and return which of them another session had supplied."""
        if len(self._newest) < len(self._device_keys):
            self._newest = np.pad(self._newest, (0, 2 * len(self._device_keys) - len(self._newest)))
        (indexes,) = np.bincount(report.crossings["stream_index"], minlength=len(report.streams)).nonzero()
        streams, devices = report.streams.take(indexes), device_indexes[indexes]
        claim_indexes = self._newest[devices]
        claims = self._claims.take(claim_indexes)
        is_plain = (claim_indexes > 0) & (streams["first_sequence"] > self._other_ends[claim_indexes])
        is_plain &= streams["last_sequence"] >= claims["first_sequence"]  # a late report may precede its claim
        for name in _SESSION_FIELDS:
            is_plain &= claims[name] == streams[name]
        extended = claim_indexes[is_plain]
        for name in ("last_sequence", "minute"):
            np.maximum.at(self._claims[name], extended, streams[name][is_plain].astype(np.int64))
        self._changed_indexes.append(extended)
        is_duplicate = np.zeros(len(report.crossings), np.bool_)
        for index in indexes[~is_plain].tolist():
            (selected,) = (report.crossings["stream_index"] == index).nonzero()
            is_duplicate[selected] = self._claim_stream(
                int(device_indexes[index]), report.streams[index], report.crossings[selected]
            )
        return is_duplicate

    def write_changes(self, min_minute: int) -> None:
        """Append to the log, or replace a long one by the claims that were extended since `min_minute`."""
        is_changed = np.zeros(self._count, np.bool_)
        for indexes in self._changed_indexes:
            is_changed[indexes] = True
        claims, self._changed_indexes = self._claims[: self._count].compress(is_changed), []
        if self._logged_count > _MAX_LOG_GROWTH_FACTOR * max(self._count, _MIN_COMPACTION_CLAIM_COUNT):
            claims = self._claims[1 : self._count]
            if (is_expired := claims["minute"] < min_minute).any():
                self._set_claims(claims := claims[~is_expired])
            self._execute("DELETE FROM claim_log")
            self._logged_count = 0
        if len(claims):
            self._execute("INSERT INTO claim_log VALUES (?)", [claims.tobytes()])
            self._logged_count += len(claims)

    def _claim_stream(self, device_index: int, stream: np.void, crossings: NDArray[np.void]) -> list[bool]:
        session = [int(stream[name]) for name in _SESSION_FIELDS]
        ranges = crossings[["first_sequence", "sequence"]].tolist()
        own_index, other_ranges = 0, []
        for index in (indexes := self._device_claims.setdefault(device_index, [])):
            _, *other_session, first, last, _ = self._claims[index].tolist()
            if other_session == session:
                own_index = index
            elif other_session[0] == session[0] and can_share_releases(other_session[2], session[2]):
                other_ranges.append((first, last))
        is_duplicate = [any(first <= end and start <= last for first, last in other_ranges) for start, end in ranges]
        if kept := [item for item, is_dropped in zip(ranges, is_duplicate, strict=True) if not is_dropped]:
            first, last = min(start for start, _ in kept), max(end for _, end in kept)
            if own_index:
                claim = self._claims[own_index]
                first, last = min(first, claim["first_sequence"]), max(last, claim["last_sequence"])
            else:
                indexes.append(own_index := self._add_claim())
            self._claims[own_index] = self._device_keys[device_index], *session, first, last, stream["minute"]
            self._newest[device_index] = own_index
            self._other_ends[own_index] = max((end for _, end in other_ranges), default=-1)
            self._changed_indexes.append(own_index)
        return is_duplicate

    def _add_claim(self) -> int:
        if self._count == len(self._claims):
            self._claims = np.resize(self._claims, 2 * self._count)
            self._other_ends = np.resize(self._other_ends, 2 * self._count)
        self._count += 1
        return self._count - 1
