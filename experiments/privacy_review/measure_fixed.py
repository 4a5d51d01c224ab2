"""Identifies real heads and plate characters that are pasted into a fixed camera's video.

The candidates' pixel values come from one frame of tiles. A tile's side is the phase count, so all have equal phases.
"""

import collections
import functools
import itertools
import tempfile
from pathlib import Path
from unittest import mock
from xml.etree import ElementTree

import numpy as np
import typer
from measure_moving import render_plates
from PIL import Image
from trials import Trial, capture_run, decode_payload, paste_sprites, read_frames, resize_heads, summarize_trials

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Letterbox, get_planes
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model, build_model, load_packaged_model
from dpsplit.device.source.calibration import build_calibration
from dpsplit.device.source.face_sizes import parse_face_sizes
from dpsplit.privacy import encoder_limits, release
from dpsplit.privacy.fixed_camera import PAYLOAD_LAYOUT
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.payload import NOISE_SIGMA_STEPS
from dpsplit.privacy.profiles import get_profile
from dpsplit.privacy.reference import Reference, build_schedule, exceeds_tolerance

TILE_SIZE = 38
application = typer.Typer()


def choose_model(*, is_hostile: bool) -> Model:
    """The hostile encoder is a step at the highest contrast that the device's limits allow."""
    model = load_packaged_model("balanced")
    ramp = {f"fixed.{name}": np.float32([x]) for name, x in zip(encoder_limits.WEIGHT_NAMES, (1, 0, -99), strict=True)}
    return build_model({**model.weights, **ramp}, model.spec, model.metadata) if is_hostile else model


def join_tiles(patches: np.ndarray) -> np.ndarray:
    """Map up to 100 patches of shape (3, height, width) to the planes of one frame."""
    tiles, planes = np.zeros((100, 3, TILE_SIZE, TILE_SIZE), np.uint8), np.zeros((3, 384, 512), np.uint8)
    tiles[: len(patches), :, : patches.shape[2], : patches.shape[3]] = patches
    planes[:, :380, :380] = tiles.reshape(10, 10, 3, TILE_SIZE, -1).transpose(2, 0, 3, 1, 4).reshape(3, 380, 380)
    return planes


def split_tiles(values: np.ndarray) -> np.ndarray:
    return values[:380, :380].reshape(10, TILE_SIZE, 10, -1).swapaxes(1, 2).reshape(100, TILE_SIZE, -1)


