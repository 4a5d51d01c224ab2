"""Measures the privacy loss of neighbouring source videos, without using any sensitivity that the product computes.

The sampler is replaced by an array that records each operand to which it is added. The second video's run receives the
first one's noised values, so the loss is the exact rho of that history. State that escapes the noise raises it.
"""

import functools
import itertools
from unittest import mock

import numpy as np
import typer

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model, build_model, load_packaged_model
from dpsplit.device.source.calibration import Calibration, Mask, build_calibration
from dpsplit.device.source.face_sizes import interpolate_face_sizes, parse_face_sizes
from dpsplit.privacy import release
from dpsplit.privacy.fixed_camera import PAYLOAD_LAYOUT, FixedCameraMechanism
from dpsplit.privacy.guarantees import compute_appearance_cost, compute_limits
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.spending import TokenBucket

SOURCE_SIZES = (768, 576), (640, 360), (512, 384), (320, 240), (720, 404), (480, 852), (1280, 720), (256, 192)
NOISE_VARIANCE = 8192**2


def trace_noise(run_video, history=None):
    """Return the clean operands and the noised results of every noise addition in `run_video`."""
    operands, results, sample_noise = [], [], release.sample_discrete_gaussian

    class TracedNoise(np.ndarray):
        def __radd__(self, operand):
            operands.append(np.array(operand))
            results.append(operand + np.asarray(self) if history is None else history[len(results)])
            return results[-1]

    with mock.patch.object(release, "sample_discrete_gaussian", lambda **keys: sample_noise(**keys).view(TracedNoise)):
        run_video()
    return operands, results


def build_hostile_model(generator: np.random.Generator) -> Model:
    """The fixed encoder saturates on every open pixel, and the moving one sends the sign of a cell's brightness."""
    model = load_packaged_model("balanced")
    weights = {name: value * ("moving.encoder" not in name) for name, value in model.weights.items()}
    weights["fixed.encoder.bias"][:] = 1e6
    weights["moving.encoder.pixel_layer.weight"][:2, 0] = 1e3, -1e3
    weights["moving.encoder.hidden_layers.0.weight"][:2, :2] = np.eye(2)
    weights["moving.encoder.output.weight"][:, :2] = 1, -1
    if generator.random() < 0.7:
        weights["moving.projection.weight"][:] = 1
    return build_model(weights, model.spec, model.metadata)


