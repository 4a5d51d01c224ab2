"""Runs several servers of one host, each as a child process that logs to the same stderr."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence
from typing import NoReturn

from dpsplit.common.child_process import build_child_command
from dpsplit.common.errors import InvalidInputError
from dpsplit.common.tasks import run_concurrently, wait_with_timeout
from dpsplit.launcher.processes import STOP_TIMEOUT_S

_RESTART_DELAY_S = 1
_INVALID_INPUT_STATUS = 2

_logger = logging.getLogger(__name__)


async def run_service_group(command: Sequence[str], names: Sequence[str]) -> None:
    """Run `command --name NAME` for each of `names` until cancelled, and restart each process that exits."""

    async def run_service(name: str) -> NoReturn:
        while True:
            process = await asyncio.create_subprocess_exec(*build_child_command(*command, "--name", name))
            try:
                exit_status = await process.wait()
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.terminate()
                await wait_with_timeout(process.wait(), STOP_TIMEOUT_S)
            if exit_status == _INVALID_INPUT_STATUS:
                raise InvalidInputError(f"{name} cannot start; its error is above")
            _logger.warning("%s has exited with status %d, and is restarted", name, exit_status)
            await asyncio.sleep(_RESTART_DELAY_S)

    await run_concurrently(*map(run_service, names))
