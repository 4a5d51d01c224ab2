"""Fine-tunes the large network and distils the small one from it, with the product's examples and losses, on a GPU.

The CPU cores render into a pool in the GPU's memory, and a step is one CUDA graph. The small network also learns to
predict the large one's features. A call runs for `--seconds`, and the next call continues from its checkpoint.
"""

import argparse
import itertools
import json
import mmap
import multiprocessing
import os
import threading
import time
from pathlib import Path

import cv2
import numpy as np
import safetensors.torch
import torch
import torch.nn.functional as F
from pack_photographs import read_photographs
from torch import nn

from dpsplit.pretraining import loss, objective
from dpsplit.pretraining.arithmetic import Arithmetic
from dpsplit.pretraining.collages import build_collage_sampler
from dpsplit.pretraining.examples import generate_examples
from dpsplit.pretraining.network import LargeNetwork, SmallNetwork
from dpsplit.pretraining.sources import build_packaged_source
from dpsplit.scenes.sprites import CYCLIST

CHUNK_SIZE = 16  # examples that a renderer hands over at once
CLASS_COUNT = 3
CYCLIST_WEIGHT = 0.5
WEIGHT_DECAY = 0.05
MAX_GRADIENT_NORM = 200
WARM_UP_STEP_COUNT = 200
REPORT_INTERVAL_S = 20


class ExamplePool:
    """A ring buffer on the device, which forked renderers refill."""

    def __init__(self, source, process_count):
        self.template = next(generate_examples(source, np.random.default_rng()))
        self.chunks = [
            {
                name: np.ndarray((CHUNK_SIZE, *array.shape), array.dtype, mmap.mmap(-1, CHUNK_SIZE * array.nbytes))
                for name, array in self.template.items()
            }
            for _ in range(4 * process_count)
        ]
        context = multiprocessing.get_context("fork")
        self.free_indexes, self.full_indexes = context.SimpleQueue(), context.SimpleQueue()
        for index in range(len(self.chunks)):
            self.free_indexes.put(index)
        for _ in range(process_count):
            context.Process(target=self.render_chunks, args=(source,), daemon=True).start()
        self.added_count = 0

    def render_chunks(self, source):
        os.nice(10)
        while True:
            index = self.free_indexes.get()
            try:
                examples = itertools.islice(generate_examples(source, np.random.default_rng()), CHUNK_SIZE)
                for row, example in enumerate(examples):
                    for name, array in example.items():
                        self.chunks[index][name][row] = array
            except (cv2.error, ValueError) as error:
                print("a chunk failed:", repr(error), flush=True)
                self.free_indexes.put(index)
            else:
                self.full_indexes.put(index)

    def start_uploads(self, capacity, device):
        self.capacity, self.lock = capacity, threading.Lock()
        self.arrays = {
            name: torch.zeros((capacity, *array.shape), dtype=torch.from_numpy(array).dtype, device=device)
            for name, array in self.template.items()
        }
        threading.Thread(target=self.upload_chunks, args=(device,), daemon=True).start()

    def upload_chunks(self, device):
        """An example that a step reads during its replacement mixes two. That affects about 1 in 10,000."""
        with torch.cuda.stream(torch.cuda.Stream() if device == "cuda" else None):
            while True:
                index, start = self.full_indexes.get(), self.added_count % self.capacity
                with self.lock:
                    for name, array in self.chunks[index].items():
                        self.arrays[name][start : start + CHUNK_SIZE].copy_(torch.from_numpy(array))
                self.free_indexes.put(index)
                self.added_count += CHUNK_SIZE


