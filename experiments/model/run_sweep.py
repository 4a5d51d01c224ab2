"""Train variants of one camera network side by side, one per CPU core, and print one JSON row for each.

Usage: python run_sweep.py fixed|moving CLIP_COUNT 'steps=4000,transport=shift' 'steps=4000,has_context=0' ...
Scores use floating-point noise and every frame of 96 unseen clips of 60 frames, the first frames included.
"""

import functools
import json
import multiprocessing
import os
import sys
import time
from dataclasses import fields

import torch
from variants import VariantEncoder, VariantHead

from dpsplit.data.scenes import SceneSettings, render_clip
from dpsplit.data.sprites import CLASS_NAMES
from dpsplit.detector.geometry import MAX_OFFSET, MIN_SCORE, select_boxes
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.pretraining.clip_pool import CLIP_FRAME_COUNT, ClipPool, prepare_clip
from dpsplit.pretraining.layers import flatten_positions
from dpsplit.pretraining.network import FRAME_INTERVAL_MS, Architecture, CameraNetwork, Sequences
from dpsplit.pretraining.optimizer import Optimizer
from dpsplit.pretraining.trainer import Recipe, Trainer
from dpsplit.privacy.accounting import compute_max_cost

HEAD_OPTIONS = ("transport", "has_context", "has_state", "depth", "bank_width", "state_width", "width", "output_width")


class VariantTrainer(Trainer):
    def compute_loss(self, sequences, targets):
        loss = super().compute_loss(sequences, targets)
        color_losses = getattr(self.network.encoder, "color_losses", [])
        if color_losses:
            loss = loss + torch.stack(color_losses).mean()
            color_losses.clear()
        return loss


def parse_value(text):
    if text[0].isalpha():
        return text
    return tuple(map(int, text.split("x"))) if "x" in text else json.loads(text)


def select_fields(options, settings_type):
    return {field.name: options[field.name] for field in fields(settings_type) if field.name in options}


def decode_predictions(predictions):
    scores, class_indexes = predictions[:, 4:].sigmoid().max(1)
    positions = scores.argsort(descending=True)[: min(56, int((scores >= MIN_SCORE).sum()))]
    offsets = predictions[positions, :4].clamp(-MAX_OFFSET, MAX_OFFSET)
    return select_boxes(positions.numpy(), offsets.numpy(), scores[positions].numpy(), class_indexes[positions].numpy())


@torch.no_grad()
def evaluate_network(network, is_moving):
    detections, labels, ignore_regions = {"edge": [], "local": [], "fused": []}, [], []
    for first_seed in range(0, 96, 8):
        clips = [render_clip(SceneSettings(first_seed + index, 60, is_moving=is_moving)) for index in range(8)]
        prepared = [prepare_clip(clip) for clip in clips]
        references = torch.stack([clip.reference for clip in prepared]).float().expand(2, -1, -1, -1, -1)
        memory, ones = network.create_memory(8), torch.ones(2, 8)
        for start in range(0, 60, 2):
            pixels = torch.stack([clip.pixels[start : start + 2] for clip in prepared], 1).float()
            sequences = Sequences(pixels, references, ones * network.max_cost, ones * FRAME_INTERVAL_MS, ones > 0)
            edge, hidden, memory = network(sequences, memory, group_size=2)
            outputs = (flatten_positions(edge[-1]), *network.predict_on_device(hidden, edge[-1]))
            for boxes, predictions in zip(detections.values(), outputs, strict=True):
                boxes += map(decode_predictions, predictions)
            labels += [clip.labels[start + 1] for clip in clips]
            ignore_regions += [clip.ignore_regions[start + 1] for clip in clips]
    accuracies = {
        name: compute_accuracy(boxes, labels, ignore_regions, CLASS_NAMES) for name, boxes in detections.items()
    }
    return {name: round(accuracy.map50, 4) for name, accuracy in accuracies.items()}


def run_experiment(text, pool, is_moving):
    options = {key: parse_value(value) for key, value in (item.split("=") for item in text.split(","))}
    start_time, seed = time.time(), options.get("seed", 0)
    torch.manual_seed(seed)
    build_head = functools.partial(VariantHead, **{key: options[key] for key in HEAD_OPTIONS if key in options})
    architecture = Architecture(build_head=build_head, **select_fields(options, Architecture))
    max_cost = compute_max_cost(epsilon=options.get("epsilon", 8))
    network = CameraNetwork(architecture, class_count=3, is_fixed=not is_moving, max_cost=max_cost)
    if "mode" in options:
        network.encoder = VariantEncoder(
            mode=options["mode"],
            color_weight=options.get("color_weight", 1),
            widths=architecture.encoder_widths,
            channel_count=architecture.cell_channel_count,
            is_fixed=not is_moving,
        )
    trainer = VariantTrainer(network, pool, Recipe(**select_fields(options, Recipe)), seed=seed)
    if options.get("optimizer") == "adam":
        trainer.optimizer = Optimizer(network, weight_decay=trainer.recipe.weight_decay, use_muon=False)
    for step_index in range(options["steps"]):
        trainer.run_step(step_index / options["steps"])
    row = {"camera": sys.argv[1], "options": text, "loss": round(float(trainer.mean_loss), 3)}
    row["seconds"] = round(time.time() - start_time)
    print(json.dumps(row | evaluate_network(network, is_moving)), flush=True)


def main():
    torch.set_num_threads(1)
    is_moving, capacity = sys.argv[1] == "moving", int(sys.argv[2])
    pool = ClipPool(
        lambda index: render_clip(SceneSettings(10**9 + index, CLIP_FRAME_COUNT, is_moving=is_moving)),
        capacity=capacity,
        worker_count=len(os.sched_getaffinity(0)),
    )
    pool.allocate_storage(torch.device("cpu"))
    pool.add_clips(capacity)
    processes = [
        multiprocessing.get_context("fork").Process(target=run_experiment, args=(text, pool, is_moving))
        for text in sys.argv[3:]
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


if __name__ == "__main__":
    main()
