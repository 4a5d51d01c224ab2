"""The training loss of a batch: random colours and mirroring, and pairs that differ only in faces and plates."""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
import torch.nn.functional as F
from torch import Tensor

from dpsplit.detector.frames import INPUT_SCALE, PADDING_VALUE
from dpsplit.detector.geometry import CENTERS, LEVEL_SHAPES
from dpsplit.detector.spec import NetworkName
from dpsplit.tools.pretraining.arithmetic import Arithmetic
from dpsplit.tools.pretraining.loss import (
    compute_detection_losses,
    compute_distillation_losses,
    compute_identity_losses,
)
from dpsplit.tools.pretraining.network import DetectorNetwork, convert_codes
from dpsplit.tools.pretraining.replay_buffer import Batch

_SIGNED_PLANE_ZERO = 128


class Losses(NamedTuple):
    detection: Tensor
    identity: Tensor


class Frames(NamedTuple):
    """Stacked codes and their targets. The last `pair_count` frames repeat the first, with other faces and plates."""

    images: dict[NetworkName, Tensor]
    motion: Tensor
    targets: Tensor
    pair_count: int


@functools.cache
def get_mirrored_positions() -> Tensor:
    levels = np.split(np.arange(len(CENTERS)), np.cumsum(np.prod(LEVEL_SHAPES, 1))[:-1])
    mirrored = [level.reshape(shape)[:, ::-1].ravel() for level, shape in zip(levels, LEVEL_SHAPES, strict=True)]
    return torch.tensor(np.concatenate(mirrored))


def mirror_examples(batch: Batch, selection: slice) -> None:
    for name in ("image", "motion", "identities"):
        batch[name][selection] = batch[name][selection].flip(-1)
    targets = batch["targets"]
    targets[selection] = targets[selection].index_select(-1, get_mirrored_positions())
    targets[selection, 0] *= -1


def _draw_normals(like: Tensor, *shape: int) -> Tensor:
    """Return (frames, *shape), padded with axes of length 1 to four axes."""
    return torch.randn((len(like), *shape, 1, 1, 1)[:4], dtype=like.dtype)


def _draw_events(like: Tensor, probability: float) -> Tensor:
    return (torch.rand((len(like), 1, 1, 1)) < probability).to(like.dtype)


def draw_color_changes(image: Tensor) -> tuple[Tensor, Tensor]:
    """Return a matrix (frames, 3, 3) and an offset (frames, 1, 1) that vary hue, saturation, contrast and brightness.

    Some frames become grey, as a camera's are at night.
    """
    identity = torch.eye(3, dtype=image.dtype)[..., None]
    saturation = (1 + 0.3 * _draw_normals(image)).clamp(min=0) * _draw_events(image, 0.93)
    mixing = 0.1 * _draw_normals(image, 3, 3)
    matrix = saturation * (identity + mixing - mixing.mean(2, keepdim=True)) + (1 - saturation) / 3
    contrast = (0.22 * _draw_normals(image) - 0.05).exp()
    matrix = matrix * contrast * (1 + 0.04 * _draw_normals(image, 3))
    offset = (1 - contrast) * 90 + 16 * _draw_normals(image)
    return matrix[..., 0], offset[..., 0]


def _change_colors(image: Tensor) -> Tensor:
    matrix, offset = draw_color_changes(image)
    changed = torch.baddbmm(offset, matrix, image.flatten(2)).view_as(image).clamp(0, 255)
    is_padding = (image[:, 1:2] == PADDING_VALUE) & (image[:, :1] == image[:, 2:])
    return torch.where(is_padding, image, changed)


def _draw_texture(like: Tensor, plane_count: int) -> Tensor:
    """Return noise of the size of `like` that varies between objects, and within a head or a plate."""
    height, width = like.shape[2:]
    coarse = F.interpolate(_draw_normals(like, plane_count, 12, 16), (48, 64), mode="bilinear")
    middle = coarse + 0.45 * _draw_normals(like) * _draw_normals(like, plane_count, 48, 64)
    fine = F.interpolate(middle, (192, 256), mode="bilinear")
    fine = fine + 0.3 * _draw_normals(like) * _draw_normals(like, 1, 192, 256)
    return F.interpolate(fine, (height, width))


