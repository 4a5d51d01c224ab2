"""The procedures between the supervisors of an etcd store."""

import asyncio
from collections.abc import Sequence
from typing import Annotated, Any, Literal, NamedTuple, cast

from msgspec import Meta, Struct
from msgspec.structs import replace

from dpsplit.common.errors import DpsplitError, UnavailableError
from dpsplit.configuration.endpoints import StoreEndpoint
from dpsplit.protocol.identity import Role
from dpsplit.protocol.messages import Count, Empty
from dpsplit.protocol.method import Method
from dpsplit.store.etcd.versions import Version
from dpsplit.transport.runtime import Runtime

DISK_PART_BYTES = 2**22
_STATUS_TIMEOUT_S = 2.5

# A member is new from its initialisation, and a learner from each later admission, until it serves as a voter.
Phase = Literal["new", "learner", "voter"]


class Member(Struct, frozen=True, order=True):
    """A member of a Raft configuration. Each time that a machine joins, it has a new `member_id`."""

    member_id: int
    peer_url: str
    is_learner: bool = False


class Position(NamedTuple):
    """The latest write that a disk knows to be committed. The epoch rises with each restart of the whole cluster."""

    epoch: int
    revision: int


class EpochStart(NamedTuple):
    """Disks that were rolled back together reuse an epoch's number, but not its random `identifier`."""

    epoch: int
    identifier: int
    parent: Position  # of the disk from which the epoch started


class MemberStatus(Struct, frozen=True):
    """`run_id` changes with each start and stop. A request that names an earlier one is refused."""

    run_id: int
    is_running: bool = False
    is_voter: bool = False  # of a cluster with at least two voters
    has_quorum: bool = False
    is_leader: bool = False
    members: tuple[Member, ...] = ()
    learner_id: int | None = None
    etcd_version: Version = ()
    used_bytes: int = 0  # of the database, without its free pages
    quota_bytes: int = 0
    peer_url: str = ""  # from the member's own file, which is newer than the others' after a move
    sync_duration_s: float | None = None  # the median of its disk's recent `fsync` calls
    round_trip_s: float = 0  # the least of its recent calls to the other members
    is_closed: bool = False  # by evidence of a rollback
    epoch: int = 0  # of the latest restart that has inspected this member; 0 if unknown


class StopRequest(Struct, frozen=True):
    peer_url: str  # the caller's, from its own file


class StopResponse(Struct, frozen=True):
    run_id: int
    epoch: int
    read_timeout_s: float = 0  # grows with the size of the member's data
    etcd_version: Version = ()


class InspectRequest(Struct, frozen=True):
    """Each member records `epoch` before any cluster uses it, so no two clusters have the same one."""

    run_id: int
    epoch: int
    min_etcd_version: Version = ()  # of all members


class Lineage(Struct, frozen=True):
    """The store to which a disk belongs. Positions are comparable only within one `cluster_id`.

    etcd derives that identifier from the random token of an empty cluster, and keeps it through every restart and
    admission. Each restore starts from an empty cluster.
    """

    cluster_id: int
    is_complete: bool  # False until its restore has ended
    has_served: bool
    restore_version: int  # the first model version after its latest restore, or 0
    epoch_starts: tuple[EpochStart, ...] = ()  # the latest ones, except those that release 0.3 started


class DiskContent(NamedTuple):
    position: Position
    lineage: Lineage


class DiskReport(Struct, frozen=True):
    phase: Phase | None
    position: Position | None
    etcd_version: Version = ()
    lineage: Lineage | None = None  # None without a position
    awaits_restore: bool = False
    is_writable: bool = True  # it has recorded the epoch
    has_ample_space: bool = True  # for a copy of its data, by an upper estimate


class CopyRequest(Struct, frozen=True):
    """Take over the data of the stopped member `source_name`."""

    run_id: int
    source_name: str
    source_run_id: int


class DiskPartRequest(Struct, frozen=True):
    run_id: int
    file_index: Count
    offset_bytes: Count


class DiskPart(Struct, frozen=True):
    path: Annotated[str, Meta(pattern=r"^member/(snap|wal)/[0-9a-f][0-9a-z.-]{1,63}\Z")]
    compressed_content: bytes


class StartRequest(Struct, frozen=True):
    """Without a `position`, the cluster starts empty."""

    run_id: int
    epoch: int
    position: Position | None
    awaits_restore: bool = False
    disagreement: str = ""  # between the disks; it closes the store


class DiskDigestRequest(Struct, frozen=True):
    run_id: int
    revision: Count
    is_writable: bool


