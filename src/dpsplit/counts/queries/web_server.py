"""What the servers of the page and of the API share."""

import contextlib
import ipaddress
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NamedTuple

from aiohttp import web
from yarl import URL

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.protocol.identity import Role
from dpsplit.transport.rpc_client import find_unanswered_role
from dpsplit.transport.runtime import Runtime


class Site(NamedTuple):
    url: URL
    is_loopback: bool


@contextlib.asynccontextmanager
async def serve_requests(
    runtime: Runtime,
    handle_request: Callable[[web.BaseRequest], Awaitable[web.Response]],
    subject: str,
    host: str,
    port: int,
    tls_context: ssl.SSLContext | None = None,
) -> AsyncIterator[Site]:
    """Listen during the block, and then close the runtime's connections. `subject` names the server in an error."""
    # A call ends with its request, so a change that a browser has abandoned is not sent again.
    server = web.Server(handle_request, access_log=None, handler_cancellation=True)
    runner = web.ServerRunner(server, shutdown_timeout=0.1)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port, ssl_context=tls_context).start()
        except OSError as error:
            raise DpsplitError(f"{subject} cannot listen on {host}:{port}: {error}") from error
        url = URL.build(scheme="https" if tls_context else "http", host=host, port=runner.addresses[0][1], path="/")
        yield Site(url, all(ipaddress.ip_address(address[0]).is_loopback for address in runner.addresses))
    finally:
        await runner.cleanup()
        await runtime.client.close()


def describe_outage(error: UnavailableError) -> str:
    """Return a sentence for an operator in place of a failed call's addresses and socket errors."""
    role = find_unanswered_role(error)
    if role is Role.FEED or (role is None and error.__cause__):
        return "The feed service does not answer."
    if role is Role.STORE:
        return "The store does not answer, so lines, zones and sign-ins can be neither read nor changed."
    return f"The {role.replace('_', ' ')} does not answer." if role else str(error)
