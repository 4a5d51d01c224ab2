"""The reports whose crossings another service has yet to publish. Their last copy may be in this service's relay.

An edge passes on the grants of an absent publisher. Only if neither of them confirms a grant does a peer take it.
"""

import sqlite3
from collections.abc import Iterable, Mapping

from dpsplit.protocol.count_messages import GrantRange

_GRANT_TIMEOUT_S = 60
_MAX_LISTED_RUN_COUNT = 300  # so that they fit into a request
_MAX_NUMBER = 2**52


class PeerGrants:
    """Each change replaces `_ages_s`, so that another thread may read the grants."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        # For how long this service has been able to publish since each grant's last confirmation.
        self._ages_s = {GrantRange(*row): 0.0 for row in connection.execute("SELECT * FROM peer_grants")}

    def record_edge_grants(self, last_numbers: Mapping[int, int], grants: Iterable[GrantRange]) -> None:
        """`grants` are all that the other publishers hold up to `last_numbers`. The edge has lost any later report."""
        ages_s = self._ages_s.copy()
        for grant in [item for item in ages_s if item.run_id in last_numbers]:
            age_s = ages_s.pop(grant)
            first_number = max(grant.first_number, last_numbers[grant.run_id] + 1)
            if first_number <= grant.last_number:
                ages_s[grant._replace(first_number=first_number)] = age_s
        ages_s.update(dict.fromkeys(grants, 0.0))
        self._ages_s = ages_s

    def record_peer_queue(
        self, publisher_id: int, unpublished_numbers: Mapping[int, int], stored_numbers: Mapping[int, int]
    ) -> None:
        """The peer's answer replaces its grants up to `stored_numbers`. It confirms none that it has not stored."""
        ages_s = {}
        for grant, age_s in self._ages_s.items():
            first_number = max(grant.first_number, stored_numbers.get(grant.run_id, 0) + 1)
            if grant.publisher_id != publisher_id:
                ages_s[grant] = age_s
            elif first_number <= grant.last_number < _MAX_NUMBER:
                ages_s[grant._replace(first_number=first_number)] = age_s
        self._ages_s = ages_s | {
            GrantRange(publisher_id, *item, _MAX_NUMBER): 0.0 for item in unpublished_numbers.items()
        }

    def list_run_ids(self) -> list[int]:
        return list({grant.run_id for grant in self._ages_s})[:_MAX_LISTED_RUN_COUNT]

    def find_publisher(self, run_id: int, number: int) -> int:
        """Return 0 if no grant has the report."""
        grants = (
            item for item in self._ages_s if item.run_id == run_id and item.first_number <= number <= item.last_number
        )
        return next((grant.publisher_id for grant in grants), 0)

    def add_elapsed_time(self, elapsed_s: float) -> None:
        self._ages_s = {grant: age_s + elapsed_s for grant, age_s in self._ages_s.items()}

    def find_abandoned_grant(self) -> GrantRange | None:
        return next((grant for grant, age_s in self._ages_s.items() if age_s > _GRANT_TIMEOUT_S), None)

    def remove_grant(self, grant: GrantRange) -> None:
        self._ages_s = {other: age_s for other, age_s in self._ages_s.items() if other != grant}

    def save_grants(self) -> None:
        """This runs inside the caller's transaction."""
        self._connection.execute("DELETE FROM peer_grants")
        self._connection.executemany("INSERT INTO peer_grants VALUES (?, ?, ?, ?)", self._ages_s)