class AdmitRequest(Struct, frozen=True):
    """Replace the caller's member with a new learner, if the configuration is still `members`."""

    run_id: int
    members: tuple[Member, ...]
    peer_url: str  # the caller's, from its own file


class AdmitResponse(Struct, frozen=True):
    member_id: int
    members: tuple[Member, ...]


class PromoteRequest(Struct, frozen=True):
    run_id: int
    member_id: int


class DigestRequest(Struct, frozen=True):
    revision: Count
    start_key: str
    end_key: str  # excluded


# The first six keep version 1, so that members can be upgraded one at a time.
GET_MEMBER_STATUS = Method(
    "get_member_status", Empty, MemberStatus, [Role.STORE, Role.COORDINATOR, Role.OPERATOR, Role.MONITOR], version=1
)
STOP_MEMBER = Method("stop_member", StopRequest, StopResponse, [Role.STORE], version=1)
INSPECT_MEMBER = Method("inspect_member", InspectRequest, DiskReport, [Role.STORE], version=1)
START_MEMBER = Method("start_member", StartRequest, Empty, [Role.STORE], version=1)
ADMIT_LEARNER = Method("admit_learner", AdmitRequest, AdmitResponse, [Role.STORE], version=1)
PROMOTE_LEARNER = Method("promote_learner", PromoteRequest, Empty, [Role.STORE], version=1)
PING_MEMBER = Method("ping_member", Empty, Empty, [Role.STORE])
LIST_SCANNED_REVISIONS = Method("list_scanned_revisions", Empty, list[int], [Role.STORE])
SET_DISK_ASIDE = Method("set_disk_aside", int, Empty, [Role.STORE])  # takes the run identifier
COMPUTE_DIGEST = Method("compute_digest", DigestRequest, bytes, [Role.STORE])
COMPUTE_DISK_DIGEST = Method("compute_disk_digest", DiskDigestRequest, bytes, [Role.STORE])
COMPUTE_DISK_CHECKSUM = Method("compute_disk_checksum", DiskDigestRequest, bytes, [Role.STORE])
# Takes the run identifier of the caller, which has no space for a copy of its own disk.
INSPECT_CALLER_DISK: Method[int, DiskContent | None] = Method(
    "inspect_caller_disk", int, cast(Any, DiskContent | None), [Role.STORE]
)
COPY_DISK = Method("copy_disk", CopyRequest, Empty, [Role.STORE])
READ_DISK: Method[DiskPartRequest, DiskPart | None] = Method(
    "read_disk", DiskPartRequest, cast(Any, DiskPart | None), [Role.STORE], max_response_bytes=2 * DISK_PART_BYTES
)
COMPACT_MEMBER = Method("compact_member", Empty, int, [Role.OPERATOR])  # returns the used bytes


def list_voter_urls(members: Sequence[Member]) -> list[str]:
    return [member.peer_url for member in members if not member.is_learner]


def format_url(host: str, port: int | None) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def get_peer_url(endpoint: StoreEndpoint) -> str:
    return format_url(endpoint.host, endpoint.peer_port)


def get_member_endpoints(runtime: Runtime) -> Sequence[StoreEndpoint]:
    """Return the configured members, at the addresses to which the fleet statement has moved them."""
    current = {endpoint.name: cast(StoreEndpoint, endpoint) for endpoint in runtime.fleet.get_endpoints(Role.STORE)}
    return [current.get(member.name, member) for member in runtime.configuration.store.members]


async def collect_statuses(runtime: Runtime, endpoints: Sequence[StoreEndpoint]) -> dict[StoreEndpoint, MemberStatus]:
    """Return the status of each supervisor that answers."""

    async def request_status(endpoint: StoreEndpoint) -> MemberStatus | None:
        try:
            status = await runtime.client.call_method(endpoint, GET_MEMBER_STATUS, Empty(), timeout_s=_STATUS_TIMEOUT_S)
        except UnavailableError:
            return None
        return replace(status, peer_url=status.peer_url or get_peer_url(endpoint))

    statuses = await asyncio.gather(*map(request_status, endpoints))
    return {endpoint: status for endpoint, status in zip(endpoints, statuses, strict=True) if status}


async def collect_scanned_revisions(runtime: Runtime) -> list[int]:
    """Return the snapshots of the running scans, on every member that answers."""

    async def request_revisions(endpoint: StoreEndpoint) -> list[int]:
        try:
            return await runtime.client.call_method(endpoint, LIST_SCANNED_REVISIONS, Empty())
        except DpsplitError:
            return []

    lists = await asyncio.gather(*map(request_revisions, get_member_endpoints(runtime)))
    return [revision for revisions in lists for revision in revisions]
