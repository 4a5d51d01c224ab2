"""The devices that an open round has invited as replacements, so that a new leader keeps and counts them."""

from typing import Literal

from msgspec import Struct

from dpsplit.protocol.codec import encode_message
from dpsplit.store.interface import ABSENT_REVISION, Store, Transaction
from dpsplit.store.records import build_key, decode_record, delete_earlier_blobs

_PREFIX = "rounds/replacements/"
_MAX_BATCH_DEVICE_COUNT = 2000  # fits one value of the store


class _Batch(Struct, frozen=True):
    device_ids: list[str]
    format_version: Literal[1] = 1


class ReplacementLog:
    """A batch's key is the index of its first device among the round's invitations, so each index has one device."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def read_devices(self, round_number: int, start_index: int) -> list[str]:
        prefix = build_key(_PREFIX, round_number)
        return [
            device_id
            for key, entry in (await self._store.scan_prefix(prefix)).items()
            if key >= build_key(prefix, start_index)
            for device_id in decode_record(key, entry.value, _Batch).device_ids
        ]

    async def append_devices(self, round_number: int, start_index: int, device_ids: list[str]) -> list[str]:
        """Return the devices that are stored from `start_index` on: one batch of these, or those of an earlier call."""
        key, batch = build_key(build_key(_PREFIX, round_number), start_index), device_ids[:_MAX_BATCH_DEVICE_COUNT]
        transaction = Transaction({key: ABSENT_REVISION}, {key: encode_message(_Batch(batch))})
        if await self._store.commit_transaction(transaction) is None:
            return await self.read_devices(round_number, start_index)
        return batch

    async def delete_rounds(self, last_round_number: int) -> None:
        await delete_earlier_blobs(self._store, _PREFIX, last_round_number + 1)
