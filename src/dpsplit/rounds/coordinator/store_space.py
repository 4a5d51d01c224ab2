"""Stops the rounds before their versions fill etcd's quota, above which no accountant could give a grant."""

import asyncio
import contextlib
import typing

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.identity import Role
from dpsplit.store.etcd.messages import collect_statuses
from dpsplit.transport.runtime import Runtime

MAX_QUOTA_FRACTION = 0.85
_POLL_INTERVAL_S = 5


class StoreSpace:
    """`problem` is set while the last answers of the members were above `MAX_QUOTA_FRACTION`."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self.problem = ""

    async def poll_members(self) -> None:
        while self._runtime.configuration.store.kind == "etcd":
            endpoints = typing.cast(list[StoreEndpoint], list(self._runtime.fleet.get_endpoints(Role.STORE)))
            with contextlib.suppress(DpsplitError):  # the last known state stays
                statuses = (await collect_statuses(self._runtime, endpoints)).values()
                if fractions := [status.used_bytes / status.quota_bytes for status in statuses if status.used_bytes]:
                    self.problem = (
                        f"no round opens while the store uses over {MAX_QUOTA_FRACTION:.0%} of store.quota_mib; "
                        "raise the quota on each member"
                        if max(fractions) > MAX_QUOTA_FRACTION
                        else ""
                    )
            await asyncio.sleep(_POLL_INTERVAL_S)
