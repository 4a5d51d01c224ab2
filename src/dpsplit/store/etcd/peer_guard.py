"""Applies the fleet statement's revocations to etcd's replication.

The proxy refuses a revoked caller. That does not suffice, because etcd also calls each member of its configuration, and
exchanges Raft messages over those connections. So a revoked member is removed as well.
"""

import asyncio
import contextlib
import logging

from dpsplit.common.child_process import ChildLostError, ChildProcess, start_child
from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.identity import Identity
from dpsplit.store.etcd.member import LocalMember
from dpsplit.store.etcd.peer_proxy import ProxySettings, run_peer_proxy
from dpsplit.store.etcd.process import PEER_SOCKET_NAME, get_peer_address
from dpsplit.transport.runtime import Runtime

_REMOVAL_INTERVAL_S = 0.5
_RESTART_DELAY_S = 0.1

_logger = logging.getLogger(__name__)


class PeerGuard:
    def __init__(self, runtime: Runtime, member: LocalMember) -> None:
        assert isinstance(runtime.endpoint, StoreEndpoint)
        self._fleet = runtime.fleet
        self._member = member
        self._settings = ProxySettings(
            *get_peer_address(runtime.endpoint),
            runtime.credentials.directory,
            runtime.data_directory / PEER_SOCKET_NAME,
        )
        self._proxy: ChildProcess | None = None
        self.is_listening = asyncio.Event()
        self._fleet.add_listener(self._send_revocations)

    async def run_proxy(self) -> None:
        """Keep the proxy running until cancelled."""
        while True:
            try:
                async with start_child(run_peer_proxy, self._settings, self._fleet.revoked_credential_keys) as proxy:
                    self._proxy = proxy
                    self._send_revocations()
                    async for message in proxy.read_messages():
                        self.is_listening.set()
                        if isinstance(message, Identity):
                            self._member.record_peer(message)
            except ChildLostError:
                _logger.warning("the proxy of peer_port has ended, and is started again")
            await asyncio.sleep(_RESTART_DELAY_S)

    async def remove_revoked_members(self) -> None:
        while True:
            with contextlib.suppress(DpsplitError):  # this member has no quorum
                await self._member.remove_revoked_member()
            await asyncio.sleep(_REMOVAL_INTERVAL_S)

    def _send_revocations(self) -> None:
        if self._proxy:
            self._proxy.send_message(self._fleet.revoked_credential_keys)
