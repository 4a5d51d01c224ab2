"""Renders training examples into $SPLIT_ROOT/cache/ram: the product's mixture, and clips of the training videos.

An input has 8 planes of 256 x 192 pixels: RGB, the 4 motion planes, and the mask of heads and plates, which no network
reads. It is stored in blocks of 4 x 4 pixels. Usage: render_examples.py STILL_COUNT CLIP_COUNT [--no-hints]
"""

import multiprocessing
import os
import pickle
import sys
from pathlib import Path

import cv2
import numpy as np

from dpsplit.detector.background import BackgroundModel, stack_blocks
from dpsplit.detector.targets import assign_targets
from dpsplit.scenes.sprites import CLASS_NAMES
from dpsplit.tools.pretraining.clips import crop_boxes
from dpsplit.tools.pretraining.collages import CollageSampler, Photograph, cut_out_objects
from dpsplit.tools.pretraining.examples import generate_examples, list_identity_regions, mark_identities
from dpsplit.tools.pretraining.sources import build_packaged_source

ROOT = Path(os.environ["SPLIT_ROOT"])
CLIP_LENGTH, CLIP_LABEL_COUNT = 10, 3  # frames 3, 6 and 9 of a clip are labelled


def build_input(image, motion, identities=None):
    half = [cv2.resize(plane, (256, 192), interpolation=cv2.INTER_AREA) for plane in image]
    return stack_blocks(np.array([*half, *motion, np.zeros_like(motion[0]) if identities is None else identities]))


