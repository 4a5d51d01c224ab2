"""Carries the peer traffic that reaches one etcd member, so that a partition can cut it without a packet filter."""

import asyncio
import contextlib
import ssl
from collections.abc import Mapping

from cryptography import x509

from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.identity import read_identity
from dpsplit.tools.simulation.fault_table import FaultTable
from dpsplit.tools.simulation.network import wait_until_linked
from dpsplit.transport.credentials import Credentials

_CHUNK_BYTES = 2**18


async def relay_peer_traffic(
    endpoint: StoreEndpoint, credentials: Credentials, table: FaultTable, server_rows: Mapping[str, int]
) -> None:
    """Forward `peer_port` to `peer_listen_port` until cancelled. TLS ends here, because it names the calling member."""
    contexts = [Credentials(credentials.directory).server_context, Credentials(credentials.directory).client_context]
    for context in contexts:
        context.minimum_version = ssl.TLSVersion.TLSv1_2

    async def forward_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, peer_row: int) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, RuntimeError):
            while content := await reader.read(_CHUNK_BYTES):
                await wait_until_linked(table, server_rows[endpoint.name], peer_row)
                writer.write(content)
                await writer.drain()

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
            peer_row = server_rows[read_identity(x509.load_der_x509_certificate(certificate)).name]
            member_reader, member_writer = await asyncio.open_connection(
                endpoint.host, endpoint.peer_listen_port, ssl=contexts[1], server_hostname=endpoint.role.server_name
            )
            await asyncio.gather(
                forward_stream(reader, member_writer, peer_row), forward_stream(member_reader, writer, peer_row)
            )

    server = await asyncio.start_server(relay_connection, endpoint.bind_host, endpoint.peer_port, ssl=contexts[0])
    with contextlib.closing(server):
        await asyncio.Future()
