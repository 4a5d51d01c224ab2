"""The numbers that a service has passed over in each run, so that it stores a late report exactly once."""

import sqlite3

from dpsplit.protocol.count_messages import MAX_DEFERRED_REPORT_COUNT, NumberRange

_MAX_GAP_COUNT = 200  # per run; the lowest ones are dropped


def read_gaps(connection: sqlite3.Connection) -> dict[int, list[NumberRange]]:
    """Return each run's gaps in ascending order."""
    gaps: dict[int, list[NumberRange]] = {}
    for run_id, first, last in connection.execute("SELECT run_id, first_number, last_number FROM gaps ORDER BY 1, 2"):
        gaps.setdefault(run_id, []).append((first, last))
    return gaps


class ReportGaps:
    """Methods run inside the caller's transaction.

    The observed time of a gap's reports counts from its `min_trusted_number`, since earlier ones follow another gap.
    """

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._execute = connection.execute
        self.has_changed = False

    def add_gap(self, run_id: int, first_number: int, last_number: int, min_trusted_number: int) -> None:
        """Do nothing for an empty range."""
        if first_number <= last_number:
            self.has_changed = True
            self._execute(
                "INSERT INTO gaps VALUES (?, ?, ?, ?)", [run_id, first_number, last_number, min_trusted_number]
            )
            self._execute(
                "DELETE FROM gaps WHERE run_id = ?1 AND first_number <= "
                "(SELECT first_number FROM gaps WHERE run_id = ?1 ORDER BY first_number DESC LIMIT 1 OFFSET ?2)",
                [run_id, _MAX_GAP_COUNT],
            )

    def is_missing(self, run_id: int, number: int) -> bool:
        return self._find_gap(run_id, number) is not None

    def is_trusted(self, run_id: int, number: int) -> bool:
        """Return whether the crossings of the observed time in a missing report are all stored."""
        gap = self._find_gap(run_id, number)
        return gap is not None and gap[0] == number >= gap[2]

    def remove_number(self, run_id: int, number: int, *, is_stored: bool) -> None:
        if gap := self._find_gap(run_id, number):
            self.has_changed, (first_number, last_number, min_trusted_number) = True, gap
            self._execute("DELETE FROM gaps WHERE run_id = ? AND first_number = ?", [run_id, first_number])
            self.add_gap(run_id, first_number, number - 1, min_trusted_number)
            if number > first_number or not is_stored:
                min_trusted_number = number + (not is_stored) + MAX_DEFERRED_REPORT_COUNT + 1
            self.add_gap(run_id, number + 1, last_number, min_trusted_number)

    def _find_gap(self, run_id: int, number: int) -> tuple[int, int, int] | None:
        query = """
            SELECT first_number, last_number, min_trusted_number FROM gaps
            WHERE run_id = ? AND ? BETWEEN first_number AND last_number
        """
        return self._execute(query, [run_id, number]).fetchone()
