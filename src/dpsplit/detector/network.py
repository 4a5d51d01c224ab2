"""The device's network: pixels and a timestamp in, candidates before any suppression out."""

import math
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.background import FEATURE_COUNT, BackgroundModel, stack_blocks
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE, INPUT_SHAPE, Boxes, Pixels, get_planes
from dpsplit.detector.geometry import LEVEL_STRIDES, decode_candidates
from dpsplit.detector.graphs import Graphs, Session
from dpsplit.detector.model import Model
from dpsplit.detector.spec import NetworkName
from dpsplit.detector.subnormals import call_without_subnormals

Arrays: TypeAlias = dict[str, NDArray[Any]]

MIN_CANDIDATE_SCORE = 0.08
MAX_CANDIDATE_COUNT = 192  # bounds the work that any weights can cause
# The pixels of each network's image along one unit of the box coordinates.
INPUT_SCALES: dict[NetworkName, int] = {"large": INPUT_SCALE, "small": 1}
# The shapes of each network's inputs, whose positions are blocks of 4 x 4 pixels.
INPUT_SHAPES = {
    name: {
        "image": (1, scale * FRAME_HEIGHT // 4, scale * FRAME_WIDTH // 4, 16 * 3),
        "motion": (1, FRAME_HEIGHT // 4, FRAME_WIDTH // 4, 16 * FEATURE_COUNT),
    }
    for name, scale in INPUT_SCALES.items()
}


def convert_inputs(inputs: Arrays, network_name: NetworkName) -> Arrays:
    """Return `inputs` as `network_name` reads them. The small one's image is the large one's even rows and columns."""
    _, row_count, column_count, _ = shape = INPUT_SHAPES[network_name]["image"]
    if inputs["image"].shape == shape:
        return inputs
    # The axes are the block's row and column, each in two parts, and then the plane, the row and the column.
    blocks = inputs["image"].view("<u2").astype(np.uint8).reshape(row_count, 2, column_count, 2, 3, 4, 2)[..., ::2, :]
    pairs = blocks.view(np.uint16).transpose(0, 2, 4, 1, 5, 3, 6)
    return inputs | {"image": np.ascontiguousarray(pairs).view(np.uint8).reshape(shape)}


class Network:
    """One camera's detector. Its motion state does not depend on the weights, and outlasts `load_model`.

    It omits the padding above and below a picture of `content_height` rows, which is a quarter of the work at 16:9.
    It runs the network `preferred_name` if the model has it, and else the model's other one.
    """

    def __init__(self, graphs: Graphs, model: Model, content_height: int = FRAME_HEIGHT) -> None:
        height = math.ceil(content_height / LEVEL_STRIDES[-1]) * LEVEL_STRIDES[-1]
        self._rows = (FRAME_HEIGHT - height) // 2, (FRAME_HEIGHT + height) // 2
        self._input_rows = {
            name: {key: slice(*(row * shape[1] // FRAME_HEIGHT for row in self._rows)) for key, shape in shapes.items()}
            for name, shapes in INPUT_SHAPES.items()
        }
        self._graphs = graphs
        self.background = BackgroundModel()
        self.preferred_name: NetworkName = "large"
        self.load_model(model)

    @property
    def name(self) -> NetworkName:
        return self.preferred_name if self.preferred_name in self._sessions else self.model.network_names[0]

    def _load_sessions(self, model: Model) -> dict[NetworkName, Session]:
        self._graphs.check_networks(model)
        return {name: self._graphs.load_network_session(model, name) for name in model.network_names}

    def prepare_model(self, model: Model) -> None:
        """Do the slow part of `load_model`, or raise InvalidInputError. Any thread may call this."""
        self._prepared_sessions = self._load_sessions(model)

    def load_model(self, model: Model) -> None:
        """Use `model` from now on, or raise InvalidInputError and change nothing."""
        self._sessions = self._load_sessions(model)
        self.model = model

    def compute_candidates(self, pixels: Pixels, timestamp_s: float) -> Boxes:
        """Return rows of (x0, y0, x1, y1, score, class index), in the coordinates of 256 x 192."""
        return self.detect_objects(self.observe_frame(pixels, timestamp_s))

    def observe_frame(self, pixels: Pixels, timestamp_s: float) -> Arrays:
        """Add a frame of `INPUT_SHAPE`, or of this network's size, to the motion state. Return the graphs' inputs."""
        own_shape = (INPUT_SCALES[self.name] * FRAME_HEIGHT, INPUT_SCALES[self.name] * FRAME_WIDTH, 3)
        if pixels.shape not in (INPUT_SHAPE, own_shape) or pixels.dtype != np.uint8:
            raise ValueError(f"a frame must be uint8 {own_shape}, got {pixels.dtype} {pixels.shape}")
        motion = self.background.compute_features(pixels, timestamp_s)
        return {"image": stack_blocks(get_planes(pixels))[None], "motion": stack_blocks(motion)[None]}

    def detect_objects(self, inputs: Arrays) -> Boxes:
        """Return the candidates for the inputs of `observe_frame`, by descending score."""
        name = self.name
        inputs = convert_inputs(inputs, name)
        arrays = {key: inputs[key][:, rows] for key, rows in self._input_rows[name].items()}
        (codes,) = call_without_subnormals(self._sessions[name].run, None, arrays)
        return decode_candidates(
            codes[0],
            class_count=len(self.model.class_names),
            min_score=MIN_CANDIDATE_SCORE,
            max_count=MAX_CANDIDATE_COUNT,
            rows=self._rows,
        )
