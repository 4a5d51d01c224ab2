"""The first minute that an edge's unread reports can change, so that a service answers for earlier ones meanwhile.

A run has a row for each report whose first minute is below that of all its later reports. Functions run inside the
caller's transaction.
"""

import sqlite3
from collections.abc import Iterable, Mapping

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.count_messages import NumberedReport, decompress_report

NO_MINUTE = 2**31
# A file of the same format version may lack this table.
_SCHEMA = """
    CREATE TABLE IF NOT EXISTS first_minutes (
        run_id INTEGER, minute INTEGER, number INTEGER, position INTEGER, PRIMARY KEY (run_id, minute)
    ) WITHOUT ROWID
"""


def find_first_minute(report: NumberedReport) -> int:
    try:
        return int(decompress_report(report.content).streams["minute"].min(initial=NO_MINUTE))
    except InvalidInputError:
        return 0


def add_reports(connection: sqlite3.Connection, reports: Iterable[NumberedReport]) -> None:
    """`reports` have just been appended. The rows of deleted reports are deleted."""
    connection.execute(_SCHEMA)
    for report in reports:
        key = report.run_id, find_first_minute(report)
        connection.execute("DELETE FROM first_minutes WHERE run_id = ? AND minute >= ?", key)
        statement = "INSERT INTO first_minutes SELECT ?, ?, ?, max(position) FROM reports"
        connection.execute(statement, [*key, report.number])
    connection.execute("DELETE FROM first_minutes WHERE position < (SELECT min(position) FROM reports)")


def read_first_minute(
    connection: sqlite3.Connection, last_numbers: Mapping[int, int], stored_numbers: Mapping[int, int]
) -> int:
    """Return the first minute of the reports above `stored_numbers`, or 0 if an earlier release wrote any of them."""
    minutes, query = [NO_MINUTE], "SELECT min(minute) FROM first_minutes WHERE run_id = ? AND number > ?"
    for run_id, last_number in last_numbers.items():
        if (number := stored_numbers.get(run_id, 0)) < last_number:
            try:
                (minute,) = connection.execute(query, [run_id, number]).fetchone()
            except sqlite3.DatabaseError:
                return 0
            minutes.append(minute or 0)
    return min(minutes)
