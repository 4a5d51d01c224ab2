"""Real releases of synthetic clips, at the costs that the noise controller chose, and the head's own answers."""

import itertools
import random
import time
from dataclasses import dataclass
from typing import NamedTuple

from dpsplit.common.parallel import map_in_processes
from dpsplit.counts.tracking.head import Head, compile_head
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.emission import Observation, select_cells
from dpsplit.detector.frames import FRAME_HEIGHT, FRAME_RATE_HZ, FRAME_WIDTH, Letterbox
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model
from dpsplit.detector.replies import get_activity
from dpsplit.detector.spec import ModelSpec
from dpsplit.privacy.controller import NoiseController
from dpsplit.privacy.guarantees import compute_limits
from dpsplit.privacy.layout import STATUS_INTERVAL
from dpsplit.privacy.profiles import DEFAULT_PROFILE_NAME, get_profile
from dpsplit.privacy.release import Release, create_release
from dpsplit.protocol.camera_layout import CameraLayout, Line, Zone
from dpsplit.protocol.datagrams import Kind, RequestHeader, get_digest_prefix
from dpsplit.protocol.messages import CameraDescription
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.tools.evaluation.footage import FIXED_WARM_UP_S, MOVING_WARM_UP_S, build_footage_view

import numpy as np

_MIN_FLUSH_GAP_S = 1.5
REORDERED_KIND = 255  # of a competing server's reply to a release that its head has not run
CLIP_COUNT = 32
CLIP_FRAME_COUNT = 300
# Clip i of the fixed and of the moving cameras has objects in view for the fraction (i + 1) ** -skew of the time.
ACTIVITY_SKEWS = {"uneven": 1, "busy": 0}
TRAFFIC_NAMES = (*ACTIVITY_SKEWS, "crowded")
_CROWD_SIZE = 40
CAMERA = CameraDescription(FRAME_WIDTH, FRAME_HEIGHT, 1.0, float(FRAME_RATE_HZ), DEFAULT_PROFILE_NAME, "0")
LAYOUT = CameraLayout(
    (Line("across", ((0.5, 1), (0.5, 0))), Line("along", ((0, 0.7), (1, 0.7)))),
    (Zone("left", ((0, 0), (0.5, 0), (0.5, 1), (0, 1))),),
)
LIMITS = compute_limits(get_profile(DEFAULT_PROFILE_NAME), fps=FRAME_RATE_HZ)
_LETTERBOX = Letterbox(FRAME_WIDTH, FRAME_HEIGHT)
_SEQUENCE_PERIOD = 2**32  # of the dither and of the status cells


class Recording(NamedTuple):
    releases: list[Release]  # release i has the sequence number i + 1
    occupied_fraction: float


@dataclass(frozen=True)
class Workload:
    """Device i sends the releases of clip i modulo `CLIP_COUNT` in a loop, from its own offset."""

    spec: ModelSpec
    digest_prefix: int
    recordings: list[Recording]

    def get_release(self, device_index: int, frame_index: int) -> tuple[RequestHeader, Release]:
        """Each loop's sequence numbers give the recorded dither. The spend assumes the cap for every frame."""
        loop_index, index = divmod(frame_index + 37 * device_index % CLIP_FRAME_COUNT, CLIP_FRAME_COUNT)
        release = self.recordings[device_index % CLIP_COUNT].releases[index]
        sequence, timestamp_ms = loop_index * _SEQUENCE_PERIOD + index + 1, frame_index * 1000 // FRAME_RATE_HZ
        spend = (frame_index + 1) * LIMITS.cap
        return RequestHeader(Kind.RELEASE, sequence, self.digest_prefix, release.cost, spend, timestamp_ms, 1), release


