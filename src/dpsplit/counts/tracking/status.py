"""Tests a session's status cells over time, and judges whether its releases can carry its scene."""

import math

import numpy as np

from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.motion import MIN_UPRIGHT_ASPECT
from dpsplit.counts.tracking.records import MIN_COUNTED_SCORE
from dpsplit.counts.tracking.scene_states import (
    CLEAR,
    COVERED,
    CROWDED,
    LOW_FRAME_RATE,
    LOW_LEVEL,
    MOVED,
    SLOW_BOARD,
    WEAK_TRACKS,
)
from dpsplit.privacy.layout import (
    COVERED_STATUS,
    MIN_OBJECT_COUNTS,
    MOVED_STATUS,
    SLOW_PHASE,
    SLOW_STATUS,
    STATUS_INTERVAL,
    STILL_WEIGHT,
)

# The typical object count of each status. A covered or moved camera may have any.
_STATUS_OBJECT_COUNTS = np.append(
    np.sqrt(np.multiply(MIN_OBJECT_COUNTS, (*np.subtract(MIN_OBJECT_COUNTS[1:], 1), 60))), (1, 3)
)
INITIAL_PROBABILITIES = np.array([0.4, 0.2, 0.15, 0.1, 0.07, 0.04, 0.02, 0.0198, 0.0001, 0.0001])
_NEIGHBOR_PROBABILITY, _JUMP_PROBABILITY = 0.12, 0.02  # from one status release to the next
# Three statuses in a row start or end a view state, so that no decoy does.
_VIEW_MEMORY, _MIN_VIEW_SHARE, _VIEW_HYSTERESIS = 0.6, 0.7, 0.4
_CLEARED_SLOW_SHARE = 0.1  # five releases without the cell, which the dropout of the lowest level rarely causes
_LOAD_TIME_CONSTANT_S = 3.0
# Counts fail once an object is in a smaller share of the releases than this, divided by the root of the frame rate.
_MIN_SEND_PROBABILITY_AT_1_HZ = 1.0
_MIN_FRAME_RATE_HZ = 3.5
# A level of fewer cells is the cause of such a failure, unless there are more objects than the default cap carries.
_MIN_CARRYING_CAPACITY, _MAX_CARRIED_COUNT = 3, 14
# The controller leaves such a level as soon as objects move. So if it is too low for most of the time,
# the budget or the profile forces it (journal/known-faults-check.md).
_FLAGGED_LOW_LEVEL_SHARE, _CLEARED_LOW_LEVEL_SHARE = 0.6, 0.2
# A score deficit is in scores times pixels. Counts are flagged from `_FLAGGED_DEFICIT` on, until it has fallen to
# `_CLEARED_DEFICIT`. It decays slowly, because a detector that misses everything gives no further evidence.
_MAX_DEFICIT, _FLAGGED_DEFICIT, _CLEARED_DEFICIT = 100.0, 40.0, 5.0
_DEFICIT_TIME_CONSTANT_S = 300.0
_NOISE_SPEED = 0.4  # in extents per second; the jitter gives a standing object up to this speed
_MAX_SPEED, _MIN_SCORE = 40.0, 0.5  # These limit what one fast or lost track adds. The speed is in pixels per second.
_WARM_UP_S = 20.0  # At the start of a session all tracks are new, and many are wrong.
# A session looks for an excess of tracks for this time, and then until it has none. A counted object explains
# `_TRACKS_PER_OBJECT` tracks, and a still track explains a share of itself.
_SETTLING_S, _TRACKS_PER_OBJECT, _INITIAL_STILL_SHARE, _LATER_STILL_SHARE = 12.0, 1.5, 0.4, 0.8
_AMBIGUOUS_VARIANCE = 0.12  # of a track's position, relative to its size
_MIN_AMBIGUOUS_CLASS_SHARE = 1 / 3
# Counts are flagged while people overlap another box for this share of their travel, in extents, and until it has
# fallen to the second share. The prior is travel without overlap (journal/bugs/bug-222-unflagged-counts.md).
_FLAGGED_OVERLAP_SHARE, _CLEARED_OVERLAP_SHARE = 0.27, 0.2
_MIN_OVERLAP, _PRIOR_TRAVEL, _TRAVEL_TIME_CONSTANT_S = 0.3, 10.0, 60.0
# Standing tracks below this score lack cells. With many of them, tracks move from one parked car to the next,
# above all in a new session.
_MAX_WEAK_SCORE, _WEAK_COUNT_TIME_CONSTANT_S = 0.6, 1.0
_FLAGGED_WEAK_COUNT, _CLEARED_WEAK_COUNT, _NEW_SESSION_WEAK_COUNT = 10.0, 7.0, 4.0
_MIN_VEHICLE_COUNT = 12  # for a new session's lower limit; tracks rarely move between fewer vehicles
# With this many tracks of vehicles and an excess, all count as weak: their scores rise only after the flag `takeover`.
_MIN_DENSE_VEHICLE_COUNT = 18


