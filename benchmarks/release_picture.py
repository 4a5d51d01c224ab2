"""Draws one frame of a real camera, its release, the server's tracks, and an attacker's reconstruction of it."""

import argparse
from pathlib import Path

from dpsplit.counts.tracking.records import MIN_COUNTED_SCORE
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH, INPUT_SCALE
from dpsplit.detector.model import load_packaged_model
from dpsplit.privacy.cell_grid import compute_sizes
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

import matplotlib.pyplot as plt
import numpy as np
from PIL import Image

from real_cameras import CAMERAS, read_frames
from replay import load_recordings

CREDIT = "Video: Intel, intel-iot-devkit/sample-videos, CC BY 4.0"
CC_BY_CAMERA_NAMES = ("car_park", "hall", "overhead", "warehouse")
HIDDEN_MARGIN_S = 5  # the attacker has every frame that is further from the drawn one
COLORS = ("lime", "orange", "cyan")


def draw_box(panel: plt.Axes, corner: np.ndarray, size: np.ndarray, class_index: int, line_width: float) -> None:
    panel.add_patch(plt.Rectangle(corner, *size, fill=False, color=COLORS[class_index], linewidth=line_width))


def reconstruct_frame(tracks: np.ndarray, known_frames: list[tuple[np.ndarray, np.ndarray]]) -> Image.Image:
    """Return the known frames' median, with the mean content of their tracks of the same class in each of `tracks`.

    A known frame is its pixels and its tracks. That mean has the least squared error, given a box and a class.
    """
    image = Image.fromarray(np.median([pixels for pixels, _ in known_frames[::10]], 0).astype(np.uint8))
    for track in tracks:
        left, top, right, bottom = np.rint(track[:4] * INPUT_SCALE).astype(int).tolist()
        crops = [
            Image.fromarray(pixels).crop((other[:4] * INPUT_SCALE).tolist()).resize((right - left, bottom - top))
            for pixels, known_tracks in known_frames
            for other in known_tracks[known_tracks[:, 5] == track[5]]
        ]
        image.paste(Image.fromarray(np.mean(crops, 0).astype(np.uint8)), (left, top))
    return image


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--camera", choices=CC_BY_CAMERA_NAMES, default="hall")
    parser.add_argument("--frame", type=int, default=378)
    arguments = parser.parse_args()
    camera, model = CAMERAS[arguments.camera], load_packaged_model()
    (recording,) = load_recordings(model, [arguments.camera], arguments.data_directory).values()
    layout, letterbox, sequence = model.spec.layout, recording.view.letterbox, recording.first_index + arguments.frame
    payloads = release_observations(recording.observations, layout=layout, cost=get_profile(DEFAULT_PROFILE_NAME).cap)
    results, frames = track_payloads(payloads, spec=model.spec, view=recording.view), []
    for index, frame in enumerate(read_frames(arguments.data_directory / camera.file_name, camera.frame_step)):
        tracks = results.get_tracks(recording.first_index + index)
        pixels = letterbox.resize_image(frame.to_ndarray(format="rgb24"), INPUT_SCALE)
        frames.append((pixels, tracks[tracks[:, 4] > MIN_COUNTED_SCORE]))
    (pixels, tracks), margin_count = frames[arguments.frame], HIDDEN_MARGIN_S * recording.view.fps
    known_frames = [frame for index, frame in enumerate(frames) if abs(index - arguments.frame) > margin_count]
    states, anchors = layout.grid.decode_cells(layout.decode_payload(payloads.rows[sequence].tobytes()), sequence)

    figure, panels = plt.subplots(1, 4, figsize=(12, 2.2), layout="constrained")
    left, top = letterbox.offset
    panels[0].imshow(pixels, extent=(0, FRAME_WIDTH, FRAME_HEIGHT, 0))
    panels[3].imshow(reconstruct_frame(tracks, known_frames), extent=(0, FRAME_WIDTH, FRAME_HEIGHT, 0))
    for state, size, anchor in zip(states, compute_sizes(states[:, 2:]), anchors, strict=True):
        draw_box(panels[1], state[:2] - size / 2, size, layout.grid.class_indexes[anchor], 1)
    for track in tracks:
        class_index, position = int(track[5]), (track[2] + 2, track[1] + 2)
        draw_box(panels[2], track[:2], track[2:4] - track[:2], class_index, 2)
        panels[2].text(*position, model.class_names[class_index], color=COLORS[class_index], va="top", clip_on=True)
    titles = "The frame stays on the device", "What the server receives", "The server's tracks", "Best reconstruction"
    for panel, title in zip(panels, titles, strict=True):
        panel.set(title=title, xticks=[], yticks=[], aspect=1, facecolor="0.15")
        panel.set(xlim=(left, FRAME_WIDTH - left), ylim=(FRAME_HEIGHT - top, top))
    panels[0].set_xlabel(CREDIT, fontsize=7)
    panels[3].set_xlabel(f"The attacker also has all video over {HIDDEN_MARGIN_S} s away.", fontsize=7)
    figure.savefig(arguments.output_path, dpi=100)


if __name__ == "__main__":
    main()
