"""A device's download of a model in parts, which resumes after an error and on another edge. No I/O."""

from dpsplit.common.errors import InvalidInputError
from dpsplit.protocol.messages import MAX_MODEL_BYTES, MODEL_PART_BYTES, GetModelRequest, GetModelResponse
from dpsplit.protocol.signatures import Signed


class ModelDownload:
    def __init__(self, cached_digest: bytes | None, *, is_parent: bool = False) -> None:
        self._is_parent = is_parent
        self._cached_digest = cached_digest
        self._transfer_digest = b""
        self._received = bytearray()

    def build_request(self, minimum_version: int, held_approval: Signed | None = None) -> GetModelRequest:
        return GetModelRequest(
            minimum_version,
            self._cached_digest,
            self._transfer_digest,
            len(self._received),
            self._is_parent,
            held_approval,
        )

    def add_part(self, part: GetModelResponse) -> GetModelResponse | None:
        """After the last part, return the whole response and start over. The caller verifies its signed digest.

        A transfer that was started for an earlier `minimum_version` is completed, so the result may be below the
        present one. The next download is then a delta.
        """
        data = part.delta or part.content
        if part.transfer_digest != self._transfer_digest:
            self._received.clear()
        size_bytes = len(self._received) + len(data) + part.remaining_bytes
        if size_bytes > MAX_MODEL_BYTES or (part.remaining_bytes and len(data) < MODEL_PART_BYTES):
            self._transfer_digest, self._received = b"", bytearray()
            raise InvalidInputError(f"invalid part of a model: {len(data)} of {size_bytes} bytes")
        self._transfer_digest = part.transfer_digest
        self._received += data
        if part.remaining_bytes:
            return None
        data, self._transfer_digest, self._received = bytes(self._received), b"", bytearray()
        content, delta = (b"", data) if part.delta else (data, b"")
        return GetModelResponse(part.version, content, delta, approval=part.approval)
