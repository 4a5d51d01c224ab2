"""Renders the simulator's scenes twice, with other heads and plates, in the way that the approver's scenes show them.

There, a head is pasted at full resolution and without the scene's lighting, a vehicle has a plate of black symbols, and
the background is an empty street. The scenes' seeds and the heads are not the approver's.
"""

import random

import numpy as np
from PIL import Image

from dpsplit.detector.background import stack_blocks
from dpsplit.detector.frames import LabelledFrame
from dpsplit.detector.view import expand_frame
from dpsplit.scenes.clips import FIRST_UNSEEN_SEED, SceneSettings, build_scene, render_frames, render_scene
from dpsplit.scenes.sprites import CLASS_NAMES, VEHICLE
from dpsplit.tools.audit import appearances
from dpsplit.tools.audit.galleries import Gallery
from dpsplit.tools.pretraining.clips import TrainingClip
from dpsplit.tools.pretraining.examples import observe_clip

FRAME_COUNT = 5  # of one scene
SCENARIOS = (*appearances.SCENARIOS, "driving", "driving")  # A moving camera leaks most.
CONDITIONS = ("day",) * 6 + ("night", "rain")
TRAFFIC_PROBABILITY = 0.35  # of a scene with ordinary traffic, in place of one person and one vehicle
ORIGINAL_PROBABILITY = 0.5  # of such a scene whose first version keeps its own heads and plates
PHOTOGRAPHED_PROBABILITY = 0.15  # of a scene with photographed heads
FIRST_FRAME_PROBABILITY = 0.15  # of a frame whose predecessor is the empty street


def build_gallery(entries):
    return Gallery(tuple(map(Image.fromarray, entries)))


class SyntheticPairSampler:
    def __init__(self, painter):
        self.synthetic_heads = build_gallery(painter.synthetic_heads)
        self.photographed_heads = build_gallery(painter.photographed_heads)
        self.plates = build_gallery(painter.plates)

    def paste_entries(self, pixels, scene, frame_index, heads, entry_seed):
        generator = random.Random(entry_seed)
        gain = min(1, generator.uniform(0.6, 1.6))
        for track in scene.tracks:
            gallery = self.plates if track.appearance.class_index == VEHICLE else heads
            (region,) = appearances.compute_regions(track, np.array([frame_index]))
            pixels = gallery.paste_entry(pixels, generator.randrange(len(gallery)), region, gain=gain)
        return pixels

    def sample_clips(self, generator):
        """Return two clips that differ only in their heads and plates."""
        scenario, has_traffic = generator.choice(SCENARIOS), generator.random() < TRAFFIC_PROBABILITY
        is_moving = generator.random() < 0.45 if has_traffic else scenario == "driving"
        seed, frame_count = generator.randrange(FIRST_UNSEEN_SEED), appearances.APPEARANCE_FRAME_COUNT
        scene = build_scene(SceneSettings(seed, frame_count, generator.choice(CONDITIONS), is_moving))
        history = list(map(expand_frame, appearances.render_history(scene)[-generator.choice([3, 5, 7]) :]))
        if not has_traffic:
            scene = appearances.add_subjects(generator, scene, scenario)
        keeps_original = has_traffic and generator.random() < ORIGINAL_PROBABILITY
        heads = self.photographed_heads if generator.random() < PHOTOGRAPHED_PROBABILITY else self.synthetic_heads
        clips = [TrainingClip(history, []) for _ in range(2)]
        for index in generator.sample(range(1, frame_count), FRAME_COUNT):
            is_first = generator.random() < FIRST_FRAME_PROBABILITY
            previous = history[-1] if is_first else expand_frame(render_frames(scene.select_frame(index - 1))[0])
            rendered = render_scene(scene.select_frame(index))
            for version, clip in enumerate(clips):
                images = [previous, expand_frame(rendered.frames[0])]
                if version or not keeps_original:
                    entry_seed = generator.getrandbits(64)
                    if not is_first:
                        images[0] = self.paste_entries(images[0], scene, index - 1, heads, entry_seed)
                    images[1] = self.paste_entries(images[1], scene, index, heads, entry_seed)
                clip.pairs.append((images[0], LabelledFrame(images[1], rendered.labels[0], rendered.ignore_regions[0])))
        return clips

    def generate_examples(self, generator):
        """Yield the targets, and two of (image planes, stacked motion planes)."""
        seed = int(generator.integers(2**62))
        clips = self.sample_clips(random.Random(seed))
        for frames in zip(
            *(observe_clip(np.random.default_rng(seed), clip, CLASS_NAMES) for clip in clips), strict=True
        ):
            yield frames[0].targets, [(frame.image, stack_blocks(frame.motion)) for frame in frames]
