"""Samples the paths of objects through a camera's view."""

import math
import random
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_WIDTH
from dpsplit.scenes.sprites import PHASE_COUNT, VEHICLE, Appearance, sample_appearance

SCORED_MARGIN = 16
MAX_OBJECT_COUNT = 5
CLASS_WEIGHTS = (0.5, 0.25, 0.25)
MAX_SPEED_HEIGHTS_PER_FRAME = (0.055, 0.13, 0.2)
STILL_PROBABILITY = 0.1
_MAX_OBJECT_SPEED = 15.4
_MIN_GROUP_SPEED = 2.0
_SCORED_WIDTH = FRAME_WIDTH - 2 * SCORED_MARGIN
_TYPICAL_GROUP_DURATION_FRAMES = 100


@dataclass(frozen=True)
class Track:
    """An object whose centre is at `center_x + speed * frame_index`, in frame pixels."""

    appearance: Appearance
    top: int
    center_x: float
    speed: float
    first_phase: int
    is_animated: bool

    def compute_lefts(self, frame_indexes: NDArray[np.int64]) -> NDArray[np.int64]:
        return np.floor(self.center_x + self.speed * frame_indexes - self.appearance.width / 2).astype(np.int64)

    def compute_phase(self, frame_index: int) -> int:
        return (self.first_phase + frame_index * self.is_animated) % PHASE_COUNT

    def compute_crossing_times(self, margin: float) -> tuple[float, float]:
        """Return the times, in frames, between which the centre is at least `margin` pixels inside the frame."""
        if self.speed == 0:
            return -math.inf, math.inf
        entry_time, exit_time = sorted((x - self.center_x) / self.speed for x in (margin, FRAME_WIDTH - margin))
        return entry_time, exit_time

    def compute_visible_times(self) -> tuple[float, float]:
        return self.compute_crossing_times(-self.appearance.width / 2 - 1)


@dataclass(frozen=True)
class TrackSampler:
    generator: random.Random
    horizon_y: float
    camera_speed: float

    def sample_track(self, *, entry_time: float | None = None, min_speed: float = 0.0) -> Track:
        """Return an object that is in the scored area at frame 0, or that enters it at `entry_time`.

        Entering objects are drawn in proportion to their speed in the image, so that the objects in view have the same
        distribution of class, size and speed at every time.
        """
        generator = self.generator
        while True:
            (class_index,) = generator.choices(range(len(CLASS_WEIGHTS)), CLASS_WEIGHTS)
            proximity = generator.random()
            height = int((40 + 56 * proximity) * (0.8 if class_index == VEHICLE else 1))
            is_still = generator.random() < STILL_PROBABILITY
            max_speed = 0.0 if is_still else height * MAX_SPEED_HEIGHTS_PER_FRAME[class_index]
            speed = generator.uniform(-max_speed, max_speed) - self.camera_speed
            if entry_time is None:
                center_x = SCORED_MARGIN + generator.uniform(0, _SCORED_WIDTH)
                break
            if abs(speed) > max(min_speed, generator.uniform(0, _MAX_OBJECT_SPEED + abs(self.camera_speed))):
                center_x = (SCORED_MARGIN if speed > 0 else FRAME_WIDTH - SCORED_MARGIN) - speed * entry_time
                break
        nearest_ground, farthest_ground = FRAME_HEIGHT, self.horizon_y + 10
        return Track(
            appearance=sample_appearance(generator, class_index, height),
            top=int(farthest_ground + proximity * (nearest_ground - farthest_ground) - height),
            center_x=center_x,
            speed=speed,
            first_phase=generator.randrange(PHASE_COUNT),
            is_animated=not is_still and class_index != VEHICLE,
        )

    def sample_continuous_traffic(self, frame_count: int, object_count: int | None) -> list[Track]:
        """Keep `object_count` objects, or else 1 to 5, in the scored area: one enters it whenever another leaves."""
        tracks = []
        for _ in range(object_count or self.generator.randint(1, MAX_OBJECT_COUNT)):
            tracks.append(self.sample_track())
            while (exit_time := tracks[-1].compute_crossing_times(SCORED_MARGIN)[1]) < math.inf:
                tracks.append(self.sample_track(entry_time=exit_time))
                if exit_time > frame_count:
                    break
        return tracks

    def sample_intermittent_traffic(self, frame_count: int, activity: float) -> list[Track]:
        """Alternate groups of 1 to 5 objects with empty stretches, so that `activity` of all frames show an object."""
        tracks: list[Track] = []
        time = -self.generator.uniform(2, 4) * _TYPICAL_GROUP_DURATION_FRAMES / activity
        while time < frame_count + _TYPICAL_GROUP_DURATION_FRAMES:
            group = [
                self.sample_track(
                    entry_time=time + self.generator.uniform(0, 30) * (index > 0), min_speed=_MIN_GROUP_SPEED
                )
                for index in range(self.generator.randint(1, MAX_OBJECT_COUNT))
            ]
            tracks += group
            duration = max(track.compute_crossing_times(SCORED_MARGIN)[1] for track in group) - time
            time += duration * (1 + self.generator.expovariate(1) * (1 - activity) / activity)
        return tracks

    def sample_traffic(self, frame_count: int, activity: float, object_count: int | None) -> list[Track]:
        """Return the tracks that are visible in the first `frame_count` frames, farthest first."""
        if activity == 0:
            return []
        if activity == 1:
            tracks = self.sample_continuous_traffic(frame_count, object_count)
        else:
            tracks = self.sample_intermittent_traffic(frame_count, activity)
        visible_tracks = [
            track for track in tracks if (times := track.compute_visible_times())[0] < frame_count and times[1] > 0
        ]
        return sorted(visible_tracks, key=lambda track: track.top + track.appearance.height)
