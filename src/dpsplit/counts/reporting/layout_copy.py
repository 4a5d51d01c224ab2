"""An edge's copy of the layouts, and what it has yet to tell each feed service about it. No I/O.

counts/feed/layout_supply.py describes the subscriptions.
"""

import itertools
from collections.abc import Collection, Iterable, Mapping

from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.feed_messages import ABSENT_LAYOUT_CHECKSUM, compute_layout_checksum
from dpsplit.protocol.partitions import Partition, hash_device

_BUCKET_COUNT = 256  # the rows in which the edge's file stores the layouts
_MAX_REPORT_CHECKSUM_COUNT = 5000


class LayoutSubscription:
    def __init__(self, partition: Partition) -> None:
        self.partition = partition
        self.subscription_id = 0
        self.unsent_ids: set[str] = set()

    def add_devices(self, device_ids: Iterable[str]) -> None:
        self.unsent_ids.update(filter(self.partition.has_device, device_ids))


class LayoutCopy:
    def __init__(self) -> None:
        self.layouts: dict[str, bytes] = {}
        self.subscriptions: list[LayoutSubscription] = []
        self._buckets: list[dict[str, bytes]] = [{} for _ in range(_BUCKET_COUNT)]
        self._session_ids: set[str] = set()  # the devices that have opened a session in this process

    def load_buckets(self, buckets: Mapping[int, bytes]) -> None:
        for index, content in buckets.items():
            self._buckets[index] = decode_message(content, dict[str, bytes])
            self.layouts |= self._buckets[index]

    def request_layouts(self, device_ids: Collection[str]) -> None:
        new_ids = [item for item in device_ids if item not in self._session_ids and item not in self.layouts]
        self._session_ids.update(new_ids)
        for subscription in self.subscriptions:
            subscription.add_devices(new_ids)

    def restart_subscription(self, subscription: LayoutSubscription, subscription_id: int) -> None:
        subscription.subscription_id = subscription_id
        subscription.add_devices(itertools.chain(self.layouts, self._session_ids))

    def take_checksums(self, subscription: LayoutSubscription) -> dict[str, int]:
        """Return some of the unsent checksums. The caller adds their devices again if its report fails."""
        if not subscription.subscription_id:
            return {}
        device_ids = list(itertools.islice(subscription.unsent_ids, _MAX_REPORT_CHECKSUM_COUNT))
        subscription.unsent_ids = subscription.unsent_ids.difference(device_ids)  # a new set has a smaller table
        return {
            item: compute_layout_checksum(self.layouts[item]) if item in self.layouts else ABSENT_LAYOUT_CHECKSUM
            for item in device_ids
        }

    def update_layouts(self, layouts: Mapping[str, bytes]) -> dict[int, bytes]:
        """Return the encoded buckets that the edge must save."""
        indexes = set()
        for device_id, content in layouts.items():
            index = hash_device(device_id) % _BUCKET_COUNT
            self._buckets[index][device_id] = content
            indexes.add(index)
        self.layouts |= layouts
        for subscription in self.subscriptions:
            subscription.add_devices(layouts)
        return {index: encode_message(self._buckets[index]) for index in indexes}
