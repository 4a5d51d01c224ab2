"""Cells that no track explains. Most are decoys, so each is a cheap candidate until a later cell supports it."""

import math

from dpsplit.counts.tracking import motion, scene_prior
from dpsplit.counts.tracking.bits import iterate_bits
from dpsplit.counts.tracking.cells import (
    WORD_BITS,
    GridTables,
    compute_cell_probability,
    compute_radii,
    count_words,
    select_cells,
)
from dpsplit.counts.tracking.compilation import Array, Record, compile_inline
from dpsplit.counts.tracking.records import CLASS_SLOT_COUNT, MAX_TRACK_COUNT, NO_TRACK_ID, SessionArrays
from dpsplit.counts.tracking.tracks import add_class_vote, correct_models, evaluate_pair
from dpsplit.counts.tracking.vector import create_vector, load_vector, store_vector

NO_PARENT = NO_SLOT = -1
_GATE_DEVIATION_COUNT = 2.5
_MAX_CANDIDATE_AGE_S = 1.1


@compile_inline
def start_densities(
    camera: SessionArrays,
    cells: Array,
    level: Record,
    frame: Record,
    send_probability: float,
    grid: GridTables,
    settings: Record,
) -> None:
    session = camera.sessions[0]
    birth_rate_hz = settings.birth_rate_hz + settings.birth_rate_per_object_hz * (
        session.object_count + session.excess_count
    )
    # Every object of a session's first frames is new.
    birth_count = birth_rate_hz * frame.interval_s + session.object_count / (1 + session.frame_count) ** 2
    false_count = settings.false_cells_per_object * session.object_count * send_probability
    for cell in cells:
        probability = grid.anchors[cell.anchor_index].birth_probability
        cell.clutter_density = level.decoy_probability + false_count * probability
        probability *= scene_prior.compute_birth_factor(camera.regions, load_vector(cell.mean), settings)
        cell.birth_density = cell.parent_density = birth_count * probability
        cell.track_density, cell.parent_index = 0, NO_PARENT


@compile_inline
def advance_candidates(
    camera: SessionArrays,
    cells: Array,
    masks: Array,
    interval_s: float,
    send_probability: float,
    grid: GridTables,
    settings: Record,
) -> None:
    """Add each candidate's density to the cells that it can have reached, and discount it by a miss."""
    hit_probability = send_probability * settings.candidate_hit_rate
    confusion = settings.class_confusion / (1 + settings.class_confusion)
    for index in range(camera.sessions[0].candidate_count):
        candidate = camera.candidates[index]
        anchor, mean = grid.anchors[candidate.anchor_index], load_vector(candidate.mean)
        candidate.age_s += interval_s
        deviations = create_vector(anchor.extent, anchor.extent * settings.vertical_factor, 0.15, 0.15)
        velocity, variance = scene_prior.predict_velocity(
            camera.regions, mean, deviations * settings.candidate_speed, settings
        )
        mean, variance = mean + velocity * candidate.age_s, load_vector(anchor.variance) + variance * candidate.age_s**2
        radii = compute_radii(variance + load_vector(anchor.variance), _GATE_DEVIATION_COUNT)
        for word in range(count_words(len(cells))):
            for bit in iterate_bits(select_cells(masks, word, mean, radii)):
                cell = cells[WORD_BITS * word + bit]
                other = grid.anchors[cell.anchor_index]
                density = compute_cell_probability(
                    load_vector(cell.mean) - mean, variance + load_vector(other.variance), other
                )
                density *= confusion / grid.class_count + (1 - confusion) * (other.class_index == anchor.class_index)
                density *= candidate.weight * hit_probability
                cell.birth_density += density
                if density > cell.parent_density:
                    cell.parent_density, cell.parent_index = density, index
        candidate.weight *= 1 - hit_probability


@compile_inline
def compute_birth_weight(cell: Record) -> float:
    weight: float = cell.birth_density / (cell.clutter_density + cell.birth_density + max(cell.track_density, 0))
    return weight


@compile_inline
def find_slot(session: Record, tracks: Array, weight: float) -> int:
    """Return a free slot, or that of the least probable unconfirmed track if it is less probable than `weight`."""
    for slot in iterate_bits(~session.slot_bits & (1 << MAX_TRACK_COUNT) - 1):
        return slot
    slot, min_existence = NO_SLOT, weight
    for index in range(MAX_TRACK_COUNT):
        existence = 1 - tracks[index].visibility[0]
        if existence < min_existence and not tracks[index].is_confirmed:
            slot, min_existence = index, existence
    return slot


@compile_inline
def start_track(
    track: Record,
    cell_index: int,
    cells: Array,
    camera: SessionArrays,
    pairs: Array,
    grid: GridTables,
    settings: Record,
) -> None:
    """Start at the cell's parent, if it has one, and follow it to the cell. `pairs` is scratch space for one pair."""
    cell = cells[cell_index]
    weight, strong_fraction = compute_birth_weight(cell), settings.initial_strong_fraction
    store_vector(
        track.visibility, create_vector(1 - weight, 0, weight * (1 - strong_fraction), weight * strong_fraction)
    )
    track.log_odds, track.peak_score, track.track_id = math.log(weight / (1.001 - weight)), 0, NO_TRACK_ID
    track.is_confirmed, track.stillness, track.hit_count, track.trial_count = False, 0, 1, 1.5
    track.mobility, track.ambiguity = 1, 0
    for index in range(CLASS_SLOT_COUNT):
        track.class_votes[index], track.class_indexes[index] = 0, -1
    mean, anchor, track.parent_age_s = load_vector(cell.mean), grid.anchors[cell.anchor_index], 0
    if cell.parent_index != NO_PARENT:
        parent = camera.candidates[cell.parent_index]
        mean, anchor, track.parent_age_s = load_vector(parent.mean), grid.anchors[parent.anchor_index], parent.age_s
    motion.start_models(track, mean, anchor, camera.regions, settings)
    add_class_vote(track, anchor.class_index, 1.0, settings)
    if cell.parent_index != NO_PARENT:
        motion.store_gaussian(track.combined, motion.combine_models(track))
        motion.predict_models(track, motion.compute_size(mean), False, track.parent_age_s, settings)
        pairs[0].cell_index, pairs[0].weight = cell_index, 1
        evaluate_pair(pairs[0], track, cell, grid, settings)
        correct_models(track, 0.0, cells, pairs, grid)
        add_class_vote(track, grid.anchors[cell.anchor_index].class_index, 1.0, settings)


@compile_inline
def store_candidates(session: Record, candidates: Array, cells: Array, settings: Record) -> None:
    """Keep the candidates that are still probable enough, and add the cells that started no track."""
    count, min_weight = 0, settings.min_candidate_weight * session.threshold_factor
    for index in range(session.candidate_count):
        candidate = candidates[index]
        kept = candidates[count]
        store_vector(kept.mean, load_vector(candidate.mean))
        kept.weight, kept.age_s, kept.anchor_index = candidate.weight, candidate.age_s, candidate.anchor_index
        count += (candidate.weight > min_weight) & (candidate.age_s < _MAX_CANDIDATE_AGE_S)
    for cell in cells:
        if count < len(candidates):
            candidate = candidates[count]
            store_vector(candidate.mean, load_vector(cell.mean))
            candidate.weight, candidate.age_s, candidate.anchor_index = compute_birth_weight(cell), 0, cell.anchor_index
            count += candidate.weight > min_weight
    session.candidate_count = count
