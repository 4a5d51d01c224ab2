"""How much of what a round needs one coordinator cannot reach. All coordinators measure it by the same calls."""

import asyncio
import collections
from typing import Any

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.fleet_statement import GET_STATEMENT, StatementRequest
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method
from dpsplit.protocol.round_messages import GET_HELPER_STATE
from dpsplit.transport.runtime import Runtime

PROBE_INTERVAL_S = 2.0
_PROBE_TIMEOUT_S = 2.0
_PROBE_COUNT = 3


class Reachability:
    """A probe's penalty is the number of silent edges. A silent helper, or no accountant, counts as all edges."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._penalties: collections.deque[int] = collections.deque(maxlen=_PROBE_COUNT)

    def get_lasting_penalty(self) -> int:
        return min(self._penalties) if len(self._penalties) == _PROBE_COUNT else 0

    def is_better(self, leader_penalty: int) -> bool:
        return len(self._penalties) == _PROBE_COUNT and max(self._penalties) < leader_penalty

    async def probe_servers(self) -> None:
        fleet = self._runtime.fleet
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            if len(fleet.get_endpoints(Role.COORDINATOR)) > 1:
                edges, helpers = fleet.get_endpoints(Role.EDGE), fleet.get_endpoints(Role.AGGREGATION_HELPER)
                penalties = await asyncio.gather(
                    *(self._probe_server(edge, GET_STATEMENT, StatementRequest(2**63 - 1), 1) for edge in edges),
                    *(self._probe_server(helper, GET_HELPER_STATE, Empty(), len(edges)) for helper in helpers),
                )
                self._penalties.append(sum(penalties) + len(edges) * bool(fleet.source_error))

    async def _probe_server(self, endpoint: Endpoint, method: Method[Any, Any], request: object, penalty: int) -> int:
        try:
            await self._runtime.client.call_method(endpoint, method, request, timeout_s=_PROBE_TIMEOUT_S)
        except DpsplitError:
            return penalty
        return 0
