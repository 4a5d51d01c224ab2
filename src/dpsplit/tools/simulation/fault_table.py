"""The clock, the faults in force and the result counts of one host, in a file that every process maps."""

import ctypes
import math
import mmap
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from dpsplit.device.frames import Reason
from dpsplit.protocol.identity import Role
from dpsplit.tools.simulation.history import INELIGIBLE_REASONS

NO_TRIGGER = -1
_HEADER_SIZE = 4
_COLUMN_COUNT = 15 + len(Role)
_OFFLOADED_COLUMN = 4
_LINK_FAULT_COLUMN = 13
_VALUE_BYTES = 8
# The simulated wall time while time 0 is not yet chosen. It is negative, so the coordinator opens no round.
_TIME_BEFORE_START_S = -0.25


class _Header(ctypes.Structure):
    _fields_ = (
        ("start_monotonic_s", ctypes.c_double),  # time 0 on this host's clock; infinite until every process is ready
        ("overload_level", ctypes.c_double),  # the state of `LoadShedder`, which all cameras of the host share
        ("frame_cpu_s", ctypes.c_double),  # of all devices' captures; a concurrent addition may be lost
        ("can_skipping_help", ctypes.c_bool),  # the cores were recently saturated, to a large part by frames
        ("may_devices_start", ctypes.c_bool),  # every device process of the host is prepared
    )


class FaultTable:
    """One row per process of the whole cluster. Faults overlap, so a column counts or sums those in force."""

    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            self._values: memoryview[float] = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")
        self.values = np.asarray(self._values)
        self.header = _Header.from_buffer(self._values)
        columns = [self._values[_HEADER_SIZE + column :: _COLUMN_COUNT] for column in range(_COLUMN_COUNT)]
        self.partition_counts, self.drop_counts, self.clock_offsets_s, self.trigger_indexes = columns[:4]
        # For live progress only: the report counts the history.
        self.offloaded_counts, self.local_counts, self.ineligible_counts = columns[_OFFLOADED_COLUMN:7]
        self.request_drop_counts, self.datagram_drop_counts, self.byte_durations_s = columns[7:10]
        self.stall_counts = columns[10]
        self.extra_delays_s = columns[11]
        self.address_numbers = columns[12]  # rises with each change of a device's address
        self.link_fault_counts = columns[_LINK_FAULT_COLUMN]  # of the faults that delay or drop datagrams
        self._role_indexes, *self._role_partition_counts = columns[14:]

    @classmethod
    def create(cls, path: Path, roles: Sequence[Role]) -> "FaultTable":
        path.unlink(missing_ok=True)
        path.write_bytes(bytes(_VALUE_BYTES * (_HEADER_SIZE + _COLUMN_COUNT * len(roles))))
        table = cls(path)
        table.header.start_monotonic_s = math.inf
        for row, role in enumerate(roles):
            table._role_indexes[row] = list(Role).index(role)
            table.trigger_indexes[row] = NO_TRIGGER
        return table

    def locate_link_fault_count(self, row: int) -> int:
        """Return the index of `link_fault_counts[row]` in `values`."""
        return _HEADER_SIZE + _COLUMN_COUNT * row + _LINK_FAULT_COLUMN

    def locate_partition_count(self, row: int) -> int:
        """Return the index of `partition_counts[row]` in `values`."""
        return _HEADER_SIZE + _COLUMN_COUNT * row

    def locate_result_count(self, row: int, reason: Reason | None) -> int:
        """Return the index in `values` of the row's offloaded, local or ineligible count."""
        offset = 0 if reason is None else 2 if reason in INELIGIBLE_REASONS else 1
        return _HEADER_SIZE + _COLUMN_COUNT * row + _OFFLOADED_COLUMN + offset

    def get_time_s(self) -> float:
        """Return the scenario's time, which no fault affects."""
        return max(time.monotonic() - self.header.start_monotonic_s, _TIME_BEFORE_START_S)

    def get_wall_time_s(self, row: int, duration_s: float) -> float:
        """The wall clock stops at `duration_s`, so that no round closes while the final state is read."""
        return min(self.get_time_s(), duration_s) + self.clock_offsets_s[row]

    def get_partition_counts(self, peer_role: Role | None) -> "memoryview[float]":
        """Return the column of the partitions from `peer_role`, or from every role."""
        return self.partition_counts if peer_role is None else self._role_partition_counts[list(Role).index(peer_role)]

    def is_link_cut(self, row: int, peer_row: int) -> bool:
        return row != peer_row and bool(
            self.partition_counts[row]
            or self.partition_counts[peer_row]
            or self._role_partition_counts[int(self._role_indexes[peer_row])][row]
            or self._role_partition_counts[int(self._role_indexes[row])][peer_row]
        )
