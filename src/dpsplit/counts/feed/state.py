"""Every change to the feed service's state, each as one durable transaction. One thread runs them all."""

import contextlib
import functools
import itertools
import json
import sqlite3
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import cast

import numpy as np
from msgspec import Struct, structs

from dpsplit.counts.feed import count_copies, count_tables
from dpsplit.counts.feed.camera_setups import CAMERA_PREFIX
from dpsplit.counts.feed.cameras import ALERT_DESCRIPTIONS, CameraRecord, CameraTable
from dpsplit.counts.feed.count_records import SHARD_COUNT
from dpsplit.counts.feed.count_writer import CountWriter, ParsedReport, StoredReport
from dpsplit.counts.feed.database import run_transaction
from dpsplit.counts.feed.incidents import IncidentLog
from dpsplit.counts.feed.move_flags import read_move_flags
from dpsplit.counts.feed.peer_grants import PeerGrants
from dpsplit.counts.feed.report_gaps import read_gaps
from dpsplit.counts.feed.report_queue import ReportQueue
from dpsplit.counts.feed.retention import advance_retention_time
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.control_room_messages import AlertKind
from dpsplit.protocol.count_messages import (
    REPORT_RETENTION_S,
    CountReport,
    GrantRange,
    HourPage,
    NumberedReport,
    compress_report,
    list_flag_ends,
    list_moves,
)
from dpsplit.protocol.identity import Role
from dpsplit.protocol.partitions import ALL_CAMERAS, Partition

_MAX_ARCHIVE_DURATION_S = 0.1  # per maintenance pass
_CLOCK_SETTLING_S = 60
_MAX_TIMELY_AGE_HOURS = 1  # an older report may have the date of a slow clock
_SUM_INTERVAL_S = 60  # per shard
_MAX_LISTED_RUN_COUNT = 100
_MAX_LOST_GRANT_COUNT = 5
_MAX_MOVE_DELAY_S = 10  # until which no time after a move is stored, since the camera still reports that state
_MIN_OUTAGE_DURATION_S = 5  # between two maintenance passes
_MAX_PENDING_SHARD_BYTES = 2**22


class _Acknowledgements(Struct):
    """The part of a CameraSetup that applies before the store has answered."""

    acknowledged_at_s: dict[AlertKind, float] = {}


def read_run_numbers(connection: sqlite3.Connection, run_ids: Iterable[int]) -> dict[int, int]:
    """Return the last stored number of each run, whatever its edge."""
    query = "SELECT run_id, max(number) FROM runs WHERE run_id IN (SELECT value FROM json_each(?)) GROUP BY run_id"
    numbers = dict.fromkeys(run_ids, 0)
    return numbers | dict(connection.execute(query, [json.dumps(list(numbers))]))


