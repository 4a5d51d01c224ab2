"""A command prints no traceback for a call that it has cancelled."""

import asyncio

from dpsplit.cli.operator import run_calls
from dpsplit.protocol.identity import Role


async def test_cancellation_at_the_end_of_a_handshake_logs_no_error(deployment, caplog):
    operator, edge = map(deployment.build_runtime, (Role.OPERATOR, Role.EDGE))

    async def cancel_connection():
        class CancellingProtocol(asyncio.Protocol):
            def connection_made(self, transport):
                task.cancel()

        loop = asyncio.get_running_loop()
        server = await loop.create_server(asyncio.Protocol, "127.0.0.1", 0, ssl=edge.credentials.server_context)
        address, context = server.sockets[0].getsockname(), operator.credentials.client_context
        task = asyncio.create_task(
            loop.create_connection(CancellingProtocol, *address, ssl=context, server_hostname=Role.EDGE.server_name)
        )
        await asyncio.wait([task])
        assert task.cancelled()
        server.close()
        loop.call_exception_handler({"message": "another error", "exception": RuntimeError()})

    await asyncio.to_thread(run_calls, operator, cancel_connection())
    assert [record.getMessage() for record in caplog.records if record.levelname == "ERROR"] == ["another error"]
