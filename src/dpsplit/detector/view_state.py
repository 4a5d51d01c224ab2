"""Whether a camera is covered, and whether a fixed one has been turned. journal/view-states.md has the measurements.

Both are probabilities that are continuous in the pixels, and exactly zero on an ordinary street. They compare the
positions of edges, tile by tile, so neither exposure nor colour nor the polarity of an edge matters.
"""

import math

import numpy as np
from numpy.typing import NDArray

from dpsplit.detector.frames import INPUT_SCALE
from dpsplit.detector.sampling import CameraImage, fit_image
from dpsplit.detector.view import CameraView
from dpsplit.detector.view_kernels import (
    blend_tiles,
    count_stray_marks,
    measure_detail,
    measure_edges,
    measure_largest_change,
    measure_match,
)

_CHECK_INTERVAL_S = 0.25
_MAX_STEP_S = 2.0  # a gap in the video counts as this long
_BLOCK_SIZE, _TILE_SIZE = 4 * INPUT_SCALE, 6  # input pixels per thumbnail pixel, and thumbnail pixels per tile
# Each pair is the start and the end of a smooth step.
_MATCH_RANGE = (0.2, 0.4)  # the fraction of the detailed tiles that match
_STEADY_MATCH_RANGE = (0.7, 0.9)  # a new view must match its own last second this well
# Traffic moves farther between the checks of a slow camera, so its match gets up to this allowance.
_SLOW_STEP_RANGE_S, _SLOW_MATCH_ALLOWANCE = (0.5, 1.0), 0.3
_DETAIL_RATIO_RANGE = (0.12, 0.3)  # the fraction of detailed tiles, relative to the usual one
_MOTION_RANGE_S = (5.0, 10.0)  # a camera whose view has kept changing for this long is mounted on a vehicle
# A trip lasts until the view has been still for `_TRIP_END_RANGE_S`. If all trips together were shorter than
# `_DRIVE_RANGE_S`, they may have been turns by hand, and the camera is fixed again once still for `_SETTLING_RANGE_S`.
_TRIP_END_RANGE_S, _DRIVE_RANGE_S, _SETTLING_RANGE_S = (5.0, 15.0), (35.0, 45.0), (80.0, 90.0)
_PERSISTENCE_RANGE_S = (1.5, 4.0)
_CERTAIN_MOVE_RANGE = (0.9, 1.0)  # a turn with this probability is no drive, and a further turn does not interrupt it
_REPEATED_TURN_RANGE_S = (70.0, 80.0)  # after trips of this total duration, turns add up to a drive again
_STEADY_RANGE_S = (5.0, 10.0)  # a camera is fixed once it has kept one view for this long
# A message such as "VIDEO LOSS" marks two adjacent rows of tiles on a uniform background. It may blink or jump.
_STRAY_MARK_RANGE = (0.5, 1.5)
_MESSAGE_CHANGE_RANGE = (3.0, 6.0)
_MIN_MESSAGE_SCREEN_ROW_COUNT = 3
_MIN_USUAL_DETAIL = 0.08
_MIN_TILE_COUNT = 10
_RECENT_TIME_CONSTANT_S, _REFERENCE_TIME_CONSTANT_S, _MOTION_TIME_CONSTANT_S = 1.0, 20.0, 4 * 3600.0
# A new view is reported for this long, which gives a slow camera several status cells, and is then the reference.
_MOVED_DURATION_RANGE_S = (56.0, 66.0)
_ADOPTION_DECAY_S = 60.0  # the new view's weight falls from 1 to 0 in this time, so a partial adoption continues
# A further turn restarts that duration and adds this. The edge takes a report of over 72 s for a further move.
_FURTHER_TURN_EXTENSION_S = 12.0


