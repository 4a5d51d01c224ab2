"""Delays the next round while rounds keep aborting, because every upload is charged. No I/O."""

import math
import time

from dpsplit.privacy.update_mechanism import MIN_CONTRIBUTOR_COUNT

MIN_ABORT_COUNT = 3
_MAX_EXPONENT = 5


class RoundBackoff:
    """From `MIN_ABORT_COUNT` consecutive aborts, the delay doubles from 1 to 32 intervals."""

    def __init__(self, interval_s: float) -> None:
        self._interval_s = interval_s
        self._abort_count = self._statement_number = 0
        self._retry_at_s = -math.inf
        self._reason, self._lacks_uploads = "", False

    def record_commit(self) -> None:
        self._abort_count, self._retry_at_s = 0, -math.inf

    def record_abort(self, reason: str, *, lacks_uploads: bool, statement_number: int) -> None:
        self._abort_count += 1
        self._reason, self._lacks_uploads, self._statement_number = reason, lacks_uploads, statement_number
        if (exponent := self._abort_count - MIN_ABORT_COUNT) >= 0:
            self._retry_at_s = time.monotonic() + self._interval_s * 2 ** min(exponent, _MAX_EXPONENT)

    def describe_delay(self, *, present_count: int, statement_number: int) -> str:
        """Return why no round may open, or "". `present_count` of its devices did not miss their last invitation.

        Enough of those end a delay for missing uploads. A new fleet statement, as of `rounds resume`, ends any delay.
        """
        remaining_s = self._retry_at_s - time.monotonic()
        has_enough_devices = self._lacks_uploads and present_count >= MIN_CONTRIBUTOR_COUNT
        if remaining_s <= 0 or has_enough_devices or statement_number != self._statement_number:
            return ""
        return (
            f"the last {self._abort_count} rounds aborted, the latest since {self._reason}; the next one opens in "
            f"{remaining_s:.0f} s, or after `dpsplit rounds resume`"
        )