def generate_clip(generator, frames, labels):
    """Yield the image, the motion planes and the boxes of each frame of a randomly scaled and mirrored clip."""
    height, width = frames[0].shape[:2]
    scale = 512 / width * np.exp(generator.uniform(-0.25, 0.6)) * np.exp(generator.normal(0, 0.05, 2))
    offset = (np.array([512, 384]) - scale * (width, height)) * generator.uniform(0.1, 0.9, 2)
    if generator.random() < 0.5:
        scale[0], offset[0] = -scale[0], 512 - offset[0]
    matrix = np.array([[scale[0], 0, offset[0] + scale[0] / 2 - 0.5], [0, scale[1], offset[1] + scale[1] / 2 - 0.5]])
    colors = np.diag(generator.lognormal(-0.05, 0.2) * generator.lognormal(0, 0.07, 3))
    colors = colors[generator.permutation(3)] if generator.random() < 0.2 else colors
    background = BackgroundModel()

    def observe_frame(index, time_s):
        pixels = cv2.warpAffine(cv2.transform(frames[index], colors), matrix, (512, 384), borderValue=(114,) * 3)
        planes = np.array(cv2.split(pixels))
        return planes, background.compute_features(planes.transpose(1, 2, 0), time_s)

    for number, index in enumerate(generator.integers(len(frames), size=5)):
        observe_frame(index, 5.0 * number)
    start, direction = 3 * int(generator.integers(4, (len(frames) - 11) // 3)), generator.choice([-1, 1])
    observe_frame(start - direction, 20.0)
    for number in range(CLIP_LENGTH):
        index = start + direction * number
        image, motion = observe_frame(index, 20.0)
        if number not in (3, 6, 9):
            yield {"image": image, "motion": motion}
            continue
        boxes = np.concatenate(labels[index])
        corners = (boxes[:, 1:].reshape(-1, 2, 2) * scale + offset) / 2
        boxes[:, 1:] = np.sort(corners, 1).reshape(-1, 4)
        boxes, fractions = crop_boxes(boxes, (0, 0, 256, 192))
        is_label = (fractions > 0.35) & (np.arange(len(boxes)) < len(labels[index][0]))
        yield {
            "image": image,
            "motion": motion,
            "identities": mark_identities(
                generator, list_identity_regions(generator, boxes[is_label], None, CLASS_NAMES)
            ),
            "targets": assign_targets(boxes[is_label], boxes[~is_label & (fractions > 0)]),
        }


def read_video(path):
    capture, frames = cv2.VideoCapture(str(path)), []
    while (frame := capture.read()[1]) is not None:
        frames.append(np.ascontiguousarray(frame[..., ::-1]))
    return frames


def load_photographs():
    if (path := ROOT / "cache/photographs.pickle").exists():
        return pickle.loads(path.read_bytes())
    return [
        Photograph(cv2.imdecode(pixels, 1), labels, regions, cv2.imdecode(instances, 0))
        for pixels, labels, regions, instances in pickle.loads((ROOT / "cache/packed.pickle").read_bytes())
    ]


def main():
    import torch

    from dpsplit.detector.model import load_packaged_model
    from dpsplit.tools.pretraining.arithmetic import Arithmetic
    from dpsplit.tools.pretraining.network import DetectorNetwork, convert_codes

    cv2.setNumThreads(0)
    torch.set_num_threads(1)
    still_count, clip_count, has_hints = int(sys.argv[1]), int(sys.argv[2]), "--no-hints" not in sys.argv
    photographs = load_photographs()
    source = build_packaged_source(CollageSampler(photographs, cut_out_objects(photographs)))
    video_labels = pickle.loads((ROOT / "cache/videos/labels.pickle").read_bytes())
    videos = [(read_video(ROOT / "cache/videos" / f"{name}.mp4"), labels) for name, labels in video_labels.items()]
    weights = np.array([len(frames) for frames, _ in videos], float) ** 0.7
    example_count = still_count + CLIP_LABEL_COUNT * clip_count

    def create_array(name, shape, dtype):
        return np.lib.format.open_memmap(ROOT / f"cache/ram/{name}.npy", "w+", dtype, shape)

    inputs = create_array("inputs", (still_count + CLIP_LENGTH * clip_count, 48, 64, 128), np.uint8)
    targets = create_array("targets", (example_count, 5, 4032), np.float16)
    hints = create_array("hints", (example_count if has_hints else 1, 24, 32, 64), np.uint8)
    input_indexes = create_array("input_indexes", (example_count,), np.int64)
    teacher = DetectorNetwork().eval()
    teacher.load_state_dict(
        {name: torch.tensor(value) for name, value in load_packaged_model().compute_network_weights().items()}
    )
    teacher.to(torch.bfloat16, memory_format=torch.channels_last)
    captured = []
    teacher.middle.register_forward_hook(lambda module, arguments, output: captured.append(output[0]))

    @torch.no_grad()
    def store_example(example, input_index, index):
        inputs[input_index] = build_input(example["image"], example["motion"], example.get("identities"))
        if "targets" in example:
            targets[index], input_indexes[index] = example["targets"], input_index
            if has_hints:
                codes = {
                    name: torch.from_numpy(stack_blocks(np.ascontiguousarray(example[name])))[None]
                    for name in ("image", "motion")
                }
                teacher(
                    Arithmetic(),
                    *(convert_codes(value, name, torch.bfloat16).permute(0, 3, 1, 2) for name, value in codes.items()),
                )
                hints[index] = (captured.pop()[0].permute(1, 2, 0).float() * 42.5).round().byte().numpy()

    def render_share(rank, count):
        generator = np.random.default_rng([rank, still_count])
        for index, example in zip(range(rank, still_count, count), generate_examples(source, generator), strict=False):
            store_example(example, index, index)
        for clip in range(rank, clip_count, count):
            video = videos[generator.choice(len(videos), p=weights / weights.sum())]
            for number, example in enumerate(generate_clip(generator, *video)):
                store_example(
                    example, still_count + CLIP_LENGTH * clip + number, still_count + 3 * clip + number // 3 - 1
                )

    count = len(os.sched_getaffinity(0))
    processes = [
        multiprocessing.get_context("fork").Process(target=render_share, args=(rank, count)) for rank in range(count)
    ]
    [process.start() for process in processes]
    [process.join() for process in processes]
    assert not any(process.exitcode for process in processes)
    (ROOT / "cache/ram/still_count").write_text(str(still_count))


if __name__ == "__main__":
    main()