class FeedState:
    def __init__(
        self,
        connection: sqlite3.Connection,
        retention_days: int,
        get_time_s: Callable[[], float],
        partition: Partition = ALL_CAMERAS,
    ) -> None:
        self.connection = connection
        self.partition = partition
        self._retention_s = retention_days * 86400
        self.get_time_s = get_time_s
        self._next_shard, self._unsummed_s, self._running_s = 0, 0.0, 0.0
        self.incidents = IncidentLog(connection)
        self.is_copying_snapshot = False
        self.failed_snapshot_count = 0  # each is counted before its rows are deleted
        self.has_damaged_row = False  # which summing or archiving has found
        self.unpublished_reports = ReportQueue(connection, "unpublished_reports")
        self.relayed_reports, self.has_peers = ReportQueue(connection, "relayed_reports"), False
        with run_transaction(connection):
            rows = connection.execute("SELECT device_id, record FROM cameras")
            records = {device_id: decode_message(content, CameraRecord) for device_id, content in rows}
            (self._retention_time_s,) = connection.execute("SELECT time_s FROM retention_clock").fetchone()
            self.unpublished_numbers = self.unpublished_reports.read_first_numbers()  # as of the last commit
            self.gaps = read_gaps(connection)  # likewise
            self.peer_grants = PeerGrants(connection)
            (self.database_id,) = connection.execute("SELECT database_id FROM identity").fetchone()
            query = "SELECT time_s IS NULL OR EXISTS (SELECT 1 FROM partial_snapshot) FROM running_time"
            (self.is_new,) = connection.execute(query).fetchone()  # no earlier process has followed an edge
            query = "SELECT substr(key, length(?1) + 1), value FROM store_entries WHERE key GLOB ?1 || '*'"
            rows = connection.execute(query, [CAMERA_PREFIX])
            times_s = {name: decode_message(content, _Acknowledgements).acknowledged_at_s for name, content in rows}
        self.table = CameraTable(records, get_time_s())
        self.table.set_acknowledgements(times_s)

    @functools.cached_property
    def counts(self) -> CountWriter:
        return CountWriter(self.connection)

    def reload_counts(self) -> None:
        """Forget what is cached of the tables that the current transaction has replaced."""
        vars(self).pop("counts", None)
        self.counts.gaps.has_changed = True

    def get_trusted_time_s(self) -> float:
        """Return the time by which data expires. Nothing does in a new database, until the edges have reported."""
        return min(self.get_time_s(), self._retention_time_s or 0)

    def get_min_hour(self) -> int:
        return int(self.get_trusted_time_s() - self._retention_s) // 3600

    @contextlib.contextmanager
    def run_transaction(self) -> Iterator[float]:
        """Yield the time. The cameras' changed records and alerts are stored with the block's writes."""
        table, now_s = self.table, self.get_time_s()
        try:
            with run_transaction(self.connection):
                (running_time_s,) = self.connection.execute("SELECT time_s FROM running_time").fetchone()
                if (skipped_s := now_s - (running_time_s or now_s)) > _MIN_OUTAGE_DURATION_S:
                    self.incidents.record_service_outage(now_s - skipped_s, now_s)
                    table.restore_release_times(skipped_s, now_s)
                    self._save_running_time(now_s)
                yield now_s
                rows = [(name, encode_message(table.cameras[name].record)) for name in table.changed_ids]
                self.connection.executemany("REPLACE INTO cameras VALUES (?, ?)", rows)
                for device_id in table.changed_alert_ids:
                    times_s = table.cameras[device_id].record.alert_times_s
                    alerts = {str(kind): (ALERT_DESCRIPTIONS[kind], time_s) for kind, time_s in times_s.items()}
                    self.incidents.set_open_incidents(Role.DEVICE, device_id, alerts, now_s)
                unpublished_numbers, gaps = self.unpublished_reports.read_first_numbers(), self.gaps
                if "counts" in vars(self) and self.counts.gaps.has_changed:
                    gaps, self.counts.gaps.has_changed = read_gaps(self.connection), False
        except BaseException:
            vars(self).pop("counts", None)
            raise
        self.unpublished_numbers, self.gaps = unpublished_numbers, gaps
        table.changed_ids.clear()
        table.changed_alert_ids.clear()

    def store_reports(self, items: Sequence[tuple[str, list[NumberedReport] | bytes]]) -> list[list[StoredReport]]:
        """Store some edges' numbered reports or tails, and return for each item the reports that were new."""
        new_reports: list[list[ParsedReport]] = []
        late_offers: list[tuple[str, list[ParsedReport]]] = []
        for edge_name, reports in items:
            if isinstance(reports, bytes):
                self.counts.add_tail(edge_name, reports)
                new_reports.append([])
                continue
            self._track_relayed_runs(reports)
            self._read_missing_contents(reports)
            accepted_reports, offers = self.counts.accept_reports(edge_name, reports)
            new_reports.append(accepted_reports)
            late_offers.append((edge_name, offers))
        joined, stored_reports = self.counts.add_reports(list(itertools.chain.from_iterable(new_reports)))
        remaining_reports = iter(stored_reports)
        results = [list(itertools.islice(remaining_reports, len(group))) for group in new_reports]
        for (edge_name, _), group in zip(items, results, strict=True):
            self._queue_events(edge_name, group)
            for report, source in group if self.has_peers else ():
                crossing_count = 0 if source.should_publish else len(report.crossings)
                self.relayed_reports.add_report(edge_name, source, crossing_count, self.get_time_s())
        for edge_name, offers in late_offers:
            self._queue_events(edge_name, self.counts.select_crossings(offers))
        self._retain_late_hours(joined)
        late_moves: set[tuple[str, float]] = set()
        for device_id, moved_at_s in list_moves(joined):
            self.table.record_move(device_id, moved_at_s, self.get_time_s())
            if moved_at_s < self.get_time_s() - _MAX_MOVE_DELAY_S:
                late_moves.add((device_id, moved_at_s))
        for device_id, flag, ended_at_s in list_flag_ends(joined, self.table.alerted_ids):
            self.table.end_flag(device_id, cast(AlertKind, flag), ended_at_s, self.get_time_s())
        self.counts.flag_moves(self.table.move_intervals)
        for device_id, moved_at_s in late_moves:
            if (interval := self.table.move_intervals[device_id])[0] == moved_at_s:  # the interval's first move
                self.counts.add_records(read_move_flags(self.connection, device_id, interval, self.get_time_s()))
        self._write_counts()
        if count_tables.count_pending_bytes(self.connection, self._next_shard) > _MAX_PENDING_SHARD_BYTES:
            self._sum_next_shard()
        return results

    def queue_granted_reports(self, grant: GrantRange) -> int:
        """Queue the events of some relayed reports that an absent peer has left, and return the number of reports."""
        reports = self.relayed_reports.read_granted_reports(grant)
        for edge_name, report in reports:
            self.relayed_reports.mark_published(report)
            new_reports, offers = self.counts.accept_reports(edge_name, [report])
            self.counts.add_reports(new_reports)
            self._queue_events(edge_name, self.counts.select_crossings(offers))
        self._write_counts()
        return len(reports)

    def merge_hour(self, page: HourPage) -> None:
        """A peer's incident may end an open one, whose alert has returned since. That alert then needs its own."""
        count_copies.merge_hour(self.connection, self.counts, page, self.partition)
        for item in page.incidents:
            camera = self.table.cameras.get(item.name) if item.role == Role.DEVICE else None
            if camera and camera.record.alert_times_s.get(cast(AlertKind, item.kind), 0) > (item.end_s or 0):
                self.table.changed_alert_ids.add(item.name)

    def read_stored_numbers(self, edge_name: str) -> dict[int, int]:
        """Return the last stored number of the edge's latest runs, oldest first. Other runs are read again.

        So are relayed reports, whose crossings the edge may have granted to this service.
        """
        query = """
            SELECT run_id, coalesce(edge_number, number) FROM runs LEFT JOIN relayed_runs USING (run_id)
            WHERE edge = ? ORDER BY runs.rowid DESC LIMIT ?
        """
        return dict(reversed(self.connection.execute(query, [edge_name, _MAX_LISTED_RUN_COUNT]).fetchall()))

    def read_run_numbers(self, run_ids: Iterable[int]) -> dict[int, int]:
        return read_run_numbers(self.connection, run_ids)

    def run_maintenance(
        self, now_s: float, elapsed_s: float, *, is_clock_skewed: bool = False
    ) -> list[tuple[str, int]]:
        """Update the alerts, and do a bounded amount of summing, archiving and deletion.

        The retention time stands still while `is_clock_skewed`.

        Returns:
            The edge and the crossing count of each report that has expired before it was published.
        """
        self.table.update_alerts(now_s)
        self._save_running_time(now_s)
        self.peer_grants.save_grants()
        self._unsummed_s += elapsed_s
        for _ in range(min(SHARD_COUNT, int(self._unsummed_s * SHARD_COUNT / _SUM_INTERVAL_S))):
            self._sum_next_shard()
        deadline_s = time.monotonic() + _MAX_ARCHIVE_DURATION_S
        minute = int(now_s // 60)
        while (
            count_tables.archive_counts(self.connection, minute, self._record_damage) and time.monotonic() < deadline_s
        ):
            pass
        if not is_clock_skewed:
            self._advance_retention_time(now_s, elapsed_s)
        count_tables.delete_expired_counts(self.connection, self.get_min_hour())
        self.incidents.delete_expired_incidents(self.get_trusted_time_s() - self._retention_s)
        self.relayed_reports.delete_expired_reports(self.get_trusted_time_s())
        return self.unpublished_reports.delete_expired_reports(self.get_trusted_time_s())

    def _advance_retention_time(self, now_s: float, elapsed_s: float) -> None:
        self._running_s += elapsed_s
        if self._retention_time_s is not None:
            self._retention_time_s = advance_retention_time(self._retention_time_s, now_s, elapsed_s)
        elif self._running_s >= _CLOCK_SETTLING_S:
            self._retention_time_s = now_s
        self.connection.execute("UPDATE retention_clock SET time_s = ?", [self._retention_time_s])

    def _track_relayed_runs(self, reports: list[NumberedReport]) -> None:
        """Of the relayed reports that the peer does not publish, keep `should_publish` for those that may be ours.

        An edge can die after a grant that never arrived. Such grants directly follow the last report read from it.
        A `publisher_id` is this service's, whose disk has then lost the report in a rollback.
        """
        execute = self.connection.execute
        for run_id, group in itertools.groupby(reports, lambda report: report.run_id):
            run_reports = list(group)
            if not run_reports[0].is_relayed:
                statement = "UPDATE relayed_runs SET edge_number = max(edge_number, ?) WHERE run_id = ?"
                execute(statement, [run_reports[-1].number, run_id])
                continue
            execute("INSERT OR IGNORE INTO relayed_runs VALUES (?, ?)", [run_id, run_reports[0].number - 1])
            (edge_number,) = execute("SELECT edge_number FROM relayed_runs WHERE run_id = ?", [run_id]).fetchone()
            for report in run_reports:
                may_be_lost = 0 < edge_number < report.number <= edge_number + _MAX_LOST_GRANT_COUNT
                report.should_publish &= may_be_lost or report.publisher_id != 0

    def _read_missing_contents(self, reports: list[NumberedReport]) -> None:
        """An edge transfers a report that it cannot read without `content`. The relay may still have that."""
        for report in reports:
            if report.should_publish and not report.content:
                grant = GrantRange(0, report.run_id, report.number, report.number)
                for _, relayed_report in self.relayed_reports.read_granted_reports(grant):
                    report.content = relayed_report.content

    def _queue_events(self, edge_name: str, stored_reports: Iterable[StoredReport]) -> None:
        for report, source in stored_reports:
            if source.should_publish and len(report.crossings):
                events = structs.replace(source, content=compress_report(report))
                self.unpublished_reports.add_report(edge_name, events, len(report.crossings), self.get_time_s())
                self.relayed_reports.mark_published(source)

    def _retain_late_hours(self, report: CountReport) -> None:
        """Start the retention of an old hour again, so that an edge's slow clock expires no count."""
        time_s = self.get_time_s() if self._retention_time_s is None else self._retention_time_s
        hours = report.streams["minute"] // 60
        for hour in np.unique(hours[hours < time_s // 3600 - _MAX_TIMELY_AGE_HOURS]).tolist():
            self.connection.execute("REPLACE INTO late_hours VALUES (?, ?)", [hour, time_s])

    def _write_counts(self) -> None:
        self.counts.write_changes(int(self.get_trusted_time_s() - 2 * REPORT_RETENTION_S) // 60)

    def _save_running_time(self, now_s: float) -> None:
        self.connection.execute("UPDATE running_time SET time_s = ?", [now_s])

    def _record_damage(self) -> None:
        self.has_damaged_row = True

    def _sum_next_shard(self) -> None:
        count_tables.sum_pending_counts(self.connection, self._next_shard, self._record_damage)
        count_tables.delete_damaged_counts(self.connection, self._next_shard, self.get_min_hour())
        self._next_shard, self._unsummed_s = (self._next_shard + 1) % SHARD_COUNT, 0.0
