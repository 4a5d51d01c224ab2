"""What an edge tells operators. Nothing here derives from a clean frame."""

from msgspec import Struct

from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method


class EdgeStatus(Struct, frozen=True):
    """Counts are cumulative since the edge's start. `hold_counts[i]` counts answers sent i ms after their arrival."""

    uptime_s: float
    worker_count: int
    session_count: int
    guest_session_count: int
    latest_version: int
    release_counts: dict[str, int]  # by the lower-case name of the reply's status
    hold_counts: list[int]


GET_EDGE_STATUS = Method("get_edge_status", Empty, EdgeStatus, [Role.OPERATOR, Role.MONITOR])