class Optimizer:
    """Muon for the dense hidden convolutions, in one zero-padded batch, and AdamW for the rest."""

    def __init__(self, network, extra_parameters=()):
        self.weights = [layer.weight for layer in network.list_convolutions() if layer.groups == 1]
        self.parameters = [value for value in (*network.parameters(), *extra_parameters) if value.requires_grad]
        others = [value for value in self.parameters if not any(value is weight for weight in self.weights)]
        self.rate = torch.tensor(0.0)
        self.adam = torch.optim.AdamW(
            others, self.rate, (0.9, 0.99), weight_decay=0, fused=True, capturable=self.rate.is_cuda
        )
        shapes = np.array([self.view_matrix(weight).shape for weight in self.weights])
        self.gradients = torch.zeros(len(shapes), *shapes.max(0).tolist())
        self.momentum, self.updates = torch.zeros_like(self.gradients), torch.zeros_like(self.gradients)
        self.gains = torch.tensor(0.2 * np.sqrt(shapes.max(1)), dtype=torch.float32)[:, None, None]
        self.areas = [np.s_[index, :rows, :columns] for index, (rows, columns) in enumerate(shapes.tolist())]

    @staticmethod
    def view_matrix(weight):
        matrix = weight.detach().permute(0, 2, 3, 1).reshape(len(weight), -1)
        return matrix if len(matrix) <= matrix.shape[1] else matrix.T

    @torch.no_grad()
    def apply_gradients(self):
        nn.utils.clip_grad_norm_(self.parameters, MAX_GRADIENT_NORM)
        self.adam.step()
        for weight, area in zip(self.weights, self.areas, strict=True):
            self.gradients[area] = self.view_matrix(weight.grad)
        self.momentum.lerp_(self.gradients, 0.05)
        matrices = self.gradients.lerp(self.momentum, 0.95)
        matrices = (matrices / (matrices.norm(dim=(1, 2), keepdim=True) + 1e-7)).bfloat16()
        for _ in range(5):
            gram = matrices @ matrices.mT
            matrices = 3.4445 * matrices + (-4.775 * gram + 2.0315 * gram @ gram) @ matrices
        updates = matrices * (self.gains * self.rate)
        torch._foreach_mul_(self.weights, 1 - WEIGHT_DECAY * self.rate)
        for weight, area in zip(self.weights, self.areas, strict=True):
            self.view_matrix(weight).sub_(updates[area])


def compute_cyclist_loss(predictions, targets):
    """Return a frame's mean cross-entropy of the cyclist among the classes, at the positions of cyclists.

    The edge forms no track from a score that a cyclist shares with the class of pedestrians.
    """
    logits = F.pad(predictions[:, 4:], (0, 0, 0, 1))  # The last class is the background.
    return -(logits.log_softmax(1)[:, CYCLIST] * (targets[:, 4] == CYCLIST)).sum(1).mean()


def build_source(path):
    """Return the packaged mixture, whose pasted cyclists have the weights of weigh_cyclists.py."""
    sampler = build_collage_sampler(read_photographs(path))
    entries = zip(sampler._cutouts[CYCLIST], json.loads(path.with_suffix(".json").read_text()), strict=True)
    sampler._cutouts[CYCLIST] = [image for image, weight in entries for _ in range(weight)]
    return build_packaged_source(sampler)