@compile_inline
def update_status(session: Record, status_bits: int, level: Record) -> None:
    """Advance the hidden Markov model of the device's status by one release that has a status cell."""
    probabilities, previous, total = session.status_probabilities, 0.0, 0.0
    for index in range(SLOW_STATUS):
        current = prior = probabilities[index]
        if index < COVERED_STATUS:
            below = previous if index else current
            above = probabilities[index + 1] if index + 1 < COVERED_STATUS else current
            prior += _NEIGHBOR_PROBABILITY * (below + above - 2 * current)
        prior += _JUMP_PROBABILITY * (INITIAL_PROBABILITIES[index] - prior)
        is_present = status_bits >> index & 1
        prior *= level.dropout_probability + is_present * (1 - level.dropout_probability) / level.decoy_probability
        probabilities[index], previous, total = prior, current, total + prior
    session.object_count = 0
    for index in range(SLOW_STATUS):
        probabilities[index] /= total
        session.object_count += probabilities[index] * _STATUS_OBJECT_COUNTS[index]
    session.covered_share += (1 - _VIEW_MEMORY) * (probabilities[COVERED_STATUS] - session.covered_share)
    session.moved_share += (1 - _VIEW_MEMORY) * (probabilities[MOVED_STATUS] - session.moved_share)


@compile_inline
def update_slow_share(session: Record, status_bits: int, sequence: int) -> None:
    """Average how many of the releases that can report a slow board do so. A missed tick is not one of them."""
    if sequence % STATUS_INTERVAL == SLOW_PHASE:
        session.slow_share += (1 - _VIEW_MEMORY) * ((status_bits >> SLOW_STATUS & 1) - session.slow_share)


@compile_inline
def compute_send_probabilities(session: Record, capacity: int) -> tuple[float, float]:
    """Return the probabilities that a clip to `capacity` cells keeps a moving and a still object, without dropout."""
    moving_probability = still_probability = 0.0
    still_load = STILL_WEIGHT * session.still_count
    for index in range(SLOW_STATUS):
        moving_count, weight = max(_STATUS_OBJECT_COUNTS[index] - still_load, 0), session.status_probabilities[index]
        probability = min(1, capacity / (max(1, moving_count) + still_load))
        moving_probability += weight * probability
        spare_share = (capacity - moving_count * probability) / max(1, session.still_count)
        still_probability += weight * min(max(spare_share, STILL_WEIGHT * probability), probability)
    return moving_probability, still_probability


@compile_inline
def update_track_counts(session: Record, visible_count: float, still_count: float) -> None:
    """Store the number of still tracks, and that of a new session's tracks which its status cells do not explain.

    Many still objects have a low status and sparse cells, which a few moving tracks would otherwise connect.
    """
    is_new = session.age_s < _SETTLING_S
    still_share = _INITIAL_STILL_SHARE if is_new else _LATER_STILL_SHARE
    is_settling = session.frame_count >= STATUS_INTERVAL - 1 and (is_new or session.excess_count > 0)
    object_count = max(session.object_count, min(STILL_WEIGHT * still_count, 1))  # The first status also covers these.
    explained_count = _TRACKS_PER_OBJECT * object_count + still_share * still_count + 1
    session.still_count, session.excess_count = still_count, max(visible_count - explained_count, 0) * is_settling


