"""Scores `dpsplit detect VIDEO --output R --feed-output F`, with no other option, on real cameras.

`device` is the mAP50 of the results, and `boxes` and `tracks` are those of the feed. A frame that the feed lacks counts
as one without boxes. `count_error` compares the labelled crossings with those of the feed's tracks, counted alike: a
recording's crossings are not stored. `mean_epsilon` is per frame. docs/accuracy.md lists the data directory's files.
"""

import argparse
import collections
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from pathlib import Path
from typing import NamedTuple

from dpsplit.common.parallel import count_cores
from dpsplit.counts.tracking.records import MIN_COUNTED_SCORE
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.scenes.sprites import CLASS_NAMES

import av
import numpy as np

import real_cameras
from real_cameras import CAMERAS, FrameLabels, load_labels

FADE_TIMES_S, FADE_BRIGHTNESS = (30, 60), (1.0, 0.6)
SHAKE_FRACTION = 0.01  # the deviation of a shift, relative to the picture's height
SHAKE_MEMORY = 0.7  # from one frame to the next
# `full_rate` plays every frame of a file that is faster than 15 frames/s.
VARIANTS = {
    "plain": list(CAMERAS),
    "fade": ["pets"],
    "shaking": ["pets", "freeway"],
    "half_rate": ["pets"],
    "full_rate": ["motorway", "aisle"],
}


class Case(NamedTuple):
    camera_name: str
    variant: str


class Video(NamedTuple):
    """`source_indexes` has each frame's index in `read_frames`, or a fraction for a frame between two of them."""

    source_indexes: np.ndarray
    first_index: int
    size: tuple[int, int]


def write_video(case: Case, source_path: Path, output_path: Path) -> Video:
    """Write the case's video without loss."""
    camera_step = CAMERAS[case.camera_name].frame_step
    step = {"full_rate": 1, "half_rate": 2 * camera_step}.get(case.variant, camera_step)
    frames, fps = list(real_cameras.read_frames(source_path, step)), real_cameras.read_frame_rate(source_path) / step
    indexes, first_index = real_cameras.list_frame_indexes(case.camera_name, len(frames), fps)
    generator, shift, size = np.random.default_rng(0), np.zeros(2), (frames[0].width, frames[0].height)
    with av.open(output_path, "w") as container:
        stream = container.add_stream(
            "libx264", Fraction(fps).limit_denominator(1001), {"qp": "0", "preset": "ultrafast"}
        )
        stream.codec_context.width, stream.codec_context.height = size
        for number, index in enumerate(indexes):
            pixels = frames[index].to_ndarray(format="rgb24")
            if case.variant == "fade":
                pixels = (pixels * np.float32(np.interp(number / fps, FADE_TIMES_S, FADE_BRIGHTNESS))).astype(np.uint8)
            if case.variant == "shaking":
                shift = SHAKE_MEMORY * shift + generator.normal(0, (1 - SHAKE_MEMORY**2) ** 0.5, 2)
                for axis, offset in enumerate(np.rint(shift * SHAKE_FRACTION * size[1]).astype(int)):
                    pixels = pixels.take(np.arange(pixels.shape[axis]) + offset, axis, mode="clip")
            container.mux(stream.encode(av.VideoFrame.from_ndarray(pixels)))
        container.mux(stream.encode())
    return Video(np.array(indexes) * step / camera_step, first_index, size)


def read_lines(path: Path) -> dict[int, dict]:
    return {line["frame_index"]: line for line in map(json.loads, path.read_text().splitlines())}


def compute_class_scores(
    lines: dict[int, dict], key: str, labels: dict[int, FrameLabels], min_height: float
) -> dict[str, float]:
    """Return the AP50 of each class that has labels."""
    boxes, scores = [], {}
    for index in labels:
        rows = [
            [box["x0"], box["y0"], box["x1"], box["y1"], box["score"], CLASS_NAMES.index(box["class_name"])]
            for box in lines.get(index, {}).get(key, [])
        ]
        boxes.append(np.array(rows, np.float32).reshape(-1, 6))
    ignore_regions = [entry.ignore_regions for entry in labels.values()]
    for class_index, name in enumerate(CLASS_NAMES):
        class_labels = [entry.labels[entry.labels[:, 0] == class_index] for entry in labels.values()]
        score = compute_accuracy(boxes, class_labels, ignore_regions, CLASS_NAMES, min_height=min_height).map50
        if score is not None:
            scores[name] = round(score, 3)
    return scores


