"""Tracks, counts and view alerts on PETS 2009 S2L1: `python -m benchmarks.feed_accuracy DATA_DIRECTORY`.

Frames pass through the production encoder, controller, mechanism, head and edge worker's feed, on a simulated clock.
Each run draws fresh noise. The scenes other than `traffic` are edits of the video, described at their functions.
"""

import argparse
import collections
import itertools
import json
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple
from xml.etree import ElementTree

from dpsplit.camera.calibration import build_calibration
from dpsplit.camera.face_sizes import parse_face_sizes
from dpsplit.common.parallel import map_in_processes
from dpsplit.detector.frames import Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.metrics import compute_accuracy
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.replies import get_class_scores
from dpsplit.edge.feed_exchange import FeedCommand, FeedOutput
from dpsplit.edge.feed_queue import FeedBatch
from dpsplit.edge.worker_feed import WorkerFeed
from dpsplit.evaluation.pipeline import CameraPipeline, SplitDetector
from dpsplit.monitoring.cameras import read_layout_file
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.protocol.codec import decode_message, encode_message
from dpsplit.protocol.datagrams import REQUEST_DTYPE
from dpsplit.protocol.feed_messages import LayoutUpdate, ReportPart
from dpsplit.protocol.messages import CameraDescription

import numpy as np
from benchmarks.real_cameras import CAMERAS, PETS_ANNOTATION_NAME, read_frames

FPS = 10
FIRST_SCORED_INDEX = 30 * FPS
CHANGE_INDEX = 35 * FPS
LAYOUT = read_layout_file(Path(__file__).with_name("pets_lines.json"))["pets"]
CALIBRATION = build_calibration(Letterbox(768, 576), parse_face_sizes(CAMERAS["pets"].face_sizes))
EMPTY_INDEXES = range(200, 600)  # people without labels are in view before and after these frames
WAITING_FRAME_COUNT, WALKING_FRAME_COUNT = 90 * FPS, 4 * FPS


class Answer(NamedTuple):
    frame_index: int
    cost: int
    payload: bytes
    reply: bytes
    lagged_reply: bytes


