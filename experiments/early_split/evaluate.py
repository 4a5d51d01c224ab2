"""Scores variants on the held-out cameras with the product's scorer. Usage: evaluate.py NAME[:local|:tracks] ..."""

import json
import os
import pickle
import sys
from pathlib import Path

import cv2
import numpy as np
import torch
from models import Detector, convert_inputs
from train import unstack_blocks

from dpsplit.common.parallel import map_in_processes
from dpsplit.detector import geometry
from dpsplit.detector.background import stack_blocks
from dpsplit.detector.boxes import compute_local_boxes
from dpsplit.detector.extrapolation import extrapolate_candidates
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.network import Network
from dpsplit.scenes.sprites import CLASS_NAMES

ROOT = Path(os.environ["SPLIT_ROOT"])
CAMERAS = [
    "pets",
    "car_park",
    "hall",
    "warehouse",
    "freeway",
    "motorway",
    "driving",
    "night_street",
    "square",
    "stroller",
    "platform",
    "crossing",
]


def load_model(name):
    """`name` ends with @INDEX for one of a sweep's mechanisms."""
    name, _, index = name.partition("@")
    checkpoint = torch.load(ROOT / f"runs/{name}.pt")
    model = Detector(**checkpoint["settings"])
    model.load_state_dict(checkpoint["state"])
    model.mechanism_indexes = torch.tensor([int(index or 0)])
    return model.eval().requires_grad_(False).to(memory_format=torch.channels_last)


def decode_predictions(predictions):
    codes = (
        (predictions * (geometry.SIGNED_STEPS / geometry.MAX_LOGIT) + geometry.ZERO_CODE).round().clamp(0, 255).byte()
    )
    return [
        geometry.decode_candidates(frame.T.numpy(), class_count=3, min_score=0.08, max_count=192) for frame in codes
    ]


def track_candidates(candidates, entry):
    """Return the replies' boxes and the tracks of the product's release at epsilon 32, for each frame."""
    from dpsplit.detector.replies import decode_reply
    from dpsplit.detector.stillness import StillnessMonitor
    from dpsplit.detector.view import CameraView
    from dpsplit.privacy.emission import Observation
    from dpsplit.privacy.layout import get_layout
    from dpsplit.privacy.levels import LEVEL_COSTS
    from dpsplit.tools.evaluation.pipeline import release_observations, track_payloads

    spec, monitor = load_packaged_model().spec, StillnessMonitor()
    observations = [
        Observation(rows, 0.0, 0.0, monitor.measure_candidates(rows, index / entry["fps"]))
        for index, rows in enumerate(candidates)
    ]
    payloads = release_observations(observations, layout=get_layout(tuple(spec.log_aspects)), cost=LEVEL_COSTS[-2])
    results = track_payloads(
        payloads, spec=spec, view=CameraView(fps=entry["fps"], warp_secret=None, letterbox=entry["letterbox"])
    )
    return {
        "reply": [decode_reply(results.replies[index])[0] for index in entry["labels"]],
        "tracks": [results.get_tracks(index)[:, :6] for index in entry["labels"]],
    }


def score_camera(job):
    (name, _, mode), camera = job[0].partition(":"), job[1]
    torch.set_num_threads(1)
    entry, inputs = (
        pickle.loads((ROOT / f"cache/test_{camera}.pickle").read_bytes()),
        np.load(ROOT / f"cache/ram/test_{camera}.npy", mmap_mode="r"),
    )
    is_tracked = mode in ("reply", "tracks")
    indexes = np.arange(len(inputs)) if is_tracked else np.array(list(entry["labels"]))
    if mode.startswith(
        "every"
    ):  # A slow board: each detection takes `period` frames, and the frames between are extrapolated.
        period, rows = int(mode[5:]), entry["packaged"]
        starts = (indexes + 1) // period * period - period
        candidates = [
            extrapolate_candidates(rows[start - period], rows[start], (index - start) / period)
            for index, start in zip(indexes, starts, strict=False)
        ]
    elif mode == "half":  # The packaged network on the thin networks' input, enlarged again.
        network, candidates = Network(load_graphs(), load_packaged_model()), []
        for planes in unstack_blocks(torch.from_numpy(inputs[indexes])).numpy():
            image = np.array([cv2.resize(plane, (512, 384), interpolation=cv2.INTER_CUBIC) for plane in planes[:3]])
            candidates.append(
                network.detect_objects({"image": stack_blocks(image)[None], "motion": stack_blocks(planes[3:7])[None]})
            )
    elif name == "packaged":
        candidates = [entry["packaged"][index] for index in indexes]
    else:
        model, candidates = load_model(name), []
        with torch.autocast("cpu", torch.bfloat16):
            if model.tail is None or mode == "local" or is_tracked:
                for part in np.array_split(indexes, len(indexes) // 8):
                    candidates += decode_predictions(model.encoder(convert_inputs(torch.from_numpy(inputs[part])))[0])
            else:
                lags = range(1 + model.history * (mode != "single"))
                needed, releases = np.unique([indexes - lag for lag in lags]), {}
                for part in np.array_split(needed, len(needed) // 8):
                    releases |= zip(
                        part,
                        model.release(model.encode(convert_inputs(torch.from_numpy(inputs[part])))[1]),
                        strict=False,
                    )
                for part in np.array_split(indexes, len(indexes) // 8):
                    predictions = model.run_tail(
                        [torch.stack([releases[index - lag] for index in part]) for lag in lags]
                    )[0]
                    candidates += decode_predictions(predictions)
    boxes = track_candidates(candidates, entry)[mode] if is_tracked else list(map(compute_local_boxes, candidates))
    letterbox = entry["letterbox"]
    boxes = [
        np.array([[*letterbox.map_box_to_source(row[:4]), *row[4:6]] for row in rows.tolist()], np.float32).reshape(
            -1, 6
        )
        for rows in boxes
    ]
    labels, regions = zip(*entry["labels"].values(), strict=False)
    scores = {}
    for index, class_name in enumerate(CLASS_NAMES):
        class_labels = [rows[rows[:, 0] == index] for rows in labels]
        if (
            score := compute_accuracy(boxes, class_labels, regions, CLASS_NAMES, min_height=entry["min_height"]).map50
        ) is not None:
            scores[class_name] = round(score, 4)
    return scores


if __name__ == "__main__":
    results = iter(map_in_processes(score_camera, [(name, camera) for name in sys.argv[1:] for camera in CAMERAS]))
    print(" " * 22, *(camera[:5].rjust(5) for camera in CAMERAS), " mean  cyclists")
    for name in sys.argv[1:]:
        scores = {camera: next(results) for camera in CAMERAS}
        (ROOT / f"runs/{name}.json").write_text(json.dumps(scores))
        means = [np.mean(list(entry.values())) for entry in scores.values()]
        cyclists = [f"{entry['cyclist']:.2f}" for entry in scores.values() if "cyclist" in entry]
        print(name.ljust(22), *(f"{mean:5.2f}" for mean in means), f"{np.mean(means):.3f}", *cyclists)
