"""The compiled pass over a batch of releases."""

import math
from typing import NamedTuple

import numpy as np

from dpsplit.counts.tracking import births, scene_prior, smoothing, status
from dpsplit.counts.tracking import tracks as steps
from dpsplit.counts.tracking.bits import iterate_bits
from dpsplit.counts.tracking.cells import GridTables, decode_payload, index_cells
from dpsplit.counts.tracking.compilation import Array, Record, compile_cached, compile_inline
from dpsplit.counts.tracking.motion import compute_size
from dpsplit.counts.tracking.records import MIN_COUNTED_SCORE, NO_TRACK_ID, Scratch, SessionArrays, TrackedFrames
from dpsplit.counts.tracking.scene_states import COVERED
from dpsplit.counts.tracking.vector import Vector, create_vector, load_vector, prefetch_rows, store_vector
from dpsplit.detector import replies
from dpsplit.privacy.cell_grid import compute_dither
from dpsplit.privacy.layout import STATUS_COUNT, STATUS_INTERVAL

MIN_REPLY_SCORE, MIN_TRACK_SCORE = 0.05, 0.03
MAX_OUTPUT_FRAME_COUNT = 2  # per release, so that the lag can shrink
_MAX_LAG_S = 0.9  # after which the next release completes a frame
_MAX_GAP_S = 3.0  # a longer gap, or a step back in time, ends every track
_MIN_GAP_SPACING_S = 5.0  # such a gap's time is missing, so it lowers the frame rate only this soon after another
_MIN_INTERVAL_S = 0.005
_TIMESTAMP_MASK = 2**32 - 1
_DITHER_INCREMENTS = (compute_dither(1) * 2**32).astype(np.uint32)
_MIN_SENIOR_PROBABILITY = 0.5
_MAX_COUNTED_AMBIGUITY = 0.25
# After a skipped frame, the thresholds that start and keep a weak track rise by this factor. A decoy's weight grows
# with the interval, so a camera that an overloaded edge throttles would cost twice as much (journal/edge-overload.md).
_SKIP_THRESHOLD_FACTOR = 4


class ReleaseBatch(NamedTuple):
    """One row per release, of int64 or bytes. A row of `payloads` starts with the payload."""

    session_ids: Array
    sequences: Array
    timestamps_ms: Array
    costs: Array
    payloads: Array


class BatchOutput(NamedTuple):
    replies: Array
    reply_sizes: Array
    tracked: TrackedFrames
    counts: Array  # of the frames and the tracks in `tracked`


class SpecTables(NamedTuple):
    """What the head takes from a model's specification."""

    grid: GridTables
    levels: Array
    settings: Array  # one record


@compile_inline
def _select_session(arrays: SessionArrays, index: int) -> SessionArrays:
    return SessionArrays(
        arrays.sessions[index : index + 1],
        arrays.pending[index],
        arrays.tracks[index],
        arrays.histories[index],
        arrays.candidates[index],
        arrays.regions[index],
    )


@compile_inline
def _prefetch_session(camera: SessionArrays) -> None:
    """A worker's other sessions have evicted this one's state from the processor's caches since its last release."""
    session = camera.sessions[0]
    prefetch_rows(camera.pending, 0, session.history_length)
    prefetch_rows(camera.regions, 0, len(camera.regions))
    prefetch_rows(camera.candidates, 0, session.candidate_count)
    for slot in iterate_bits(session.slot_bits):
        prefetch_rows(camera.tracks, slot, slot + 1)


