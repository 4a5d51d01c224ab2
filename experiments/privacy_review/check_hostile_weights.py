"""Searches for weights and replies under which an encoder mixes pixels, or pixels decide whether a device fails.

A failure ends the device's session, so a server would see it at no cost.
"""

import itertools
import time
import warnings

import numpy as np

from dpsplit.detector.camera_detector import CameraDetector
from dpsplit.detector.frames import Letterbox, get_planes
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import build_model, load_packaged_model
from dpsplit.detector.view import CameraView
from dpsplit.device.camera.annotated_video import draw_result
from dpsplit.device.camera.results import ResultFormat
from dpsplit.device.frames import DetectionResult

generator, packaged_model = np.random.default_rng(0), load_packaged_model("balanced")
result_format = ResultFormat("camera", Letterbox(640, 360), 0)
for camera_type, input_scale in ("fixed", 2), ("moving", 1):
    view = CameraView(camera_type=camera_type, region_sizes=(13,), fps=1, input_scale=input_scale)
    camera, timestamps_s, durations_s = CameraDetector(load_graphs(), packaged_model, view), itertools.count(), []
    for _ in range(60):
        weights, fraction = dict(packaged_model.weights), generator.choice([0.03, 0.2, 1])
        for name, value in weights.items():
            if value.dtype.kind == "f" and generator.random() < fraction:
                scale = min(generator.choice([0, 1e-42, 0.1, 3, 1e4, 1e20, 1e39]), float(np.finfo(value.dtype).max))
                weights[name] = (generator.uniform(-1, 1, value.shape) * scale).astype(value.dtype)
        camera.load_model(build_model(weights, packaged_model.spec, packaged_model.metadata))
        for level_count in 1, 2, 256:
            pixels = generator.integers(level_count, size=view.frame_shape, dtype=np.uint8) * np.uint8(255)
            reply, start_s = generator.bytes(generator.integers(1100)), time.process_time()
            with warnings.catch_warnings(action="error"):
                encoding = camera.encode_frame(pixels, timestamp_s=next(timestamps_s), cost=10**6, reply=reply)
                boxes = camera.decode_result(encoding, reply)
                durations_s.append(time.process_time() - start_s)
                result = DetectionResult(0, 0, "local", None, 1, b"", 0, boxes, 1, reply, 0, camera.model.class_names)
                draw_result(result, pixels, result_format)
        other_pixels, (row, column) = pixels.copy(), generator.integers(pixels.shape[:2])
        other_pixels[row, column] ^= 128
        if camera_type == "fixed":
            outputs = [camera.network.encode_pixels(get_planes(x), get_planes(x // 2)) for x in (pixels, other_pixels)]
        else:
            outputs = [camera.network.encode_cells(x, reply) for x in (pixels, other_pixels)]
            row, column = row // 4, column // 4
        outputs[0][row, column] = outputs[1][row, column]
        assert np.array_equal(*outputs, equal_nan=True)
    print(f"{camera_type}: no failure; CPU time per frame {1000 * np.quantile(durations_s, [0, 0.5, 0.99])} ms")
