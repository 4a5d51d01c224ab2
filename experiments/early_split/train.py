"""Trains one variant by the clock.

Usage: train.py NAME key=value ... Each core of the affinity mask runs one replica.
"""

import ast
import multiprocessing
import os
import re
import sys
import time
import warnings
from pathlib import Path

import numpy as np
import torch
import torch.nn.functional as F
from models import Detector, convert_inputs, count_mmac

from dpsplit.detector import geometry
from dpsplit.tools.pretraining.loss import compute_identity_losses

ROOT = Path(os.environ["SPLIT_ROOT"])
DEFAULTS = {
    "seconds": 600,
    "rate": 0.01,
    "batch": 8,
    "hint": 1.0,
    "init": None,
    "local": 0.0,
    "penalty": 0.0,
    "decay": 0.03,
    "seed": 0,
}
warnings.filterwarnings("ignore")


class Examples:
    def __init__(self, device):
        def load_array(name):
            array = torch.from_numpy(np.load(ROOT / f"cache/ram/{name}.npy", mmap_mode="r"))
            return array.to(device)

        self.inputs, self.targets, self.hints, self.input_indexes = map(
            load_array, ("inputs", "targets", "hints", "input_indexes")
        )
        self.still_count, self.device = int((ROOT / "cache/ram/still_count").read_text()), device
        self.strides, self.classes = (
            torch.tensor(geometry.STRIDES[:, 0], device=device),
            torch.arange(3, device=device)[:, None],
        )
        levels = torch.arange(4032, device=device).split([rows * columns for rows, columns in geometry.LEVEL_SHAPES])
        self.mirrored_positions = torch.cat(
            [level.view(shape).flip(1).flatten() for level, shape in zip(levels, geometry.LEVEL_SHAPES, strict=False)]
        )

    def sample_batch(self, count, history_count):
        """A quarter comes from videos. A still example is its own history, shifted at a random velocity."""
        device, video_count = self.device, count // 4
        stills = torch.randint(self.still_count, (count - video_count,), device=device)
        indexes = torch.cat([stills, torch.randint(self.still_count, len(self.targets), (video_count,), device=device)])
        input_indexes = self.input_indexes[indexes]
        codes, history = self.inputs.index_select(0, input_indexes), []
        if history_count:
            planes = unstack_blocks(codes[: len(stills)])
            speeds = 0.3 * 20 ** torch.rand(len(stills), 2, 1, device=device)
            velocities = speeds * torch.randn(len(stills), 2, 2, device=device) * 0.8
            for lag in range(1, history_count + 1):
                shifts = (velocities * lag + 0.4 * torch.randn_like(velocities)).round().long()
                shifted = stack_blocks(shift_planes(planes, shifts))
                history.append(torch.cat([shifted, self.inputs.index_select(0, input_indexes[len(stills) :] - lag)]))
        targets = self.targets[indexes].float()
        for part in (codes, *history):  # Every second example is mirrored, and has no hint.
            part[1::2] = mirror_blocks(part[1::2])
        targets[1::2] = targets[1::2, :, self.mirrored_positions]
        targets[1::2, 0] *= -1
        return codes, history, targets, self.hints[indexes[::2] % len(self.hints)]

    def compute_loss(self, predictions, targets):
        """`pretraining.loss.compute_detection_losses`, on any device. Returns the mean per frame."""
        target_sizes, classes, logits, strides = targets[:, 2:4], targets[:, 4:], predictions[:, 4:], self.strides
        log_sizes = geometry.LOG_SIZE_GAIN * predictions[:, 2:4] + (geometry.BASE_SIZE * strides).log()
        sizes = log_sizes.detach().clamp(0, 6).exp()
        errors = (
            predictions[:, :2] * (geometry.BASE_SHIFT * strides + geometry.RELATIVE_SHIFT * sizes) - targets[:, :2]
        ).abs()
        box_errors = 1.5 * errors / (target_sizes + 2) + 0.75 * (log_sizes - target_sizes.log()).abs()
        overlaps = ((sizes + target_sizes) / 2 - errors.detach()).minimum(sizes.minimum(target_sizes)).clamp(min=0)
        intersections, areas, target_areas = (size[:, :1] * size[:, 1:] for size in (overlaps, sizes, target_sizes))
        scores = (2 * intersections / (areas + target_areas - intersections) - 0.35).clamp(0.1, 1) * (
            classes == self.classes
        )
        weights = ((logits.sigmoid() - scores).square() + 0.3) * (classes != -2)
        score_losses = (1.3 * scores * F.softplus(-logits) + (1 - scores) * F.softplus(logits)) * weights
        return (score_losses.sum() + (box_errors * (classes >= 0)).sum()) / len(targets)