class Footage:
    """`frames` have 512 x 384 pixels. `boxes[i]` maps each person's identifier to a box in 256 x 192 coordinates."""

    def __init__(self, directory: Path) -> None:
        frames = read_frames(directory / CAMERAS["pets"].file_name, 1)
        self.frames = [CALIBRATION.resize_image(frame.to_ndarray(format="rgb24")) for frame in frames]
        self.background = np.median(self.frames[::16], axis=0).astype(np.uint8)
        self.boxes = [
            {item.attrib["id"]: _parse_box(item.find("box").attrib) for item in frame.iter("object")}
            for frame in ElementTree.parse(directory / PETS_ANNOTATION_NAME).iter("frame")
        ]

    def get_loop_index(self, index: int) -> int:
        """Return the frame at `index` when the video runs forwards and backwards without end."""
        return abs((index + len(self.frames) - 1) % (2 * len(self.frames) - 2) - len(self.frames) + 1)

    def build_empty_frame(self, index: int) -> np.ndarray:
        """Return a frame with its people painted over. Its noise, tape and trees remain."""
        index = EMPTY_INDEXES[abs(index % (2 * len(EMPTY_INDEXES) - 2) - len(EMPTY_INDEXES) + 1)]
        frame = self.background.copy()
        frame[:-16, 16:-16] = self.frames[index][:-16, 16:-16]  # people who are partly in view have no labels
        for box in itertools.chain.from_iterable(
            boxes.values() for boxes in self.boxes[max(0, index - 4) : index + 5 : 2]
        ):
            frame[_get_area(box, 12)] = self.background[_get_area(box, 12)]
        return frame

    def paste_person(self, frame: np.ndarray, person: str, index: int) -> np.ndarray:
        area, frame = _get_area(self.boxes[index][person], 2), frame.copy()
        is_person = np.abs(self.frames[index][area].astype(np.int16) - self.background[area]).max(2) > 25
        frame[area][is_person] = self.frames[index][area][is_person]
        return frame

    def choose_stop(self, run_index: int) -> tuple[str, int]:
        """Return a person, and a frame before and after which that person walks at least 25 of 256 pixels."""
        stops = [
            (person, index)
            for index in range(WALKING_FRAME_COUNT, len(self.frames) - 2 * WALKING_FRAME_COUNT, 10)
            for person, box in self.boxes[index].items()
            if all(
                np.abs(self.boxes[index + offset].get(person, box) - box).max() > 25
                for offset in (-WALKING_FRAME_COUNT, WALKING_FRAME_COUNT)
            )
            and sum(np.abs(other - box).max() < 20 for other in self.boxes[index].values()) == 1
        ]
        return stops[np.random.default_rng(run_index).integers(len(stops))]

    def list_lone_steps(self, run_index: int) -> list[tuple[str, int] | None]:
        """Return each frame's person and source frame: 10 people walk alone for 8 s, each after 6 s of empty street."""
        steps: list[tuple[str, int] | None] = [None] * FIRST_SCORED_INDEX
        for person, middle in map(self.choose_stop, range(10 * run_index, 10 * run_index + 10)):
            steps += [(person, index) for index in range(middle - WALKING_FRAME_COUNT, middle + WALKING_FRAME_COUNT)]
            steps += [None] * 6 * FPS
        return steps

    def generate_scene(self, name: str, run_index: int, empty_duration_s: float) -> Iterator[np.ndarray]:
        if name == "empty":
            yield from map(self.build_empty_frame, range(FIRST_SCORED_INDEX + round(empty_duration_s * FPS)))
        elif name == "lone":
            for index, step in enumerate(self.list_lone_steps(run_index)):
                yield self.paste_person(self.build_empty_frame(index), *step) if step else self.build_empty_frame(index)
        elif name.startswith("waiting"):
            yield from self._generate_waiting_scene(*self.choose_stop(run_index), has_traffic=name != "waiting")
        else:
            for index, frame in enumerate(self.frames):
                yield EDITS[name](frame, (index - CHANGE_INDEX) / FPS) if index >= CHANGE_INDEX else frame

    def _generate_waiting_scene(self, person: str, stop_index: int, *, has_traffic: bool) -> Iterator[np.ndarray]:
        """One real person walks in, is frozen for 90 s from `CHANGE_INDEX` on, and walks on."""
        for index in range(CHANGE_INDEX + WAITING_FRAME_COUNT + 45 * FPS):
            offset = index - CHANGE_INDEX
            source_index = stop_index + min(offset, 0) + max(offset - WAITING_FRAME_COUNT, 0)
            traffic_index = self.get_loop_index(index)
            frame = self.frames[traffic_index] if has_traffic else self.build_empty_frame(index)
            is_visible = 0 <= source_index < len(self.frames) and person in self.boxes[source_index]
            is_visible &= -WALKING_FRAME_COUNT <= source_index - stop_index <= 2 * WALKING_FRAME_COUNT
            yield self.paste_person(frame, person, source_index) if is_visible else frame


EDITS = {
    "traffic": lambda frame, _: frame,
    "dusk": lambda frame, time_s: (frame * max(0.6, 1 - time_s / 50)).astype(np.uint8),
    "knocked": lambda frame, _: np.roll(frame, (6, 12), (0, 1)),
    "black": lambda frame, _: frame * 0,
}


def _parse_box(attributes: dict[str, str]) -> np.ndarray:
    center, size = np.reshape([float(attributes[key]) for key in ("xc", "yc", "w", "h")], (2, 2))
    return CALIBRATION.letterbox.map_boxes_to_input(np.concatenate([center - size / 2, center + size / 2]))


def _get_area(box: np.ndarray, margin: int) -> tuple[slice, slice]:
    x0, y0, x1, y1 = np.maximum(2 * box + (-margin, -margin, margin, margin), 0).astype(int)
    return slice(y0, y1), slice(x0, x1)


def answer_frames(detector: SplitDetector, frames: Iterable[np.ndarray], frame_step: int = 1) -> Iterator[Answer]:
    pipeline = CameraPipeline(detector, CALIBRATION.build_view(FPS / frame_step))
    limits, spec = compute_limits(get_profile(DEFAULT_PROFILE_NAME), "fixed", fps=FPS / frame_step), detector.model.spec
    controller = NoiseController(limits)
    for index, frame in itertools.islice(enumerate(frames), 0, None, frame_step):
        cost = controller.choose_cost(
            max_cost=limits.cap, remaining_budget=10**9 * limits.cap, remaining_frame_count=10**9
        )
        outcome = pipeline.release_frame(frame, cost)
        scores = get_class_scores(outcome.reply, len(spec.class_names))
        controller.observe_scores(priority_score=scores[spec.priority_class_index], object_score=max(scores))
        payload = outcome.release.payload.ljust(pipeline.spec.payload.max_payload_size, b"\0")
        yield Answer(index, cost, payload, outcome.reply, outcome.lagged_reply)