def list_trajectories(feed: dict[int, dict], video: Video) -> list[np.ndarray]:
    trajectories = collections.defaultdict(list)
    for index in sorted(index for index in feed if index >= video.first_index - 1):
        for box in feed[index]["tracks"]:
            if box["score"] >= MIN_COUNTED_SCORE:
                trajectories[box["track_id"]].append(((box["x0"] + box["x1"]) / 2, box["y1"]))
    return [np.divide(points, video.size) for points in trajectories.values()]


def measure_case(case: Case, arguments: argparse.Namespace, output_directory: Path) -> dict:
    camera = CAMERAS[case.camera_name]
    video_path, results_path, feed_path = (output_directory / name for name in ("video.mp4", "r.jsonl", "f.jsonl"))
    video = write_video(case, arguments.data_directory / camera.file_name, video_path)
    command = [sys.executable, "-m", "dpsplit", "detect", video_path, "--output", results_path]
    command += ["--network", arguments.network]
    command += ["--feed-output", feed_path, *(["--model", arguments.model] if arguments.model else [])]
    subprocess.run(command, capture_output=True, text=True, check=True, timeout=1800)
    results, feed = read_lines(results_path), read_lines(feed_path)
    scored_indexes = range(video.first_index, len(results))
    metrics = {
        "mean_epsilon": np.mean([feed.get(index, {}).get("epsilon", 0) for index in scored_indexes]),
        "offloaded_fraction": np.mean([result["source"] == "offloaded" for result in results.values()]),
        "feed_fraction": len(feed) / len(results),
    }
    source_labels, class_scores = load_labels(arguments.data_directory, case.camera_name), {}
    labels = {index: source_labels.get(video.source_indexes[index]) for index in scored_indexes}
    if labels := {index: entry for index, entry in labels.items() if entry}:
        for name, lines, key in (("device", results, "boxes"), ("boxes", feed, "boxes"), ("tracks", feed, "tracks")):
            class_scores[name] = compute_class_scores(lines, key, labels, camera.min_height * video.size[1])
            metrics[name] = np.mean(list(class_scores[name].values()))
    first_source_index = round(video.source_indexes[video.first_index])
    if expected := real_cameras.load_crossings(arguments.data_directory, case.camera_name, first_source_index):
        counted = real_cameras.count_crossings(list_trajectories(feed, video), camera.lines)
        metrics["count_error"] = real_cameras.compute_count_error(counted, expected)
        metrics["counted"], metrics["expected"] = counted.total(), expected.total()
    return {name: round(float(value), 3) for name, value in metrics.items()} | {"by_class": class_scores}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--camera", action="append", choices=CAMERAS, help="default: each one whose video exists")
    parser.add_argument("--variant", action="append", choices=VARIANTS, help="default: all")
    parser.add_argument("--model", type=Path, help="default: the packaged model")
    parser.add_argument("--network", choices=("auto", "small", "large"), default="auto")
    parser.add_argument("--jobs", type=int, default=max(1, count_cores() // 2), help="cases that run at a time")
    parser.add_argument("--json", action="store_true")
    arguments = parser.parse_args()
    available_names = [name for name in CAMERAS if (arguments.data_directory / CAMERAS[name].file_name).exists()]
    names = arguments.camera or available_names or ["pets"]
    for name in names:
        if name not in available_names:
            parser.error(f"{arguments.data_directory} has no {CAMERAS[name].file_name}; see docs/accuracy.md")
        load_labels(arguments.data_directory, name)  # The teacher forks, so it runs before any thread starts.

    def run_case(case: Case) -> dict:
        with tempfile.TemporaryDirectory() as directory:
            try:
                metrics = measure_case(case, arguments, Path(directory))
            except subprocess.CalledProcessError as error:
                metrics = {"error": error.stderr.strip().splitlines()[-1]}
        summary = {name: value for name, value in metrics.items() if name != "by_class"}
        print(*case, summary, file=sys.stderr if arguments.json else sys.stdout, flush=True)
        return metrics

    cases = [
        Case(name, variant) for variant in arguments.variant or VARIANTS for name in VARIANTS[variant] if name in names
    ]
    report: dict[str, dict] = {name: {} for name in names}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for case, metrics in zip(cases, executor.map(run_case, cases), strict=True):
            report[case.camera_name][case.variant] = metrics
    if arguments.json:
        print(json.dumps(report))


if __name__ == "__main__":
    main()
