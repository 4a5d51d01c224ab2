"""Messages between an edge's control process and its workers. A worker answers each command, in order."""

import struct

from msgspec import Struct

LENGTH_STRUCT = struct.Struct("<I")


class Start(Struct, tag=True):
    host: str
    port: int
    graph_directory: str | None
    trust_json: bytes


class AddSession(Struct, tag=True):
    session_id: int
    key: bytes
    device_id: str
    incarnation: int
    covered_total: int
    is_fixed_camera: bool
    is_guest: bool
    invited_round: int


class RemoveSessions(Struct, tag=True):
    session_ids: list[int]


class SetInvitations(Struct, tag=True):
    session_ids: list[int]
    round_numbers: list[int]


class LoadModel(Struct, tag=True):
    content: bytes


class SetAnnouncement(Struct, tag=True):
    latest_version: int
    is_stopped: bool


class CollectReport(Struct, tag=True):
    pass


class CollectReplies(Struct, tag=True):
    pass


Command = AddSession | RemoveSessions | SetInvitations | LoadModel | SetAnnouncement | CollectReport | CollectReplies


class WorkerReport(Struct):
    """Sessions that the worker has closed and models that it lacked since its last report, and cumulative counts."""

    closed_session_ids: list[int]
    missing_digest_prefixes: list[int]
    status_counts: list[int]
    hold_counts: list[int]


class DeviceReply(Struct, array_like=True):
    """The edge's newest detections for one device. They derive from releases alone."""

    device_id: str
    incarnation: int
    sequence: int
    timestamp_ms: int
    reply: bytes
