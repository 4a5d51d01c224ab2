"""Gives a live camera the steady grant, which covers a dead zone, as soon as an edge has served it.

A run's end forfeits its grant. So after `MAX_SHORT_RUN_COUNT` short runs, a camera's grants grow only with its run's
age, until one run has lasted. A file counts those runs. It protects the budget's duration, and no privacy guarantee.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from dpsplit.common.files import read_small_file, write_file_atomically
from dpsplit.device.link.budget import STEADY_AGE_S, Budget

MAX_SHORT_RUN_COUNT = 3
_FILE_NAME = "short-runs-1.txt"  # the number is the format's version
_POLL_INTERVAL_S = 1.0

_logger = logging.getLogger(__name__)


async def advance_grant(
    budget: Budget, directory: Path, *, is_served: Callable[[], bool], request_reservation: Callable[[], None]
) -> None:
    """Return once the run has the age of the steady grant."""
    path = directory / _FILE_NAME
    while not is_served():  # noqa: ASYNC110 (the state machine has no events to wait for)
        await asyncio.sleep(_POLL_INTERVAL_S)
    try:
        short_run_count = await asyncio.to_thread(_count_run, path)
        cause = f"its last {short_run_count} runs were short" if short_run_count >= MAX_SHORT_RUN_COUNT else None
    except OSError as error:
        cause = str(error)
    if cause is None:
        budget.initial_age_s = STEADY_AGE_S
        request_reservation()
    else:
        _logger.warning("the grant covers a dead zone of 10 minutes only after %d s: %s", STEADY_AGE_S, cause)
    await asyncio.sleep(STEADY_AGE_S)
    with contextlib.suppress(OSError):
        await asyncio.to_thread(write_file_atomically, path, b"0")


def _count_run(path: Path) -> int:
    """Record this run as a short one, and return how many directly precede it. A damaged file stands for the limit."""
    try:
        count = int(read_small_file(path))
    except FileNotFoundError:
        count = 0
    except ValueError:
        count = MAX_SHORT_RUN_COUNT
    write_file_atomically(path, b"%d" % (count + 1))
    return count