def sample_calibration(generator: np.random.Generator, letterbox: Letterbox, *, is_fixed: bool) -> Calibration:
    width, height = letterbox.source_width, letterbox.source_height
    sizes = generator.integers(height // 50 + 1, height // 7, 2)
    texts = [f"{sizes[0]}@0", f"{sizes[1]}@{height}"] if is_fixed else [str(sizes[0])]
    x, y, mask_width, mask_height = generator.integers(1, (width // 2, height // 2, width // 8, height // 8)).tolist()
    mask = Mask(x=x, y=y, width=mask_width, height=mask_height)
    return build_calibration(letterbox, parse_face_sizes(texts), (mask,))


def sample_face_area(generator: np.random.Generator, calibration: Calibration) -> tuple[slice, slice]:
    top, left = generator.integers((calibration.source_height, calibration.source_width))
    size = int(interpolate_face_sizes(calibration.face_sizes, calibration.source_height)[top])
    return slice(top, top + size), slice(left, left + size)


def check_geometry(generator: np.random.Generator, letterbox: Letterbox, *, is_fixed: bool) -> None:
    """Check that masked source pixels change no input, and that each face's input pixels fit one region."""
    calibration = sample_calibration(generator, letterbox, is_fixed=is_fixed)
    view, (mask,) = calibration.build_view(15), calibration.masks
    camera = CameraDetector(load_graphs(), load_packaged_model("balanced"), view)
    image = np.zeros((3, letterbox.source_height, letterbox.source_width), np.uint8).transpose(1, 2, 0)
    black_input, sizes = camera.build_input(calibration.resize_image(image)), np.array(view.row_regions.sizes)

    def find_changes(area):
        image[area] = 255
        is_changed = camera.build_input(calibration.resize_image(image)) != black_input
        image[area] = 0
        return is_changed.any(2).nonzero()

    assert not len(find_changes(np.s_[mask.y : mask.y + mask.height, mask.x : mask.x + mask.width])[0]), calibration
    for _ in range(100):
        rows, columns = find_changes(area := sample_face_area(generator, calibration))
        if len(rows):
            tops = np.arange(rows.min() + 1)
            assert ((tops + sizes[tops] > rows.max()) & (sizes[tops] > np.ptp(columns))).any(), (calibration, area)


def measure_loss_ratio(generator: np.random.Generator, state: str, duration_s: float) -> float:
    """Return the loss of one random pair of videos, as a fraction of the stated bound."""
    letterbox = Letterbox(*generator.choice(SOURCE_SIZES).tolist())
    calibration, model = (
        sample_calibration(generator, letterbox, is_fixed=state == "fixed"),
        build_hostile_model(generator),
    )
    fps, area = float(generator.choice([0.5, 1, 2, 5, 10, 15])), sample_face_area(generator, calibration)
    profile = get_profile(generator.choice(["strict", "balanced", "accurate"]))
    limits = compute_limits(profile, calibration.camera_type, fps=fps)
    start_index = round(generator.choice([12, 31]) * fps) + (40 if state == "driving" else 0)
    stripe_width, has_gaps = generator.choice([0, 0, 2, 4]), generator.random() < 0.3
    is_skipped = has_gaps * generator.random(start_index + round((duration_s + 34) * fps)) > 0.6

    def run_video(*, has_face):
        camera, bucket = CameraDetector(load_graphs(), model, calibration.build_view(fps)), TokenBucket(limits)
        camera.network._detect_objects = lambda features: None
        for index in np.flatnonzero(~is_skipped).tolist():
            level = 15 + 11 * (index % 9) if state == "driving" else 60
            image = np.full((3, letterbox.source_height, letterbox.source_width), level, np.uint8).transpose(1, 2, 0)
            if has_face and 0 <= index - start_index <= duration_s * fps:
                columns = np.arange(image[area].shape[1])
                image[area][:, columns // (stripe_width or 10**6) % 2 == 0] = 110 if state == "fixed" else 230
            bucket.spend_tokens(cost := bucket.add_frame(index / fps))
            encoding = camera.encode_frame(
                calibration.resize_image(image), timestamp_s=index / fps, cost=cost, reply=None
            )
            release.create_release(encoding.clean_values, cost=cost, layout=camera.spec.payload)

    operands, history = trace_noise(functools.partial(run_video, has_face=False))
    other_operands, _ = trace_noise(functools.partial(run_video, has_face=True), history)
    assert len(operands) >= 2 * np.count_nonzero(~is_skipped), "a frame's statistic or payload was not traced"
    distances = [np.square(a - b, dtype=float).sum() for a, b in zip(operands, other_operands, strict=True)]
    return 1e6 * sum(distances) / (2 * NOISE_VARIANCE) / compute_appearance_cost(limits, duration_s=duration_s)


def measure_fixed_shares(generator: np.random.Generator) -> np.ndarray:
    """Return the largest loss of a region, one phase of it, and its strokes, relative to their stated shares."""
    view = sample_calibration(generator, Letterbox(768, 576), is_fixed=True).build_view(generator.choice([0.5, 1, 15]))
    mechanism, cost = FixedCameraMechanism(view.row_regions, fps=view.fps), 3_000_000
    phases, unit_rho, losses = mechanism.lattice.compute_phases((384, 512)), 3 / 2.28**2, []
    for (top, size), left in itertools.product(enumerate(view.region_sizes), generator.integers(100, 400, 3)):
        region = np.zeros((384, 512), np.uint8)
        region[top : top + size, left : left + size] = 255
        sums = map(mechanism.pooling.pool_pixels, (region, region * (phases == generator.integers(phases.max() + 1))))
        steps = [release.scale_sums(x, mechanism.bounds.pooling, cost=cost / PAYLOAD_LAYOUT.cost_factor) for x in sums]
        region_loss, phase_loss = np.square(steps, dtype=float).sum((1, 2)) / (2 * NOISE_VARIANCE * 0.935 * unit_rho)
        ramp, stripes = np.arange(512) // 2, np.arange(512) // generator.integers(1, 4) % 2 * 255
        counts = [mechanism.text_mask.count_strokes(np.uint8(np.where(region, x, ramp))) for x in (ramp, stripes)]
        text_loss = np.square(counts[0] - counts[1], dtype=float).sum() / mechanism.text_mask.sensitivity.l2_bound**2
        losses.append((region_loss, phase_loss * (mechanism.lattice.phase_count / 1.28) ** 2, text_loss))
    return np.max(losses, 0)


def check_bounds(seed: int = 0, pair_count: int = 8) -> None:
    generator = np.random.default_rng(seed)
    sizes = [*SOURCE_SIZES, (1920, 1080), (1536, 864), *generator.integers(100, 1500, (10, 2)).tolist()]
    for size, aspect_ratio, is_fixed in itertools.product(sizes, (1, 16 / 15), (False, True)):
        check_geometry(generator, Letterbox(*size, aspect_ratio), is_fixed=is_fixed)
    print(f"{4 * len(sizes)} geometries: masks and regions hold", flush=True)
    shares = np.max([measure_fixed_shares(generator) for _ in range(pair_count)], 0)
    print(f"fixed region, phase and strokes: loss / share = {shares.round(4)}", flush=True)
    assert shares.max() <= 1 + 1e-9
    for state, duration_s in itertools.product(("driving", "stationary", "fixed"), (0, 10, 60)):
        ratios = [measure_loss_ratio(generator, state, duration_s) for _ in range(pair_count)]
        print(f"{state}, {duration_s} s: loss / bound = {np.sort(ratios).round(3)}", flush=True)
        assert max(ratios) <= 1


if __name__ == "__main__":
    typer.run(check_bounds)