def add_release(trial: Trial, mechanism, values: np.ndarray, area, cost: int, residuals: np.ndarray) -> None:
    """`values` has each candidate's input of the pooling within `area`."""
    assert np.array_equal(values[trial.secret_index], mechanism.latest_values[area])
    pooling, tap_count = mechanism.pooling, mechanism.pooling.column_weights.shape[1]
    taps = np.arange(512)[area[1], None] - np.arange(0, 512, 8) + (tap_count - 8) // 2
    (rows,), (columns,) = pooling.row_weights[:, area[0]].any(1).nonzero(), (taps // tap_count == 0).any(0).nonzero()
    weights = np.pad(pooling.column_weights[rows], ((0, 0), (1, 1)))[:, taps[:, columns].clip(-1, tap_count) + 1]
    changes = values - values[trial.secret_index].astype(np.float32)
    sums = ((pooling.row_weights[rows, area[0]] @ changes).swapaxes(0, 1) @ weights).swapaxes(0, 1)
    divisor = release.compute_divisor(mechanism.bounds.pooling, cost=cost / PAYLOAD_LAYOUT.cost_factor)
    differences = sums.reshape(len(values), -1) / divisor / NOISE_SIGMA_STEPS
    trial.add_release(differences, residuals.reshape(24, 64)[np.ix_(rows, columns)].ravel())


@application.command()
def measure_walking(
    video_path: Path,
    tracks_path: Path,
    heads_path: Path,
    face_sizes: list[str],
    hostile: bool = False,
    outlines: bool = False,
    head_fraction: float = 1 / 6,
) -> None:
    """Replace the head of each 10 s of each PETS track, and run `dpsplit detect`. Sizes are for 512 x 384 pixels."""
    generator, heads, model = np.random.default_rng(), np.load(heads_path), choose_model(is_hostile=hostile)
    get_sprites = functools.cache(lambda size: resize_heads(heads, size, has_own_outline=outlines))
    view = build_calibration(Letterbox(512, 384), parse_face_sizes(face_sizes)).build_view(10)
    frames, tracks = list(read_frames(video_path, 512, 384)), collections.defaultdict(list)
    background, subjects, trials = np.median(frames[::20], 0).astype(np.uint8), collections.defaultdict(list), []
    for frame in ElementTree.parse(tracks_path).getroot()[300:]:
        for person in frame.iter("object"):
            height, x, y = (float(person[0].get(name)) * 2 / 3 for name in ("h", "xc", "yc"))
            size = min(round(height * head_fraction), view.region_sizes[top := round(y - height / 2)] - 1)
            left = min(max(round(x - size / 2), 0), 512 - size)
            tracks[person.get("id")].append((int(frame.get("number")), np.s_[top : top + size, left : left + size]))
    is_used = np.zeros((len(frames), 384, 512), np.bool_)
    for track in tracks.values():
        for start in range(0, len(track) - 99, 100):
            trials.append(trial := Trial(generator))
            for index, area in track[start : start + 100]:
                if not is_used[index][area].any():
                    patches = paste_sprites(get_sprites(len(background[area])), background[area])
                    frames[index][area], is_used[index][area] = patches[trial.secret_index], True
                    subjects[index].append((trial, area, patches.transpose(0, 3, 1, 2)))
    with tempfile.TemporaryDirectory() as directory:
        (model_path := Path(directory, "model.safetensors")).write_bytes(model.content)
        options = [f"--face-size={text}" for text in face_sizes] + [f"--model={model_path}"] * hostile
        records, releases = capture_run(Path(directory), frames, 10, *options)
    network = CameraDetector(load_graphs(), model, view).network
    mechanism, reference = network.mechanism, network.mechanism.reference
    network._detect_objects = lambda features: None
    for index, (arguments, noises, clean_values) in enumerate(records):
        is_unmasked, scaled_planes = ~mechanism.text_mask.is_masked, reference.planes  # A frame can replace both.
        with mock.patch.object(release, "sample_discrete_gaussian", side_effect=noises):
            assert np.array_equal(network.encode_frame(frames[index], **arguments).clean_values, clean_values)
        for trial, area, patches in subjects[index] * (100 * index in releases and arguments["cost"] > 0):
            planes, samples, unscaled_samples = (
                join_tiles(np.broadcast_to(entry, patches.shape))
                for entry in (patches, scaled_planes[:, *area], reference._sample_planes[:, *area])
            )
            is_open = exceeds_tolerance(planes, samples) & exceeds_tolerance(planes, unscaled_samples)
            values = split_tiles(network.encode_pixels(planes, samples) * is_open)
            values = values[:, : patches.shape[2], : patches.shape[3]] * reference._has_sample[area] * is_unmasked[area]
            header, payload = releases[100 * index]
            residuals = decode_payload(PAYLOAD_LAYOUT, payload, header.cost) - clean_values / NOISE_SIGMA_STEPS
            add_release(trial, mechanism, values, area, header.cost, residuals)
    print(summarize_trials(trials))


@application.command()
def measure_still(
    video_path: Path,
    heads_path: Path,
    picture_path: Path,
    hostile: bool = False,
    minutes: float = 6,
    face_size: int = 18,
    plate_contrast: int = 160,
    text_mask: bool = True,
    max_light_change: int = 40,
) -> None:
    """Release every second frame of a 25 frames/s video at the cap, in one process, with four lasting subjects.

    They are where most people pass, and take the video's changes up to `max_light_change`. A larger one occludes them.
    One head and one plate move by up to 1 pixel.
    `picture_path` gets the scene, the mean release and the mean of the clean values.
    """
    fps, generator, model = 12.5, np.random.default_rng(), choose_model(is_hostile=hostile)
    view = build_calibration(Letterbox(512, 384), face_size, is_fixed=True).build_view(fps)
    network = CameraDetector(load_graphs(), model, view).network
    mechanism, cost = network.mechanism, compute_limits(get_profile("balanced"), "fixed", fps=fps).cap
    examples = np.array(list(itertools.islice(read_frames(video_path, 512, 384, 40), 100)))
    background = np.median(examples, 0).astype(np.float32)
    activity = split_tiles((np.abs(examples - background).max(-1) > 40).mean(0)).mean((1, 2))
    heads = resize_heads(np.load(heads_path), face_size, has_own_outline=False)
    plates = render_plates(face_size * 24 // 13, face_size * 10 // 13, 2, plate_contrast)
    kinds = {"still head": heads, "swaying head": heads, "still plate": plates, "swaying plate": plates}
    subjects = {}
    for (name, sprites), tile_index in zip(kinds.items(), np.argsort(-activity), strict=False):
        area = tuple(slice(TILE_SIZE * index, TILE_SIZE * (index + 1)) for index in divmod(tile_index, 10))
        tiles = np.zeros((9, len(sprites), TILE_SIZE, TILE_SIZE, 4), np.uint8)
        for shifted_tiles, (top, left) in zip(tiles, np.ndindex(3, 3), strict=True):
            shifted_tiles[:, top : top + sprites.shape[1], left : left + sprites.shape[2]] = sprites
        patches = paste_sprites(tiles[: 9 if "swaying" in name else 1], background[area])
        reference = Reference(build_schedule(fps), np.zeros((384, 512), np.bool_))
        subjects[name] = Trial(generator, len(sprites)), area, patches, reference
    totals, frame_count = np.zeros((2, PAYLOAD_LAYOUT.value_count)), round(minutes * 60 * fps)
    for index, pixels in enumerate(itertools.islice(read_frames(video_path, 512, 384, 2), frame_count)):
        candidate_values = []
        mechanism.text_mask.is_masked &= text_mask
        for trial, area, patches, reference in subjects.values():
            is_occluded = np.abs(pixels[area] - background[area]).max(-1, keepdims=True) > max_light_change
            patches = patches[index // 6 * 4 % len(patches)] + (pixels[area] - background[area])
            patches = np.where(is_occluded, pixels[area], patches.clip(0, 255).astype(np.uint8))
            pixels[area], planes = patches[trial.secret_index], join_tiles(patches.transpose(0, 3, 1, 2))
            if reference.log_gain != mechanism.reference.log_gain:
                reference.set_log_gain(mechanism.reference.log_gain)
            reference.add_frame(planes, index / fps)
            values = network.encode_pixels(planes, reference.planes) * reference.find_open_pixels(planes)
            candidate_values.append(split_tiles(values)[: len(patches)] * ~mechanism.text_mask.is_masked[area])
        steps = mechanism.compute_clean_values(
            get_planes(pixels), network.encode_pixels, timestamp_s=index / fps, cost=cost
        )
        payload = release.create_release(steps, cost=cost, layout=PAYLOAD_LAYOUT).payload
        totals += (pair := np.array([decode_payload(PAYLOAD_LAYOUT, payload, cost), steps / NOISE_SIGMA_STEPS]))
        for (name, (trial, area, _, _)), values in zip(subjects.items(), candidate_values, strict=True):
            add_release(trial, mechanism, values, area, cost, pair[0] - pair[1])
            if index + 1 in (90 * fps, frame_count):
                print(f"{name}, {(index + 1) / fps:.0f} s: {summarize_trials([trial])}", flush=True)
    for name, (trial, *_) in subjects.items():
        print(f"{name}, extrapolated to 60 minutes: {trial.compute_success_rate(60 / minutes):.1%}")
    scene = background.reshape(24, 16, 64, -1).mean((1, 3)).ravel()
    control = mechanism.pooling.pool_pixels(background[..., 1].astype(np.uint8)).ravel()
    correlations = np.corrcoef(scene, [*totals, control])[0, 1:]
    print("correlation of the scene with the mean release, without noise, and with pooled pixels:", correlations)
    pictures = [(255 * (x - x.min()) / np.ptp(x)).reshape(24, 64).repeat(16, 0).repeat(8, 1) for x in totals]
    Image.fromarray(np.hstack([background.mean(-1), *pictures]).astype(np.uint8)).save(picture_path)


if __name__ == "__main__":
    application()
