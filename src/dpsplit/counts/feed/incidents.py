"""The persistent list of the servers' outages and restarts, and of the cameras' alerts."""

import math
import sqlite3

from dpsplit.counts.feed.database import DELETION_STEP_ROW_COUNT
from dpsplit.protocol.control_room_messages import Incident, IncidentsRequest
from dpsplit.protocol.health_messages import ServerHealth
from dpsplit.protocol.identity import Role

_OUTAGE, _PROBLEM, _RESTART = "outage", "problem", "restart"
_START_DURATION_S = 10  # within which an edge sends its first report
_MIN_PROBLEM_UPTIME_S = 90  # a starting server may wait for the others, and an edge may compile its code
_MAX_TIME_DIFFERENCE_S = 2  # between two services' records of one incident
_PAGE_INCIDENT_COUNT = 2000
# Identifiers follow the order in which incidents end, so a peer continues from the last one that it has read.
_END_INCIDENT = """
    UPDATE incidents SET end_s = ?, incident_id = (SELECT max(incident_id) + 1 FROM incidents) WHERE incident_id = ?
"""
_FIND_OVERLAPPING_INCIDENTS = """
    SELECT incident_id, start_s, end_s FROM incidents
    WHERE role = ? AND name = ? AND kind = ? AND start_s <= ? AND (end_s >= ? OR end_s IS NULL) ORDER BY start_s
"""
_FIND_COPIED_INCIDENT = """
    SELECT 1 FROM incidents AS item JOIN service_outages AS outage ON item.end_s BETWEEN outage.start_s AND outage.end_s
    WHERE role = ? AND name = ? AND kind = ? AND item.end_s > ? AND item.end_s <= ?
"""
_FIND_COPIED_RESTART = """
    SELECT 1 FROM incidents WHERE role = ? AND name = ? AND kind = ? AND end_s > ? AND end_s BETWEEN ? AND ?
"""
_FIND_WATCHED_OUTAGE = """
    SELECT 1 FROM incidents WHERE role = ? AND name = ? AND kind = ? AND end_s IS NULL
    AND NOT EXISTS (SELECT 1 FROM service_outages AS outage WHERE outage.end_s >= ?)
"""
_MAX_END_DELAY_S = 40  # after its own outage, within which a service ends the incidents that have ended meanwhile