def build_workload(traffic: str) -> Workload:
    """Half of the cameras move."""
    model = load_packaged_model()
    compile_head(model.spec)
    if traffic == "crowded":
        recordings = [_record_crowd(model.spec) for _ in range(CLIP_COUNT)]
        return Workload(model.spec, get_digest_prefix(model.digest), recordings)
    jobs = [
        (index % 2 == 1, (index // 2 + 1) ** -ACTIVITY_SKEWS[traffic], random.randrange(2**31))
        for index in range(CLIP_COUNT)
    ]
    recordings = list(map_in_processes(lambda job: _record_clip(*job), jobs))
    return Workload(model.spec, get_digest_prefix(model.digest), recordings)


def _record_clip(is_moving: bool, activity: float, seed: int) -> Recording:
    warm_up_count = (MOVING_WARM_UP_S if is_moving else FIXED_WARM_UP_S) * FRAME_RATE_HZ
    clip = render_clip(SceneSettings(seed, warm_up_count + CLIP_FRAME_COUNT, is_moving=is_moving, activity=activity))
    model, head, controller, releases = load_packaged_model(), create_head(1), NoiseController(LIMITS), []
    detector, layout = CameraDetector(load_graphs(), model, build_footage_view(seed)), model.spec.layout
    for index, pixels in enumerate(clip.frames):
        sequence = _SEQUENCE_PERIOD + index - warm_up_count + 1
        observation = detector.observe_frame(pixels, timestamp_s=index / FRAME_RATE_HZ)
        cost = controller.choose_cost(max_cost=LIMITS.cap, remaining_budget=2**60, remaining_frame_count=10**6)
        release = create_release(select_cells(observation, layout=layout, sequence=sequence), cost=cost, layout=layout)
        header = RequestHeader(Kind.RELEASE, sequence, cost=cost, timestamp_ms=index * 1000 // FRAME_RATE_HZ)
        (reply,) = run_head(head, model.spec, [0], [header], [release.payload])
        controller.observe_scores(object_score=get_activity(reply))
        if sequence % STATUS_INTERVAL == 0:
            controller.observe_status(statuses=layout.read_status(release.payload))
        releases.append(release)
    occupied_fraction = np.mean([len(labels) > 0 for labels in clip.labels[warm_up_count:]])
    return Recording(releases[warm_up_count:], float(occupied_fraction))


def _record_crowd(spec: ModelSpec) -> Recording:
    """Return the releases of people who walk back and forth, at the profile's cap."""
    generator = np.random.default_rng()
    size = np.array([FRAME_WIDTH, FRAME_HEIGHT])
    origins = generator.uniform(0.15, 0.85, (_CROWD_SIZE, 2)) * size
    phases = generator.uniform(0, 2 * np.pi, (_CROWD_SIZE, 1))
    half_sizes = generator.uniform(0.02, 0.04, (_CROWD_SIZE, 1)) * FRAME_WIDTH * [1, 2.2]
    releases = []
    for index in range(CLIP_FRAME_COUNT):
        centers = origins + np.sin(phases + 2 * np.pi * index / CLIP_FRAME_COUNT) * size * [0.12, 0.02]
        boxes = np.hstack([centers - half_sizes, centers + half_sizes, np.tile([0.9, 0], (_CROWD_SIZE, 1))])
        cells = select_cells(Observation(boxes.astype(np.float32)), layout=spec.layout, sequence=index + 1)
        releases.append(create_release(cells, cost=LIMITS.cap, layout=spec.layout))
    return Recording(releases, 1.0)


def create_head(session_count: int, first_track_id: int = 0) -> Head:
    head = Head(session_count)
    for session_id in range(session_count):
        reset_session(head, session_id, first_track_id)
    return head


def reset_session(head: Head, session_id: int, first_track_id: int) -> None:
    head.reset_session(session_id, fps=CAMERA.fps, letterbox=_LETTERBOX, first_track_id=first_track_id)


def _stack_releases(spec: ModelSpec, headers: list[RequestHeader], payloads: list[bytes]) -> tuple[np.ndarray, ...]:
    content = b"".join(payload.ljust(spec.layout.max_payload_size_bytes) for payload in payloads)
    columns = np.array([(header.sequence, header.timestamp_ms, header.cost) for header in headers]).T
    return *columns, np.frombuffer(content, np.uint8).reshape(len(payloads), -1)


def run_head(
    head: Head, spec: ModelSpec, session_ids, headers: list[RequestHeader], payloads: list[bytes]
) -> list[bytes]:
    replies, sizes, _ = head.process_releases(session_ids, *_stack_releases(spec, headers, payloads), spec=spec)
    return [reply[:size].tobytes() for reply, size in zip(replies, sizes.tolist(), strict=True)]


def count_wrong_replies(workload: Workload, device_index: int, answers: list[tuple[int, bytes]], fps: float) -> int:
    """Run one device's answered releases, as (frame index, reply), through the head alone, and compare.

    An edge flushes the head's waiting frames about 2 s after the last served release, which changes later replies.
    Its timer is not visible here, so each gap that is long enough may hold a flush or not.
    """
    if not answers:
        return 0
    headers, releases = zip(*(workload.get_release(device_index, index) for index, _ in answers), strict=True)

    def list_mismatches(flush_indexes: list[int]) -> list[bool]:
        head, expected = create_head(1, headers[0].sequence), []
        for start, end in itertools.pairwise([0, *flush_indexes, len(answers)]):
            payloads = [release.payload for release in releases[start:end]]
            expected += run_head(head, workload.spec, [0] * len(payloads), list(headers[start:end]), payloads)
            head.flush_sessions([0])
        return [reply != answer for reply, (_, answer) in zip(expected, answers, strict=True)]

    def count_min_mismatches(flush_indexes: list[int], gap_indexes: list[int]) -> int:
        """Try each of `gap_indexes` with and without a flush, while the replies before it are right."""
        mismatches = list_mismatches(flush_indexes)
        if not gap_indexes or any(mismatches[: gap_indexes[0]]):
            return sum(mismatches)
        count = count_min_mismatches([*flush_indexes, gap_indexes[0]], gap_indexes[1:])
        return count and min(count, count_min_mismatches(flush_indexes, gap_indexes[1:]))

    gaps_s = np.diff([frame_index for frame_index, _ in answers]) / fps
    return count_min_mismatches([], (1 + np.flatnonzero(gaps_s > _MIN_FLUSH_GAP_S)).tolist())


def measure_inference_rate(workload: Workload, session_count: int = 1024) -> float:
    """Return the frames per CPU-second of the head alone, with the state of `session_count` cameras."""
    head, session_ids, durations_s = create_head(session_count), np.arange(session_count), []
    for frame_index in range(60):
        headers, releases = zip(
            *(workload.get_release(index, frame_index) for index in range(session_count)), strict=True
        )
        arrays = _stack_releases(workload.spec, list(headers), [release.payload for release in releases])
        start_s = time.thread_time()
        head.process_releases(session_ids, *arrays, spec=workload.spec)
        durations_s.append(time.thread_time() - start_s)
    return session_count / np.mean(durations_s[30:])