def unstack_blocks(codes):
    words = codes.contiguous().view(torch.int32).unflatten(3, (8, 4))
    return words.permute(0, 3, 1, 4, 2).reshape(len(codes), 8, 192, 64).view(torch.uint8)


def stack_blocks(planes):
    words = planes.contiguous().view(torch.int32).unflatten(2, (48, 4))
    return words.permute(0, 2, 4, 1, 3).reshape(len(planes), 48, 64, 32).view(torch.uint8)


def mirror_blocks(codes):
    if codes.is_cuda:
        return codes.unflatten(3, (32, 4)).flip(2, 4).flatten(3)
    return torch.from_numpy(codes.numpy().view(np.uint32)[:, :, ::-1].byteswap().copy().view(np.uint8))


def shift_planes(planes, shifts):
    """Shift the left and the right half of each frame by its own (rows, columns)."""
    device = planes.device
    if not planes.is_cuda:
        output = torch.empty_like(planes)
        for index, (left, right) in enumerate(shifts.tolist()):
            output[index, ..., :128] = planes[index].roll(left, (1, 2))[..., :128]
            output[index, ..., 128:] = planes[index].roll(right, (1, 2))[..., 128:]
        return output
    shifts = shifts[:, :, None].expand(-1, -1, 128, -1).flatten(1, 2)
    rows = (torch.arange(192, device=device)[:, None] - shifts[:, None, :, 0]) % 192
    columns = (torch.arange(256, device=device) - shifts[:, None, :, 1]) % 256
    return planes.flatten(2).gather(2, (rows * 256 + columns).flatten(1)[:, None].expand(-1, 8, -1)).view_as(planes)


def repaint_identities(codes):
    """Fill the masks of heads and plates with the pixels of another example, in the image and in the motion planes."""
    blocks = codes.unflatten(3, (8, 16))
    other = blocks.roll((1, 11, 17), (0, 1, 2))
    return torch.where(blocks[..., 7:, :] > 0, other, blocks).flatten(3)


class Optimizer:
    """Orthogonalised momentum for the dense convolutions, and Adam for the rest. All state is in tensors."""

    def __init__(self, model, decay):
        self.groups, self.others, self.decay = {}, [], decay
        for name, weight in model.named_parameters():
            scale = 0.3 if "pretrained" in name else 2.0 if "modulations" in name else 1.0
            if weight.ndim == 4 and weight.shape[1] > 1 and len(weight) > 8 and "output" not in name:
                self.groups.setdefault((weight.shape, scale), []).append(weight)
            else:
                self.others.append((weight, scale))
        self.momenta = {
            key: torch.zeros(len(group), *key[0], device=group[0].device) for key, group in self.groups.items()
        }
        self.scales = torch.cat([torch.full_like(weight.flatten(), scale).detach() for weight, scale in self.others])
        self.mean, self.square, self.count = (
            torch.zeros_like(self.scales),
            torch.zeros_like(self.scales),
            self.scales.new_zeros(()),
        )

    @torch.no_grad()
    def update_weights(self, gradients, rate):
        for (shape, scale), group in self.groups.items():
            gradient, momentum = torch.stack([gradients[weight] for weight in group]), self.momenta[shape, scale]
            matrix = gradient.lerp(momentum.lerp_(gradient, 0.07), 0.93).flatten(2)
            is_tall = matrix.shape[1] > matrix.shape[2]
            matrix = matrix.mT if is_tall else matrix
            matrix = (matrix / (matrix.norm(dim=(1, 2), keepdim=True) + 1e-9)).bfloat16()
            for _ in range(5):
                gram = matrix @ matrix.mT
                matrix = torch.baddbmm(
                    matrix, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), matrix, beta=3.4445
                )
            update = (matrix.mT if is_tall else matrix).float().reshape(gradient.shape) * max(
                1, shape[0] / shape[1:].numel()
            ) ** 0.5
            torch._foreach_sub_(group, list((update + self.decay * torch.stack(group)) * (rate * scale)))
        gradient = torch.cat([gradients[weight].flatten() for weight, _ in self.others])
        self.count += 1
        mean, square = (
            self.mean.lerp_(gradient, 0.1) / (1 - 0.9**self.count),
            self.square.lerp_(gradient.square(), 0.01) / (1 - 0.99**self.count),
        )
        steps = (mean / (square.sqrt() + 1e-8) * self.scales * (0.4 * rate)).split(
            [weight.numel() for weight, _ in self.others]
        )
        torch._foreach_sub_(
            [weight for weight, _ in self.others],
            [step.view(weight.shape) for step, (weight, _) in zip(steps, self.others, strict=False)],
        )


