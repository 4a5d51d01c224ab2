"""The state of an edge's polling of another role."""

import logging
import math
import time

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.protocol.health_messages import Problem
from dpsplit.protocol.identity import Role

# Longer than a polling interval and a failover to another replica.
MAX_STALENESS_S = 6.0

_logger = logging.getLogger(__name__)


class Dependency:
    def __init__(self, role: Role, subject: str) -> None:
        self._role = role
        self._subject = subject
        self._succeeded_at_s: float | None = None
        self._error_text = ""
        self.has_answered = False  # also with something that the edge cannot use

    def record_success(self) -> None:
        if self._error_text:
            _logger.info("fetched %s", self._subject)
        self._succeeded_at_s, self._error_text = time.monotonic(), ""
        self.has_answered = True

    def record_failure(self, error: DpsplitError) -> None:
        if str(error) != self._error_text:
            _logger.warning("cannot fetch %s: %s", self._subject, error)
        self._error_text = str(error)
        self.has_answered |= not isinstance(error, UnavailableError)

    def is_stale(self, max_age_s: float = math.inf) -> bool:
        """Return whether no poll has succeeded within `max_age_s` or `MAX_STALENESS_S`, even if none has failed."""
        return self._succeeded_at_s is None or time.monotonic() - self._succeeded_at_s > min(max_age_s, MAX_STALENESS_S)

    def find_problem(self) -> Problem | None:
        if self._succeeded_at_s is None:
            return Problem(f"waiting for {self._subject}: {self._error_text or 'no answer yet'}", self._role)
        if self._error_text and self.is_stale():
            return Problem(f"cannot fetch {self._subject}: {self._error_text}", self._role)
        return None
