"""A sketch of the coefficients of each model that a key has signed, to recognise withdrawn weights and near copies."""

import hashlib
import os
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from dpsplit.common.files import synchronize_directory
from dpsplit.detector.model import Model

SIGNED_MODELS_FILE_NAME = "signed-models-1.bin"
_SKETCH_SIZE = 64  # which gives a distance to about 9%
_MAX_COPY_DISTANCE_RATIO = 0.5
_RECORD_DTYPE = np.dtype([("serial", "<u8"), ("base_digest", "V8"), ("sketch", "<f4", _SKETCH_SIZE)])


class SignedModels:
    """An append-only file. The caller holds the key's lock. No server can compute a sketch without `secret`."""

    def __init__(self, key_directory: Path, secret: bytes) -> None:
        self._path, self._secret = key_directory / SIGNED_MODELS_FILE_NAME, secret

    def has_serial(self, serial: int) -> bool:
        return bool((self._read_records()["serial"] == serial).any())

    def add_model(self, serial: int, model: Model) -> None:
        record = np.array((serial, model.build_base_model().digest[:8], self._compute_sketch(model)), _RECORD_DTYPE)
        with self._path.open("ab") as file:
            file.truncate(file.tell() - file.tell() % _RECORD_DTYPE.itemsize)  # after a torn write
            file.write(record.tobytes())
            file.flush()
            os.fsync(file.fileno())
        synchronize_directory(self._path.parent)

    def find_withdrawn_serial(self, model: Model, reference: Model, min_serial: int) -> int | None:
        """Return a serial number below `min_serial` whose weights are twice as near to `model` as `reference` is."""
        records, sketch = self._read_records(), self._compute_sketch(model)
        has_same_base = records["base_digest"] == np.void(model.build_base_model().digest[:8])
        if not len(records := records[has_same_base & (records["serial"] < min_serial)]):
            return None
        distances = np.linalg.norm(records["sketch"] - sketch, axis=1)
        max_distance = _MAX_COPY_DISTANCE_RATIO * np.linalg.norm(self._compute_sketch(reference) - sketch)
        if reference.build_base_model() != model.build_base_model():  # Its coefficients are not comparable.
            max_distance = np.inf
        return int(records["serial"][distances.argmin()]) if distances.min() < max_distance else None

    def _read_records(self) -> NDArray[np.void]:
        content = self._path.read_bytes() if self._path.exists() else b""
        return np.frombuffer(content, _RECORD_DTYPE, len(content) // _RECORD_DTYPE.itemsize)

    def _compute_sketch(self, model: Model) -> NDArray[np.float32]:
        """Return a count sketch: each coefficient is added to a pseudorandom entry, with a pseudorandom sign."""
        vector = model.get_trainable_vector()
        codes = np.frombuffer(hashlib.shake_256(b"dpsplit/1/sketch/" + self._secret).digest(len(vector)), np.uint8)
        return np.bincount(codes % _SKETCH_SIZE, np.where(codes < 128, vector, -vector), _SKETCH_SIZE).astype(
            np.float32
        )