def track_answers(detector: SplitDetector, answers: Iterable[Answer], frame_step: int = 1) -> ReportPart:
    time_s, view, report = 0.0, CALIBRATION.build_view(FPS / frame_step), ReportPart({})
    feed, spec = WorkerFeed(lambda: time_s), detector.model.spec
    feed.open_session(
        0, "pets", 1, CameraDescription("fixed", view.region_sizes, 768, 576, 1, view.fps, DEFAULT_PROFILE_NAME, "0")
    )
    command = encode_message(FeedCommand(0, [LayoutUpdate("pets", 1, encode_message(LAYOUT))], ["pets"]))
    feed.exchange(command)
    for sequence, (index, cost, *contents) in enumerate(answers, 1):
        time_s, headers = index / FPS, np.zeros(1, REQUEST_DTYPE)
        headers["sequence"], headers["timestamp_ms"], headers["cost"] = sequence, index * 1000 // FPS, cost
        arrays = (np.frombuffer(content, np.uint8)[None] for content in contents)
        session = np.array([0]), headers, np.array([1]), np.array([sequence == 1])
        feed.add_batch(FeedBatch(spec.class_names, spec.get_network("fixed"), *session, *arrays))
    feed.close_session(0)
    output = decode_message(feed.exchange(command), FeedOutput)
    for content in (*output.crossing_parts, *output.summary_parts, *output.frame_parts):
        part = decode_message(content, ReportPart)
        report.crossings += [item for item in part.crossings if item.time_s * FPS >= FIRST_SCORED_INDEX]
        report.frames += [item for item in part.frames if item.timestamp_ms * FPS >= 1000 * FIRST_SCORED_INDEX]
        report.summaries += part.summaries
    return report


def count_labelled_crossings(boxes: list[dict[str, np.ndarray]]) -> collections.Counter[tuple[int, int]]:
    """Every step of a labelled person's feet across a line counts, without smoothing or hysteresis."""
    counts: collections.Counter[tuple[int, int]] = collections.Counter()
    for line_index, line in enumerate(LAYOUT.lines):
        start, end = (complex(256 * x, 192 * y) for x, y in line.points)
        for earlier, later in itertools.pairwise(boxes[FIRST_SCORED_INDEX - 1 :]):
            for person in earlier.keys() & later.keys():
                feet = (complex((box[0] + box[2]) / 2, box[3]) for box in (earlier[person], later[person]))
                before, after = ((point - start) / (end - start) for point in feet)
                if (before.imag > 0) != (after.imag > 0) and 0 <= after.real <= 1:
                    counts[line_index, int(after.imag <= 0)] += 1
    return counts


