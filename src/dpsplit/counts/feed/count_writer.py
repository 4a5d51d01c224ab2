"""Adds the edges' reports to the stored counts, each once."""

import collections
import hashlib
import itertools
import logging
import sqlite3
import struct
import zlib
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.counts.feed import count_records
from dpsplit.counts.feed.count_records import RECORD_DTYPE, SHARD_COUNT, Records
from dpsplit.counts.feed.crossing_claims import CrossingClaims
from dpsplit.counts.feed.move_flags import Interval, build_move_flags
from dpsplit.counts.feed.report_gaps import ReportGaps
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.count_messages import (
    FIRST_EVENT_SERIES,
    MAX_DEFERRED_REPORT_COUNT,
    OBSERVATION_SERIES,
    CountReport,
    NumberedReport,
    ShapeNames,
    decode_camera,
    decompress_report,
    encode_camera,
    join_reports,
    split_crossings,
)

_CAMERA_STRUCT = struct.Struct("<qq")
_ADD_COVERAGE = """
    REPLACE INTO coverage (hour, edge, run_id, stored_count, copied_count)
    SELECT ?1, ?2, ?3, coalesce(max(stored_count), 0) + ?4, max(coalesce(max(copied_count), 0), ?5)
    FROM coverage WHERE hour = ?1 AND edge = ?2 AND run_id = ?3
"""

_logger = logging.getLogger(__name__)


class StoredReport(NamedTuple):
    report: CountReport  # only the crossings of lines that no other session had supplied, and their streams
    source: NumberedReport


class ParsedReport(NamedTuple):
    """A well-formed report, whose rows have yet to be added."""

    report: CountReport
    source: NumberedReport
    cameras: bytes  # by stream: a result of `_add_camera`
    has_observed_time: bool


