"""Draws one frame of a real camera, the release that the server receives for it, and the server's tracks."""

import argparse
from pathlib import Path

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE
from dpsplit.detector.model import load_packaged_model
from dpsplit.evaluation.pipeline import release_observations, track_payloads
from dpsplit.privacy.cell_grid import compute_sizes
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.tracking.records import MIN_COUNTED_SCORE

import matplotlib.pyplot as plt
import numpy as np

from real_cameras import CAMERAS, read_frames
from replay import load_recordings

CREDIT = "Video: Intel, intel-iot-devkit/sample-videos, CC BY 4.0"
CC_BY_CAMERA_NAMES = ("car_park", "hall", "overhead", "warehouse")
COLORS = ("lime", "orange", "cyan")


def draw_box(panel: plt.Axes, corner: np.ndarray, size: np.ndarray, class_index: int, line_width: float) -> None:
    panel.add_patch(plt.Rectangle(corner, *size, fill=False, color=COLORS[class_index], linewidth=line_width))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--camera", choices=CC_BY_CAMERA_NAMES, default="car_park")
    parser.add_argument("--frame", type=int, default=535)
    arguments = parser.parse_args()
    camera, model = CAMERAS[arguments.camera], load_packaged_model()
    frame = list(read_frames(arguments.data_directory / camera.file_name, camera.frame_step))[arguments.frame]
    (recording,) = load_recordings(model, [arguments.camera], arguments.data_directory).values()
    layout, letterbox, sequence = model.spec.layout, recording.view.letterbox, recording.first_index + arguments.frame
    payloads = release_observations(recording.observations, layout=layout, cost=get_profile(DEFAULT_PROFILE_NAME).cap)
    tracks = track_payloads(payloads, spec=model.spec, view=recording.view).get_tracks(sequence)
    states, anchors = layout.grid.decode_cells(layout.decode_payload(payloads.rows[sequence].tobytes()), sequence)

    figure, panels = plt.subplots(1, 3, figsize=(12, 2.75), layout="constrained")
    left, top = letterbox.offset
    pixels = letterbox.resize_image(frame.to_ndarray(format="rgb24"), INPUT_SCALE)
    panels[0].imshow(pixels, extent=(0, FRAME_WIDTH, FRAME_HEIGHT, 0))
    for state, size, anchor in zip(states, compute_sizes(states[:, 2:]), anchors, strict=True):
        draw_box(panels[1], state[:2] - size / 2, size, layout.grid.class_indexes[anchor], 1)
    for track in tracks[tracks[:, 4] > MIN_COUNTED_SCORE]:
        class_index, position = int(track[5]), (track[2] + 2, track[1] + 2)
        draw_box(panels[2], track[:2], track[2:4] - track[:2], class_index, 2)
        panels[2].text(*position, model.class_names[class_index], color=COLORS[class_index], va="top", clip_on=True)
    titles = "The frame stays on the device", "What the server receives", "The server's tracks"
    for panel, title in zip(panels, titles, strict=True):
        panel.set(title=title, xticks=[], yticks=[], aspect=1, facecolor="0.15")
        panel.set(xlim=(left, FRAME_WIDTH - left), ylim=(FRAME_HEIGHT - top, top))
    panels[0].set_xlabel(CREDIT, fontsize=8)
    figure.savefig(arguments.output_path, dpi=100)


if __name__ == "__main__":
    main()
