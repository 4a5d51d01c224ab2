"""Which layouts each edge's copy lacks. No I/O.

An edge states the checksum of each layout that it holds or needs: all at the start of a subscription, and then those
that change. A layout stays due until the edge has stated its checksum, so a lost response loses nothing.
"""

import itertools
import secrets
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from dpsplit.protocol.feed_messages import compute_layout_checksum
from dpsplit.protocol.partitions import Partition

# Up to this fleet size, an edge gets every layout, so that it also counts a new camera while no service answers.
MAX_BROADCAST_CAMERA_COUNT = 50_000
_TARGET_RESPONSE_BYTES = 2**19


@dataclass
class Subscription:
    due_ids: set[str]
    subscription_id: int = field(default_factory=lambda: 1 + secrets.randbits(52))
    device_ids: set[str] = field(default_factory=set)  # empty while every layout is broadcast


class LayoutSupply:
    def __init__(self, partition: Partition) -> None:
        self._max_broadcast_count = MAX_BROADCAST_CAMERA_COUNT // partition.count
        self._subscriptions: dict[str, Subscription] = {}  # by edge
        self._layouts: dict[str, bytes] = {}
        self._checksums: dict[str, int] = {}
        self.is_loaded = False

    def update_layouts(self, layouts: Mapping[str, bytes]) -> None:
        was_broadcast = self._is_broadcast()
        changed_ids = {device_id for device_id, content in layouts.items() if self._layouts.get(device_id) != content}
        self._layouts |= layouts
        self._checksums |= {device_id: compute_layout_checksum(layouts[device_id]) for device_id in changed_ids}
        self.is_loaded = True
        if was_broadcast != self._is_broadcast():
            self._subscriptions.clear()
        for subscription in self._subscriptions.values():
            subscription.due_ids |= changed_ids if was_broadcast else changed_ids & subscription.device_ids

    def get_subscription_id(self, edge_name: str) -> int:
        subscription = self._subscriptions.get(edge_name)
        return subscription.subscription_id if subscription else 0

    def start_subscription(self, edge_name: str) -> None:
        self._subscriptions[edge_name] = Subscription(set(self._layouts) if self._is_broadcast() else set())

    def record_checksums(self, edge_name: str, checksums: Mapping[str, int]) -> None:
        subscription = self._subscriptions[edge_name]
        if not self._is_broadcast():
            subscription.device_ids.update(checksums)
        for device_id, checksum in checksums.items():
            if self._checksums.get(device_id, checksum) == checksum:
                subscription.due_ids.discard(device_id)
            else:
                subscription.due_ids.add(device_id)

    def select_due_layouts(
        self, edge_name: str, stated_ids: Collection[str] = (), *, has_stated_all: bool = True
    ) -> dict[str, bytes]:
        """Return some of the layouts that the edge lacks, first of `stated_ids`. It may hold any unstated one."""
        subscription = self._subscriptions[edge_name]
        layouts, size_bytes = {}, 0
        first_ids = subscription.due_ids.intersection(stated_ids)
        for device_id in itertools.chain(first_ids, subscription.due_ids if has_stated_all else ()):
            layouts[device_id] = self._layouts[device_id]
            size_bytes += len(layouts[device_id])
            if size_bytes > _TARGET_RESPONSE_BYTES:
                break
        if not subscription.due_ids:
            subscription.due_ids.clear()  # which frees the set's table
        return layouts

    def _is_broadcast(self) -> bool:
        return len(self._layouts) <= self._max_broadcast_count