def repaint_identities(image: Tensor, motion: Tensor, identities: Tensor) -> tuple[Tensor, Tensor]:
    """Return the inputs with other pixels inside the mask `identities`: a random texture, or the pixels beside it."""
    texture, is_erased = _draw_texture(motion, 5), _draw_events(image, 0.2)
    colors = F.interpolate(110 + 60 * texture[:, :1] + 18 * texture[:, 1:4], image.shape[2:]).clamp(0, 255)
    colors = torch.lerp(colors, image.roll(10 * image.shape[3] // motion.shape[3], 3), is_erased)
    # A still head differs from the background by nothing, whatever its colour. A moving one differs by any amount.
    is_moving = F.avg_pool2d(motion[:, :1], 5, 1, 2) > 30
    magnitudes = (motion[:, :3] * (1 + 0.4 * texture[:, 1:4]) + 70 * texture[:, 4:] * is_moving).clamp(0, 255)
    signed = torch.where(is_moving, _SIGNED_PLANE_ZERO + 30 * texture[:, :1], motion[:, 3:]).clamp(0, 255)
    changes = torch.lerp(torch.cat([magnitudes, signed], 1), motion.roll(10, 3), is_erased)
    opacity = identities[:, None].to(image.dtype) * (0.9 + 0.3 * _draw_normals(image)).clamp(0.3, 1)
    image_opacity = F.interpolate(opacity, image.shape[2:])
    return torch.lerp(image, colors, image_opacity), torch.lerp(motion, changes, opacity)


def stack_planes(planes: Tensor) -> Tensor:
    """Return `F.pixel_unshuffle(planes, 4)` with its channels last in memory. Moving whole words is 5 times as fast."""
    words = planes.contiguous().view(torch.int64).unflatten(3, (planes.shape[3] // 4, -1)).unflatten(2, (-1, 4))
    return words.permute(0, 2, 4, 1, 3, 5).flatten(3).view(planes.dtype).permute(0, 3, 1, 2)


def augment_batch(batch: Batch, dtype: torch.dtype) -> Frames:
    """Return the frames of `batch`, followed by those of its first half with other faces and plates."""
    mirror_examples(batch, slice(None, None, 2))
    image = _change_colors(batch["image"].to(dtype))
    motion = batch["motion"].to(dtype)
    pair_count = len(image) // 2
    other_image, other_motion = repaint_identities(
        image[:pair_count], motion[:pair_count], batch["identities"][:pair_count]
    )
    is_averaged = _draw_events(image, 0.4)
    image, motion, targets, is_averaged = (
        torch.cat(parts)
        for parts in (
            (image, other_image),
            (motion, other_motion),
            (batch["targets"], batch["targets"][:pair_count]),
            (is_averaged, is_averaged[:pair_count]),
        )
    )
    # A camera samples the small network's image, and how much that aliases depends on the source's sharpness.
    small_image = torch.lerp(image[..., ::INPUT_SCALE, ::INPUT_SCALE], F.avg_pool2d(image, INPUT_SCALE), is_averaged)
    images: dict[NetworkName, Tensor] = {"large": stack_planes(image), "small": stack_planes(small_image)}
    return Frames(images, stack_planes(motion), targets, pair_count)


def convert_inputs(network: DetectorNetwork, frames: Frames) -> list[Tensor]:
    """Return the image and the motion planes as `network` reads them."""
    return [
        convert_codes(codes, value_range, codes.dtype)
        for codes, value_range in zip(
            (frames.images[network.name], frames.motion), network.input_ranges.values(), strict=True
        )
    ]


def compute_network_losses(predictions: Tensor, frames: Frames, teacher_predictions: Tensor | None = None) -> Losses:
    """Return the mean losses of a frame. With `teacher_predictions`, they are half of the detection's target."""
    detection_losses = compute_detection_losses(predictions, frames.targets)
    if teacher_predictions is not None:
        detection_losses = (detection_losses + compute_distillation_losses(predictions, teacher_predictions)) / 2
    identity_losses = compute_identity_losses(predictions[: frames.pair_count], predictions[-frames.pair_count :])
    return Losses(detection_losses.mean(), identity_losses.mean())


def compute_losses(networks: Sequence[DetectorNetwork], batch: Batch, dtype: torch.dtype) -> list[Losses]:
    """Return each network's losses. The first network is the teacher of the others."""
    frames = augment_batch(batch, dtype)
    with torch.autocast("cpu", enabled=dtype == torch.bfloat16):
        predictions = [network(Arithmetic(), *convert_inputs(network, frames)).float() for network in networks]
    return [
        compute_network_losses(values, frames, predictions[0].detach() if index else None)
        for index, values in enumerate(predictions)
    ]
