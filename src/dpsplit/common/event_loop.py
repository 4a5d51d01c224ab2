"""The exception handler of a process's event loop."""

import asyncio
from typing import Any


def handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Log `context`, except uvloop's write to a connection that was cancelled at the end of its TLS handshake."""
    is_ssl_error = context.get("message") == "Fatal error on SSL protocol"
    if not (is_ssl_error and str(context.get("exception")).endswith("the handler is closed")):
        loop.default_exception_handler(context)
