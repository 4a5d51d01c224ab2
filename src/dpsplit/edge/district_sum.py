"""The masked uploads that an edge holds for one round, in memory only."""

import asyncio
import os
import time
from collections.abc import Sequence

from dpsplit.common.errors import (
    ConflictError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from dpsplit.privacy.aggregation.field import ELEMENT_SIZE_BYTES, Elements, decode_elements, sum_vectors
from dpsplit.privacy.aggregation.masking import VerifiedRound
from dpsplit.protocol.round_messages import MAX_VERIFIER_SHARE_COUNT, RoundAnnouncement, StoredUpload, Upload


class DistrictSum:
    """Holds at most one upload for each invited device, and at most `max_size_bytes` of values."""

    def __init__(self, verified_round: VerifiedRound, *, max_size_bytes: int) -> None:
        self.round = verified_round
        self.epoch = os.urandom(16)
        self.invited_ids: set[str] = set()
        self.rejected_ids: set[str] = set()
        self.uploader_keys: dict[str, bytes] = {}  # by device: the digest of the key that sent its upload
        self._closes_at_s = 0.0
        self._uploads: dict[str, Upload] = {}
        self._stored_uploads: list[StoredUpload] = []
        proof = verified_round.proof
        self._upload_size_bytes = proof.edge_share_size_bytes + proof.verifier_share_size_bytes
        self._lock = asyncio.Lock()
        self._max_size_bytes = max_size_bytes

    @property
    def size_bytes(self) -> int:
        return len(self._uploads) * self._upload_size_bytes

    def apply_announcement(self, announcement: RoundAnnouncement, invited_ids: Sequence[str]) -> None:
        self._closes_at_s = time.monotonic() + announcement.remaining_s
        self.invited_ids.update(invited_ids)

    def build_announcement(self) -> RoundAnnouncement:
        return RoundAnnouncement(self.round.signed_parameters, max(0.0, self._closes_at_s - time.monotonic()))

    def check_invitation(self, device_id: str) -> None:
        """Raise UnavailableError, which a device retries: its invitation may not have reached this edge yet."""
        if device_id not in self.invited_ids:
            raise UnavailableError(f"this edge has no invitation of {device_id} to round {self.round.round_number}")

    async def add_upload(self, caller_id: str, upload: Upload) -> None:
        """Keep `upload` if its receipt and commitment are valid. Repeating it changes nothing."""
        header = upload.header
        if header.device_id != caller_id:
            raise PermissionDeniedError(f"device {caller_id} may not send the upload of device {header.device_id}")
        self.check_invitation(caller_id)
        async with self._lock:
            if caller_id in self._uploads:
                if self._uploads[caller_id] != upload:
                    raise ConflictError(
                        f"device {caller_id} already sent another upload in round {upload.round_number}"
                    )
                return
            if self.size_bytes + self._upload_size_bytes > self._max_size_bytes:
                raise UnavailableError(
                    f"this edge holds rounds.max_edge_upload_bytes = {self._max_size_bytes} of uploads"
                )
            try:
                verifier_share = await asyncio.to_thread(self._query_upload, upload)
            except (InvalidInputError, PermissionDeniedError):
                self.rejected_ids.add(caller_id)
                raise
            self._uploads[caller_id] = upload
            self._stored_uploads.append(StoredUpload(header, verifier_share))

    def list_uploads(self, first_index: int) -> list[StoredUpload]:
        """Return one page, in order of arrival."""
        return self._stored_uploads[first_index : first_index + MAX_VERIFIER_SHARE_COUNT]

    async def sum_uploads(self, device_ids: Sequence[str]) -> Elements:
        """Return the masked sum of exactly `device_ids`, or raise NotFoundError."""
        stored_count = len(self._uploads.keys() & device_ids)
        if stored_count != len(device_ids):
            raise NotFoundError(f"this edge holds {stored_count} distinct uploads of the {len(device_ids)} requested")
        value_count = self.round.value_count
        contents = (self._uploads[device_id].values[: value_count * ELEMENT_SIZE_BYTES] for device_id in device_ids)
        vectors = (decode_elements(content, value_count) for content in contents)
        return await asyncio.to_thread(sum_vectors, vectors, value_count)

    def _query_upload(self, upload: Upload) -> bytes:
        self.round.verify_receipt(upload.header)
        return self.round.proof.query_edge_share(upload.values, upload.header.commitment)