@compile_inline
def compute_ambiguity(session: Record, track: Record) -> float:
    """Return the session's excess of tracks, as far as `track` lacks cells and is uncertain of its position."""
    variance = track.combined[2, 0] / track.size[0] ** 2 + track.combined[2, 1] / track.size[1] ** 2
    miss_rate = max(1 - track.hit_count / track.trial_count, 0)
    return float(session.excess_count * miss_rate * variance**2 / (variance**2 + _AMBIGUOUS_VARIANCE**2))


@compile_inline
def clear_rare_class_ambiguity(tracks: Array) -> None:
    """A class with a small share of an output frame's `tracks` does not cause their excess, as people among cars."""
    for track in tracks:
        class_count = 0
        for other in tracks[: len(tracks) * track.is_ambiguous]:
            class_count += other.class_index == track.class_index
        track.is_ambiguous = class_count > _MIN_AMBIGUOUS_CLASS_SHARE * len(tracks)


@compile_inline
def _compute_area(box: Array) -> float:
    return float((box[2] - box[0]) * (box[3] - box[1]))


@compile_inline
def _compute_speed(track: Record) -> float:
    """Return the part of an output track's speed that its jitter does not explain."""
    speed = math.sqrt(track.velocity[0] ** 2 + track.velocity[1] ** 2)
    return min(max(speed - _NOISE_SPEED * math.sqrt(_compute_area(track.box)), 0), _MAX_SPEED)


@compile_inline
def _is_upright(box: Array) -> bool:
    return bool(box[3] - box[1] > MIN_UPRIGHT_ASPECT * (box[2] - box[0]))


@compile_inline
def _is_overlapping(track: Record, tracks: Array) -> bool:
    """A parked vehicle does not count, because the detector does not merge its box with a person's."""
    box = track.box
    for other in tracks:
        width = min(box[2], other.box[2]) - max(box[0], other.box[0])
        if width > 0 and other.slot != track.slot and other.score >= MIN_COUNTED_SCORE:
            height = min(box[3], other.box[3]) - max(box[1], other.box[1])
            if width * height > _MIN_OVERLAP * min(_compute_area(box), _compute_area(other.box)) and (
                other.class_index == track.class_index or _is_upright(other.box) or _compute_speed(other) > 0
            ):
                return True
    return False


@compile_inline
def observe_frame(session: Record, tracks: Array, frame: Record) -> None:
    """Average how far the people of an output frame walk while they overlap, and how many standing tracks are weak.

    The detector gives overlapping people one box, and the edge cannot see the hidden one. But where that is common,
    the people who do have tracks overlap too.
    """
    decay, weak_count, vehicle_count = 1 - frame.interval_s / _TRAVEL_TIME_CONSTANT_S, 0, 0
    session.travel, session.overlapping_travel = decay * session.travel, decay * session.overlapping_travel
    for track in tracks:
        vehicle_count += not _is_upright(track.box)
        if track.score < MIN_COUNTED_SCORE:
            continue
        speed = _compute_speed(track)
        weak_count += speed == 0 and track.score < _MAX_WEAK_SCORE
        if speed > 0 and _is_upright(track.box):
            travel = speed * frame.interval_s / math.sqrt(_compute_area(track.box))
            session.travel += travel
            session.overlapping_travel += travel * _is_overlapping(track, tracks)
    weak_count *= vehicle_count >= _MIN_VEHICLE_COUNT or weak_count > _CLEARED_WEAK_COUNT
    if vehicle_count >= _MIN_DENSE_VEHICLE_COUNT and session.excess_count > 0:
        weak_count = vehicle_count
    weight = min(frame.interval_s / _WEAK_COUNT_TIME_CONSTANT_S, 1)
    session.weak_still_count += weight * (weak_count - session.weak_still_count)


