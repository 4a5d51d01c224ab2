"""What the trainings on a CPU and on a GPU share: the options, the schedule, the loss and the checkpoint."""

import argparse
import copy
import random
import time
from pathlib import Path

import numba
import numpy as np
import safetensors.torch
import torch
import torch.nn.functional as F
from render_examples import OUTPUT_COUNT, ExampleBuffer

from dpsplit.detector.frames import PADDING_VALUE
from dpsplit.detector.geometry import BOX_VALUE_COUNT, MAX_LOGIT, SIGNED_STEPS, ZERO_CODE
from dpsplit.detector.model import load_model
from dpsplit.detector.spec import NETWORK_PREFIXES
from dpsplit.scenes.sprites import CYCLIST
from dpsplit.tools.pretraining import loss, objective
from dpsplit.tools.pretraining.arithmetic import HIDDEN_RANGE, Arithmetic
from dpsplit.tools.pretraining.export import load_network
from dpsplit.tools.pretraining.network import SmallNetwork

LOSS_NAMES = ("labels", "teacher", "cyclists", "synthetic_pairs", "other_pairs")
WARM_UP_STEP_COUNT = 60
REPORT_INTERVAL_S = 30
NEAR_HEIGHTS = (25, 45)  # of a box, over which the penalty rises to its full weight
DISTANT_RELIEF = 0.5
MIN_TEACHER_SCORE = 0.1
SYNTHETIC_BOX_GAIN = 4  # A higher weight on the synthetic scores too would lower those of pedestrians.
SYNTHETIC_PAIR_DIVISOR = 2  # the first of this many parts of the pairs are synthetic
# Most of the teacher's background is below the int8 range. At the limit itself, it would add up to 30 objects a frame.
SATURATED_LOGIT_SHIFT = 2
AVERAGE_WEIGHT = 0.01  # of a step in the moving average of the weights
NOISE_POOL_SIZE = 2**17  # values for each frame, which is more than any map has


def build_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("buffer_directory", type=Path, help="that of render_examples.py")
    parser.add_argument(
        "initial_checkpoint", type=Path, help="of prune_large_network.py or a training, or a model file"
    )
    parser.add_argument("checkpoint", type=Path)
    parser.add_argument("--seconds", type=float, required=True, help="the length of the schedule")
    parser.add_argument("--rates", type=float, nargs=2, default=(2e-3, 0), help="at the start and at the end")
    parser.add_argument("--loss-weights", type=float, nargs=5, default=(0.5, 0.5, 0.25, 0, 0), metavar=LOSS_NAMES)
    parser.add_argument("--batch-size", type=int, default=8, help="examples of one gradient")
    parser.add_argument("--pair-count", type=int, default=0, help="of them that run again with other faces")
    parser.add_argument("--synthetic-directory", type=Path, help="a buffer that supplies half of the pairs")
    parser.add_argument("--noise-gain", type=float, default=0, help="in the pairs, relative to the int8 rounding")
    return parser


class Schedule:
    """Moves the rate linearly by the clock. It also reports the mean losses, and saves the averaged weights."""

    def __init__(self, arguments, network, buffer):
        self.arguments, self.network, self.buffer = arguments, network, buffer
        self.start_s = self.report_s = time.monotonic()
        self.step_count = self.example_count = 0
        self.losses = []
        self.average = copy.deepcopy(network).requires_grad_(False)

    @property
    def is_finished(self):
        return time.monotonic() - self.start_s >= self.arguments.seconds

    def record_step(self, losses, example_count):
        """Return the step's rate."""
        self.step_count += 1
        self.example_count += example_count
        self.losses.append(losses)
        with torch.no_grad():
            weight = max(AVERAGE_WEIGHT, 1 / self.step_count)
            torch._foreach_lerp_([*self.average.parameters()], [*self.network.parameters()], weight)
        elapsed_s = time.monotonic() - self.start_s
        if time.monotonic() > self.report_s + REPORT_INTERVAL_S:
            means = torch.stack(self.losses).mean(0)
            print(
                f"{elapsed_s:.0f} s, {self.step_count} steps, {self.example_count:.0f} examples,",
                f"{self.buffer.added_count[0]} rendered:",
                *(f"{name} {value:.3f}" for name, value in zip(LOSS_NAMES, means.tolist(), strict=True)),
                flush=True,
            )
            if not means.isfinite().all():
                raise SystemExit("a loss is not finite")
            save_checkpoint(self.average, self.arguments.checkpoint)
            self.report_s, self.losses = time.monotonic(), []
        rate = float(np.interp(elapsed_s, (0, self.arguments.seconds), self.arguments.rates))
        return rate * min(1, self.step_count / WARM_UP_STEP_COUNT)