class CountWriter:
    """Methods run inside the caller's transaction. Reports need `write_changes`. A rollback invalidates the writer."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        self._claims = CrossingClaims(connection)
        self.gaps = ReportGaps(connection)
        self._cameras: dict[bytes, bytes] = {}  # results of `_add_camera`, which join into an array
        self._device_ids: dict[int, str] = {}  # by layout
        self._class_set_ids: dict[tuple[str, ...], int] = {}
        self._records: list[bytes] = []

    def accept_reports(
        self, edge_name: str, reports: Iterable[NumberedReport]
    ) -> tuple[list[ParsedReport], list[ParsedReport]]:
        """Record the numbers of the new reports, which the caller must pass to `add_reports` in this transaction.

        After a gap, observed time counts only once its crossings are known.

        Returns:
            The new reports, and those with `should_publish` that were stored before, as one from a peer's relay is.
        """
        new_reports, late_offers = [], []
        for run_id, run_reports in itertools.groupby(reports, lambda report: report.run_id):
            # A run keeps its first edge's name, since a data directory can pass to another edge.
            query = "SELECT edge, number, min_trusted_number FROM runs WHERE run_id = ? ORDER BY number DESC"
            origin, number, min_trusted_number = self._execute(query, [run_id]).fetchone() or (edge_name, 0, 0)
            report_counts: collections.Counter[int] = collections.Counter()
            for item in run_reports:
                result = None
                if item.number > number:
                    gap_trusted_number = min_trusted_number
                    if item.number > number + 1:
                        min_trusted_number = item.number + MAX_DEFERRED_REPORT_COUNT + 1
                    if result := self._parse_report(item, item.number >= min_trusted_number):
                        self.gaps.add_gap(run_id, number + 1, item.number - 1, gap_trusted_number)
                        number = item.number
                elif self.gaps.is_missing(run_id, item.number):
                    result = self._parse_report(item, self.gaps.is_trusted(run_id, item.number))
                    self.gaps.remove_number(run_id, item.number, is_stored=result is not None)
                elif item.should_publish and item.content and (offer := self._parse_report(item)):
                    late_offers.append(offer)
                if result:
                    report_counts.update(_list_hours(result.report))
                    new_reports.append(result)
            self._execute("REPLACE INTO runs VALUES (?, ?, ?, ?)", [origin, run_id, number, min_trusted_number])
            for hour, count in report_counts.items():
                self.add_coverage(hour, origin, run_id, stored_count=count)
        return new_reports, late_offers

    def add_reports(self, items: Sequence[ParsedReport]) -> tuple[CountReport, list[StoredReport]]:
        """Add the rows of `items` in one pass, which costs far less than one for each. Also return them joined."""
        joined, records, stored_reports = self._build_records(items)
        self._records.append(records.tobytes())
        return joined, stored_reports

    def select_crossings(self, items: Sequence[ParsedReport]) -> list[StoredReport]:
        """Return the crossings of reports that were stored before."""
        return self._build_records(items)[2] if items else []

    def add_tail(self, edge_name: str, content: bytes) -> None:
        """The coverage names a tail by its digest, so that a peer that has stored another tail copies this one."""
        if result := self._parse_report(NumberedReport(0, 0, content)):
            self.add_reports([result])
            run_id = int.from_bytes(hashlib.sha256(content).digest()[:6])
            for hour in _list_hours(result.report):
                self.add_coverage(hour, edge_name, run_id, copied_count=1)

    def _parse_report(self, source: NumberedReport, has_observed_time: bool = True) -> ParsedReport | None:
        """Return None for a malformed report. A refusal would block all that follow it."""
        get_known = self._cameras.get
        try:
            report = decompress_report(source.content)
            count_records.check_records(report.records["series"], report.records["total"], report.records["peak"])
            cameras = b"".join([get_known(camera) or self._add_camera(camera) for camera in report.cameras])
        except InvalidInputError as error:
            _logger.error("dropped a report: %s", error)
            return None
        return ParsedReport(report, source, cameras, has_observed_time)

    def add_records(self, records: Records) -> None:
        self._records.append(records.tobytes())

    def flag_moves(self, intervals: Mapping[str, Interval]) -> None:
        """Flag the unwritten records of each device within its interval."""
        records = count_records.join_records(self._records)
        layout_ids = records["layout_id"][records["series"] == OBSERVATION_SERIES].tolist() if intervals else []
        if moved_ids := [item for item in layout_ids if self._device_ids[item] in intervals]:
            self.add_records(build_move_flags(records, {item: intervals[self._device_ids[item]] for item in moved_ids}))

    def write_changes(self, min_claim_minute: int) -> None:
        records, self._records = count_records.join_records(self._records), []
        shards = records["layout_id"] % SHARD_COUNT
        for shard in np.bincount(shards).nonzero()[0].tolist():
            selected = records.compress(shards == shard)
            minutes, content = selected["minute"], selected.tobytes()
            row = [shard, int(minutes.min()), int(minutes.max()), content, zlib.crc32(content)]
            self._execute("INSERT INTO pending_counts VALUES (?, ?, ?, ?, ?)", row)
        self._claims.write_changes(min_claim_minute)

    def add_coverage(self, hour: int, edge: str, run_id: int, *, stored_count: int = 0, copied_count: int = 0) -> None:
        self._execute(_ADD_COVERAGE, [hour, edge, run_id, stored_count, copied_count])

    def set_current_layouts(self, layouts: Mapping[str, ShapeNames]) -> None:
        """A current layout's lines and zones appear in queries also before anything was counted."""
        for device_id, names in layouts.items():
            statement = (
                "UPDATE layouts SET is_current = layout_id = ?1 WHERE device_id = ?2 AND is_current != (layout_id = ?1)"
            )
            layout_id, _ = _CAMERA_STRUCT.unpack(self._add_camera(encode_camera(device_id, names)))
            self._execute(statement, [layout_id, device_id])

    def add_layout(self, layout_id: int, device_id: str, names: ShapeNames) -> None:
        if layout_id not in self._device_ids:
            statement = "INSERT OR IGNORE INTO layouts VALUES (?, ?, ?, 0)"
            self._execute(statement, [layout_id, device_id, encode_message(names)])
            self._device_ids[layout_id] = device_id

    def add_class_set(self, class_set_id: int, class_names: tuple[str, ...]) -> None:
        self._execute("INSERT OR IGNORE INTO class_sets VALUES (?, ?)", [class_set_id, encode_message(class_names)])

    def _add_camera(self, camera: bytes) -> bytes:
        """Return, packed, the identifier of the layout, and the index of its device among the claims."""
        if camera not in self._cameras:
            device_id, names = decode_camera(camera)
            self.add_layout(layout_id := count_records.compute_layout_id(device_id, names), device_id, names)
            device_key = count_records.compute_layout_id(device_id, ShapeNames((), ()))
            self._cameras[camera] = _CAMERA_STRUCT.pack(layout_id, self._claims.get_device_index(device_key))
        return self._cameras[camera]

    def _get_class_set_id(self, class_names: tuple[str, ...]) -> int:
        if class_names not in self._class_set_ids:
            self._class_set_ids[class_names] = class_set_id = count_records.compute_class_set_id(class_names)
            self.add_class_set(class_set_id, class_names)
        return self._class_set_ids[class_names]

    def _build_records(self, items: Sequence[ParsedReport]) -> tuple[CountReport, Records, list[StoredReport]]:
        """Return the joined report, its records less the crossings that another session has supplied, and its parts."""
        report = join_reports([item.report for item in items])
        reported = report.records
        stream_counts = [len(item.report.streams) for item in items]
        layout_ids, device_indexes = np.frombuffer(b"".join([item.cameras for item in items]), "<i8").reshape(-1, 2).T
        is_repeated = self._claims.claim_segments(report, device_indexes)
        if is_repeated.any():
            reported = reported.compress(~is_repeated[reported["stream_index"]])
            is_new = ~is_repeated[report.crossings["stream_index"]]
            report = report._replace(records=reported, crossings=report.crossings.compress(is_new))
        is_duplicate = self._claims.claim_crossings(report, device_indexes)
        if is_duplicate.any():
            corrections = [
                (*item, -1, 0) for item in report.crossings[is_duplicate][["stream_index", "series"]].tolist()
            ]
            reported = np.concatenate([reported, np.array(corrections, reported.dtype)])
        records, indexes = np.empty(len(reported), RECORD_DTYPE), reported["stream_index"].astype(np.intp)
        for name in ("series", "total", "peak"):
            records[name] = reported[name]
        class_set_ids = np.array([self._get_class_set_id(names) for names in report.class_sets], np.int32)
        records["class_set_id"] = class_set_ids[report.streams["class_set_index"]][indexes]
        records["layout_id"], records["minute"] = layout_ids[indexes], report.streams["minute"][indexes]
        is_untrusted = np.array([not item.has_observed_time for item in items], np.bool_).repeat(stream_counts)
        records["peak"][is_untrusted[indexes] & (records["series"] == OBSERVATION_SERIES)] = 0
        crossings = report.crossings.compress(~is_duplicate & (report.crossings["series"] < FIRST_EVENT_SERIES))
        parts = split_crossings(report._replace(crossings=crossings), stream_counts)
        return report, records, [StoredReport(part, item.source) for part, item in zip(parts, items, strict=True)]


def _list_hours(report: CountReport) -> list[int]:
    return sorted({minute // 60 for minute in set(report.streams["minute"].tolist())})