@compile_inline
def observe_track(session: Record, track: Record, frame: Record, settings: Record) -> None:
    """Add the distance of an output `track` in `frame` to a cumulative test of whether the tracks are reliable.

    The edge cannot see an object that has no track. But where many have none, the others' tracks have gaps.
    """
    if session.age_s > _WARM_UP_S and track.is_confirmed and frame.state in (CLEAR, WEAK_TRACKS):
        distance = _compute_speed(track) * frame.interval_s
        deficit = session.score_deficit + (settings.min_reliable_score - max(track.score, _MIN_SCORE)) * distance
        session.score_deficit = min(max(deficit, -_MAX_DEFICIT), _MAX_DEFICIT)


@compile_inline
def _compute_low_level_probability(session: Record, capacity: int) -> float:
    """Return the probability that a low `capacity` is exceeded. With a single cell, one moving object is too many."""
    probability = 0.0
    for index, min_count in enumerate(MIN_OBJECT_COUNTS):
        probability += session.status_probabilities[index] * (capacity < min(_MIN_CARRYING_CAPACITY, min_count))
    return 1.0 if capacity == 1 and session.activity >= MIN_COUNTED_SCORE else probability


@compile_inline
def judge_scene(session: Record, level: Record, interval_s: float) -> int:
    """Return an index into SCENE_STATES. The averages over time keep a short peak from flagging the counts."""
    weight = 1 - math.exp(-interval_s / _LOAD_TIME_CONSTANT_S)
    load = 1 / (compute_send_probabilities(session, level.max_cell_count)[0] * (1 - level.dropout_probability))
    session.mean_load += max(weight, 1 / (1 + session.frame_count)) * (load - session.mean_load)
    low_level_probability = _compute_low_level_probability(session, level.max_cell_count)
    session.low_level_share += weight * (low_level_probability - session.low_level_share)
    session.mean_interval_s += weight * (interval_s - session.mean_interval_s)
    session.score_deficit *= 1 - interval_s / _DEFICIT_TIME_CONSTANT_S
    if session.covered_share > _MIN_VIEW_SHARE - _VIEW_HYSTERESIS * (session.state == COVERED):
        return COVERED
    if session.moved_share > _MIN_VIEW_SHARE - _VIEW_HYSTERESIS * (session.state == MOVED):
        return MOVED
    # A slow board causes the symptoms below, so it precedes them.
    if session.slow_share > (_CLEARED_SLOW_SHARE if session.state == SLOW_BOARD else _MIN_VIEW_SHARE):
        return SLOW_BOARD
    if session.mean_interval_s * _MIN_FRAME_RATE_HZ > 1:
        return LOW_FRAME_RATE
    has_statuses = session.frame_count >= 3 * STATUS_INTERVAL  # A decoy among the first ones can suggest a crowd.
    if has_statuses and session.mean_load * _MIN_SEND_PROBABILITY_AT_1_HZ * math.sqrt(session.mean_interval_s) > 1:
        is_level_low = level.max_cell_count < _MIN_CARRYING_CAPACITY and session.object_count < _MAX_CARRIED_COUNT
        return LOW_LEVEL if is_level_low else CROWDED
    if session.low_level_share > (_CLEARED_LOW_LEVEL_SHARE if session.state == LOW_LEVEL else _FLAGGED_LOW_LEVEL_SHARE):
        return LOW_LEVEL
    if session.excess_count > 0 and session.age_s > _WARM_UP_S:
        return CROWDED
    max_weak_count = _CLEARED_WEAK_COUNT if session.state == CROWDED else _FLAGGED_WEAK_COUNT
    if session.weak_still_count > (_NEW_SESSION_WEAK_COUNT if session.age_s < _WARM_UP_S else max_weak_count):
        return CROWDED
    if session.score_deficit > (_FLAGGED_DEFICIT if session.state == CLEAR else _CLEARED_DEFICIT):
        return WEAK_TRACKS
    max_overlap_share = _FLAGGED_OVERLAP_SHARE if session.state == CLEAR else _CLEARED_OVERLAP_SHARE
    if session.overlapping_travel > max_overlap_share * (session.travel + _PRIOR_TRAVEL):
        return WEAK_TRACKS
    return CLEAR
