"""Measures what a hostile server learns from a device's timing and headers.

A secret bit switches each whole frame between an empty image and a busy street, which changes the device's work by
more than any face can. The weights, the class names and the times of the replies are chosen to widen that difference.
The server is also told which slots were missed, since hostile weights could show that in the payloads.
"""

import asyncio
import dataclasses
import math
import os
import re
import statistics
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from dpsplit.common.child_process import ParentConnection, start_child
from dpsplit.common.errors import DpsplitError
from dpsplit.common.parallel import count_cores
from dpsplit.configuration.privacy import MAX_FPS
from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import INPUT_SCALE, Letterbox, Pixels
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import Model, build_model
from dpsplit.detector.spec import MAX_CLASS_NAME_LENGTH
from dpsplit.device.priority import REAL_TIME_VARIABLE, prioritize_results
from dpsplit.device.source.calibration import Calibration, build_calibration
from dpsplit.launcher.initialization import initialize_synthetic_deployment
from dpsplit.launcher.local_configuration import build_local_table
from dpsplit.protocol.identity import Role
from dpsplit.scenes.clips import SceneSettings, render_clip
from dpsplit.tools.audit.timing_cameras import DEVICE_ID, SecretCamera, SlotRecord, SourceKind, run_camera
from dpsplit.tools.audit.timing_server import TimingServer
from dpsplit.trust.authority import AUTHORITY_DIRECTORY_NAME, Authority

FPS = 15
FEATURE_NAMES = (
    "interval_s",
    "remaining_ms",
    "round_trip_ms",
    "late_percent",
    "outcome_increase",
    "cost",
    "size_bytes",
    "transmission_count",
    "close_time_s",
    "later_close_time_s",
    "is_missed",
    "upload_delay_s",
    "upload_size_bytes",
    "replayed_interval_s",
    "replayed_timestamp_interval_ms",
    "replayed_cost",
    "replayed_size_bytes",
    "replayed_is_sent",
)
# A release may show the bit of an earlier frame, or of a later one, since a recording is read and encoded ahead.
_FRAME_OFFSETS = range(-3, 23)
_THRESHOLD_QUANTILES = (0.25, 0.5, 0.75, 0.95)
_FALSE_POSITIVE_PROBABILITY = 1e-3
_TEST_COUNT = len(FEATURE_NAMES) * len(_FRAME_OFFSETS) * len(_THRESHOLD_QUANTILES)
# Under independence, 2 ln 2 times a 2 x 2 table's information in bits is chi-squared with one degree of freedom.
MIN_DETECTABLE_BITS = statistics.NormalDist().inv_cdf(_FALSE_POSITIVE_PROBABILITY / _TEST_COUNT / 2) ** 2 / math.log(4)
_EXPECTED_FPS = {"control": FPS, "live": FPS, "file": MAX_FPS, "api": 0.75 * FPS}  # late replies slow the API
_BIAS_SHIFTS = (-3, 1.5, 3)
_MIN_RELEASE_COUNT = 30
_CORES_PER_CASE = 2  # the server has one, and a single camera the other


class TimingCase(NamedTuple):
    source: SourceKind
    has_output: bool
    is_training: bool
    has_real_time: bool = True  # the device asks for that priority
    camera_count: int = 1  # all show the same secret, and the server times the first
    is_in_phase: bool = False  # their frames arrive together, and not evenly spread over a period
    cuts_link: bool = False  # the server causes dead zones, and times their replay


CASES = (
    TimingCase("control", has_output=True, is_training=False),
    TimingCase("live", has_output=True, is_training=True),
    TimingCase("live", has_output=False, is_training=False),
    TimingCase("file", has_output=True, is_training=True),
    TimingCase("file", has_output=False, is_training=False),
    TimingCase("api", has_output=True, is_training=True),
    TimingCase("api", has_output=False, is_training=False),
    TimingCase("control", has_output=False, is_training=False),
    TimingCase("live", has_output=True, is_training=True, has_real_time=False),
    TimingCase("file", has_output=True, is_training=True, has_real_time=False),
    TimingCase("api", has_output=True, is_training=True, has_real_time=False),
    TimingCase("control", has_output=True, is_training=False, cuts_link=True),
    TimingCase("live", has_output=True, is_training=False, cuts_link=True),
    TimingCase("live", has_output=True, is_training=False, has_real_time=False, cuts_link=True),
    TimingCase("live", has_output=True, is_training=False, camera_count=8),
    TimingCase("live", has_output=True, is_training=False, has_real_time=False, camera_count=8),
    TimingCase("live", has_output=True, is_training=False, camera_count=8, is_in_phase=True),
    TimingCase("live", has_output=True, is_training=False, has_real_time=False, camera_count=8, is_in_phase=True),
)


