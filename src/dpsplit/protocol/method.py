"""The declaration of one remote procedure."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Generic, TypeVar

from dpsplit.protocol.datagrams import PROTOCOL_VERSION
from dpsplit.protocol.identity import Role

RequestT = TypeVar("RequestT")
ResponseT = TypeVar("ResponseT")


@dataclass(frozen=True, eq=False)
class Method(Generic[RequestT, ResponseT]):
    """The server refuses other roles than `callers`, and each side refuses a message above its size limit.

    An incompatible change gets a new `version`. While servers serve both, callers can be upgraded gradually.
    """

    name: str
    request_type: type[RequestT]
    response_type: type[ResponseT]
    callers: Collection[Role]
    max_request_bytes: int = 4096
    max_response_bytes: int = 4096
    version: int = PROTOCOL_VERSION
    uses_datagrams: bool = False  # for a device's small calls, as in `datagram_calls.py`
    allows_revoked_peer: bool = False

    @property
    def path(self) -> str:
        return f"/v{self.version}/{self.name}"
