"""What a moving camera reveals of whole scenes: false driving states, and the linear reconstruction of one frame."""

import itertools
from pathlib import Path

import av
import numpy as np
import typer
from PIL import Image
from trials import decode_payload, read_frames

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.device.source.calibration import build_calibration
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.payload import NOISE_SIGMA_STEPS
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.release import create_release

application = typer.Typer()


def build_camera(letterbox: Letterbox, fps: float) -> tuple[CameraDetector, int]:
    view, limits = (
        build_calibration(letterbox, 12).build_view(fps),
        compute_limits(get_profile("balanced"), "moving", fps=fps),
    )
    return CameraDetector(load_graphs(), load_packaged_model("balanced"), view), limits.cap


@application.command()
def count_driving_frames(video_paths: list[Path], max_frame_count: int = 1500) -> None:
    for path in video_paths:
        with av.open(path) as container:
            frame, source_fps = next(container.decode(video=0)), float(container.streams.video[0].average_rate)
        letterbox, step = Letterbox(frame.width, frame.height), int(np.ceil(source_fps / 15))
        (camera, cost), states = build_camera(letterbox, source_fps / step), []
        for image in itertools.islice(read_frames(path, frame.width, frame.height, step), max_frame_count):
            pixels, timestamp_s = camera.build_input(letterbox.resize_image(image)), len(states) * step / source_fps
            cells = camera.network.encode_cells(pixels, None)
            camera.network.mechanism.compute_clean_values(pixels, cells, timestamp_s=timestamp_s, cost=cost)
            states.append(camera.network.mechanism.is_driving)
        print(f"{path.name}: {sum(states)} of {len(states)} frames count as driving", flush=True)


@application.command()
def reconstruct_frames(image_directory: Path, picture_path: Path) -> None:
    """Fit a ridge regression from one release at the cap to the left 256 x 192 pixels of an image. 500 are held out."""
    camera, cost = build_camera(Letterbox(256, 192), 15)
    frames, releases, clean_values = [], [], []
    for path in sorted(image_directory.glob("*.jpg")):
        image = Image.open(path).crop((0, 0, 256, 192))
        cells = camera.network.encode_cells(np.asarray(image), None)
        steps = camera.network.mechanism.projection.compute_clean_values(cells, None, cost=cost)
        payload = create_release(steps, cost=cost, layout=camera.spec.payload).payload
        frames.append(np.float32(image.reduce(4)).ravel())
        releases.append(decode_payload(camera.spec.payload, payload, cost))
        clean_values.append(steps / NOISE_SIGMA_STEPS)
    mean_frame = np.mean(frames[500:], 0)
    targets = frames - mean_frame
    rows = [targets[:500]]
    for name, values in ("release", releases), ("no noise", clean_values):
        inputs = np.float32(values - np.mean(values[500:], 0))
        gram_matrix, products = inputs[500:].T @ inputs[500:], inputs[500:].T @ targets[500:]
        inverses = (np.linalg.inv(gram_matrix + 10**power * np.eye(len(gram_matrix))) for power in range(2, 6))
        estimates = (np.float32(inputs[:500] @ inverse) @ products for inverse in inverses)
        rows.append(min(estimates, key=lambda estimate: np.square(estimate - rows[0]).sum()))
        print(f"{name}: {1 - np.square(rows[-1] - rows[0]).sum() / np.square(rows[0]).sum():.0%} of the variance")
    pictures = (np.array(rows)[:, :6] + mean_frame).clip(0, 255).reshape(3, 6, 48, 64, 3).swapaxes(1, 2)
    Image.fromarray(np.uint8(pictures).reshape(144, 384, 3).repeat(3, 0).repeat(3, 1)).save(picture_path)


if __name__ == "__main__":
    application()