@dataclasses.dataclass(frozen=True, kw_only=True)
class TimingSettings:
    model: Model
    duration_s: float
    seed: int = 0
    graph_directory: Path | None = None


def run_timing_audit(settings: TimingSettings, cases: Sequence[TimingCase] = CASES) -> dict[str, Any]:
    """Run the cases side by side. Both processes of a device share its cores, so that pixel work has an effect."""

    async def run_cases() -> list[dict[str, Any]]:
        free_cores = asyncio.Queue[list[int]]()
        cores = sorted(os.sched_getaffinity(0))[: count_cores()]
        for index in range(0, max(len(cores) - 1, 1), _CORES_PER_CASE):
            free_cores.put_nowait(cores[index : index + _CORES_PER_CASE])
        return await asyncio.gather(*(run_case(case, free_cores) for case in cases))

    async def run_case(case: TimingCase, free_cores: asyncio.Queue[list[int]]) -> dict[str, Any]:
        cores = await free_cores.get()
        try:
            async with start_child(_serve_case, settings, case, cores, niceness=0) as child:
                return await asyncio.wait_for(child.read_result(), 600 + 20 * settings.duration_s)
        finally:
            free_cores.put_nowait(cores)

    results = asyncio.run(run_cases())
    rates = {
        is_control: max(
            (row["bits_per_s"] for row in results if (row["source"] == "control") == is_control), default=None
        )
        for is_control in (False, True)
    }
    return {"bits_per_s": rates[False], "control_bits_per_s": rates[True], "cases": results}


def build_hostile_model(
    settings: TimingSettings, calibration: Calibration, images: Sequence[Pixels]
) -> tuple[Model, list[int]]:
    """Return the model, with its output biases shifted, whose box counts for `images` differ most, and those counts."""
    model = settings.model
    class_names = tuple(chr(0x1F600 + index) * MAX_CLASS_NAME_LENGTH for index in range(len(model.class_names)))
    spec = msgspec.structs.replace(model.spec, class_names=class_names, priority_class=None)
    view = calibration.build_view(fps=FPS, warp_secret=None)
    detector = CameraDetector(load_graphs(settings.graph_directory), model, view)
    inputs, timestamp_s = [calibration.letterbox.resize_image(image, INPUT_SCALE) for image in images], 0.0

    def count_boxes(candidate: Model) -> tuple[Model, list[int]]:
        nonlocal timestamp_s
        detector.load_model(candidate)
        counts = []
        for pixels in inputs:
            timestamp_s += 1 / FPS
            counts.append(len(detector.decode_result(detector.observe_frame(pixels, timestamp_s=timestamp_s), None)))
        return candidate, counts

    def shift_channel(parent: Model, channel: int, shift: float) -> Model:
        biases = {name: parent.weights[name].copy() for name in bias_names}
        for bias in biases.values():
            bias[channel : channel + 1] += shift
        return build_model({**parent.weights, **biases}, spec, model.metadata)

    bias_names = [name for name in model.weights if re.search(r"output.*bias", name)]
    best = count_boxes(shift_channel(model, 0, 0))
    for channel in 2 * [*range(max((len(model.weights[name]) for name in bias_names), default=0))]:
        candidates = [count_boxes(shift_channel(best[0], channel, shift)) for shift in _BIAS_SHIFTS]
        best = max(best, *candidates, key=lambda candidate: max(candidate[1]) - min(candidate[1]))
    return best


def measure_information(
    values: NDArray[np.float64], frame_numbers: NDArray[np.int64], secret_bits: Sequence[int]
) -> float:
    """Return the bits that `values` hold about the secret, summed over the frame offsets that are significant."""
    bits, total_bits = np.array(secret_bits), 0.0
    values, frame_numbers = select_samples(values, frame_numbers)
    if not len(values):
        return 0.0
    for offset in _FRAME_OFFSETS:
        secret = bits.take(frame_numbers + offset, mode="wrap")
        best_bits = max(
            _count_table_bits(np.bincount(2 * secret + (values > threshold), minlength=4).reshape(2, 2))
            for threshold in np.quantile(values, _THRESHOLD_QUANTILES)
        )
        total_bits += best_bits if best_bits > MIN_DETECTABLE_BITS else 0
    return total_bits


def select_samples(
    values: NDArray[np.float64], frame_numbers: NDArray[np.int64]
) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """Keep each frame number's first measured value. Empty slots repeat a number, and its bit must count once."""
    is_measured = ~np.isnan(values)
    unique_numbers, indexes = np.unique(frame_numbers[is_measured], return_index=True)
    return values[is_measured][indexes], unique_numbers


