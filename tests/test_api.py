import time
from unittest import mock

import numpy as np
import psutil
import pytest

from dpsplit.api import Calibration, Detector, DpsplitError, InvalidInputError
from dpsplit.device.camera.camera_device import CameraDevice

CALIBRATION = Calibration(source_width=640, source_height=360)


def test_each_image_gets_one_labelled_result_and_no_process_remains():
    image, earlier_children = np.zeros((360, 640, 3), np.uint8), psutil.Process().children(recursive=True)
    with Detector() as detector:
        results = [detector.detect_frame(image) for _ in range(60)]
        for invalid_image in (image[:180, :320], image.astype(np.float32), image[..., 0], None):
            with pytest.raises(InvalidInputError):
                detector.detect_frame(invalid_image)
    assert all((result.source == "local") == (result.reason is not None) for result in results)
    assert any(result.source == "offloaded" for result in results)
    assert results[-1].timestamp - results[0].timestamp > 57.9 / 15
    assert set(psutil.Process().children(recursive=True)) <= set(earlier_children)
    with pytest.raises(DpsplitError, match="`with` block"):
        detector.detect_frame(image)


def test_detector_that_gets_no_image_ends():
    earlier_children = psutil.Process().children(recursive=True)
    with Detector():
        assert set(psutil.Process().children(recursive=True)) - set(earlier_children)
    assert set(psutil.Process().children(recursive=True)) <= set(earlier_children)


def test_start_error_reaches_the_caller(tmp_path):
    with pytest.raises(InvalidInputError, match=r"dpsplit\.toml"), Detector(CALIBRATION, configuration_path=tmp_path):
        pass


def test_calibration_beside_the_configuration_is_read_without_an_argument(tmp_path):
    (tmp_path / "calibration.toml").symlink_to(tmp_path / "unmounted" / "masks.toml")
    with pytest.raises(InvalidInputError, match=r"calibration\.toml"):
        Detector(configuration_path=tmp_path)
    Detector(CALIBRATION, configuration_path=tmp_path)


def test_slow_caller_is_not_charged_for_the_ticks_between_its_calls():
    image, sequences = np.zeros((360, 640, 3), np.uint8), []

    class RecordingDetector(Detector):
        def _convert_result(self, result):
            sequences.append(result.sequence)
            return super()._convert_result(result)

    def list_differences():
        return np.diff([sequence for sequence in sequences if sequence])

    with RecordingDetector(CALIBRATION) as detector:
        # A busy machine makes the caller uneven for a while. test_slot_schedules.py times this on a mock clock.
        while len(sequences) < 16 or (len(sequences) < 200 and np.median(list_differences()[-9:]) != 1):
            detector.detect_frame(image)
            time.sleep(0.3)
    assert list_differences()[:3].max() > 1 and np.median(list_differences()[-9:]) == 1


def test_result_that_returns_after_the_deadline_is_local():
    image, sources = np.zeros((360, 640, 3), np.uint8), []

    class StalledDetector(Detector):
        def _convert_result(self, result):
            sources.append(result.source)
            time.sleep(0.15 * (result.source == "offloaded"))
            return super()._convert_result(result)

    with StalledDetector(CALIBRATION) as detector:
        while "offloaded" not in sources and len(sources) < 300:
            result = detector.detect_frame(image)
    assert sources[-1] == "offloaded"
    assert (result.source, result.reason) == ("local", "timeout") and result.latency_ms > 150


def test_spending_limits_count_in_the_given_timestamps():
    image, timestamps_s = np.zeros((360, 640, 3), np.uint8), [index / 1e6 for index in range(15)]
    with Detector(CALIBRATION) as detector:
        results = [detector.detect_frame(image, timestamp_s=timestamp_s) for timestamp_s in timestamps_s]
        for invalid_timestamp_s in (None, 0, np.nan, np.inf):
            with pytest.raises(InvalidInputError, match="timestamp_s"):
                detector.detect_frame(image, timestamp_s=invalid_timestamp_s)
        assert any(detector.detect_frame(image, timestamp_s=1 + index).source == "offloaded" for index in range(100))
    assert [result.timestamp for result in results] == timestamps_s
    assert sum(result.source == "offloaded" for result in results) <= 1


@pytest.mark.parametrize(
    ("age_s", "options", "expected_values"),
    [(3 * 86400, {}, [False, True]), (2, {}, [False]), (2, {"is_recording": True}, [True])],
)
def test_frames_of_an_earlier_time_run_as_a_recording(monkeypatch, age_s, options, expected_values):
    monkeypatch.setattr("dpsplit.api.CameraDevice", create_device := mock.Mock(wraps=CameraDevice))
    with Detector(CALIBRATION, **options) as detector:
        result = detector.detect_frame(np.zeros((360, 640, 3), np.uint8), timestamp_s=time.time() - age_s)
    assert result.reason not in ("starting", "offloading_stopped")
    assert [call.args[1].is_recording for call in create_device.call_args_list] == expected_values


@pytest.mark.parametrize(
    ("get_time_s", "options", "is_recording"),
    [(lambda: 0, {}, True), (lambda: 0, {"is_recording": False}, False), (time.monotonic, {}, False)],
)
def test_images_on_an_unknown_clock_are_live_only_if_declared(get_time_s, options, is_recording):
    with Detector(CALIBRATION, **options) as detector:
        detector.detect_frame(np.zeros((360, 640, 3), np.uint8), timestamp_s=get_time_s())
        assert detector._device._camera.is_recording == is_recording
