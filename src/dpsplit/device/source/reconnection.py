"""The delays between attempts to connect to a live source."""

import logging
import os
import time
from collections.abc import Callable

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.device.source.source import PasswordRefusedError, VideoProperties

_RECONNECT_DELAY_S = 1
# After successive refusals of the password. Cameras lock an account after about five in half an hour.
_REFUSAL_DELAYS_S = (10, 60, 600, 1800)

_logger = logging.getLogger(__name__)


class ReconnectionBackoff:
    def __init__(self) -> None:
        self.record_success()

    def record_success(self) -> None:
        self._last_message = ""
        self._refusal_count = 0

    def record_failure(self, error: DpsplitError) -> float:
        """Log why a connection has failed, and return the delay before the next one."""
        is_new = str(error) != self._last_message
        self._last_message = str(error)
        if isinstance(error, PasswordRefusedError):
            delay_s = _REFUSAL_DELAYS_S[min(self._refusal_count, len(_REFUSAL_DELAYS_S) - 1)]
            self._refusal_count += 1
            _logger.warning("%s; check the password; reconnecting in %g s", error, delay_s)
            return delay_s
        if is_new:
            _logger.warning("%s; reconnecting", error)
        return _RECONNECT_DELAY_S


def retry_probe(probe: Callable[[], VideoProperties]) -> VideoProperties:
    backoff = ReconnectionBackoff()
    while True:
        try:
            return probe()
        except UnavailableError as error:
            if isinstance(error, PasswordRefusedError) and os.environ.get("SYSTEMD_EXEC_PID") != str(os.getpid()):
                raise
            delay_s = backoff.record_failure(error)
        time.sleep(delay_s)