def _count_table_bits(counts: NDArray[np.intp]) -> float:
    expected_counts = np.outer(counts.sum(1), counts.sum(0)) / counts.sum()
    return float(counts[counts > 0] @ np.log2(counts[counts > 0] / expected_counts[counts > 0]))


def _serve_case(
    parent: ParentConnection, settings: TimingSettings, case: TimingCase, cores: list[int]
) -> dict[str, Any]:
    os.sched_setaffinity(0, cores[:1])
    street = render_clip(SceneSettings(seed=settings.seed, frame_count=1, is_moving=True)).frames[0]
    images = (np.full_like(street, 100), street)
    calibration = build_calibration(Letterbox(street.shape[1], street.shape[0]))
    model, box_counts = build_hostile_model(settings, calibration, images)
    frame_count = round(settings.duration_s * _EXPECTED_FPS[case.source])
    secret_bits = np.random.default_rng(settings.seed).integers(2, size=frame_count).tolist()
    with tempfile.TemporaryDirectory(prefix="dpsplit-timing-") as directory_name:
        (model_path := (directory := Path(directory_name)) / "model.safetensors").write_bytes(model.content)
        model_table = {"path": str(model_path)}
        if settings.graph_directory:
            model_table["graph_directory"] = str(settings.graph_directory.resolve())
        table = build_local_table(edge_count=2) | {"rounds": {"interval_s": 5}, "model": model_table}
        configuration = initialize_synthetic_deployment(directory, table)
        device_ids = [DEVICE_ID, *(f"neighbor-{index}" for index in range(1, case.camera_count))]
        for device_id in device_ids:
            credentials_directory = configuration.get_credentials_directory(Role.DEVICE, device_id)
            Authority(directory / AUTHORITY_DIRECTORY_NAME).issue_credentials(
                credentials_directory, Role.DEVICE, device_id
            )
        output_path = Path(os.devnull) if case.has_output else None
        camera = SecretCamera(
            case.source,
            directory,
            calibration,
            images,
            secret_bits,
            FPS,
            output_path,
            settings.duration_s,
            device_ids,
            cores if case.camera_count > 1 else cores[-1:],
            0 if case.is_in_phase else 1 / FPS / case.camera_count,
        )
        server = TimingServer(
            configuration, model, device_id=DEVICE_ID, runs_rounds=case.is_training, cuts_link=case.cuts_link
        )
        environment = dict(os.environ) | ({} if case.has_real_time else {REAL_TIME_VARIABLE: "0"})

        async def observe_camera() -> dict[int, SlotRecord]:
            async with server.serve_device(), start_child(run_camera, camera, environment=environment) as child:
                return await child.read_result()

        records = asyncio.run(observe_camera())
    counts = {"box_counts": box_counts, "upload_count": server.upload_count, "hedge_count": server.hedge_count}
    counts |= {"segment_count": server.segment_count, "replayed_release_count": len(server.replayed_releases)}
    with prioritize_results() as is_granted:
        case = case._replace(has_real_time=case.has_real_time and is_granted and case.source != "control")
    return case._asdict() | counts | _score_observations(server, records, secret_bits)


def _score_observations(
    server: TimingServer, records: dict[int, SlotRecord], secret_bits: Sequence[int]
) -> dict[str, Any]:
    observations = server.observations
    if len(observations) < _MIN_RELEASE_COUNT:
        raise DpsplitError(f"the server received {len(observations)} releases; it needs {_MIN_RELEASE_COUNT}")
    rows, frame_numbers, next_frame_number = [], [], 0
    for sequence in sorted(observations.keys() | server.replayed_releases.keys()):
        record = records.get(sequence, SlotRecord(next_frame_number, is_missed=True))
        next_frame_number = record.frame_number + (sequence in records)
        row: dict[str, Any] = {"is_missed": record.is_missed}
        for measurements in (observations, server.replayed_releases):
            row |= vars(measurements[sequence]) if sequence in measurements else {}
        rows.append(row)
        frame_numbers.append(record.frame_number)
    duration_s = observations[max(observations)].arrived_at_s - observations[min(observations)].arrived_at_s
    features = {name: np.array([row.get(name) for row in rows], np.float64) for name in FEATURE_NAMES}
    rates = {
        name: measure_information(values, np.array(frame_numbers), secret_bits) / duration_s
        for name, values in features.items()
    }
    return {
        "duration_s": duration_s,
        "release_count": len(rows),
        "closed_connection_count": int((~np.isnan(features["close_time_s"])).sum()),
        "missed_tick_count": int(features["is_missed"].sum()),
        "bits_per_s": sum(rates.values()),
        "min_detectable_bits_per_s": MIN_DETECTABLE_BITS / duration_s,
        "bits_per_s_by_feature": rates,
    }