@compile_inline
def _predict_tracks(
    camera: SessionArrays,
    is_continuous: bool,
    clip_probabilities: tuple[float, float],
    release_probability: float,
    settings: Record,
) -> int:
    """Advance the tracks that go on to the session's current frame, and return their slots as bits."""
    session, tracks = camera.sessions[0], camera.tracks
    frame, live_bits, senior_bits = camera.pending[session.frame_count % session.history_length], 0, 0
    min_existence = settings.min_existence * session.threshold_factor
    for slot in iterate_bits(session.slot_bits):
        track = tracks[slot]
        visible_probability = track.visibility[2] + track.visibility[3]
        existence = visible_probability + track.visibility[1] * track.is_confirmed
        if is_continuous and track.last_frame == session.frame_count - 1 and existence > min_existence:
            live_bits |= 1 << slot
            senior_bits |= (visible_probability > _MIN_SENIOR_PROBABILITY) << slot
        elif track.last_frame < session.output_count or track.peak_score < 2 * MIN_REPLY_SCORE:
            session.slot_bits ^= 1 << slot
    for slot in iterate_bits(live_bits):
        track = tracks[slot]
        for index in range(session.history_length if track.track_id != NO_TRACK_ID else 0):  # for the smoother
            prefetch_rows(camera.histories[slot], index, index + 1)
        rate_hz = steps.compute_death_rate(track, tracks, senior_bits, session.picture, settings)
        track.survival = 1 / (1 + rate_hz * frame.interval_s)
        clip_probability = steps.estimate_clip(
            track, clip_probabilities, session.still_count, frame.interval_s, settings
        )
        clip_probability = scene_prior.scale_clip_probability(
            camera.regions, clip_probability, track.combined[0, 2], settings
        )
        track.send_probability = clip_probability * release_probability
        scene_prior.apply_flow(camera.regions, track, frame.interval_s, settings)
        steps.predict_track(track, session.picture, frame, settings)
        smoothing.record_step(
            track, camera.histories[slot, track.last_frame % session.history_length], frame.interval_s
        )
    return live_bits


@compile_inline
def _update_tracks(camera: SessionArrays, live_bits: int, scratch: Scratch, grid: GridTables, settings: Record) -> int:
    """Apply the release's cells to the tracks of `live_bits`, start new tracks, and return the bits of both."""
    session, tracks, cells, pairs = camera.sessions[0], camera.tracks, scratch.cells, scratch.pairs
    pair_count = 0
    for slot in iterate_bits(live_bits):
        track = tracks[slot]
        track.pair_start = pair_count
        steps.gate_track(track, cells, scratch.masks, pairs, grid, settings)
        pair_count = track.pair_end
    steps.propagate_beliefs(tracks, live_bits, cells, pairs)
    for slot in iterate_bits(live_bits):
        track = tracks[slot]
        steps.correct_track(track, cells, pairs[track.pair_start : track.pair_end], grid, settings)
    frame = camera.pending[session.frame_count % session.history_length]
    min_weight = settings.min_birth_weight * session.threshold_factor
    for index in range(len(cells)):
        weight = births.compute_birth_weight(cells[index])
        slot = births.find_slot(session, tracks, weight) if weight > min_weight else births.NO_SLOT
        if slot != births.NO_SLOT:
            births.start_track(tracks[slot], index, cells, camera, pairs[:1], grid, settings)
            tracks[slot].first_frame, tracks[slot].first_sequence = session.frame_count, frame.sequence
            cells[index].birth_density = 0
            session.slot_bits |= 1 << slot
            live_bits |= 1 << slot
    births.store_candidates(session, camera.candidates, cells, settings)
    return live_bits


@compile_inline
def _has_area(box: Vector) -> bool:
    return box[2] - box[0] >= 1 and box[3] - box[1] >= 1


@compile_inline
def _write_record(record: Array, track: Record, box: Vector, score: float, settings: Record) -> None:
    width, height = box[2] - box[0], box[3] - box[1]
    values = (
        score,
        steps.choose_class(track, settings) * 1.0,
        box[0] + width / 2,
        box[1] + height / 2,
        math.log(width * 1.0),
        math.log(height * 1.0),
    )
    for index in range(len(values)):
        record[index] = min(values[index] / replies.FIELD_STEPS[index] + 0.5, 255)
    record[len(values)], record[len(values) + 1] = track.track_id & 255, track.track_id >> 8 & 255


