"""The edge's half of the detector: from releases and each device's recurrent state to replies."""

import hashlib
import itertools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import OUTPUT_SHAPE, POSITION_COUNT
from dpsplit.detector.graphs import HEAD_FILE_NAME, HEAD_INPUT_FILE_NAME, Graphs, Session, create_session
from dpsplit.detector.model import CAMERA_TYPES, CameraType, Model
from dpsplit.detector.replies import CONTEXT_SIZE, REPLY_SIZE
from dpsplit.detector.reply_encoding import ZERO_CODE, encode_replies
from dpsplit.privacy.quantizer import decode_payloads, get_payload_size

# Releases per run of the recurrent graph. 16 is about 2% slower (journal/detection-transport.md).
_CHUNK_SIZE = 32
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
        self.reply_size = REPLY_SIZE
        self.initial_state = np.full(POSITION_COUNT * graphs.state_width + CONTEXT_SIZE, ZERO_CODE, np.uint8)
        self._class_count = len(model.class_names)
        self._sessions = {camera_type: _create_sessions(graphs, model, camera_type) for camera_type in CAMERA_TYPES}

    def compute_replies(
        self,
        payloads: NDArray[np.uint8],
        costs: NDArray[np.int64],
        gaps_ms: NDArray[np.float32],
        is_fixed: NDArray[np.bool_],
        states: NDArray[np.uint8],
    ) -> NDArray[np.uint8]:
        """Return each release's reply, and update its row of `states`. Neither depends on the other rows.

        `gaps_ms` is the time since the release that last updated the state. Rows sorted by `is_fixed` are fastest.
        """
        if not len(payloads):
            return np.empty((0, REPLY_SIZE), np.uint8)
        arrays = decode_payloads(payloads, costs), costs.astype(np.float32), gaps_ms, states
        predictions, end = [], 0
        for is_fixed_group, group in itertools.groupby(is_fixed.tolist()):
            rows = slice(end, end := end + len(list(group)))
            predictions += self._run_graphs("fixed" if is_fixed_group else "moving", *(array[rows] for array in arrays))
        codes = np.concatenate(predictions).reshape(len(states), POSITION_COUNT, -1)
        return encode_replies(codes, states[:, -CONTEXT_SIZE:], self._class_count)

    def _run_graphs(
        self,
        camera_type: CameraType,
        values: NDArray[Any],
        costs: NDArray[Any],
        gaps_ms: NDArray[Any],
        states: NDArray[Any],
    ) -> list[NDArray[np.uint8]]:
        """Update `states`, and return the predictions of each chunk."""
        input_session, session = self._sessions[camera_type]
        inputs = {"values": values, "costs": costs, "gaps_ms": gaps_ms}
        values, planes = input_session.run(["value_codes", "plane_codes"], inputs)
        maps = states[:, :-CONTEXT_SIZE].reshape(len(states), *OUTPUT_SHAPE, -1)
        contexts = states[:, -CONTEXT_SIZE:].reshape(len(states), OUTPUT_SHAPE[0], 1, -1)
        stacked = _concatenate_channels(maps, values.reshape(len(states), *OUTPUT_SHAPE, -1), planes[:, :, None])
        predictions = []
        for start in range(0, len(states), _CHUNK_SIZE):
            rows = slice(start, start + _CHUNK_SIZE)
            inputs = {"stacked": stacked[rows], "states": maps[rows], "contexts": contexts[rows]}
            chunk_predictions, maps[rows], contexts[rows] = session.run(_OUTPUT_NAMES, inputs)
            predictions.append(chunk_predictions)
        return predictions


def _concatenate_channels(*parts: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Copy each position's channels as one item, which is faster than `np.concatenate`. Later parts may broadcast."""
    result, start = np.empty((*parts[0].shape[:-1], sum(part.shape[-1] for part in parts)), np.uint8), 0
    for part in parts:
        item_type = np.dtype((np.void, part.shape[-1]))
        result[..., start : start + item_type.itemsize].view(item_type)[:] = part.view(item_type)
        start += item_type.itemsize
    return result


def _create_sessions(graphs: Graphs, model: Model, camera_type: CameraType) -> tuple[Session, Session]:
    """The weights become constants of the sessions, so that ONNX Runtime can fold and pack them."""
    weights = model.get_camera_weights(camera_type)
    constants = {name: value.astype(np.float32) for name, value in weights.items() if is_head_weight(name)}
    input_constants = {"max_cost": constants.pop("max_cost")}
    return (
        create_session(graphs.directory / HEAD_INPUT_FILE_NAME, constants=input_constants),
        create_session(graphs.directory / HEAD_FILE_NAME, constants=constants),
    )
