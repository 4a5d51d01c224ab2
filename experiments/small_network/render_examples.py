"""Renders examples with the large network's outputs into a ring buffer of files, until it is stopped.

Put the directory on tmpfs. A training reads it while it is refilled, so either side can restart without the other.
"""

import argparse
import functools
import json
import multiprocessing
import signal
from pathlib import Path

import cv2
import numpy as np
from identity_pairs import IdentityPainter
from pack_photographs import read_photographs
from synthetic_pairs import SyntheticPairSampler

from dpsplit.common.child_process import set_parent_death_signal
from dpsplit.detector.background import stack_blocks
from dpsplit.detector.geometry import BOX_VALUE_COUNT, CENTERS
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_model
from dpsplit.detector.network import INPUT_SHAPES
from dpsplit.detector.targets import TARGET_SIZE
from dpsplit.scenes.sprites import CLASS_NAMES, CYCLIST, PEDESTRIAN
from dpsplit.tools.pretraining.collages import build_collage_sampler
from dpsplit.tools.pretraining.examples import observe_clip
from dpsplit.tools.pretraining.sources import build_packaged_source

OUTPUT_COUNT = BOX_VALUE_COUNT + len(CLASS_NAMES)
# "other_image" and "other_motion" have other faces and plates, and "teacher" has the large network's output codes.
FIELDS = {
    prefix + name: (np.uint8, shape[1:]) for prefix in ("", "other_") for name, shape in INPUT_SHAPES["small"].items()
} | {"targets": (np.float16, (TARGET_SIZE, len(CENTERS))), "teacher": (np.uint8, (OUTPUT_COUNT, len(CENTERS)))}
FIELDS["is_pair"] = (np.bool_, ())
PAIR_PROBABILITY = 0.5
AVERAGED_PROBABILITY = 0.4  # of an image that is reduced by averaging, and not by sampling
MIN_CROWD_SIZE = 6
CROWD_WEIGHT = 3  # how much more often a photograph with a crowd is drawn
COLLAGE_PROBABILITY = 0.5  # of a collage in place of a clip of the packaged mixture, which has some too


class ExampleBuffer:
    """An example that is read during its replacement mixes two. That affects less than 1 in 10,000."""

    def __init__(self, directory, capacity=None):
        self.arrays = {
            name: self._open_array(directory / f"{name}.npy", dtype, (capacity, *shape))
            for name, (dtype, shape) in FIELDS.items()
        }
        self.added_count = self._open_array(directory / "added_count.npy", np.int64, (1,))
        self.capacity = len(self.arrays["image"])

    @staticmethod
    def _open_array(path, dtype, shape):
        return np.asarray(np.lib.format.open_memmap(path, "r+" if path.exists() else "w+", dtype, shape))

    def add_example(self, example):
        for name, array in example.items():
            self.arrays[name][self.added_count[0] % self.capacity] = array
        self.added_count += 1

    def sample_example(self, generator, is_pair):
        """Return a pair, or else an example without pasted heads."""
        while True:
            index = generator.integers(min(self.added_count[0], self.capacity))
            if self.arrays["is_pair"][index] == is_pair:
                break
        return {name: array[index] for name, array in self.arrays.items()}


def build_source(path, photographs):
    """Return the packaged mixture with more collages and crowds. Pasted cyclists have weigh_cyclists.py's weights."""
    sampler = build_collage_sampler(photographs)
    crowds = [entry for entry in photographs if np.count_nonzero(entry.labels[:, 0] == PEDESTRIAN) >= MIN_CROWD_SIZE]
    sampler._photographs += crowds * (CROWD_WEIGHT - 1)
    entries = zip(sampler._cutouts[CYCLIST], json.loads(path.with_suffix(".json").read_text()), strict=True)
    sampler._cutouts[CYCLIST] = [image for image, weight in entries for _ in range(weight)]
    source = build_packaged_source(sampler)
    return lambda generator: (sampler.sample_clip if generator.random() < COLLAGE_PROBABILITY else source)(generator)


def generate_examples(source, painter, generator):
    """Yield the targets, and one or two of (image planes, stacked motion planes)."""
    for frame in observe_clip(generator, source(generator), CLASS_NAMES):
        if generator.random() < PAIR_PROBABILITY:
            yield frame.targets, painter.paint_pair(generator, frame)
        else:
            yield frame.targets, [(frame.image, stack_blocks(frame.motion))]


def convert_versions(targets, versions, teacher, generator):
    image, motion = versions[0]
    (codes,) = teacher.run(None, {"image": stack_blocks(image)[None], "motion": motion[None]})
    is_averaged = generator.random() < AVERAGED_PROBABILITY

    def reduce_image(planes):
        if is_averaged:
            return np.array([cv2.resize(plane, None, None, 0.5, 0.5, cv2.INTER_AREA) for plane in planes])
        return np.ascontiguousarray(planes[:, ::2, ::2])

    example = {"targets": targets, "teacher": codes[0, :, :OUTPUT_COUNT].T, "is_pair": len(versions) == 2}
    for prefix, (image, motion) in zip(("", "other_"), versions, strict=False):
        example |= {f"{prefix}image": stack_blocks(reduce_image(image)), f"{prefix}motion": motion}
    return example


def run_renderer(sampler, model, buffer, lock):
    set_parent_death_signal(signal.SIGKILL)
    generator = np.random.default_rng()
    teacher = load_graphs().load_network_session(model, "large")
    while True:
        for targets, versions in sampler(generator):
            example = convert_versions(targets, versions, teacher, generator)
            with lock:
                buffer.add_example(example)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("photographs", type=Path, help="the output of pack_photographs.py")
    parser.add_argument("buffer_directory", type=Path)
    parser.add_argument("--teacher", type=Path, required=True, help="a model file with the large network")
    parser.add_argument("--capacity", type=int, default=32000, help="examples in the buffer, of 0.76 MB each")
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--synthetic", action="store_true", help="render only the simulator's scenes")
    arguments = parser.parse_args()
    cv2.setNumThreads(1)
    arguments.buffer_directory.mkdir(parents=True, exist_ok=True)
    context = multiprocessing.get_context("fork")
    model = load_model(arguments.teacher).select_network("large")
    buffer = ExampleBuffer(arguments.buffer_directory, arguments.capacity)
    photographs = read_photographs(arguments.photographs)
    painter = IdentityPainter(photographs, synthetic_probability=0.1)
    if arguments.synthetic:
        sampler = SyntheticPairSampler(painter).generate_examples
    else:
        sampler = functools.partial(generate_examples, build_source(arguments.photographs, photographs), painter)
    shared = (sampler, model, buffer, context.Lock())
    for _ in range(arguments.processes):
        context.Process(target=run_renderer, args=shared).start()


if __name__ == "__main__":
    main()
