"""Adds the edges' reports to the stored counts, each once."""

import collections
import itertools
import logging
import sqlite3
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np

from dpsplit.common.errors import InvalidInputError
from dpsplit.feed import count_records
from dpsplit.feed.count_records import RECORD_DTYPE, SHARD_COUNT, Records
from dpsplit.feed.crossing_claims import CrossingClaims
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.count_messages import (
    MAX_HELD_REPORT_COUNT,
    OBSERVATION_SERIES,
    RECORD_FIELD_COUNT,
    CountReport,
    NumberedReport,
    ShapeNames,
    decompress_report,
)
from dpsplit.protocol.messages import Name

_ADD_COVERAGE = """
    REPLACE INTO coverage (hour, edge, run_id, stored_count, copied_count)
    SELECT ?1, ?2, ?3, coalesce(max(stored_count), 0) + ?4, max(coalesce(max(copied_count), 0), ?5)
    FROM coverage WHERE hour = ?1 AND edge = ?2 AND run_id = ?3
"""

_logger = logging.getLogger(__name__)


class StoredReport(NamedTuple):
    report: CountReport  # without the crossings that another session had supplied
    should_publish: bool


class CountWriter:
    """Methods run inside the caller's transaction. Reports need `write_changes`. A rollback invalidates the writer."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        self._claims = CrossingClaims(connection)
        self._layout_ids: dict[ShapeNames, dict[str, int]] = collections.defaultdict(dict)
        self._class_set_ids: dict[tuple[str, ...], int] = {}
        self._records: list[bytes] = []

    def add_reports(self, edge_name: str, reports: Iterable[NumberedReport]) -> list[StoredReport]:
        """Return the reports that were new. After a gap, observed time counts only once its crossings are known."""
        stored = []
        for run_id, run_reports in itertools.groupby(reports, lambda report: report.run_id):
            query = "SELECT number, min_trusted_number FROM runs WHERE edge = ? AND run_id = ?"
            number, min_trusted_number = self._execute(query, [edge_name, run_id]).fetchone() or (0, 0)
            report_counts: collections.Counter[int] = collections.Counter()
            for item in run_reports:
                if item.number > number + 1:
                    min_trusted_number = item.number + MAX_HELD_REPORT_COUNT + 1
                if item.number > number and (
                    report := self.add_report(item.content, item.number >= min_trusted_number)
                ):
                    number = item.number
                    report_counts.update({stream.minute // 60 for stream in report.streams})
                    stored.append(StoredReport(report, item.should_publish))
            self._execute("REPLACE INTO runs VALUES (?, ?, ?, ?)", [edge_name, run_id, number, min_trusted_number])
            for hour, count in report_counts.items():
                self.add_coverage(hour, edge_name, run_id, stored_count=count)
        return stored

    def add_report(self, content: bytes, has_observed_time: bool = True) -> CountReport | None:
        """Return None for a malformed report. A refusal would block all that follow it."""
        try:
            report = decompress_report(content)
            records = self._build_records(report)
        except InvalidInputError as error:
            _logger.error("dropped a report: %s", error)
            return None
        if not has_observed_time:
            records["peak"][records["series"] == OBSERVATION_SERIES] = 0
        self._records.append(records.tobytes())
        return report

    def write_changes(self, min_claim_minute: int) -> None:
        records, self._records = count_records.join_records(self._records), []
        shards = records["layout_id"] % SHARD_COUNT
        for shard in np.bincount(shards).nonzero()[0].tolist():
            selected = records.compress(shards == shard)
            row = [shard, int(selected["minute"].min()), int(selected["minute"].max()), selected.tobytes()]
            self._execute("INSERT INTO pending_counts VALUES (?, ?, ?, ?)", row)
        self._claims.write_changes(min_claim_minute)

    def add_coverage(self, hour: int, edge: str, run_id: int, *, stored_count: int = 0, copied_count: int = 0) -> None:
        self._execute(_ADD_COVERAGE, [hour, edge, run_id, stored_count, copied_count])

    def set_current_layouts(self, layouts: Mapping[str, ShapeNames]) -> None:
        """A current layout's lines and zones appear in queries also before anything was counted."""
        for device_id, names in layouts.items():
            statement = (
                "UPDATE layouts SET is_current = layout_id = ?1 WHERE device_id = ?2 AND is_current != (layout_id = ?1)"
            )
            self._execute(statement, [self._get_layout_id(device_id, names), device_id])

    def add_layout(self, layout_id: int, device_id: str, names: ShapeNames) -> None:
        self._execute(
            "INSERT OR IGNORE INTO layouts VALUES (?, ?, ?, 0)", [layout_id, device_id, encode_message(names)]
        )

    def add_class_set(self, class_set_id: int, class_names: tuple[str, ...]) -> None:
        self._execute("INSERT OR IGNORE INTO class_sets VALUES (?, ?)", [class_set_id, encode_message(class_names)])

    def _get_layout_id(self, device_id: str, names: ShapeNames) -> int:
        if device_id not in self._layout_ids[names]:
            decode_message(encode_message(device_id), Name)
            self._layout_ids[names][device_id] = layout_id = count_records.compute_layout_id(device_id, names)
            self.add_layout(layout_id, device_id, names)
        return self._layout_ids[names][device_id]

    def _get_class_set_id(self, class_names: tuple[str, ...]) -> int:
        if class_names not in self._class_set_ids:
            self._class_set_ids[class_names] = class_set_id = count_records.compute_class_set_id(class_names)
            self.add_class_set(class_set_id, class_names)
        return self._class_set_ids[class_names]

    def _build_records(self, report: CountReport) -> Records:
        streams, known_ids = report.streams, [self._layout_ids[names] for names, _ in report.names]
        for stream in streams:
            if stream.crossing_count:
                self._claims.claim_crossings(stream)
        indexes = np.array([stream.names_index for stream in streams], np.intp)
        counts, remainders = np.divmod(
            np.array([len(stream.records) for stream in streams], np.intp), RECORD_FIELD_COUNT
        )
        if remainders.any() or (indexes >= len(report.names)).any():
            raise InvalidInputError("a stream has an incomplete record, or a names_index that is out of range")
        layout_ids = [
            known_ids[item.names_index].get(item.device_id)
            or self._get_layout_id(item.device_id, report.names[item.names_index][0])
            for item in streams
        ]
        values = np.fromiter(itertools.chain.from_iterable([stream.records for stream in streams]), np.int64)
        series, totals, peaks = values.reshape(-1, RECORD_FIELD_COUNT).T
        count_records.check_records(series, totals, peaks)
        records = np.empty(len(series), RECORD_DTYPE)
        records["series"], records["total"], records["peak"] = series, totals, peaks
        records["layout_id"] = np.repeat(layout_ids, counts)
        records["minute"] = np.repeat([stream.minute for stream in streams], counts)
        class_set_ids = np.array([self._get_class_set_id(class_names) for _, class_names in report.names])
        records["class_set_id"] = class_set_ids[indexes].repeat(counts)
        return records