def compute_map50(footage: Footage, report: ReportPart, first_index: int, shift: tuple[int, int] = (0, 0)) -> float:
    frames = {index: frame for frame in report.frames if (index := frame.timestamp_ms * FPS // 1000) >= first_index}
    detections = [
        np.reshape([(*item.box, item.score, item.class_name != "pedestrian") for item in frame.tracks], (-1, 6))
        for frame in frames.values()
    ]
    labels = [np.array([(0, *(box + 2 * shift)) for box in footage.boxes[index].values()]) for index in frames]
    return round(
        compute_accuracy(detections, labels, [np.empty((0, 5))] * len(labels), ["pedestrian", "other"]).map50, 3
    )


def score_waiting(footage: Footage, report: ReportPart, run_index: int, *, has_traffic: bool) -> dict[str, Any]:
    person, stop_index = footage.choose_stop(run_index)
    stop_box, waiting_ids, ghost_times_s = footage.boxes[stop_index][person], [], [0.0]

    def is_near(box: np.ndarray, factor: float = 1) -> bool:
        return (np.abs((box - stop_box).reshape(2, 2).mean(0)) < factor * (stop_box[2:] - stop_box[:2]) / 2).all()

    for frame in report.frames:
        index = frame.timestamp_ms * FPS // 1000
        track_ids = [item.track_id for item in frame.tracks if is_near(np.array(item.box))]
        has_passer_by = has_traffic and any(
            is_near(box, 2) for box in footage.boxes[footage.get_loop_index(index)].values()
        )
        if 0 <= index - CHANGE_INDEX < WAITING_FRAME_COUNT:
            waiting_ids.append(track_ids)
        elif index > CHANGE_INDEX and track_ids and not has_passer_by:
            ghost_times_s.append((index - CHANGE_INDEX - WAITING_FRAME_COUNT) / FPS)
    id_counts = collections.Counter(itertools.chain.from_iterable(waiting_ids))
    frame_interval_s = (report.frames[1].timestamp_ms - report.frames[0].timestamp_ms) / 1000
    return {
        "tracked_fraction": round(sum(map(bool, waiting_ids)) / len(waiting_ids), 2),
        "one_track_fraction": round(max(id_counts.values(), default=0) / len(waiting_ids), 2),
        "ghost_duration_s": round(frame_interval_s * sum(time_s > 5 for time_s in ghost_times_s), 1),
    }


def score_scene(footage: Footage, name: str, run_index: int, report: ReportPart) -> dict[str, Any]:
    changed = [summary for summary in report.summaries if summary.view_state != "clear"]
    scores: dict[str, Any] = {"changed_view_s": round(sum(summary.duration_s for summary in changed))}
    if name.startswith("waiting"):
        return scores | score_waiting(footage, report, run_index, has_traffic=name != "waiting")
    if name in ("empty", "black"):
        frames = [frame for frame in report.frames if frame.timestamp_ms * FPS >= 1000 * CHANGE_INDEX]
        scores["tracks_per_frame"] = round(np.mean([len(frame.tracks) for frame in frames]), 3)
        return scores | {
            "crossing_count": sum(name == "empty" or item.time_s * FPS > CHANGE_INDEX for item in report.crossings)
        }
    if name == "knocked":
        scores["unsuppressed_frame_count"] = sum(
            bool(frame.boxes or frame.tracks)
            for frame in report.frames
            if 0 <= frame.timestamp_ms * FPS // 1000 - CHANGE_INDEX < 20 * FPS
        )
        return scores | {"map50": compute_map50(footage, report, CHANGE_INDEX + 30 * FPS, (6, 3))}
    if name == "lone":
        steps = footage.list_lone_steps(run_index)
        expected = count_labelled_crossings(
            [{step[0]: footage.boxes[step[1]][step[0]]} if step else {} for step in steps]
        )
    else:
        expected, scores["map50"] = (
            count_labelled_crossings(footage.boxes),
            compute_map50(footage, report, FIRST_SCORED_INDEX),
        )
    counts = collections.Counter((crossing.line_index, crossing.direction_index) for crossing in report.crossings)
    return scores | {
        "labelled_count": expected.total(),
        "crossing_count": counts.total(),
        "count_error_fraction": round(((counts - expected) + (expected - counts)).total() / expected.total(), 3),
    }


def main() -> None:
    scene_names = [*EDITS, "lone", "waiting", "waiting_in_traffic", "empty"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help=f"holds vtest.avi and {PETS_ANNOTATION_NAME}")
    parser.add_argument("--scenes", nargs="+", choices=scene_names, default=scene_names)
    parser.add_argument("--runs", type=int, default=6)
    parser.add_argument("--first-run", type=int, default=0, help="selects the waiting people")
    parser.add_argument("--frame-step", type=int, default=1, help="divides the frame rate of 10 frames/s")
    parser.add_argument("--empty-duration", type=float, default=1200, help="seconds per run")
    options = parser.parse_args()
    footage, detector = (
        Footage(options.data_directory),
        SplitDetector(load_graphs(), load_packaged_model(DEFAULT_PROFILE_NAME)),
    )

    def run_job(job: tuple[str, int]) -> dict[str, Any]:
        answers = answer_frames(detector, footage.generate_scene(*job, options.empty_duration), options.frame_step)
        return score_scene(footage, *job, track_answers(detector, answers, options.frame_step))

    jobs = list(itertools.product(options.scenes, range(options.first_run, options.first_run + options.runs)))
    results: dict[str, dict[str, list[Any]]] = {name: collections.defaultdict(list) for name in options.scenes}
    for (name, _), scores in zip(jobs, map_in_processes(run_job, jobs), strict=True):
        for key, value in scores.items():
            results[name][key].append(value)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
