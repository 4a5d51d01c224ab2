"""The device's half of the detector. Everything here derives from the clean frame, and stays on the device."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.geometry import (
    FRAME_SHAPE,
    PROJECTION_STRIDE,
    arrange_on_grid,
    decode_predictions,
    split_into_cells,
)
from dpsplit.detector.graphs import BoundGraph, Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.replies import CONTEXT_START, REPLY_SIZE, build_reply_map
from dpsplit.privacy.certificate import Region
from dpsplit.privacy.feature_mechanism import FeatureMechanism

_EMPTY_REPLY = bytes(REPLY_SIZE)


class Encoding(NamedTuple):
    cells: NDArray[np.float32]
    local_features: bytes


def build_camera_mechanisms(graphs: Graphs, model: Model, region: Region) -> list[FeatureMechanism]:
    """Return the mechanisms of a moving and of a fixed camera, without masks."""
    references = (None, np.zeros(FRAME_SHAPE, np.uint8))
    return [DeviceNetwork(graphs, model, reference).build_mechanism(region) for reference in references]


class DeviceNetwork:
    """One model version for one camera: a fixed one if it has a `reference` image, otherwise a moving one.

    Its methods share buffers, so only one thread at a time may call them.
    """

    def __init__(self, graphs: Graphs, model: Model, reference: NDArray[np.uint8] | None) -> None:
        camera_type = model.get_camera_type(reference)
        self._class_slot_count = graphs.class_slot_count
        arrays = dict(model.get_camera_weights(camera_type))
        self._projection_weights = arrays["projection.weight"]
        reference_inputs = {} if reference is None else {"reference": _split_frame(reference)}
        arrays |= graphs.get_graph(camera_type, "prepare").compute_outputs(arrays | reference_inputs)
        self._encoder = BoundGraph(graphs.get_graph(camera_type, "encode"), arrays)
        self._fusion = BoundGraph(graphs.get_graph(camera_type, "fuse"), arrays)
        self._pixels, self._cells = self._encoder.buffers["pixels"], self._encoder.buffers["cells"]
        # With cold caches, a copy through a memoryview costs a fraction of a NumPy call.
        self._context = self._encoder.buffers["context"].data.cast("B")
        self._encoder_features = self._encoder.buffers["features"].data
        self._fusion_features = self._fusion.buffers["features"].data.cast("B")
        self._reply_map = self._fusion.buffers["reply_map"].data.cast("B")
        self._offsets = self._fusion.buffers["offsets"].ravel().data
        self._logits = self._fusion.buffers["logits"][: len(model.class_names)].ravel().data

    def build_mechanism(self, region: Region, mask: NDArray[np.bool_] | None = None) -> FeatureMechanism:
        return FeatureMechanism(self._projection_weights, stride=PROJECTION_STRIDE, region=region, mask=mask)

    def encode_frame(self, frame: NDArray[np.uint8], previous_reply: bytes | None) -> Encoding:
        """Return the cells, each a function of its own pixels, of constants and of `previous_reply`.

        The work is the same for every frame. It includes the local head, whose input is then still in the cache.
        """
        self._context[:] = (previous_reply or _EMPTY_REPLY)[CONTEXT_START:]
        _split_frame(frame, self._pixels)
        self._encoder.update_outputs()
        return Encoding(arrange_on_grid(self._cells), self._encoder_features.tobytes())

    def decode_result(self, encoding: Encoding, reply: bytes | None) -> NDArray[np.float32]:
        """Return rows of (x0, y0, x1, y1, score, class index), fused with the edge's `reply` if there is one."""
        self._fusion_features[:] = encoding.local_features
        self._reply_map[:] = build_reply_map(reply or _EMPTY_REPLY, self._class_slot_count)
        self._fusion.update_outputs()
        return decode_predictions(self._offsets, self._logits)


def _split_frame(frame: NDArray[np.uint8], out: NDArray[np.uint8] | None = None) -> NDArray[np.uint8]:
    if frame.shape != FRAME_SHAPE or frame.dtype != np.uint8:
        raise ValueError(f"a frame must be uint8 of shape {FRAME_SHAPE}, got {frame.dtype} {frame.shape}")
    return split_into_cells(frame, out)
