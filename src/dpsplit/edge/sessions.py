"""One worker's sessions: their keys, and their state as arrays indexed by session identifier."""

import time
from dataclasses import dataclass, field

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from dpsplit.edge.worker_messages import AddSession
from dpsplit.protocol.datagrams import ReplayWindow

MAX_SESSION_COUNT = 2**16


@dataclass(slots=True)
class Session:
    device_id: str
    incarnation: int
    cipher: AESGCM
    replay_window: ReplayWindow = field(default_factory=ReplayWindow)


class SessionTable:
    """The kernel commits an array's pages as they are first written, and identifiers are reused lowest first."""

    def __init__(self) -> None:
        self.sessions: dict[int, Session] = {}
        self.is_guest = np.zeros(MAX_SESSION_COUNT, np.bool_)
        self.is_fixed_camera = np.zeros(MAX_SESSION_COUNT, np.bool_)
        self.covered_total = np.zeros(MAX_SESSION_COUNT, np.uint64)
        self.invited_round = np.zeros(MAX_SESSION_COUNT, np.uint32)
        self.last_seen_s = np.zeros(MAX_SESSION_COUNT, np.float64)
        self.request_count = np.zeros(MAX_SESSION_COUNT, np.int64)  # in the current rate window
        # The newest release that is part of the session's history.
        self.last_sequence = np.zeros(MAX_SESSION_COUNT, np.uint64)
        self.last_spend = np.zeros(MAX_SESSION_COUNT, np.uint64)
        self.last_timestamp_ms = np.zeros(MAX_SESSION_COUNT, np.int64)
        # The head that wrote the session's history, or 0 if there is none.
        self.head_number = np.zeros(MAX_SESSION_COUNT, np.int64)
        self.has_new_reply = np.zeros(MAX_SESSION_COUNT, np.bool_)

    def add_session(self, command: AddSession) -> None:
        index = command.session_id
        self.sessions[index] = Session(command.device_id, command.incarnation, AESGCM(command.key))
        self.is_guest[index] = command.is_guest
        self.is_fixed_camera[index] = command.is_fixed_camera
        self.covered_total[index] = command.covered_total
        self.invited_round[index] = command.invited_round
        self.last_seen_s[index] = time.monotonic()
        for array in (self.request_count, self.last_sequence, self.last_spend, self.head_number, self.has_new_reply):
            array[index] = 0

    def remove_session(self, session_id: int) -> None:
        self.sessions.pop(session_id, None)
        self.has_new_reply[session_id] = False
