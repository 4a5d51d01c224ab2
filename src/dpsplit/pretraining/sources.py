"""The mixture of clips that a training reads."""

from collections.abc import Sequence

import numpy as np

from dpsplit.pretraining.clips import PAIR_COUNT, ClipSource, TrainingClip, sample_street_clip, sample_synthetic_clip
from dpsplit.pretraining.collages import CollageSampler


def mix_sources(entries: Sequence[tuple[ClipSource, float]]) -> ClipSource:
    """Return a source that draws from each entry's source in proportion to its weight."""
    weights = np.array([weight for _, weight in entries])
    return lambda generator: entries[generator.choice(len(entries), p=weights / weights.sum())][0](generator)


def build_packaged_source(collages: CollageSampler | None = None) -> ClipSource:
    """Return the mixture of the packaged weights, or its procedural part. The weights are shares of the examples."""

    def sample_staged_clip(generator: np.random.Generator) -> TrainingClip:
        assert collages is not None
        return sample_street_clip(generator, collages.sample_background(generator))

    entries: list[tuple[ClipSource, float]] = [(sample_street_clip, 0.1 / PAIR_COUNT)]
    entries.append((sample_synthetic_clip, 0.18 / PAIR_COUNT))
    if collages is not None:
        entries += [(sample_staged_clip, 0.15 / PAIR_COUNT), (collages.sample_clip, 0.57)]
    return mix_sources(entries)
