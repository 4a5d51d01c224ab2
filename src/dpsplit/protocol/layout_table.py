"""Every camera's encoded layout, in buckets that two holders compare by digest. No I/O."""

import collections
import hashlib
import zlib
from collections.abc import Mapping

from dpsplit.protocol.codec import decode_message, encode_message

BUCKET_COUNT = 256
_DIGEST_BYTES = 8
_TARGET_TRANSFER_BYTES = 2**19


class LayoutTable:
    def __init__(self) -> None:
        self._buckets = [encode_message({})] * BUCKET_COUNT
        self._digests = [_compute_digest(self._buckets[0])] * BUCKET_COUNT
        self.layouts: dict[str, bytes] = {}

    def get_digests(self) -> bytes:
        return b"".join(self._digests)

    def set_layouts(self, layouts: Mapping[str, bytes]) -> None:
        """Replace the whole table."""
        buckets: dict[int, dict[str, bytes]] = collections.defaultdict(dict)
        for device_id in sorted(layouts):
            buckets[zlib.crc32(device_id.encode()) % BUCKET_COUNT][device_id] = layouts[device_id]
        self._buckets = [encode_message(buckets[index]) for index in range(BUCKET_COUNT)]
        self._digests, self.layouts = list(map(_compute_digest, self._buckets)), dict(layouts)

    def select_buckets(self, other_digests: bytes) -> dict[int, bytes]:
        """Return some of the buckets that differ from those of the table with `other_digests`."""
        buckets, size_bytes = {}, 0
        for index, digest in enumerate(self._digests):
            if size_bytes < _TARGET_TRANSFER_BYTES and not other_digests.startswith(digest, index * _DIGEST_BYTES):
                buckets[index] = self._buckets[index]
                size_bytes += len(buckets[index])
        return buckets

    def apply_buckets(self, buckets: Mapping[int, bytes]) -> set[str]:
        """Install the result of another table's `select_buckets`, and return the devices whose layouts changed."""
        changed_ids: set[str] = set()
        for index, content in buckets.items():
            old_layouts = decode_message(self._buckets[index], dict[str, bytes])
            new_layouts = decode_message(content, dict[str, bytes])
            changed_ids.update(device_id for device_id, _ in old_layouts.items() ^ new_layouts.items())
            for device_id in old_layouts:
                self.layouts.pop(device_id, None)
            self.layouts |= new_layouts
            self._buckets[index], self._digests[index] = content, _compute_digest(content)
        return changed_ids


def _compute_digest(content: bytes) -> bytes:
    return hashlib.blake2b(content, digest_size=_DIGEST_BYTES).digest()
