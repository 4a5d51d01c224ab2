"""Pools the score files of classify_heads.py over three secrets. Each test release counts once in a row."""

import os
from pathlib import Path

import numpy as np

CACHE = Path(os.environ["SPLIT_ROOT"]) / "cache"
OTHER, SAME = ([(index, (index + step) % 3) for index in range(3)] for step in (1, 0))
ROWS = (
    ("release", "default", "", OTHER),
    ("release", "default", "", SAME),
    ("clean", "default", "", OTHER),
    ("clean", "default", "", SAME),
    ("release", "slow", "", OTHER),
    ("control", "default", "", OTHER),
    ("release", "default", "@15", OTHER),
    ("release-head", "default", "", OTHER),
)

for group in ("near", "door"):
    for classifier in ("linear,0.1", "network,1,1500"):
        for kind, mode, suffix, pairs in ROWS:
            paths = [
                CACHE / f"scores_{group}_{kind}_{mode}_{training}{suffix}_{mode}_{test}_{classifier}.npy"
                for training, test in pairs
            ]
            if not (scores := [np.load(path) for path in paths if path.exists()]):
                continue
            is_correct = np.array(scores).argmax(3) == np.arange(100)  # by secret, clip and head
            rate, clip_rates, head_rates = (
                100 * is_correct.mean(),
                100 * is_correct.mean((0, 2)),
                100 * is_correct.mean((0, 1)),
            )
            print(
                f"{group} {classifier} {kind} {mode}{suffix} {'same' if pairs is SAME else 'other'} secret: {rate:.1f}, n={is_correct.size},"  # noqa: E501
                f" SE binomial {(rate * (100 - rate) / is_correct.size) ** 0.5:.2f}, by clip {clip_rates.std(ddof=1) / len(clip_rates) ** 0.5:.2f},"  # noqa: E501
                f" by head {head_rates.std(ddof=1) / 10:.2f}; best heads {np.sort(head_rates)[-5:].round().tolist()}",
                clip_rates.round(1).tolist() if group == "door" else "",
            )
