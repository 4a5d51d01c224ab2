"""The edge's half of the detector: from releases and each device's recurrent state to replies."""

import hashlib

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import OUTPUT_SHAPE, POSITION_COUNT
from dpsplit.detector.graphs import HEAD_FILE_NAME, Graphs, Session, create_session
from dpsplit.detector.model import CAMERA_TYPES, CameraType, Model
from dpsplit.detector.replies import CONTEXT_CHANNEL_COUNT, CONTEXT_SIZE, REPLY_SIZE
from dpsplit.detector.reply_encoding import ZERO_CODE, encode_replies
from dpsplit.privacy.quantizer import decode_payloads, get_payload_size

# The activations of this many releases fit in a core's L2 cache.
_CHUNK_SIZE = 16
# The gap that stands for no history, and the largest that a caller passes.
MAX_GAP_MS = 60_000.0
_OUTPUT_NAMES = ["predictions", "next_states", "next_contexts"]


def is_head_weight(name: str) -> bool:
    return name.startswith("head.") or name == "max_cost"


def get_head_digest(model: Model) -> bytes:
    """Equal digests mean that one `EdgeHead`, and the states that it has built, serve both models."""
    digest = hashlib.sha256(bytes([len(model.class_names)]))
    for camera_type in CAMERA_TYPES:
        for name, weight in sorted(model.get_camera_weights(camera_type).items()):
            if is_head_weight(name) or name == "projection.weight":
                digest.update(weight.data)
    return digest.digest()


class EdgeHead:
    def __init__(self, graphs: Graphs, model: Model) -> None:
        graphs.check_model(model)
        self.payload_size = get_payload_size(POSITION_COUNT * len(model.weights["fixed.projection.weight"]))
        self._state_width = graphs.state_width
        self.reply_size = REPLY_SIZE
        self.state_size = POSITION_COUNT * graphs.state_width + CONTEXT_SIZE
        self._class_count, self._prediction_count = len(model.class_names), 4 + graphs.class_slot_count
        self._sessions = {camera_type: _create_head_session(graphs, model, camera_type) for camera_type in CAMERA_TYPES}

    def run(
        self,
        payloads: NDArray[np.uint8],
        costs: NDArray[np.int64],
        gaps_ms: NDArray[np.float32],
        is_fixed: NDArray[np.bool_],
        states: NDArray[np.uint8],
    ) -> tuple[NDArray[np.uint8], NDArray[np.uint8]]:
        """Return each release's reply and next state, neither of which depends on the other rows.

        `gaps_ms` is the time since the release that last updated the state. A state of zeros means no history.
        """
        predictions = np.empty((len(payloads), POSITION_COUNT, self._prediction_count), np.uint8)
        next_states = states ^ np.uint8(ZERO_CODE)
        maps = next_states[:, :-CONTEXT_SIZE].reshape(len(states), *OUTPUT_SHAPE, self._state_width)
        contexts = next_states[:, -CONTEXT_SIZE:].reshape(-1, OUTPUT_SHAPE[0], 1, CONTEXT_CHANNEL_COUNT)
        prediction_maps = predictions.reshape(-1, *OUTPUT_SHAPE, self._prediction_count)
        values = decode_payloads(payloads, costs)
        float_costs, float_gaps_ms = costs.astype(np.float32), gaps_ms.astype(np.float32)
        for session, is_selected in ((self._sessions["fixed"], is_fixed), (self._sessions["moving"], ~is_fixed)):
            selected_rows = np.flatnonzero(is_selected)
            for start in range(0, len(selected_rows), _CHUNK_SIZE):
                rows = selected_rows[start : start + _CHUNK_SIZE]
                inputs = {
                    "values": values[rows],
                    "costs": float_costs[rows],
                    "gaps_ms": float_gaps_ms[rows],
                    "states": maps[rows],
                    "contexts": contexts[rows],
                }
                prediction_maps[rows], maps[rows], contexts[rows] = session.run(_OUTPUT_NAMES, inputs)
        replies = encode_replies(predictions, next_states[:, -CONTEXT_SIZE:], self._class_count)
        next_states ^= ZERO_CODE
        return replies, next_states


def _create_head_session(graphs: Graphs, model: Model, camera_type: CameraType) -> Session:
    """The weights become constants of the session, so that ONNX Runtime can fold and pack them."""
    weights = {name: value for name, value in model.get_camera_weights(camera_type).items() if is_head_weight(name)}
    constants = {name: value.astype(np.float32) for name, value in weights.items()}
    return create_session(graphs.directory / HEAD_FILE_NAME, constants=constants)
