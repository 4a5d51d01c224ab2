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
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.replies import CONTEXT_START, REPLY_SIZE, build_reply_map
from dpsplit.privacy.certificate import Region
from dpsplit.privacy.feature_mechanism import FeatureMechanism

_EMPTY_REPLY = bytes(REPLY_SIZE)


class Encoding(NamedTuple):
    cells: NDArray[np.float32]
    local_features: NDArray[np.float32]


def build_camera_mechanisms(graphs: Graphs, model: Model, region: Region) -> list[FeatureMechanism]:
    """Return the mechanisms of a moving and of a fixed camera, without masks."""
    references = (None, np.zeros(FRAME_SHAPE, np.uint8))
    return [DeviceNetwork(graphs, model, reference).build_mechanism(region) for reference in references]


class DeviceNetwork:
    """One model version for one camera: a fixed one if it has a `reference` image, otherwise a moving one."""

    def __init__(self, graphs: Graphs, model: Model, reference: NDArray[np.uint8] | None) -> None:
        camera_type = model.get_camera_type(reference)
        self._class_count, self._class_slot_count = len(model.class_names), graphs.class_slot_count
        arrays = dict(model.get_camera_weights(camera_type))
        self._projection_weights = arrays["projection.weight"]
        reference_inputs = {} if reference is None else {"reference": _split_frame(reference)}
        arrays |= graphs.get_graph(camera_type, "prepare").compute_outputs(arrays | reference_inputs)
        self._encoder, self._fusion = (graphs.get_graph(camera_type, name) for name in ("encode", "fuse"))
        self._encoder_inputs, self._fusion_inputs = (
            graph.select_inputs(arrays) for graph in (self._encoder, self._fusion)
        )

    def build_mechanism(self, region: Region, mask: NDArray[np.bool_] | None = None) -> FeatureMechanism:
        return FeatureMechanism(self._projection_weights, stride=PROJECTION_STRIDE, region=region, mask=mask)

    def encode(self, frame: NDArray[np.uint8], previous_reply: bytes | None) -> Encoding:
        """Return the cells, each a function of its own pixels, of constants and of `previous_reply`.

        The work is the same for every frame. It includes the local head, whose input is then still in the cache.
        """
        context = np.frombuffer(previous_reply or _EMPTY_REPLY, np.int8, offset=CONTEXT_START)
        inputs = self._encoder_inputs | {"pixels": _split_frame(frame), "context": context}
        cells, features = self._encoder.session.run(self._encoder.output_names, inputs)
        return Encoding(arrange_on_grid(cells), features)

    def decode_result(self, encoding: Encoding, reply: bytes | None) -> NDArray[np.float32]:
        """Return rows of (x0, y0, x1, y1, score, class index), fused with the edge's `reply` if there is one."""
        reply_map = build_reply_map(reply, self._class_slot_count)
        inputs = self._fusion_inputs | {"features": encoding.local_features, "reply_map": reply_map}
        offsets, logits = self._fusion.session.run(self._fusion.output_names, inputs)
        return decode_predictions(offsets, logits[: self._class_count])


def _split_frame(frame: NDArray[np.uint8]) -> NDArray[np.uint8]:
    if frame.shape != FRAME_SHAPE or frame.dtype != np.uint8:
        raise ValueError(f"a frame must be uint8 of shape {FRAME_SHAPE}, got {frame.dtype} {frame.shape}")
    return split_into_cells(frame)