class ViewMonitor:
    """It reads only tiles that touch no hidden area. Its `is_` values are degrees between 0 and 1."""

    def __init__(self, view: CameraView) -> None:
        (left, top), (width, height) = view.letterbox.offset, view.letterbox.content_size
        self._letterbox = view.letterbox
        self._content = (_select_whole_blocks(top, height), _select_whole_blocks(left, width))
        hidden_counts = _count_by_block(~view.find_visible_pixels()[self._content])
        is_visible = np.sum(_list_neighbors(hidden_counts), 0) == 0
        self._tile_indexes = _choose_tiles(is_visible)
        # Cameras draw their date and name into the first and last rows of tiles, also when they are covered.
        tile_rows = self._tile_indexes[:, 0] // max(1, is_visible.shape[1] * _TILE_SIZE)
        is_inner = (tile_rows > 0) & (tile_rows < len(is_visible) // _TILE_SIZE - 1)
        self._shows_cover = is_inner | (is_inner.sum() < _MIN_TILE_COUNT)
        self._inner_indexes, self._inner_rows = self._tile_indexes[is_inner], tile_rows[is_inner]
        self._has_message_screen = len(np.unique(self._inner_rows)) >= _MIN_MESSAGE_SCREEN_ROW_COUNT
        self._inner_levels = np.zeros(self._inner_indexes.shape, np.float32)
        self._other_levels = np.zeros_like(self._inner_levels)
        self._message_change = self._confirmed_s = self._extension_s = self._is_adopted = 0.0
        self._checked_at_s = -math.inf
        self._reference = np.zeros(self._tile_indexes.shape, np.float32)
        self._recent = np.zeros_like(self._reference)
        self._usual_detail = self._age_s = self._steady_s = self._covered_s = self._moved_s = self._motion_s = 0.0
        self._still_s, self._trip_s = _TRIP_END_RANGE_S[1], 0.0
        self.covered_probability = self.moved_probability = 0.0

    def observe_frame(self, image: CameraImage, timestamp_s: float) -> None:
        """Update both probabilities from `image`. Only the timestamps decide which frames are read."""
        elapsed_s = abs(timestamp_s - self._checked_at_s)
        if elapsed_s < _CHECK_INTERVAL_S or not len(self._reference):
            return
        self._checked_at_s, step_s = timestamp_s, min(elapsed_s, _MAX_STEP_S if self._age_s else _CHECK_INTERVAL_S)
        self._age_s += step_s
        thumbnail = fit_image(image, self._letterbox).compute_thumbnail(self._content, _BLOCK_SIZE)
        tiles = measure_edges(thumbnail, self._tile_indexes)
        detail = measure_detail(tiles, self._shows_cover)
        is_open = _step(detail / max(self._usual_detail, _MIN_USUAL_DETAIL), _DETAIL_RATIO_RANGE)
        is_open *= 1 - self._observe_message(thumbnail)
        is_displaced = is_open * (1 - _step(measure_match(tiles, self._reference), _MATCH_RANGE))
        recent_match = measure_match(tiles, self._recent)
        is_changing = is_open * (1 - _step(recent_match, _MATCH_RANGE))
        steady_match = recent_match + _SLOW_MATCH_ALLOWANCE * _step(step_s, _SLOW_STEP_RANGE_S)
        is_unsteady = max(is_changing, is_displaced * (1 - _step(steady_match, _STEADY_MATCH_RANGE)))

        self._covered_s = (1 - is_open) * min(self._covered_s + step_s, _PERSISTENCE_RANGE_S[1])
        self._observe_motion(is_unsteady, step_s)
        self._steady_s += is_open * (1 - is_displaced) * step_s
        is_fixed = _step(self._steady_s, _STEADY_RANGE_S) * (1 - _step(self._motion_s, _MOTION_RANGE_S))
        self._moved_s = is_displaced * (1 - is_changing) * (self._moved_s + (1 - is_unsteady) * step_s)
        is_confirmed = _step(self._moved_s, _PERSISTENCE_RANGE_S)
        is_held = is_displaced * _step(self.moved_probability, _CERTAIN_MOVE_RANGE)
        is_adopted = self._update_adoption(is_confirmed, is_held, is_changing, step_s)
        self.covered_probability = _step(self._covered_s, _PERSISTENCE_RANGE_S)
        self.moved_probability = is_fixed * max(is_confirmed, is_held)

        # The reference waits while the view is covered, or displaced and not yet adopted.
        weight = is_open * max(step_s / min(self._age_s, _REFERENCE_TIME_CONSTANT_S), is_adopted)
        weight *= 1 - is_fixed * is_displaced * (1 - is_adopted)
        blend_tiles(self._reference, tiles, weight)
        self._usual_detail += weight * (detail - self._usual_detail)
        blend_tiles(self._recent, tiles, is_open * min(1, step_s / _RECENT_TIME_CONSTANT_S))

    def _update_adoption(self, is_confirmed: float, is_held: float, is_changing: float, step_s: float) -> float:
        """Return the weight of the current view in the reference.

        `_moved_s` cannot be the timer: traffic and the adoption itself lower `is_displaced`, which scales it down.
        """
        self._confirmed_s = is_confirmed * (self._confirmed_s + step_s)
        extension_s = is_held * _step(is_changing, _CERTAIN_MOVE_RANGE) * _FURTHER_TURN_EXTENSION_S
        self._extension_s = max(self.moved_probability * self._extension_s, extension_s)
        is_due = _step(self._confirmed_s - self._extension_s, _MOVED_DURATION_RANGE_S)
        self._is_adopted = (1 - is_changing) * max(self._is_adopted - step_s / _ADOPTION_DECAY_S, is_due)
        return self._is_adopted

    def _observe_message(self, thumbnail: NDArray[np.float32]) -> float:
        """Return to what degree the picture is a message on an empty screen."""
        if not self._has_message_screen:
            return 0.0
        levels = thumbnail[1:-1, 1:-1].take(self._inner_indexes)
        has_changed = _step(measure_largest_change(levels, self._inner_levels), _MESSAGE_CHANGE_RANGE)
        is_new = _step(measure_largest_change(levels, self._other_levels), _MESSAGE_CHANGE_RANGE)
        # `_other_levels` is the picture before the latest change. Movement gives new pictures in consecutive checks.
        blend_tiles(self._other_levels, self._inner_levels, has_changed)
        is_moving = min(has_changed, is_new, self._message_change)
        self._inner_levels, self._message_change = levels, min(has_changed, is_new)
        median_level = np.sort(levels, axis=None).item(levels.size // 2)
        stray_count = count_stray_marks(levels, self._inner_rows, median_level)
        return (1 - _step(stray_count, _STRAY_MARK_RANGE)) * (1 - is_moving)

    def _observe_motion(self, is_unsteady: float, step_s: float) -> None:
        decay = math.exp(-step_s / _MOTION_TIME_CONSTANT_S)
        self._still_s = (1 - is_unsteady) * (self._still_s + step_s)
        self._trip_s = self._trip_s * decay + (1 - _step(self._still_s, _TRIP_END_RANGE_S)) * step_s
        is_settled = _step(self._still_s, _SETTLING_RANGE_S) * (1 - _step(self._trip_s, _DRIVE_RANGE_S))
        is_turned = _step(self.moved_probability, _CERTAIN_MOVE_RANGE) * (1 - is_unsteady)
        is_turned *= 1 - _step(self._trip_s, _REPEATED_TURN_RANGE_S)
        self._motion_s = self._motion_s * decay + (is_unsteady - max(is_settled, is_turned)) * step_s
        self._motion_s = min(max(self._motion_s, 0), 100 * _MOTION_RANGE_S[1])


def _select_whole_blocks(start: int, size: int) -> slice:
    return slice(start * INPUT_SCALE, start * INPUT_SCALE + size * INPUT_SCALE // _BLOCK_SIZE * _BLOCK_SIZE)


def _count_by_block(flags: NDArray[np.bool_]) -> NDArray[np.float32]:
    height, width = (size // _BLOCK_SIZE for size in flags.shape)
    return flags.reshape(height, _BLOCK_SIZE, width, _BLOCK_SIZE).sum((1, 3), np.float32)


def _list_neighbors(image: NDArray[np.float32]) -> list[NDArray[np.float32]]:
    """Return each inner pixel, and those above, below, to the left and to the right of it."""
    return [image[1:-1, 1:-1], image[:-2, 1:-1], image[2:, 1:-1], image[1:-1, :-2], image[1:-1, 2:]]


def _choose_tiles(is_visible: NDArray[np.bool_]) -> NDArray[np.intp]:
    """Return the flat indexes of each tile's pixels. If masks leave few square tiles, others take their place."""
    indexes = _split_into_tiles(np.arange(is_visible.size).reshape(is_visible.shape))
    if len(indexes := indexes[is_visible.ravel()[indexes].all(1)]) >= _MIN_TILE_COUNT:
        return indexes
    rows, columns = is_visible.nonzero()
    indexes = np.flatnonzero(is_visible)[np.lexsort((columns, rows // _TILE_SIZE))]
    return np.resize(indexes, (math.ceil(len(indexes) / _TILE_SIZE**2), _TILE_SIZE**2))


def _split_into_tiles(image: NDArray[np.intp]) -> NDArray[np.intp]:
    height, width = (size // _TILE_SIZE for size in image.shape)
    tiles = image[: height * _TILE_SIZE, : width * _TILE_SIZE].reshape(height, _TILE_SIZE, width, _TILE_SIZE)
    return tiles.swapaxes(1, 2).reshape(height * width, _TILE_SIZE**2)


def _step(value: float, limits: tuple[float, float]) -> float:
    return min(max((value - limits[0]) / (limits[1] - limits[0]), 0), 1)