def build_model(settings):
    torch.manual_seed(settings["seed"])
    model = Detector(**settings)
    for name in settings["init"].split("+") if settings["init"] else []:
        state, own_state = torch.load(ROOT / f"runs/{name}.pt")["state"], model.state_dict()
        source = torch.load(ROOT / f"runs/{name}.pt")["settings"]
        if model.history and source.get("tail") == "packaged" and not source.get("history", 1):
            state["tail.adapter.0.convolution.weight"][:, source.get("channels", 4) :] = (
                0  # These inputs were always 0.
            )
        if "field32" == settings.get("encoder") != source.get("encoder"):  # Its last two blocks lack their first layer.
            state = {
                re.sub(r"^(encoder\.[34])\.(\d)", lambda match: f"{match[1]}.{int(match[2]) - 1}", key): value
                for key, value in state.items()
            }
        model.load_state_dict(
            {key: value for key, value in state.items() if key in own_state and own_state[key].shape == value.shape},
            strict=False,
        )
    return model


def compute_gradients(model, examples, settings, hint_weight):
    codes, history, targets, hints = examples.sample_batch(settings["batch"], model.history)
    model.mechanism_indexes = torch.randint(len(model.mechanisms), (len(codes),), device=codes.device)
    with torch.autocast(codes.device.type, torch.bfloat16, cache_enabled=False):
        extra = torch.zeros((), device=codes.device)
        if model.tail is None and settings["penalty"]:  # The product's penalty, on the CPU only.
            predictions, other_predictions = model.encoder(
                convert_inputs(torch.cat([codes, repaint_identities(codes)]))
            )[0].chunk(2)
            loss, extra = (
                examples.compute_loss(predictions, targets),
                compute_identity_losses(predictions, other_predictions).mean(),
            )
            total = loss + settings["penalty"] * extra
        elif model.tail is None:
            predictions, features = model.encoder(convert_inputs(codes))
            loss = total = examples.compute_loss(predictions, targets)
        else:
            with torch.no_grad():
                is_kept = torch.rand(len(codes), 1, 1, 1, device=codes.device) > 0.08
                earlier = [model.release(model.encode(convert_inputs(part))[1]) * is_kept for part in history]
            if settings["penalty"]:
                local, cells = model.encode(
                    convert_inputs(torch.cat([codes, repaint_identities(codes)])), settings["local"] > 0
                )
                cells, other_cells = cells.chunk(2)
                extra = (cells - other_cells).square().sum() / len(codes)
            else:
                local, cells = model.encode(convert_inputs(codes), settings["local"] > 0)
            predictions, features = model.run_tail([model.release(cells), *earlier])
            loss = examples.compute_loss(predictions, targets)
            total = loss + settings["penalty"] * extra
            if settings["local"]:
                total = total + settings["local"] * examples.compute_loss(local[: len(codes)], targets)
        if settings["hint"]:
            total = total + hint_weight * 300 * F.mse_loss(
                model.hint(features[::2]).float(), hints.permute(0, 3, 1, 2) / 42.5
            )
    gradients = torch.autograd.grad(total, list(model.parameters()), allow_unused=True, materialize_grads=True)
    return torch.cat([gradient.flatten() for gradient in gradients]), torch.stack([loss.detach(), extra.detach()])


