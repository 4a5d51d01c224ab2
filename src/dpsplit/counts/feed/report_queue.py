"""Stored reports that a feed service has yet to pass on: to the MQTT broker, or to a peer that may lack them."""

import contextlib
import itertools
import json
import math
import sqlite3
from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

from dpsplit.counts.feed.database import DELETION_STEP_ROW_COUNT
from dpsplit.protocol.count_messages import REPORT_RETENTION_S, GrantRange, NumberedReport

QueueName = Literal["relayed_reports", "unpublished_reports"]

_MAX_QUEUE_BYTES: dict[QueueName, int] = {"relayed_reports": 2**28, "unpublished_reports": 2**30}
_TARGET_PAGE_BYTES = 2**20


class QueuedReport(NamedTuple):
    position: int
    edge_name: str
    crossing_count: int
    content: bytes


class ReportQueue:
    """Methods run inside the caller's transaction. A position is the total size of the reports up to that one.

    In the relay, `crossing_count` is 0 for the reports that this service publishes.
    """

    def __init__(self, connection: sqlite3.Connection, name: QueueName) -> None:
        self._execute, self._name = connection.execute, name
        self._end_position = f"(SELECT coalesce(max(seq), 0) FROM sqlite_sequence WHERE name = '{name}')"

    def add_report(self, edge_name: str, report: NumberedReport, crossing_count: int, now_s: float) -> None:
        row = [len(report.content), now_s, edge_name, report.run_id, report.number, crossing_count, report.content]
        self._execute(f"INSERT INTO {self._name} VALUES ({self._end_position} + ?, ?, ?, ?, ?, ?, ?)", row)

    def read_oldest_reports(self, after_position: int = 0, last_position: float = math.inf) -> list[QueuedReport]:
        query = f"""
            SELECT position, edge, crossing_count, content FROM {self._name}
            WHERE position > :after
            AND position <= min(:last, (SELECT min(position) FROM {self._name} WHERE position > :after) + :size)
            ORDER BY position
        """
        parameters = {"after": after_position, "last": last_position, "size": _TARGET_PAGE_BYTES}
        return [QueuedReport(*row) for row in self._execute(query, parameters)]

    def read_next_reports(self, stored_numbers: Mapping[int, int]) -> list[tuple[str, NumberedReport]]:
        """A reader never returns to a lower number, so a gap ends a run: its edge may still have those reports."""
        query = f"""
            SELECT edge, number, content, crossing_count FROM {self._name}
            WHERE run_id = ? AND number > ? ORDER BY number
        """
        reports, size_bytes = [], 0
        for run_id, stored_number in stored_numbers.items():
            with contextlib.closing(self._execute(query, [run_id, stored_number])) as rows:
                for expected_number, (edge_name, number, content, crossing_count) in enumerate(rows, stored_number + 1):
                    if number != expected_number or size_bytes > _TARGET_PAGE_BYTES:
                        break
                    reports.append(
                        (edge_name, NumberedReport(run_id, number, content, crossing_count > 0, is_relayed=True))
                    )
                    size_bytes += len(content)
        return reports

    def read_granted_reports(self, grant: GrantRange) -> list[tuple[str, NumberedReport]]:
        """Return the first of the relay's reports in `grant` that this service does not publish yet."""
        query = f"""
            SELECT edge, number, content FROM {self._name}
            WHERE run_id = ? AND number BETWEEN ? AND ? AND crossing_count > 0 ORDER BY number
        """
        reports, size_bytes = [], 0
        with contextlib.closing(self._execute(query, [grant.run_id, grant.first_number, grant.last_number])) as rows:
            for edge_name, number, content in rows:
                reports.append((edge_name, NumberedReport(grant.run_id, number, content, should_publish=True)))
                if (size_bytes := size_bytes + len(content)) > _TARGET_PAGE_BYTES:
                    break
        return reports

    def mark_published(self, report: NumberedReport) -> None:
        """Record in the relay that this service publishes `report`."""
        statement = f"UPDATE {self._name} SET crossing_count = 0 WHERE run_id = ? AND number = ?"
        self._execute(statement, [report.run_id, report.number])

    def read_first_numbers(self) -> dict[int, int]:
        """Return the lowest number of each run, with two seeks for each."""
        query = f"""
            WITH RECURSIVE runs (value) AS (
                SELECT min(run_id) FROM {self._name} UNION ALL
                SELECT (SELECT min(run_id) FROM {self._name} WHERE run_id > value) FROM runs WHERE value IS NOT NULL
            ) SELECT json_group_array(json_array(value, (SELECT min(number) FROM {self._name} WHERE run_id = value)))
            FROM runs WHERE value IS NOT NULL
        """
        return dict(json.loads(self._execute(query).fetchone()[0]))

    def delete_listed_reports(self, positions: Iterable[int]) -> None:
        statement = f"DELETE FROM {self._name} WHERE position IN (SELECT value FROM json_each(?))"
        self._execute(statement, [json.dumps(list(positions))])

    def delete_reports(self, last_position: int) -> None:
        self._execute(f"DELETE FROM {self._name} WHERE position <= ?", [last_position])

    def delete_expired_reports(self, trusted_time_s: float) -> list[tuple[str, int]]:
        """Delete some reports beyond the queue's age or size, and return the edge and crossing count of each."""
        query = f"""
            SELECT position, edge, crossing_count, time_s < ? OR position < {self._end_position} - ?
            FROM {self._name} ORDER BY position LIMIT ?
        """
        parameters = [trusted_time_s - REPORT_RETENTION_S, _MAX_QUEUE_BYTES[self._name], DELETION_STEP_ROW_COUNT]
        with contextlib.closing(self._execute(query, parameters)) as rows:
            expired_rows = list(itertools.takewhile(lambda row: row[-1], rows))
        if expired_rows:
            self.delete_reports(expired_rows[-1][0])
        return [(edge_name, crossing_count) for _, edge_name, crossing_count, _ in expired_rows]
