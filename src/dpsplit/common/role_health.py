"""What a role's background tasks report to its health check."""

import asyncio
import logging
from collections.abc import Coroutine
from typing import Any

_logger = logging.getLogger(__name__)


class RoleHealth:
    def __init__(self) -> None:
        self.problems: dict[str, str] = {}  # by task; any entry makes the server unhealthy
        self.link_problems: dict[str, str] = {}  # `ServerHealth.link_problems`
        self.peer_expiry_times_s: dict[str, float] = {}  # of the certificates of peers that have no health check

    def start_task(self, coroutine: Coroutine[Any, Any, object]) -> asyncio.Task[object]:
        """Start a task that nothing awaits. Its exception is logged, and stays a problem until a restart."""
        task = asyncio.create_task(coroutine, name=getattr(coroutine, "__qualname__", None))
        task.add_done_callback(self._record_failure)
        return task

    def _record_failure(self, task: asyncio.Task[object]) -> None:
        if not task.cancelled() and (error := task.exception()):
            name = task.get_name()
            self.problems[name] = f"the background task {name} ended with {error!r}; restart this server"
            _logger.error("%s", self.problems[name], exc_info=error)