def load_modules(model_path, checkpoint_path):
    large, small = LargeNetwork(), SmallNetwork()
    weights = safetensors.torch.load_file(model_path)
    large.load_state_dict({name: weights[name] for name in large.state_dict()})
    small.add_normalization()
    for block in (*small.middle_blocks, *small.coarse_blocks):
        nn.init.constant_(block.projection.normalization.weight, 0.4)
    hints = nn.ModuleList([nn.Conv2d(48, 96, 1), nn.Conv2d(96, 128, 1)])
    modules = nn.ModuleDict({"large": large, "small": small, "hints": hints})
    modules.register_buffer("fraction", torch.tensor(0.0))
    if checkpoint_path.exists():
        modules.load_state_dict(modules.state_dict() | safetensors.torch.load_file(checkpoint_path))
    return modules.to(memory_format=torch.channels_last)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photographs", type=Path, help="the output of pack_photographs.py")
    parser.add_argument("--initial-model", type=Path, required=True, help="a model file with the large network")
    parser.add_argument("--checkpoint", type=Path, required=True)
    parser.add_argument("--seconds", type=float, required=True, help="the length of this call")
    parser.add_argument("--end-fraction", type=float, default=1, help="of the schedule, at the end of this call")
    parser.add_argument("--batch-size", type=int, default=64)
    parser.add_argument("--capacity", type=int, default=65536, help="examples in the pool, of 0.9 MB each")
    parser.add_argument("--processes", type=int, default=15)
    parser.add_argument("--rates", type=float, nargs=2, default=(2.5e-4, 3e-3), help="large and small")
    parser.add_argument("--identity-weight", type=float, default=10)
    parser.add_argument("--hint-weight", type=float, default=30)
    parser.add_argument("--compile", action="store_true", help="faster steps after some minutes of compilation")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    end_s = time.monotonic() + arguments.seconds
    cv2.setNumThreads(1)
    source = build_source(arguments.photographs)
    pool = ExamplePool(source, arguments.processes)
    device = "cuda" if torch.cuda.is_available() else "cpu"
    pool.start_uploads(arguments.capacity, device)
    torch.set_default_device(device)
    torch.backends.cudnn.benchmark = True
    loss._STRIDES = loss._STRIDES.to(device)

    modules = load_modules(arguments.initial_model, arguments.checkpoint)
    large, small, hints = modules.values()
    optimizers = Optimizer(large), Optimizer(small, hints.parameters())
    loss_weights, totals, filled_count = torch.zeros(6), torch.zeros(6), torch.tensor(1.0)

    def compute_losses(frames):
        with torch.autocast(device, torch.bfloat16, cache_enabled=False):
            stages = [
                net.compute_stages(Arithmetic(), *objective.convert_inputs(net, frames)) for net in (large, small)
            ]
            teacher, student = (
                net.compute_predictions(Arithmetic(), maps)[:, : 4 + CLASS_COUNT].float()
                for net, maps in zip((large, small), stages, strict=True)
            )
            estimates = [hint(maps) for hint, maps in zip(hints, stages[1][1:], strict=True)]
        hint_loss = sum(
            F.mse_loss(estimate.float(), maps.detach().float()) / maps.detach().float().square().mean()
            for estimate, maps in zip(estimates, stages[0][1:], strict=True)
        )
        large_losses = objective.compute_network_losses(large, teacher, frames)
        small_losses = objective.compute_network_losses(small, student, frames, teacher.detach())
        label_loss = loss.compute_detection_losses(student.detach(), frames.targets).mean()
        student = small.remove_offset(student)
        detection_loss = small_losses.detection + CYCLIST_WEIGHT * compute_cyclist_loss(student, frames.targets)
        return torch.stack([*large_losses, detection_loss, small_losses.identity, hint_loss, label_loss])

    if arguments.compile:
        compute_losses = torch.compile(compute_losses, dynamic=False)

    def run_step():
        indexes = (torch.rand(arguments.batch_size) * (filled_count - 0.01)).long()
        batch = {name: array.index_select(0, indexes) for name, array in pool.arrays.items()}
        frames = objective.augment_batch(batch, torch.bfloat16)
        losses = compute_losses(frames)
        (losses * loss_weights).sum().backward()
        totals.add_(losses.detach())
        for optimizer in optimizers:
            optimizer.apply_gradients()
        modules.zero_grad()

    while pool.added_count < 4 * arguments.batch_size:
        time.sleep(0.1)
    filled_count.fill_(min(pool.added_count, pool.capacity))
    if device == "cuda":
        with torch.cuda.stream(stream := torch.cuda.Stream()):
            torch.cuda.synchronize()
            for _ in range(3):
                run_step()
        torch.cuda.synchronize()
        with pool.lock, torch.cuda.graph(graph := torch.cuda.CUDAGraph(), stream=stream):
            run_step()
        run_step = graph.replay

    start_s = report_s = time.monotonic()
    print(f"ready with {end_s - start_s:.0f} s left; losses: large, identity, small, identity, hint, small on labels")
    start_fraction, step_count, report_step_count = float(modules.fraction), 0, 0
    totals.zero_()
    while (now_s := time.monotonic()) < end_s:
        fraction = float(np.interp(now_s, (start_s, end_s), (start_fraction, arguments.end_fraction)))
        for optimizer, rate in zip(optimizers, arguments.rates, strict=True):
            optimizer.rate.fill_(rate * min(1, 1.25 * (1 - fraction)) * min(1, (step_count + 1) / WARM_UP_STEP_COUNT))
        small_identity_weight = arguments.identity_weight * min(1, 0.1 + 1.5 * fraction)
        hint_weight = arguments.hint_weight * (1 - 0.8 * fraction)
        loss_weights.copy_(torch.tensor([1, arguments.identity_weight, 1, small_identity_weight, hint_weight, 0]))
        filled_count.fill_(min(pool.added_count, pool.capacity))
        for _ in range(5):
            run_step()
        step_count += 5
        if now_s > report_s + REPORT_INTERVAL_S:
            means = (totals / (step_count - report_step_count)).tolist()
            print(f"{fraction:.3f} steps {step_count} examples {pool.added_count}", *(f"{x:.2f}" for x in means))
            if not np.isfinite(means).all():
                raise SystemExit("a loss is not finite")
            report_s, report_step_count = now_s, step_count
            totals.zero_()
            save_checkpoint(modules, fraction, arguments.checkpoint)
    if step_count:
        save_checkpoint(modules, arguments.end_fraction, arguments.checkpoint)


def save_checkpoint(modules, fraction, path):
    modules.fraction.fill_(fraction)
    safetensors.torch.save_file({name: value.cpu().contiguous() for name, value in modules.state_dict().items()}, path)


if __name__ == "__main__":
    main()
