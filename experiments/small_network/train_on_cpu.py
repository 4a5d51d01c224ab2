"""Distils the small network from a fixed large one on a few cores, with the product's examples and losses.

Renderers run the large network once for each example, and keep only the small network's inputs, in a ring buffer that
all replicas share. Replicas never wait for each other: each adds its gradient to a shared sum, and the one that
completes the sum takes the step. The checkpoint is that of train_on_gpu.py, and a call continues from it.
"""

import argparse
import copy
import itertools
import mmap
import multiprocessing
import signal
import time
from pathlib import Path

import cv2
import numpy as np
import torch
import torch.nn.functional as F
from train_on_gpu import (
    CLASS_COUNT,
    CYCLIST_WEIGHT,
    WARM_UP_STEP_COUNT,
    Optimizer,
    build_source,
    compute_cyclist_loss,
    load_modules,
    save_checkpoint,
)

from dpsplit.common.child_process import set_parent_death_signal
from dpsplit.pretraining import loss, objective
from dpsplit.pretraining.arithmetic import HIDDEN_RANGE, Arithmetic
from dpsplit.pretraining.examples import generate_examples
from dpsplit.pretraining.network import convert_codes
from dpsplit.pretraining.replicas import run_replicas

CHUNK_SIZE = 4
HINT_CODES_PER_UNIT = 20
REPORT_STEP_COUNT = 400


class UnclampedArithmetic(Arithmetic):
    """Omits the rarely reached limits of the int8 ranges, which saves a fifth of a step."""

    def convolve(self, layer, maps, output_range=HIDDEN_RANGE):
        return layer(maps).relu_() if output_range == HIDDEN_RANGE else layer(maps)

    def add(self, first, second, output_range=HIDDEN_RANGE):
        return (first + second).relu_() if output_range == HIDDEN_RANGE else first + second


def compute_outputs(network, image, motion, is_clamped=True):
    arithmetic = Arithmetic() if is_clamped else UnclampedArithmetic()
    with torch.autocast("cpu", torch.bfloat16):
        inputs = (
            convert_codes(codes, value_range, torch.bfloat16)
            for codes, value_range in zip((image, motion), network.input_ranges.values(), strict=True)
        )
        stages = network.compute_stages(arithmetic, *inputs)
        return stages, network.compute_predictions(arithmetic, stages)[:, : 4 + CLASS_COUNT].float()


@torch.no_grad()
def render_chunk(examples, teacher):
    rows = list(itertools.islice(examples, CHUNK_SIZE))
    batch = {name: torch.from_numpy(np.stack([row[name] for row in rows])) for name in rows[0]}
    objective.mirror_examples(batch, slice(None, None, 2))
    stages, batch["teacher"] = compute_outputs(
        teacher, *(objective.stack_planes(batch[name].bfloat16()) for name in ("image", "motion"))
    )
    for name, maps in zip(("middle", "coarse"), stages[1:], strict=True):
        batch[name] = (maps * HINT_CODES_PER_UNIT).round().to(torch.int8).permute(0, 2, 3, 1)
    image = batch["image"]
    batch["image"] = F.avg_pool2d(image.float(), 2).round().byte() if torch.rand(()) < 0.4 else image[..., ::2, ::2]
    return {name: values.half() if values.is_floating_point() else values for name, values in batch.items()}


def start_renderers(source, teacher, process_count, capacity):
    """Return the ring buffer, and the number of examples that were added to it."""
    template = render_chunk(generate_examples(source, np.random.default_rng()), teacher)
    arrays = {
        name: torch.frombuffer(mmap.mmap(-1, capacity * values[0].nbytes), dtype=values.dtype).view(
            capacity, *values.shape[1:]
        )
        for name, values in template.items()
    }
    context = multiprocessing.get_context("fork")
    added_count = context.Value("q")

    def run_renderer():
        set_parent_death_signal(signal.SIGKILL)
        torch.seed()
        examples = generate_examples(source, np.random.default_rng())
        while True:
            chunk = render_chunk(examples, teacher)
            with added_count.get_lock():
                start = added_count.value % capacity
                for name, values in chunk.items():
                    arrays[name][start : start + CHUNK_SIZE] = values
                added_count.value += CHUNK_SIZE

    for _ in range(process_count):
        context.Process(target=run_renderer, daemon=True).start()
    return arrays, added_count