class IncidentLog:
    """Every method runs inside the caller's transaction."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        self._edge_stop_times_s: dict[str, float] = {}  # `seen_at_s` before a new process answered a poll

    def set_open_incidents(self, role: Role, name: str, incidents: dict[str, tuple[str, float]], now_s: float) -> None:
        """Make `incidents`, descriptions and start times by kind, the open ones of a server or a device."""
        query = "SELECT kind, incident_id FROM incidents WHERE role = ? AND name = ? AND end_s IS NULL"
        open_ids = dict(self._execute(query, [role, name]))
        for kind in open_ids.keys() - incidents.keys():
            self._execute(_END_INCIDENT, [now_s, open_ids[kind]])
        for kind in incidents.keys() - open_ids.keys():
            self._add_incident(role, name, kind, *incidents[kind], None)

    def record_silence(self, role: Role, name: str, now_s: float) -> None:
        self.set_open_incidents(role, name, {_OUTAGE: ("The server does not answer.", now_s)}, now_s)

    def record_hang(self, role: Role, name: str, start_s: float, end_s: float) -> None:
        self._add_incident(role, name, _OUTAGE, "The server did not answer.", start_s, end_s)

    def record_answer(self, role: Role, name: str, health: ServerHealth, now_s: float) -> None:
        """An edge announces each start with its first report, which also shows two restarts between polls."""
        if role is not Role.EDGE:
            self.record_start(role, name, health.instance_id, now_s - health.uptime_s)
        elif health.uptime_s <= _START_DURATION_S:  # that report may follow this answer, and replaces the outage
            return
        else:
            query = "SELECT name, seen_at_s FROM servers WHERE role = ? AND name = ? AND seen_at_s < ?"
            self._edge_stop_times_s.update(self._execute(query, [role, name, now_s - health.uptime_s]))
        self._execute("UPDATE servers SET seen_at_s = ? WHERE role = ? AND name = ?", [now_s, role, name])
        problem = (health.problem or "").partition(": ")[0]  # `dpsplit status` prints the details that follow
        is_incident = problem and health.uptime_s > _MIN_PROBLEM_UPTIME_S
        self.set_open_incidents(role, name, {_PROBLEM: (problem, now_s)} if is_incident else {}, now_s)

    def record_first_report(self, name: str, instance_id: str, start_s: float, now_s: float) -> None:
        """If this service has watched the edge's outage since `start_s`, the restart lasts as long as that outage."""
        is_silent = self._execute(_FIND_WATCHED_OUTAGE, [Role.EDGE, name, _OUTAGE, start_s]).fetchone()
        self.record_start(Role.EDGE, name, instance_id, now_s if is_silent else start_s)

    def record_start(self, role: Role, name: str, instance_id: str, start_s: float) -> None:
        """A new `instance_id` shows a restart, however short. It replaces the outage that it ends."""
        query = "SELECT instance_id, seen_at_s FROM servers WHERE role = ? AND name = ?"
        previous_instance_id, seen_at_s = self._execute(query, [role, name]).fetchone() or (None, start_s)
        if previous_instance_id == instance_id:
            return
        if role is Role.EDGE and seen_at_s > start_s:  # a poll has preceded this report
            seen_at_s = self._edge_stop_times_s.pop(name, seen_at_s)
        self._execute("INSERT OR REPLACE INTO servers VALUES (?, ?, ?, ?)", [role, name, instance_id, start_s])
        if previous_instance_id is not None:
            statement = "DELETE FROM incidents WHERE role = ? AND name = ? AND end_s IS NULL AND kind = ?"
            self._execute(statement, [role, name, _OUTAGE])
            times_s = seen_at_s + _MAX_TIME_DIFFERENCE_S, start_s + _MAX_TIME_DIFFERENCE_S
            end_times_s = seen_at_s, start_s - _MAX_TIME_DIFFERENCE_S, start_s + _MAX_TIME_DIFFERENCE_S
            if not (
                self._execute(_FIND_COPIED_INCIDENT, [role, name, _RESTART, *times_s]).fetchone()
                or self._execute(_FIND_COPIED_RESTART, [role, name, _RESTART, *end_times_s]).fetchone()
            ):
                description = "The server stopped, and started again."
                self._add_incident(role, name, _RESTART, description, seen_at_s, max(seen_at_s, start_s))

    def record_service_outage(self, start_s: float, end_s: float) -> None:
        """Record a time in which this service has seen no start or end of an incident."""
        self._execute("INSERT INTO service_outages VALUES (?, ?)", [start_s, end_s])

    def remove_server(self, role: Role, name: str, now_s: float) -> None:
        self._execute("DELETE FROM servers WHERE role = ? AND name = ?", [role, name])
        self.set_open_incidents(role, name, {}, now_s)

    def list_incidents(self, request: IncidentsRequest) -> list[Incident]:
        condition = "role = 'device' AND name = ?1" if request.device_id else "role != 'device'"
        query = f"SELECT * FROM incidents WHERE {condition} ORDER BY start_s DESC LIMIT ?2"
        return [Incident(*row) for row in self._execute(query, [request.device_id, request.limit])]

    def list_ended_incidents(self, after_id: int) -> list[Incident]:
        """Return one page. After every incident has expired, identifiers start again, and so does the listing."""
        (max_id,) = self._execute("SELECT coalesce(max(incident_id), 0) FROM incidents").fetchone()
        query = "SELECT * FROM incidents NOT INDEXED WHERE incident_id > ? AND end_s IS NOT NULL ORDER BY 1 LIMIT ?"
        rows = self._execute(query, [after_id if 0 <= after_id <= max_id else 0, _PAGE_INCIDENT_COUNT])
        return [Incident(*row) for row in rows]

    def merge_incidents(self, incidents: list[Incident]) -> None:
        """Add the ended incidents of a peer or a backup, except those that this service has recorded too."""
        added_ids: set[int | None] = set()
        for item in incidents:
            start_s, end_s = sorted((item.start_s, item.end_s or item.start_s))  # the clock may have stepped back
            times_s = end_s + _MAX_TIME_DIFFERENCE_S, start_s - _MAX_TIME_DIFFERENCE_S
            rows = self._execute(_FIND_OVERLAPPING_INCIDENTS, [item.role, item.name, item.kind, *times_s]).fetchall()
            if rows := [row for row in rows if row[0] not in added_ids]:
                self._correct_incident(item, *rows[0])
                self._shorten_restart(item, *rows[0])
            else:
                added_ids.add(
                    self._add_incident(item.role, item.name, item.kind, item.description, item.start_s, item.end_s)
                )

    def delete_expired_incidents(self, min_time_s: float) -> None:
        self._execute(
            "DELETE FROM incidents WHERE rowid IN (SELECT rowid FROM incidents WHERE end_s < ? LIMIT ?)",
            [min_time_s, DELETION_STEP_ROW_COUNT],
        )
        self._execute("DELETE FROM service_outages WHERE end_s < ?", [min_time_s])

    def _correct_incident(self, item: Incident, incident_id: int, start_s: float, end_s: float | None) -> None:
        """If the peer's `item` has ended in an outage of this service, take its end, which uncovers later incidents."""
        query = "SELECT start_s, end_s FROM service_outages WHERE ? BETWEEN start_s AND end_s"
        if not (outage := self._execute(query, [item.end_s]).fetchone()) or item.end_s is None:
            return
        stopped_at_s, resumed_at_s = outage
        if start_s > stopped_at_s + _MAX_TIME_DIFFERENCE_S or (end_s or math.inf) < item.end_s + _MAX_TIME_DIFFERENCE_S:
            return
        if end_s is not None and end_s > resumed_at_s + _MAX_END_DELAY_S:  # this service has seen a further incident
            self._add_incident(item.role, item.name, item.kind, item.description, resumed_at_s, end_s)
        if item.kind == _RESTART and start_s > stopped_at_s - _MAX_TIME_DIFFERENCE_S:  # the server answered until then
            self._execute("UPDATE incidents SET start_s = ? WHERE incident_id = ?", [item.start_s, incident_id])
        self._execute(_END_INCIDENT, [item.end_s, incident_id])

    def _shorten_restart(self, item: Incident, incident_id: int, start_s: float, end_s: float | None) -> None:
        """Of two records of one restart, the later start is right, since the server has answered until then."""
        if item.kind != _RESTART or end_s is None or item.end_s is None:
            return
        is_same_restart = abs(end_s - item.end_s) <= _MAX_TIME_DIFFERENCE_S
        if is_same_restart and start_s + _MAX_TIME_DIFFERENCE_S < item.start_s < min(end_s, item.end_s):
            self._execute("UPDATE incidents SET start_s = ? WHERE incident_id = ?", [item.start_s, incident_id])
            self._execute(_END_INCIDENT, [item.end_s, incident_id])

    def _add_incident(
        self, role: str, name: str, kind: str, text: str, start_s: float, end_s: float | None
    ) -> int | None:
        statement = "INSERT INTO incidents VALUES (NULL, ?, ?, ?, ?, ?, ?)"
        return self._execute(statement, [role, name, kind, text, start_s, end_s]).lastrowid
