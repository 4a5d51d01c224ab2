"""One camera's releases and its edge's results in one process: the production mechanism and head, without a network."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.lib.recfunctions import structured_to_unstructured
from numpy.typing import NDArray

from dpsplit.counts.tracking.head import Head
from dpsplit.counts.tracking.records import TrackedFrames
from dpsplit.detector.emission import Observation, draw_emitted_indexes, select_cells
from dpsplit.detector.frames import Boxes
from dpsplit.detector.spec import ModelSpec
from dpsplit.detector.view import CameraView
from dpsplit.privacy.layout import STATUS_INTERVAL, ReleaseLayout
from dpsplit.privacy.levels import LEVEL_COSTS, MAX_CELL_COUNT
from dpsplit.privacy.release import create_release, encode_payload


class Payloads(NamedTuple):
    """One row per frame of a camera. A frame's sequence number is its index."""

    rows: NDArray[np.uint8]
    cost: int


class EdgeResults(NamedTuple):
    """One reply and one tracked frame per release."""

    replies: list[bytes]
    tracked: TrackedFrames

    def get_tracks(self, index: int) -> Boxes:
        """Return a frame's smoothed tracks, as rows of (x0, y0, x1, y1, score, class index, track identifier)."""
        frame = self.tracked.frames[index]
        tracks = self.tracked.tracks[frame["track_start"] :][: frame["track_count"]]
        return structured_to_unstructured(tracks[["box", "score", "class_index", "track_id"]], np.float32)


def release_observations(observations: Sequence[Observation], *, layout: ReleaseLayout, cost: int) -> Payloads:
    releases = (
        create_release(select_cells(observation, layout=layout, sequence=index), cost=cost, layout=layout)
        for index, observation in enumerate(observations)
    )
    return Payloads(np.array([np.frombuffer(release.payload, np.uint8) for release in releases]), cost)


def encode_without_noise(observations: Sequence[Observation], *, layout: ReleaseLayout) -> Payloads:
    """Return a baseline's payloads, which are not private: the widest clip, with no jitter, decoy or dropout."""
    level, rows = layout.get_level(LEVEL_COSTS[-1]), []
    for index, observation in enumerate(observations):
        emissions, status_count = observation.emissions, int(index % STATUS_INTERVAL == 0)
        emitted = draw_emitted_indexes(emissions)[: MAX_CELL_COUNT - status_count]
        cells = layout.grid.encode_states(emissions.states[emitted], emissions.class_indexes[emitted], index)
        statuses = select_cells(observation, layout=layout, sequence=index)[:status_count]
        rows.append(np.frombuffer(encode_payload(np.union1d(cells, statuses), level), np.uint8))
    return Payloads(np.array(rows), level.cost)


def track_payloads(payloads: Payloads, *, spec: ModelSpec, view: CameraView) -> EdgeResults:
    """Run a new session of the head over a camera's releases, to its end."""
    head, sequences = Head(1), np.arange(len(payloads.rows))
    head.reset_session(0, fps=view.fps, letterbox=view.letterbox)
    costs, timestamps_ms = np.full_like(sequences, payloads.cost), np.rint(sequences * 1000 / view.fps)
    output = head.process_releases(np.zeros_like(sequences), sequences, timestamps_ms, costs, payloads.rows, spec=spec)
    replies = [row[:size].tobytes() for row, size in zip(output.replies, output.reply_sizes.tolist(), strict=True)]
    return EdgeResults(replies, TrackedFrames.join([output.tracked, head.flush_sessions([0])]))