def augment_batch(batch, pair_count):
    """Mirror every second example, and append the first `pair_count` with other faces and plates."""
    objective.mirror_examples(batch, slice(1, None, 2))
    teacher = batch["teacher"].float()
    teacher[1::2] = teacher[1::2].index_select(-1, objective._get_mirrored_positions())
    teacher[1::2, 0] *= -1
    image, motion = objective._change_colors(batch["image"].bfloat16()), batch["motion"].bfloat16()
    others = objective.repaint_identities(image[:pair_count], motion[:pair_count], batch["identities"][:pair_count])
    image, motion = (objective.stack_planes(torch.cat(parts)) for parts in zip((image, motion), others, strict=True))
    teacher, targets = (torch.cat([values, values[:pair_count]]) for values in (teacher, batch["targets"].float()))
    return objective.Frames({"small": image}, motion, targets, pair_count), teacher


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photographs", type=Path, help="the output of pack_photographs.py")
    parser.add_argument("--initial-model", type=Path, required=True, help="a model file with the large network")
    parser.add_argument("--checkpoint", type=Path, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="until the end of the schedule")
    parser.add_argument("--batch-size", type=int, default=8, help="of one replica")
    parser.add_argument("--pair-count", type=int, default=2)
    parser.add_argument("--capacity", type=int, default=24000, help="examples in the buffer, of 0.6 MB each")
    parser.add_argument("--replicas", type=int, default=6)
    parser.add_argument("--renderers", type=int, default=2)
    parser.add_argument("--rate", type=float, default=3e-3)
    parser.add_argument("--identity-weight", type=float, default=10)
    parser.add_argument("--hint-weight", type=float, default=30)
    parser.add_argument("--frozen-fraction", type=float, default=0.5, help="from then on, no batch statistics")
    parser.add_argument("--gradient-count", type=int, default=4, help="of one step")
    arguments = parser.parse_args()
    end_s = time.monotonic() + arguments.seconds
    cv2.setNumThreads(1)
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    modules = load_modules(arguments.initial_model, arguments.checkpoint)
    source = build_source(arguments.photographs)
    arrays, added_count = start_renderers(source, modules["large"].eval(), arguments.renderers, arguments.capacity)
    optimizer = Optimizer(modules["small"], modules["hints"].parameters())

    for parameter in optimizer.parameters:
        parameter.grad = torch.zeros_like(parameter)
    optimizer.apply_gradients()  # creates the state
    adam_state = [value for state in optimizer.adam.state.values() for value in state.values()]
    totals = torch.zeros(4)
    for tensor in (optimizer.momentum, totals, *adam_state):
        tensor.share_memory_()
    modules.share_memory()
    gradient_count = multiprocessing.get_context("fork").Value("q")
    start_s, start_fraction = time.monotonic(), float(modules.fraction)

    def compute_losses(modules, frames, teacher, teacher_stages):
        stages, predictions = compute_outputs(
            modules["small"], frames.images["small"], frames.motion, modules.fraction > 0.8
        )
        hint_loss = 0
        for hint, maps, codes in zip(modules["hints"], stages[1:], teacher_stages, strict=True):
            with torch.autocast("cpu", torch.bfloat16):  # The features of a mirrored frame are not the mirrored ones.
                # A slice of the permuted maps keeps the gradient's channels last, which saves a third of a step.
                estimate = hint(maps.permute(0, 2, 3, 1)[: arguments.batch_size : 2].permute(0, 3, 1, 2))
            expected = codes[::2].permute(0, 3, 1, 2) / HINT_CODES_PER_UNIT
            hint_loss += F.mse_loss(estimate.float(), expected) / expected.square().mean()
        fitted = modules["small"].remove_offset(predictions)
        label_loss = loss.compute_detection_losses(fitted[:1].detach(), frames.targets[:1]).mean()
        detection_loss, identity_loss = objective.compute_network_losses(modules["small"], predictions, frames, teacher)
        detection_loss = detection_loss + CYCLIST_WEIGHT * compute_cyclist_loss(fitted, frames.targets)
        return torch.stack([detection_loss, identity_loss, hint_loss, label_loss])

    def apply_gradients(fraction):
        step = gradient_count.value // arguments.gradient_count
        factor = min(1, 1.25 * (1 - fraction)) * min(1, step / WARM_UP_STEP_COUNT)
        optimizer.rate.fill_(arguments.rate * factor)
        optimizer.apply_gradients()
        modules.zero_grad(set_to_none=False)
        if step % REPORT_STEP_COUNT == 0:
            means = (f"{value:.2f}" for value in (totals / REPORT_STEP_COUNT).tolist())
            print(
                f"{fraction:.3f} {time.monotonic() - start_s:.0f} s, steps {step} examples {added_count.value}", *means
            )
            totals.zero_()
            save_checkpoint(modules, fraction, arguments.checkpoint)

    def train_replica(_):
        torch.seed()
        own = copy.deepcopy(modules, {id(buffer): buffer for buffer in modules.buffers()})  # shares the statistics
        parameters = [value for name in ("small", "hints") for value in own[name].parameters() if value.requires_grad]
        while (fraction := float(np.interp(time.monotonic(), (start_s, end_s), (start_fraction, 1)))) < 1:
            for layer in own["small"].list_convolutions():
                layer.normalization.train(fraction < arguments.frozen_fraction)
            indexes = torch.randint(min(added_count.value, arguments.capacity), (arguments.batch_size,))
            batch = {name: array.index_select(0, indexes) for name, array in arrays.items()}
            frames, teacher = augment_batch(batch, arguments.pair_count)
            with torch.no_grad():
                torch._foreach_copy_(parameters, optimizer.parameters)
            losses = compute_losses(own, frames, teacher, (batch["middle"], batch["coarse"])) / arguments.gradient_count
            identity_weight = arguments.identity_weight * min(1, 0.1 + 1.5 * fraction)
            hint_weight = arguments.hint_weight * (1 - 0.8 * fraction)
            gradients = torch.autograd.grad(
                losses[0] + identity_weight * losses[1] + hint_weight * losses[2], parameters
            )
            with gradient_count.get_lock():
                torch._foreach_add_([value.grad for value in optimizer.parameters], gradients)
                totals.add_(losses.detach())
                gradient_count.value += 1
                if gradient_count.value % arguments.gradient_count == 0:
                    apply_gradients(fraction)

    while added_count.value < 200:
        time.sleep(0.1)
    print("losses: detection, identity, hint, detection on labels alone")
    run_replicas(train_replica, arguments.replicas)
    save_checkpoint(modules, 1, arguments.checkpoint)


if __name__ == "__main__":
    main()
