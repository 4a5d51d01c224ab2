"""A command prints no traceback for a call that it has cancelled."""

import asyncio

from dpsplit.cli.operator import run_calls
from dpsplit.protocol.identity import Role


async def test_write_to_a_closed_tls_transport_is_not_logged(deployment, caplog):
    async def report_errors():
        """Report uvloop's error as it was logged in a real run. No deterministic trigger of that race is known."""
        error = RuntimeError("unable to perform operation on <TCPTransport closed=True>; the handler is closed")
        for message in "Fatal error on SSL protocol", "another error":
            asyncio.get_running_loop().call_exception_handler({"message": message, "exception": error})

    await asyncio.to_thread(run_calls, deployment.build_runtime(Role.OPERATOR), report_errors())
    assert [record.getMessage() for record in caplog.records if record.levelname == "ERROR"] == ["another error"]
