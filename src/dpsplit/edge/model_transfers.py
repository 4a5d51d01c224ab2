"""The bytes that devices download: the serving version and a round's parent, whole or as deltas, in parts."""

import asyncio
import hashlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.model import COEFFICIENTS_NAME, Model
from dpsplit.detector.model_delta import encode_delta
from dpsplit.protocol.messages import MODEL_PART_BYTES, GetModelRequest, GetModelResponse
from dpsplit.protocol.signatures import Signed

MAX_MODEL_COUNT = 16
# A device that holds one of this many recent models gets a delta. It holds the parent of its last round.
_MAX_VECTOR_COUNT = 1024
_MAX_TRANSFER_COUNT = 4 * MAX_MODEL_COUNT


class OfferedModel(NamedTuple):
    number: int
    version: Signed
    approval: Signed | None
    model: Model


class _Transfer(NamedTuple):
    offer: OfferedModel
    data: bytes
    is_delta: bool


class ModelTransfers:
    """The dictionaries are in the order of their last use."""

    def __init__(self) -> None:
        self._models: dict[bytes | None, Model] = {}
        self._vectors: dict[bytes | None, NDArray[np.floating]] = {}
        self._transfers: dict[bytes, _Transfer] = {}
        self._lock = asyncio.Lock()

    def add_model(self, model: Model) -> None:
        self._models[model.digest] = self._models.pop(model.digest, model)
        self._models = dict(list(self._models.items())[-MAX_MODEL_COUNT:])
        if COEFFICIENTS_NAME in model.weights:
            self._vectors.pop(model.digest, None)
            self._vectors[model.digest] = model.weights[COEFFICIENTS_NAME].copy()  # A view would keep the whole file.
            if len(self._vectors) > _MAX_VECTOR_COUNT:
                del self._vectors[next(iter(self._vectors))]

    def find_model(self, digest: bytes) -> Model | None:
        return self._models.get(digest)

    def has_transfer(self, digest: bytes) -> bool:
        return digest in self._transfers

    async def start_transfer(self, offer: OfferedModel, cached_digest: bytes | None) -> bytes:
        """Return the digest of the transfer of `offer` to a device that holds `cached_digest`. Edges agree on it."""
        if base := self._models.get(cached_digest) or await self._rebuild_model(cached_digest, offer.model):
            self.add_model(base)
        async with self._lock:
            approval_digest = offer.approval.digest if offer.approval else b""
            signed_digest = offer.version.digest + offer.version.signature
            digest = hashlib.sha256(signed_digest + approval_digest + (base.digest if base else b"")).digest()
            if digest not in self._transfers:
                if base is None:
                    transfer = _Transfer(offer, offer.model.content, is_delta=False)
                elif base.digest == offer.model.digest:
                    transfer = _Transfer(offer, b"", is_delta=False)
                else:
                    delta = await asyncio.to_thread(encode_delta, base.content, offer.model.content)
                    transfer = _Transfer(offer, delta, is_delta=True)
                self._transfers = dict([*self._transfers.items(), (digest, transfer)][-_MAX_TRANSFER_COUNT:])
        return digest

    async def _rebuild_model(self, digest: bytes | None, relative: Model) -> Model | None:
        """Return the model of `digest` if it differs from `relative` only in coefficients that are still held."""
        if (vector := self._vectors.get(digest)) is None or vector.shape != relative.get_trainable_vector().shape:
            return None
        model = await asyncio.to_thread(relative.replace_trainable_vector, vector)
        return model if model.digest == digest else None

    def get_part(self, digest: bytes, request: GetModelRequest) -> GetModelResponse:
        self._transfers[digest] = transfer = self._transfers.pop(digest)
        offset_bytes = request.offset_bytes if digest == request.transfer_digest else 0
        data = transfer.data[offset_bytes : offset_bytes + MODEL_PART_BYTES]
        content, delta = (b"", data) if transfer.is_delta else (data, b"")
        remaining_bytes = max(0, len(transfer.data) - offset_bytes - len(data))
        return GetModelResponse(
            transfer.offer.version, content, delta, digest, remaining_bytes, transfer.offer.approval
        )
