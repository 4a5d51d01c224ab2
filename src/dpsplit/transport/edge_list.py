"""The list of running edges. Edges announce themselves to the primary accountants, which keep the list in memory."""

import time
from collections.abc import Iterable

from msgspec.structs import replace

from dpsplit.common.errors import InvalidInputError, PermissionDeniedError
from dpsplit.configuration.endpoints import EdgeEndpoint, Endpoint, is_valid_host
from dpsplit.protocol.edge_messages import LISTING_LIFETIME_S, EdgeListing
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import Empty


def merge_edges(configured_edges: Iterable[Endpoint], listings: Iterable[EdgeListing]) -> list[Endpoint]:
    """Return the configured edges, then the other listed ones. A configured address takes precedence."""
    edges = {edge.name: edge for edge in configured_edges}
    for listing in listings:
        if listing.name not in edges and is_valid_host(listing.host):
            edges[listing.name] = EdgeEndpoint(name=listing.name, host=listing.host, port=listing.port)
    return list(edges.values())


class EdgeList:
    """The handlers of `ANNOUNCE_EDGE` and `LIST_EDGES`."""

    def __init__(self) -> None:
        self._entries: dict[str, tuple[float, EdgeListing]] = {}  # by name, with the time of the announcement

    async def announce_edge(self, caller: Identity, listing: EdgeListing) -> list[EdgeListing]:
        if listing.name != caller.name:
            raise PermissionDeniedError(f"the edge {caller.name} may not announce {listing.name}")
        if not is_valid_host(listing.host):
            raise InvalidInputError(f"the edge {caller.name} announces the invalid host {listing.host!r}")
        self._entries[listing.name] = time.monotonic(), listing
        return await self.list_edges(caller, Empty())

    async def list_edges(self, caller: Identity, request: Empty) -> list[EdgeListing]:
        now_s = time.monotonic()
        return [
            replace(listing, age_ms=round((now_s - announced_at_s) * 1000))
            for announced_at_s, listing in self._entries.values()
            if now_s < announced_at_s + LISTING_LIFETIME_S
        ]