@compile_inline
def _finish_frame(camera: SessionArrays, live_bits: int, reply: Array, settings: Record) -> int:
    """Enter the current frame into the tracks' histories, write its reply, and return the reply's size in bytes."""
    session, size_bytes, id_prefix = camera.sessions[0], 1, 0
    activity = still_count = visible_count = 0.0
    for slot in iterate_bits(live_bits):
        track, entry = camera.tracks[slot], camera.histories[slot, session.frame_count % session.history_length]
        smoothing.record_frame(track, entry)
        mean, size = load_vector(entry.mean), load_vector(track.size)
        score = smoothing.compute_score(track, load_vector(entry.visibility), entry.relative_variance, settings)
        track.last_frame, track.peak_score = session.frame_count, max(track.peak_score, score)
        track.is_confirmed |= track.log_odds > settings.confirmation_log_odds
        if track.track_id == NO_TRACK_ID and score > MIN_TRACK_SCORE:
            track.track_id = session.next_track_id
            session.next_track_id += 1
        activity = max(activity, score * (1 - track.stillness))
        still_count += (track.visibility[2] + track.visibility[3]) * track.stillness
        visible_count += track.visibility[2] + track.visibility[3]
        track.ambiguity = status.compute_ambiguity(session, track)
        box = smoothing.compute_box(mean, size, session.picture)
        prefix_bytes = replies.RECORD_SIZE_BYTES * (track.track_id // replies.TRACK_ID_MODULUS != id_prefix)
        if score > MIN_REPLY_SCORE and size_bytes + prefix_bytes < len(reply) and _has_area(box):
            id_prefix = track.track_id // replies.TRACK_ID_MODULUS
            for index in range(prefix_bytes):
                reply[size_bytes + index] = (id_prefix << 8 >> 8 * index) & 255
            size_bytes += prefix_bytes
            _write_record(reply[size_bytes:], track, box, score, settings)
            size_bytes += replies.RECORD_SIZE_BYTES
    status.update_track_counts(session, visible_count, still_count)
    session.activity = activity
    reply[0] = activity * 255 * (activity > MIN_REPLY_SCORE)
    while size_bytes and not reply[size_bytes - 1]:
        size_bytes -= 1
    session.frame_count += 1
    return size_bytes


@compile_inline
def find_level(levels: Array, cost: int) -> Record:
    for index in range(1, len(levels)):
        if levels[index].cost == cost:
            return levels[index]
    return levels[0]


@compile_inline
def _compute_offset(sequence: int, axis: int) -> float:
    """Return one axis of `compute_dither`."""
    return float(np.uint32(sequence * _DITHER_INCREMENTS[axis])) * 2.0**-32


@compile_inline
def _process_release(
    camera: SessionArrays, batch: ReleaseBatch, row: int, reply: Array, scratch: Scratch, tables: SpecTables
) -> int:
    session, level = camera.sessions[0], find_level(tables.levels, batch.costs[row])
    grid, settings = tables.grid, tables.settings[0]
    frame, interval_s = camera.pending[session.frame_count % session.history_length], session.mean_interval_s
    if session.frame_count:
        previous = camera.pending[(session.frame_count - 1) % session.history_length]
        interval_s = max((batch.timestamps_ms[row] - previous.timestamp_ms & _TIMESTAMP_MASK) / 1000, _MIN_INTERVAL_S)
    is_continuous = interval_s <= _MAX_GAP_S
    frame.sequence, frame.timestamp_ms, frame.cost = batch.sequences[row], batch.timestamps_ms[row], level.cost
    frame.interval_s = min(interval_s, _MAX_GAP_S)
    session.threshold_factor = _SKIP_THRESHOLD_FACTOR if interval_s * session.fps > 1.5 else 1
    steps.compute_transitions(frame.transitions, frame.interval_s, settings)
    dither = create_vector(
        _compute_offset(frame.sequence, 0),
        _compute_offset(frame.sequence, 1),
        _compute_offset(frame.sequence, 2),
        _compute_offset(frame.sequence, 3),
    )
    cell_count, status_bits = decode_payload(batch.payloads[row], level.slot_count, dither, grid, scratch.cells)
    has_frame = not status_bits >> STATUS_COUNT  # A missed tick is no evidence that an object has gone.
    cells, has_status = scratch.cells[: cell_count * has_frame], has_frame and frame.sequence % STATUS_INTERVAL == 0
    if has_status:
        status.update_status(session, status_bits, level)
    if has_frame:
        status.update_slow_share(session, status_bits, frame.sequence)
    is_single_gap = not is_continuous and session.age_s > _MIN_GAP_SPACING_S
    rated_interval_s = session.mean_interval_s if is_single_gap else frame.interval_s
    frame.state = session.state = status.judge_scene(session, level, rated_interval_s)
    session.age_s = (session.age_s + frame.interval_s) * (is_continuous and frame.state != COVERED)
    clip_probabilities = status.compute_send_probabilities(session, level.max_cell_count - has_status)
    release_probability = (1 - level.dropout_probability) * has_frame
    send_probability = clip_probabilities[0] * release_probability
    index_cells(cells, scratch.masks)
    births.start_densities(camera, cells, level, frame, send_probability, grid, settings)
    session.candidate_count *= is_continuous and session.anchor_count == len(grid.anchors)
    session.anchor_count = len(grid.anchors)
    births.advance_candidates(camera, cells, scratch.masks, frame.interval_s, send_probability, grid, settings)
    live_bits = _predict_tracks(camera, is_continuous, clip_probabilities, release_probability, settings)
    live_bits = _update_tracks(camera, live_bits, Scratch(cells, scratch.masks, scratch.pairs), grid, settings)
    return _finish_frame(camera, live_bits, reply, settings)


@compile_inline
def _output_frame(
    camera: SessionArrays, session_id: int, output: TrackedFrames, counts: Array, settings: Record
) -> None:
    """Append the session's oldest waiting frame to `output`, whose numbers of frames and tracks are `counts`."""
    session, frame = camera.sessions[0], output.frames[counts[0]]
    pending = camera.pending[session.output_count % session.history_length]
    frame.session_id, frame.sequence, frame.timestamp_ms = session_id, pending.sequence, pending.timestamp_ms
    frame.cost, frame.state, frame.track_start = pending.cost, pending.state, counts[1]
    for slot in iterate_bits(session.slot_bits):
        track = camera.tracks[slot]
        if track.track_id == NO_TRACK_ID or track.last_frame < session.output_count:
            continue
        mean, velocity, score = smoothing.smooth_track(track, camera.histories[slot], camera.pending, session, settings)
        size = compute_size(mean)
        if not track.is_confirmed:
            score *= MIN_COUNTED_SCORE / math.sqrt(MIN_COUNTED_SCORE**2 + score**2)
        if score >= MIN_COUNTED_SCORE:
            scene_prior.learn_track(camera.regions, mean, velocity, size, pending.interval_s, settings)
        box = smoothing.compute_box(mean, size, session.picture)
        if score > MIN_TRACK_SCORE and _has_area(box):
            row = output.tracks[counts[1]]
            track.first_sequence = min(track.first_sequence, pending.sequence)
            row.frame_index, row.track_id, row.first_sequence = counts[0], track.track_id, track.first_sequence
            row.score, row.class_index, row.slot = score, steps.choose_class(track, settings), slot
            row.is_confirmed, row.is_ambiguous = track.is_confirmed, track.ambiguity > _MAX_COUNTED_AMBIGUITY
            row.velocity[0], row.velocity[1] = velocity[0], velocity[1]
            store_vector(row.box, box)
            counts[1] += 1
            status.observe_track(session, row, pending, settings)
    frame.track_count = counts[1] - frame.track_start
    status.clear_rare_class_ambiguity(output.tracks[frame.track_start : counts[1]])
    status.observe_frame(session, output.tracks[frame.track_start : counts[1]], pending)
    counts[0] += 1
    session.output_count += 1


@compile_inline
def _is_frame_due(session: Record) -> bool:
    """The history's length suits the stated frame rate, so a camera that sends far fewer releases uses a part of it."""
    lag_frame_count = session.frame_count - session.output_count - 1
    is_late = lag_frame_count * session.mean_interval_s > _MAX_LAG_S and session.mean_interval_s * session.fps > 1.5
    return bool(lag_frame_count + 1 >= session.history_length or is_late)


@compile_cached
def process_batch(
    arrays: SessionArrays,
    scratch: Scratch,
    tables: SpecTables,
    batch: ReleaseBatch,
    output: BatchOutput,
    release_count: int,
) -> None:
    output.counts[0] = output.counts[1] = 0
    for session_id in batch.session_ids[:release_count]:  # `_prefetch_session` waits for this record
        prefetch_rows(arrays.sessions, session_id, session_id + 1)
    for row in range(release_count):
        camera = _select_session(arrays, batch.session_ids[row])
        for next_row in range(row + (row > 0), min(row + 2, release_count)):
            _prefetch_session(_select_session(arrays, batch.session_ids[next_row]))
        output.reply_sizes[row] = _process_release(camera, batch, row, output.replies[row], scratch, tables)
        for _ in range(MAX_OUTPUT_FRAME_COUNT):
            if _is_frame_due(camera.sessions[0]):
                _output_frame(camera, batch.session_ids[row], output.tracked, output.counts, tables.settings[0])


@compile_cached
def flush_batch(
    arrays: SessionArrays, session_ids: Array, settings: Array, output: TrackedFrames, counts: Array
) -> None:
    for session_id in session_ids:
        camera = _select_session(arrays, session_id)
        while camera.sessions[0].output_count < camera.sessions[0].frame_count:
            _output_frame(camera, session_id, output, counts, settings[0])
