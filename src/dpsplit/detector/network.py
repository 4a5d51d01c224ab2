"""The device's network: pixels and a timestamp in, candidates before any suppression out."""

import math
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.background import BackgroundModel, stack_blocks
from dpsplit.detector.frames import FRAME_HEIGHT, INPUT_SHAPE, Boxes, Pixels, get_planes
from dpsplit.detector.geometry import LEVEL_STRIDES, decode_candidates
from dpsplit.detector.graphs import Graphs
from dpsplit.detector.model import Model
from dpsplit.detector.subnormals import flush_subnormals

Arrays: TypeAlias = dict[str, NDArray[Any]]

MIN_CANDIDATE_SCORE = 0.08
MAX_CANDIDATE_COUNT = 192  # bounds the work that any weights can cause


class Network:
    """One camera's detector. Its motion state does not depend on the weights, and outlasts `load_model`.

    It omits the padding above and below a picture of `content_height` rows, which is a quarter of the work at 16:9.
    """

    def __init__(self, graphs: Graphs, model: Model, content_height: int = FRAME_HEIGHT) -> None:
        height = math.ceil(content_height / LEVEL_STRIDES[-1]) * LEVEL_STRIDES[-1]
        self._rows = (FRAME_HEIGHT - height) // 2, (FRAME_HEIGHT + height) // 2
        self._graphs = graphs
        self.background = BackgroundModel()
        self.load_model(model)

    def prepare_model(self, model: Model) -> None:
        """Do the slow part of `load_model`, or raise InvalidInputError. Any thread may call this."""
        self._prepared_session = self._graphs.load_network_session(model)

    def load_model(self, model: Model) -> None:
        """Use `model` from now on, or raise InvalidInputError and change nothing."""
        self._session, self.model = self._graphs.load_network_session(model), model

    def compute_candidates(self, pixels: Pixels, timestamp_s: float) -> Boxes:
        """Return rows of (x0, y0, x1, y1, score, class index), in the coordinates of 256 x 192."""
        return self.detect_objects(self.observe_frame(pixels, timestamp_s))

    def observe_frame(self, pixels: Pixels, timestamp_s: float) -> Arrays:
        """Add a frame to the motion state, and return the graphs' inputs for it."""
        if pixels.shape != INPUT_SHAPE or pixels.dtype != np.uint8:
            raise ValueError(f"a frame must be uint8 {INPUT_SHAPE}, got {pixels.dtype} {pixels.shape}")
        motion = self.background.compute_features(pixels, timestamp_s)
        return {"image": stack_blocks(get_planes(pixels))[None], "motion": stack_blocks(motion)[None]}

    @flush_subnormals()
    def detect_objects(self, inputs: Arrays) -> Boxes:
        """Return the candidates for the inputs of `observe_frame`, by descending score."""
        (codes,) = self._session.run(None, {name: self._crop_rows(array) for name, array in inputs.items()})
        return decode_candidates(
            codes[0],
            class_count=len(self.model.class_names),
            min_score=MIN_CANDIDATE_SCORE,
            max_count=MAX_CANDIDATE_COUNT,
            rows=self._rows,
        )

    def _crop_rows(self, array: Pixels) -> Pixels:
        top, bottom = (row * array.shape[1] // FRAME_HEIGHT for row in self._rows)
        return array[:, top:bottom]