def load_checkpoint(path):
    """Read a checkpoint, or the small network of a model file."""
    weights = safetensors.torch.load_file(path)
    if any(name.startswith(NETWORK_PREFIXES["small"]) for name in weights):
        model = load_model(path)
        network = load_network(model, "small", model.class_names)
    else:
        network = SmallNetwork()
        network.load_state_dict(weights)
    return network.to(memory_format=torch.channels_last)


def save_checkpoint(network, path):
    safetensors.torch.save_file({name: value.cpu().contiguous() for name, value in network.state_dict().items()}, path)


def mirror_blocks(blocks):
    """Mirror stacked planes (rows, columns, channels). A word of 4 bytes is one row of a block."""
    return blocks.view(np.uint32)[:, ::-1].byteswap().view(np.uint8)


@numba.njit(fastmath=True, inline="always")
def _round_to_bfloat16(value):
    return np.uint16((np.float32(value).view(np.uint32) + np.uint32(0x8000)) >> np.uint32(16))


@numba.njit(fastmath=True, cache=True)
def convert_motion(codes, low, step, output):
    for index in range(len(codes)):
        output[index] = _round_to_bfloat16(np.float32(codes[index]) * step + low)


@numba.njit(fastmath=True, cache=True)
def convert_image(codes, matrix, offset, low, step, output):
    """Apply a result of `draw_color_changes` to stacked planes, apart from their padding, and convert the codes."""
    planes = np.empty((4, len(codes) // 3), np.uint8)
    for block in range(len(codes) // 48):
        for plane in range(3):
            for pixel in range(16):
                planes[plane, 16 * block + pixel] = codes[48 * block + 16 * plane + pixel]
    red, green, blue, values = planes[0], planes[1], planes[2], np.empty(planes.shape[1], np.uint16)
    for plane in range(3):
        (red_gain, green_gain, blue_gain), source = matrix[plane], planes[plane]
        for index in range(len(values)):
            value = red_gain * np.float32(red[index]) + green_gain * np.float32(green[index])
            value = min(max(value + blue_gain * np.float32(blue[index]) + offset, np.float32(0)), np.float32(255))
            is_padding = (green[index] == PADDING_VALUE) & (red[index] == blue[index])
            values[index] = _round_to_bfloat16((np.float32(source[index]) if is_padding else value) * step + low)
        for block in range(len(codes) // 48):
            for pixel in range(16):
                output[48 * block + 16 * plane + pixel] = values[16 * block + pixel]


def open_buffers(arguments):
    """Return the buffer of each example of a batch. The synthetic examples are the first, and so among the pairs."""
    buffers = [ExampleBuffer(arguments.buffer_directory)] * arguments.batch_size
    if arguments.synthetic_directory:
        count = arguments.pair_count // SYNTHETIC_PAIR_DIVISOR
        buffers[:count] = [ExampleBuffer(arguments.synthetic_directory)] * count
    return buffers


def sample_batch(buffers, generator, pair_count):
    """Return examples, and then the first `pair_count` with other faces and plates. Every second one is mirrored."""
    examples = [buffer.sample_example(generator, row < pair_count) for row, buffer in enumerate(buffers)]
    teacher, targets = (np.array([example[name] for example in examples]) for name in ("teacher", "targets"))
    teacher = (teacher - np.float32(ZERO_CODE)) * np.float32(MAX_LOGIT / SIGNED_STEPS)
    logits = teacher[:, BOX_VALUE_COUNT:]
    logits -= np.float32(SATURATED_LOGIT_SHIFT) * (logits <= -MAX_LOGIT)
    batch = {"teacher": torch.from_numpy(teacher), "targets": torch.from_numpy(targets).float()}
    for values in batch.values():
        values[::2] = values[::2].index_select(2, objective.get_mirrored_positions())
        values[::2, 0] *= -1
    matrices, offsets = (values.numpy() for values in objective.draw_color_changes(batch["teacher"]))
    frames = [*(("", row) for row in range(len(examples))), *(("other_", row) for row in range(pair_count))]
    for name, (low, high) in SmallNetwork.input_ranges.items():
        inputs = torch.empty((len(frames), *examples[0][name].shape), dtype=torch.bfloat16)
        scaling = np.float32([low, (high - low) / 255])
        for (prefix, row), output in zip(frames, inputs.view(torch.uint16).flatten(1).numpy(), strict=True):
            blocks = examples[row][prefix + name]
            codes = (blocks if row % 2 else mirror_blocks(blocks)).ravel()
            if name == "image":
                convert_image(codes, matrices[row], offsets[row, 0, 0], *scaling, output)
            else:
                convert_motion(codes, *scaling, output)
        batch[name] = inputs.permute(0, 3, 1, 2)
    return batch


def compute_cyclist_losses(predictions, targets):
    """Return each frame's cross-entropy of the cyclist among the classes, at the positions of cyclists.

    The edge forms no track from a score that a cyclist shares with the class of pedestrians.
    """
    logits = predictions[:, BOX_VALUE_COUNT:]
    normalizers = logits.clamp(max=30).exp().sum(1).log1p()  # The background has the logit 0.
    return ((normalizers - logits[:, CYCLIST]) * (targets[:, 4] == CYCLIST)).sum(1)


def compute_identity_losses(predictions, others, teacher):
    """Return the product's penalty, with two changes that save most of its cost in accuracy.

    It is mostly lifted where the teacher sees a distant object: that head leaks little, but is much of what shows the
    object. And a pair's mean logit gets no gradient, because the penalty would otherwise lower all scores.
    """
    heights = loss._decode_boxes(teacher)[2][:, 1:]
    nearness = ((heights - NEAR_HEIGHTS[0]) / (NEAR_HEIGHTS[1] - NEAR_HEIGHTS[0])).clamp(0, 1)
    presence = (teacher[:, BOX_VALUE_COUNT:].amax(1, keepdim=True).sigmoid() / MIN_TEACHER_SCORE).clamp(max=1)
    deviations = (1 - DISTANT_RELIEF * presence * (1 - nearness)) * (predictions - others) / 2
    gains = torch.ones_like(deviations[..., :1])
    gains[: len(gains) // SYNTHETIC_PAIR_DIVISOR, :BOX_VALUE_COUNT] = SYNTHETIC_BOX_GAIN
    deviations = gains * deviations
    means = ((predictions + others) / 2).detach()
    return loss.compute_identity_losses(means + deviations, means - deviations)


@torch.compile(dynamic=False)
def score_predictions(predictions, targets, teacher):
    originals, others = predictions.tensor_split([len(targets)])
    pair_count = len(others)
    pair_losses = [predictions.new_zeros(1)] * 2
    if pair_count:
        identity_losses = compute_identity_losses(originals[:pair_count], others, teacher[:pair_count])
        pair_losses = identity_losses.tensor_split([pair_count // SYNTHETIC_PAIR_DIVISOR])
        targets, teacher = (torch.cat([values, values[:pair_count]]) for values in (targets, teacher))
    losses = (
        loss.compute_detection_losses(predictions, targets),
        loss.compute_distillation_losses(predictions, teacher),
        compute_cyclist_losses(predictions, targets),
        *pair_losses,
    )
    return torch.stack([values.mean() for values in losses])


class RoundingNoise:
    """Imitates the int8 graph's rounding, `gain` times as large, in the last `frame_count` frames of a batch.

    Those are the pairs' second versions, so the penalty on their difference also makes the outputs robust to it.
    """

    def __init__(self, frame_count, gain):
        self.frame_count = frame_count
        self.pool = (gain * (torch.rand(frame_count * NOISE_POOL_SIZE) - 0.5)).bfloat16()

    def add_to(self, maps, value_range):
        values = maps.permute(0, 2, 3, 1)[len(maps) - self.frame_count :]
        noise = self.pool[random.randrange(len(self.pool) - values.numel() + 1) :][: values.numel()]
        values.add_(noise.view_as(values), alpha=(value_range.high - value_range.low) / 255)


class _Clamp(torch.autograd.Function):
    """Clamps in place. The output has all that the gradient needs, so the input is not kept."""

    @staticmethod
    def forward(context, maps, value_range, noise):
        noise.add_to(maps, value_range)
        context.mark_dirty(maps.clamp_(*value_range))
        context.save_for_backward(maps)
        context.value_range = value_range
        return maps

    @staticmethod
    def backward(context, gradient):
        return torch.ops.aten.hardtanh_backward(gradient, *context.saved_tensors, *context.value_range), None, None


class TrainingArithmetic(Arithmetic):
    """Keeps every map and gradient channels-last, and computes only the outputs of the packaged classes."""

    def __init__(self, noise):
        self.noise = noise

    def convolve(self, layer, maps, output_range=HIDDEN_RANGE):
        return _Clamp.apply(layer(maps), output_range, self.noise)

    def add(self, first, second, output_range=HIDDEN_RANGE):
        return _Clamp.apply(first + second, output_range, self.noise)

    def crop_rows(self, maps, reference):
        return maps

    def compute_logits(self, layer, maps):
        rows = maps.permute(0, 2, 3, 1).flatten(1, 2)
        return F.linear(rows, layer.weight.flatten(1)[:OUTPUT_COUNT], layer.bias[:OUTPUT_COUNT])

    def join_positions(self, levels):
        return torch.cat(levels, 1).mT.to(torch.float32, memory_format=torch.contiguous_format)


def compute_losses(network, batch, noise):
    """Return the mean losses of `LOSS_NAMES`."""
    with torch.autocast(batch["image"].device.type, torch.bfloat16, cache_enabled=False):
        predictions = network(TrainingArithmetic(noise), batch["image"], batch["motion"])
    return score_predictions(predictions, batch["targets"], batch["teacher"])
