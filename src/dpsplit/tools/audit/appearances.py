"""The audited clips: a person or a vehicle that stays in view, and the region of its face or plate in each frame."""

import random
from dataclasses import dataclass, replace
from typing import Literal, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH, INPUT_SCALE, Letterbox, Pixels
from dpsplit.privacy.guarantees import APPEARANCE_DURATION_S
from dpsplit.privacy.spending import SpendingLimits, TokenBucket
from dpsplit.scenes import sprites
from dpsplit.scenes.clips import Scene, SceneSettings, build_scene, derive_unseen_seed, render_frames
from dpsplit.scenes.tracks import SCORED_MARGIN, Track
from dpsplit.tools.audit.galleries import Subject

Scenario: TypeAlias = Literal["walking", "near", "driving", "parked"]
SCENARIOS: tuple[Scenario, ...] = get_args(Scenario)
APPEARANCE_FRAME_COUNT = APPEARANCE_DURATION_S * FRAME_RATE_HZ
# A camera has seen frames at these times before an appearance, so that its motion input has a background.
HISTORY_TIMES_S = (-30, -25, -20, -15, -10, -5, -1)
_PERSON_HEIGHTS = {"near": (130, 180)}
_DEFAULT_PERSON_HEIGHTS, _VEHICLE_HEIGHTS = (40, 96), (50, 77)


@dataclass(frozen=True, kw_only=True, eq=False)
class Appearance:
    """Frames with negative timestamps only prepare the detector. A region is (x0, y0, x1, y1) in input pixels."""

    scenario: str
    subject: Subject
    frames: list[Pixels]
    timestamps_s: list[float]
    regions: NDArray[np.int64]
    fps: float = FRAME_RATE_HZ
    letterbox: Letterbox = Letterbox(FRAME_WIDTH, FRAME_HEIGHT)  # noqa: RUF009 (immutable)

    @property
    def released_regions(self) -> NDArray[np.int64]:
        return self.regions[np.array(self.timestamps_s) >= 0]


def compute_max_costs(limits: SpendingLimits, frame_count: int) -> list[int]:
    """Return each frame's cost in the most expensive appearance that the token bucket allows: it starts full."""
    bucket, costs = TokenBucket(limits), []
    bucket.add_frame(-limits.burst / limits.rate_per_s)
    for index in range(frame_count):
        max_cost = bucket.add_frame(index / limits.fps)
        costs.append(max((cost for cost in limits.levels if cost <= max_cost), default=0))
        bucket.spend_tokens(costs[-1])
    return costs


def create_generator(seed: int, purpose: str, index: int) -> random.Random:
    return random.Random(derive_unseen_seed(f"audit {purpose}", seed, index))


def sample_empty_scene(generator: random.Random, scenario: Scenario) -> Scene:
    is_moving = scenario == "driving"
    return build_scene(
        SceneSettings(generator.getrandbits(62), APPEARANCE_FRAME_COUNT, is_moving=is_moving, activity=0)
    )


def add_subjects(generator: random.Random, scene: Scene, scenario: Scenario) -> Scene:
    """Add a person and a vehicle, whose face and plate are blank. The vehicle is behind the person, and may stand."""
    tracks = []
    for class_index, heights in (
        (sprites.VEHICLE, _VEHICLE_HEIGHTS),
        (
            generator.choice((sprites.PEDESTRIAN, sprites.CYCLIST)),
            _PERSON_HEIGHTS.get(scenario, _DEFAULT_PERSON_HEIGHTS),
        ),
    ):
        appearance = sprites.sample_appearance(generator, class_index, generator.randint(*heights))
        margin = max(SCORED_MARGIN, appearance.width / 2)
        start, end = generator.sample((margin, FRAME_WIDTH - margin), 2)
        if is_parked := class_index == sprites.VEHICLE and scenario == "parked":
            start = end = generator.uniform(start, end)
        bottom = generator.randint(max(appearance.height, FRAME_HEIGHT * 6 // 10), FRAME_HEIGHT)
        tracks.append(
            Track(
                appearance=replace(appearance, face_identity=None, plate_text=None),
                top=bottom - appearance.height,
                center_x=start,
                speed=(end - start) / APPEARANCE_FRAME_COUNT,
                first_phase=generator.randrange(sprites.PHASE_COUNT),
                is_animated=not is_parked and class_index != sprites.VEHICLE,
            )
        )
    return replace(scene, settings=replace(scene.settings, seed=generator.getrandbits(62)), tracks=tracks)


def get_track(scene: Scene, subject: Subject) -> Track:
    return scene.tracks[1 if subject == "face" else 0]


def compute_regions(track: Track, frame_indexes: NDArray[np.int64]) -> NDArray[np.int64]:
    corners = np.stack([track.compute_lefts(frame_indexes), np.full(len(frame_indexes), track.top)], axis=1)
    return (np.tile(corners, 2) + track.appearance.identity_region) * INPUT_SCALE


def render_history(scene: Scene) -> list[Pixels]:
    """Return the empty street at `HISTORY_TIMES_S`. A driving camera has seen other parts of it."""
    frame_count = len(HISTORY_TIMES_S)
    camera_lefts = scene.camera_lefts[:: -(len(scene.camera_lefts) // frame_count)][:frame_count]
    settings = replace(scene.settings, frame_count=frame_count)
    return list(render_frames(replace(scene, settings=settings, camera_lefts=camera_lefts, tracks=[])))


def render_appearance(seed: int, scenario: Scenario, index: int, frame_count: int) -> Appearance:
    """A parked vehicle has just arrived, so that it is detected in every frame."""
    generator = create_generator(seed, scenario, index)
    scene = add_subjects(generator, sample_empty_scene(generator, scenario), scenario)
    subject: Subject = "plate" if scenario == "parked" else "face"
    regions = compute_regions(get_track(scene, subject), np.arange(frame_count))
    return Appearance(
        scenario=scenario,
        subject=subject,
        frames=[*render_history(scene), *render_frames(scene)[:frame_count]],
        timestamps_s=[*HISTORY_TIMES_S, *(np.arange(frame_count) / FRAME_RATE_HZ).tolist()],
        regions=np.concatenate([np.zeros((len(HISTORY_TIMES_S), 4), np.int64), regions]),
    )
