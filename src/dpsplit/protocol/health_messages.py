"""The procedure through which every server reports whether it can do its job."""

from msgspec import Struct

from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Empty
from dpsplit.protocol.method import Method

HEALTH_CHECK_TIMEOUT_S = 4.0


class Problem(Struct, frozen=True):
    """A reason why a server cannot do all of its job."""

    description: str
    dependency: Role | None = None  # the role from which the server gets no usable answer


class ServerHealth(Struct, frozen=True):
    problem: str | None  # why the server cannot do its job
    instance_id: str  # random, and new after each restart
    uptime_s: float
    software_version: str
    certificate_expires_at_s: float  # of the server's certificate or its authority's, whichever is first
    caller_expiry_times_s: dict[str, float]  # by "ROLE NAME": callers other than devices that expire soon
    rejected_handshakes: dict[str, str]  # by address: why the certificates of recent callers were rejected
    statement_number: int = 0
    credential_number: int = 0  # `Trust.number`; 0 if the server does not report it
    outdated_device_count: int = 0  # see `LIST_OUTDATED_DEVICES`
    link_problems: dict[str, str] = {}  # by edge; each is a problem of this server if that edge is running
    wall_time_s: float | None = None


_READERS = [Role.OPERATOR, Role.MONITOR, Role.FEED]
GET_HEALTH = Method("get_health", Empty, ServerHealth, _READERS, max_response_bytes=2**16, version=1)
# The devices whose latest call this server refused for its protocol version, with that version.
LIST_OUTDATED_DEVICES = Method("list_outdated_devices", Empty, dict[str, int], _READERS, max_response_bytes=2**25)
