"""The model versions whose releases a worker can decode."""

import numpy as np

from dpsplit.detector.spec import ModelSpec
from dpsplit.edge.worker_messages import LoadModel
from dpsplit.privacy.levels import LEVEL_COSTS

MAX_MODEL_COUNT = 64
_RECORD_DTYPE = np.dtype(
    [
        ("digest_prefix", np.uint64),
        ("version", np.int64),
        ("spec_index", np.int64),
        ("costs", np.int64, len(LEVEL_COSTS)),
        ("payload_sizes", np.int64, len(LEVEL_COSTS)),
    ]
)


class ServedModels:
    """`records` are ordered from the latest addition. Versions with equal specifications share a batch."""

    def __init__(self) -> None:
        self.commands: dict[int, LoadModel] = {}  # by digest prefix
        self.specs: list[ModelSpec] = []
        self.records = np.zeros(0, _RECORD_DTYPE)

    def add_model(self, model: LoadModel) -> None:
        """Beyond `MAX_MODEL_COUNT`, drop the model that was added first, unless it is the latest version."""
        models = self.commands
        earlier = models.pop(model.digest_prefix, model)  # a group can have an earlier version of the same weights
        models[model.digest_prefix] = model if model.version >= earlier.version else earlier
        if len(models) > MAX_MODEL_COUNT:
            latest_prefix = max(models, key=lambda prefix: models[prefix].version)
            del models[next(prefix for prefix in models if prefix != latest_prefix)]
        self.specs, rows = [], []
        for prefix, item in reversed(models.items()):
            if item.spec not in self.specs:
                self.specs.append(item.spec)
            sizes = [item.spec.layout.get_level(cost).payload_size_bytes for cost in LEVEL_COSTS]
            rows.append((prefix, item.version, self.specs.index(item.spec), LEVEL_COSTS, sizes))
        self.records = np.array(rows, _RECORD_DTYPE)
