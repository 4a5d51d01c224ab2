"""Lets a query that gets a slot also answer the waiting queries of single cameras, from its snapshot.

Most of such a query's cost is reading the pending records of its shard, which the queries of one snapshot share.
"""

import contextlib
import sqlite3
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from dpsplit.common.errors import DpsplitError
from dpsplit.counts.feed.count_tables import share_pending_records

_MAX_BATCH_DURATION_S = 0.4


@dataclass(eq=False)
class WaitingQuery:
    run: Callable[[sqlite3.Connection], Any]
    is_taken: bool = False
    result: Any = None  # None unless another query's batch has answered it


class QueryBatches:
    def __init__(self) -> None:
        self._queries: dict[WaitingQuery, None] = {}

    @contextlib.contextmanager
    def offer_query(self, query: WaitingQuery) -> Iterator[None]:
        self._queries[query] = None
        try:
            yield
        finally:
            del self._queries[query]

    def build_batch(self, query: WaitingQuery) -> Callable[[sqlite3.Connection], Any]:
        """The snapshot must begin after this call, so that it is as current as each of the queries requires."""
        query.is_taken = True
        others = list(self._queries)

        def run_batch(connection: sqlite3.Connection) -> Any:
            deadline_s = time.monotonic() + _MAX_BATCH_DURATION_S
            with share_pending_records(connection):
                result = query.run(connection)
                for other in others:
                    if not other.is_taken and time.monotonic() < deadline_s:
                        other.is_taken = True
                        with contextlib.suppress(DpsplitError, sqlite3.Error):  # it fails again in its own slot
                            other.result = other.run(connection)
            return result

        return run_batch
