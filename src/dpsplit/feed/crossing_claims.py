"""The range of sequences from which each session's stored crossings derive, so that no sequence is counted twice."""

import collections
import sqlite3

import msgspec
from msgspec import Struct

from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import (
    KIND_MASK,
    RECORD_FIELD_COUNT,
    SECONDS_KIND,
    ZONE_KIND,
    CrossingEvent,
    StreamCounts,
)

_MIN_COMPACTION_CLAIM_COUNT = 1000
_MAX_LOG_GROWTH_FACTOR = 16


class _Claim(Struct, array_like=True, gc=False):
    device_id: str
    incarnation: int
    session_epoch: int
    stream_id: int
    first_sequence: int
    last_sequence: int
    minute: int


class CrossingClaims:
    """Held in memory, with a log of their changes in the database. Methods run inside the caller's transaction."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        newest: dict[tuple[str, int, int, int], _Claim] = {}
        self._logged_count = 0
        for (content,) in self._execute("SELECT claims FROM claim_log ORDER BY rowid"):
            claims = decode_message(content, list[_Claim])
            newest |= {(item.device_id, item.incarnation, item.session_epoch, item.stream_id): item for item in claims}
            self._logged_count += len(claims)
        self._set_claims(list(newest.values()))
        self._changed_claims: dict[int, _Claim] = {}

    def claim_crossings(self, stream: StreamCounts) -> None:
        """Remove from `stream` the crossings in ranges that other sessions hold, and claim the range of the rest."""
        claims, own_claim = self._claims[stream.device_id, stream.incarnation], None
        for claim in claims:
            if claim.stream_id == stream.stream_id and claim.session_epoch == stream.session_epoch:
                own_claim = claim
            elif claim.first_sequence <= stream.last_sequence and stream.first_sequence <= claim.last_sequence:
                _remove_crossings(stream, claim)
        if not stream.crossing_count:
            return
        if own_claim is None:
            session = stream.device_id, stream.incarnation, stream.session_epoch, stream.stream_id
            claims.append(own_claim := _Claim(*session, stream.first_sequence, stream.last_sequence, stream.minute))
            self._claim_count += 1
        elif stream.last_sequence > own_claim.last_sequence:
            own_claim.last_sequence, own_claim.minute = stream.last_sequence, stream.minute
        self._changed_claims[id(own_claim)] = own_claim

    def write_changes(self, min_minute: int) -> None:
        """Append to the log, or replace a long one by the claims that were extended since `min_minute`."""
        claims, self._changed_claims = list(self._changed_claims.values()), {}
        if self._logged_count > _MAX_LOG_GROWTH_FACTOR * max(self._claim_count, _MIN_COMPACTION_CLAIM_COUNT):
            claims = [claim for items in self._claims.values() for claim in items if claim.minute >= min_minute]
            self._set_claims(claims)
            self._execute("DELETE FROM claim_log")
            self._logged_count = 0
        if claims:
            self._execute("INSERT INTO claim_log VALUES (?)", [encode_message(claims)])
            self._logged_count += len(claims)

    def _set_claims(self, claims: list[_Claim]) -> None:
        self._claims: dict[tuple[str, int], list[_Claim]] = collections.defaultdict(list)
        for claim in claims:
            self._claims[claim.device_id, claim.incarnation].append(claim)
        self._claim_count = len(claims)


def _remove_crossings(stream: StreamCounts, claim: _Claim) -> None:
    events = [
        event
        for event in decode_message(bytes(stream.crossings), list[CrossingEvent])
        if event.sequence < claim.first_sequence or event.first_sequence > claim.last_sequence
    ]
    records = zip(*[iter(stream.records)] * RECORD_FIELD_COUNT, strict=False)
    stream.records = [
        *(value for record in records if record[0] & KIND_MASK in (SECONDS_KIND, ZONE_KIND) for value in record),
        *(value for event in events for value in (event.series, 1, 0)),
    ]
    stream.first_sequence = min((event.first_sequence for event in events), default=0)
    stream.last_sequence = max((event.sequence for event in events), default=0)
    stream.crossing_count, stream.crossings = len(events), msgspec.Raw(encode_message(events))
