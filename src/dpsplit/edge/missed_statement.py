"""Tells an edge that is cut off from the other servers that it has missed a stop or a revocation.

By itself, such an edge cannot tell a partition from an outage of the control plane, through which it must serve.
"""

import time

from dpsplit.edge.dependency import MAX_STALENESS_S
from dpsplit.protocol.fleet_statement import FleetStatement, SignedFleetStatement
from dpsplit.protocol.identity import Identity
from dpsplit.protocol.messages import Empty
from dpsplit.transport.fleet_state import FleetState


class MissedStatement:
    def __init__(self, fleet: FleetState) -> None:
        self._fleet = fleet
        self._reported = FleetStatement()
        self._reported_at_s = 0.0

    async def accept_report(self, caller: Identity, signed: SignedFleetStatement) -> Empty:
        statement, own = signed.decode_body(), self._fleet.statement
        if statement.number > max(own.number, self._reported.number):
            self._fleet.verify_signature(signed)
            if not self._is_missing():
                self._reported_at_s = time.monotonic()
            self._reported = statement
        return Empty()

    def find_problem(self) -> str | None:
        """An edge that reaches another server has fetched the statement within `MAX_STALENESS_S`."""
        if self._is_missing() and time.monotonic() > self._reported_at_s + MAX_STALENESS_S:
            return f"it cannot fetch fleet statement {self._reported.number}, which stops offloading or revokes a key"
        return None

    def _is_missing(self) -> bool:
        return self._reported.number > self._fleet.statement.number and self._reported.is_stricter(
            self._fleet.statement
        )
