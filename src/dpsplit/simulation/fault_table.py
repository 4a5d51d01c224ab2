"""The clock, the faults in force and the result counts of one host, in a file that every process maps."""

import math
import mmap
import time
from collections.abc import Sequence
from pathlib import Path

from dpsplit.protocol.identity import Role

NO_TRIGGER = -1
_HEADER_SIZE = 4
_COLUMN_COUNT = 11 + len(Role)
_VALUE_BYTES = 8
# The simulated wall time while time 0 is not yet chosen. It is negative, so the coordinator opens no round.
_TIME_BEFORE_START_S = -0.25


class FaultTable:
    """One row per process of the whole cluster. Faults overlap, so a column counts or sums those in force."""

    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            self._values: memoryview[float] = memoryview(mmap.mmap(file.fileno(), 0)).cast("d")
        columns = [self._values[_HEADER_SIZE + column :: _COLUMN_COUNT] for column in range(_COLUMN_COUNT)]
        self.partition_counts, self.drop_counts, self.clock_offsets_s, self.trigger_indexes = columns[:4]
        # For live progress only: the report counts the history.
        self.offloaded_counts, self.local_counts, self.ineligible_counts = columns[4:7]
        self.request_drop_counts, self.datagram_drop_counts, self.byte_durations_s = columns[7:10]
        self._role_indexes, *self._role_partition_counts = columns[10:]

    @classmethod
    def create(cls, path: Path, roles: Sequence[Role]) -> "FaultTable":
        path.unlink(missing_ok=True)
        path.write_bytes(bytes(_VALUE_BYTES * (_HEADER_SIZE + _COLUMN_COUNT * len(roles))))
        table = cls(path)
        table.start_monotonic_s = math.inf
        for row, role in enumerate(roles):
            table._role_indexes[row] = list(Role).index(role)
            table.trigger_indexes[row] = NO_TRIGGER
        return table

    @property
    def start_monotonic_s(self) -> float:
        """The scenario's time 0 on this host's monotonic clock; infinite until every process is ready."""
        return self._values[0]

    @start_monotonic_s.setter
    def start_monotonic_s(self, value: float) -> None:
        self._values[0] = value

    @property
    def overload_level(self) -> float:
        """The state of `LoadShedder`, which all cameras of the host share."""
        return self._values[1]

    @overload_level.setter
    def overload_level(self, value: float) -> None:
        self._values[1] = value

    @property
    def can_skipping_help(self) -> bool:
        """Whether the cores were recently saturated, and the devices' frames had a large part in that."""
        return bool(self._values[2])

    @can_skipping_help.setter
    def can_skipping_help(self, value: bool) -> None:
        self._values[2] = value

    @property
    def frame_cpu_s(self) -> float:
        """The total CPU time of the devices' event loops. An addition that another process overwrites is lost."""
        return self._values[3]

    @frame_cpu_s.setter
    def frame_cpu_s(self, value: float) -> None:
        self._values[3] = value

    def get_time_s(self) -> float:
        """Return the scenario's time, which no fault affects."""
        return max(time.monotonic() - self._values[0], _TIME_BEFORE_START_S)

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