def train_model(name, settings, examples, rank=0, exchange=None):
    device, model = examples.device, build_model(settings)
    costs = count_mmac(model)
    model.to(device, memory_format=torch.channels_last).train()
    torch.manual_seed(rank + int(time.time()) % 10**6 * 100)
    optimizer, weights = Optimizer(model, settings["decay"]), list(model.parameters())
    rate, hint_weight, losses = (
        torch.zeros((), device=device),
        torch.zeros((), device=device),
        torch.zeros(2, device=device),
    )

    def run_step(progress=0.0):
        gradient, step_losses = compute_gradients(model, examples, settings, hint_weight)
        if exchange:
            gradient, progress = exchange(gradient, progress)
        gradient = gradient.nan_to_num(0, 0, 0)
        parts = (gradient / (gradient.norm() + 1e-6)).split([weight.numel() for weight in weights])
        optimizer.update_weights(
            {weight: part.view(weight.shape) for weight, part in zip(weights, parts, strict=False)}, rate
        )
        losses.add_(step_losses)
        return progress

    graph = None
    if device == "cuda":
        stream = torch.cuda.Stream()
        stream.wait_stream(torch.cuda.current_stream())
        with torch.cuda.stream(stream):
            [run_step() for _ in range(3)]
        torch.cuda.current_stream().wait_stream(stream)
        with torch.cuda.graph(graph := torch.cuda.CUDAGraph()):
            run_step()
        losses.zero_()
    start, progress, step, report_step, report_progress = time.time(), 0.0, 0, 0, 0.1
    while progress < 1:
        rate.fill_(settings["rate"] * min((step + 1) / 40, 1, 0.01 + (1 - progress) / 0.7))
        hint_weight.fill_(settings["hint"] * max(0, 1 - progress / 0.6))
        progress, step = (time.time() - start) / settings["seconds"], step + 1
        if graph:
            graph.replay()
            if step % 10 == 0:
                torch.cuda.synchronize()
        else:
            progress = run_step(progress)
        if progress >= report_progress and rank == 0:
            frame_count = step * settings["batch"] * settings.get("replicas", 1)
            if device == "cpu" or progress >= 1:
                print(
                    name,
                    costs,
                    f"{progress:.1f} step {step} frames {frame_count}",
                    (losses / (step - report_step)).tolist(),
                )
                state = {key: value.cpu().contiguous() for key, value in model.state_dict().items()}
                torch.save(
                    {"state": state, "settings": settings, "frames": frame_count, "costs": costs},
                    ROOT / f"runs/{name}.pt",
                )
            losses.zero_()
            report_step, report_progress = step, min(1, report_progress + 0.1)


def parse_settings(arguments):
    def parse_value(text):
        try:
            return ast.literal_eval(text)
        except (ValueError, SyntaxError):
            return text

    settings = {key: parse_value(value) for key, value in (argument.split("=") for argument in arguments)}
    return DEFAULTS | settings


def main():
    name, settings, cores = sys.argv[1], parse_settings(sys.argv[2:]), sorted(os.sched_getaffinity(0))
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    context, examples, settings["replicas"] = multiprocessing.get_context("fork"), Examples("cpu"), len(cores)
    size = sum(weight.numel() for weight in build_model(settings).parameters())
    buffers, barrier = torch.zeros(2, len(cores), size + 1).share_memory_(), context.Barrier(len(cores))

    def run_replica(rank):
        os.sched_setaffinity(0, [cores[rank]])
        parity = 0

        def exchange(gradient, progress):
            nonlocal parity
            parity ^= 1
            buffers[parity, rank, :-1], buffers[parity, rank, -1] = gradient, progress
            barrier.wait(120)
            mean = buffers[parity].mean(0)
            return mean[:-1], float(mean[-1])

        train_model(name, settings, examples, rank, exchange if len(cores) > 1 else None)

    processes = [context.Process(target=run_replica, args=(rank,), daemon=True) for rank in range(1, len(cores))]
    [process.start() for process in processes]
    run_replica(0)


if __name__ == "__main__":
    main()
