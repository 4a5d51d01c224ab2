"""Searches the head's settings by CMA-ES, on procedural streets seen through the model's own detector.

No real camera takes part. The output is the JSON of a `HeadSettings`.
"""

import argparse
import json
import sys
from pathlib import Path

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.head import compile_head
from dpsplit.detector import replies
from dpsplit.detector.head_settings import HeadSettings
from dpsplit.detector.model import load_initial_model
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.tools.evaluation.pipeline import Payloads, release_observations, track_payloads

import cma
import msgspec
import numpy as np

import replay
from real_cameras import Crossings, compute_count_error

REPLY_WEIGHT, COUNT_ERROR_WEIGHT, PRIOR_WEIGHT = 0.4, 0.25, 0.0001
# The cameras of a kind are pooled. Sparse streets are apart, so that the crowded ones do not decide alone.
GROUP_WEIGHTS = {"sparse": 2, "street": 1, "clip": 1, "road": 1, "drive": 1}
# These trade accuracy for time, false counts or false cyclists, which the objective hardly measures.
FIXED_NAMES = (
    "priority_vote_weight",
    "birth_rate_hz",
    "min_candidate_weight",
    "min_birth_weight",
    "min_existence",
    "confirmation_log_odds",
    "min_reliable_score",
)
MAX_FRACTION = 0.99


def build_settings(initial: HeadSettings, steps: np.ndarray) -> HeadSettings:
    """Multiply each free value of `initial`, or the odds of a fraction, by the exponential of its step."""
    values, start = {}, 0
    for field in msgspec.structs.fields(initial):
        value = np.array(getattr(initial, field.name))
        if field.name not in FIXED_NAMES:
            scaled = value * np.exp(steps[start : start + value.size]).reshape(value.shape)
            is_fraction = f"le={MAX_FRACTION}" in str(field.type)
            value = np.minimum(scaled / (1 - value + scaled), MAX_FRACTION) if is_fraction else np.minimum(scaled, 100)
            start += value.size
        values[field.name] = np.vectorize(lambda number: float(f"{max(number, 1e-4):.3g}"))(value).tolist()
    return msgspec.convert(values, HeadSettings)


def list_reply_rows(recording: replay.Recording, contents: list[bytes]) -> np.ndarray:
    """Decode the scored frames' replies at once."""
    content = b"".join(
        contents[index].ljust(replies.MAX_REPLY_SIZE_BYTES, b"\0")[1:] for index in recording.scored_indexes
    )
    codes = np.frombuffer(content, np.uint8).reshape(-1, replies.RECORD_SIZE_BYTES)
    (indexes,) = codes[:, 0].nonzero()
    frame_indexes = recording.scored_indexes[indexes // replies.MAX_BOX_COUNT]
    return np.column_stack([frame_indexes, replies.decode_fields(codes[indexes, :6])]).astype(np.float32)


def score_settings(spec: ModelSpec, cameras: list[tuple[replay.Recording, Payloads]]) -> np.ndarray:
    """Return the mAP50 of the tracks and of the reply, and the count error."""
    results = [track_payloads(payloads, spec=spec, view=recording.view) for recording, payloads in cameras]
    recordings, counted, expected = [recording for recording, _ in cameras], Crossings(), Crossings()
    for index, (recording, result) in enumerate(zip(recordings, results, strict=True)):
        for total, part in ((counted, replay.count_tracks(recording, result.tracked)), (expected, recording.crossings)):
            total.update({(index, *key): count for key, count in part.items()})
    tracks = [replay.list_track_rows(result.tracked) for result in results]
    boxes = [list_reply_rows(recording, result.replies) for recording, result in zip(recordings, results, strict=True)]
    return np.array(
        [
            *(replay.compute_map(recordings, rows) for rows in (tracks, boxes)),
            compute_count_error(counted, expected) if expected else 0,
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, default=Path("data"), help="holds the cache of observations")
    parser.add_argument("--model", type=Path, help="default: the packaged model")
    parser.add_argument("--generation-count", type=int, default=100)
    parser.add_argument("--output", type=Path, required=True, help="the search continues from it, if it exists")
    arguments = parser.parse_args()
    model = load_initial_model(arguments.model)
    initial = (
        msgspec.json.decode(arguments.output.read_bytes(), type=HeadSettings)
        if arguments.output.exists()
        else model.spec.head
    )
    recordings = replay.load_recordings(model, replay.list_procedural_names(), arguments.data_directory)
    cost = get_profile(DEFAULT_PROFILE_NAME).cap
    compile_head(model.spec)
    size = sum(np.size(value) for name, value in msgspec.structs.asdict(initial).items() if name not in FIXED_NAMES)
    search = cma.CMAEvolutionStrategy(np.zeros(size), 0.3, {"popsize": 20, "CMA_diagonal": True, "verbose": -9})
    for generation in range(arguments.generation_count):
        if generation % 10 == 0:  # fresh noise keeps the search from fitting one draw
            groups = [[] for _ in GROUP_WEIGHTS]
            for name, recording in recordings.items():
                payloads = release_observations(recording.observations, layout=model.spec.layout, cost=cost)
                is_sparse = name.startswith("street") and len(recording.labels) < 4 * len(recording.scored_indexes)
                groups[list(GROUP_WEIGHTS).index("sparse" if is_sparse else name.split("_")[0])].append(
                    (recording, payloads)
                )

        def score_steps(steps: np.ndarray, groups: list = groups) -> np.ndarray:
            spec = msgspec.structs.replace(model.spec, head=build_settings(initial, steps))
            return np.average([score_settings(spec, group) for group in groups], 0, list(GROUP_WEIGHTS.values()))

        population = search.ask()
        *scores, mean_scores = map_in_processes(score_steps, [*population, search.mean])
        losses = np.dot(scores, (-1, -REPLY_WEIGHT, COUNT_ERROR_WEIGHT)) + PRIOR_WEIGHT * np.square(population).sum(1)
        search.tell(population, losses.tolist())
        print(f"generation {generation}: tracks, reply and count error {mean_scores.round(4)}", file=sys.stderr)
        arguments.output.write_text(json.dumps(msgspec.structs.asdict(build_settings(initial, search.mean))))


if __name__ == "__main__":
    main()
