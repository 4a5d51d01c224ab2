"""Times the int8 ONNX Runtime graphs on one core, with weights from calibration only.

Usage: measure_cost.py NAME ...
"""

import logging
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import onnxruntime
import torch
from evaluate import load_model
from models import convert_inputs
from onnxruntime import quantization
from render_examples import build_input
from torch import nn

from dpsplit.detector.background import BackgroundModel
from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model

ROOT = Path(os.environ["SPLIT_ROOT"])
logging.disable(logging.WARNING)


class Function(nn.Module):
    def __init__(self, model, function):
        super().__init__()
        self.model, self.function = model, function

    def forward(self, inputs):
        return self.function(inputs.permute(0, 3, 1, 2))


class Reader(quantization.CalibrationDataReader):
    def __init__(self, inputs):
        self.batches = iter([{"inputs": inputs}])

    def get_next(self):
        return next(self.batches, None)


def measure_ms(function, count=200):
    durations = []
    for _ in range(count):
        start = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start)
    return 1000 * np.median(durations)


def measure_graph_ms(model, function, inputs):
    """Return the time per frame. The graph reads codes with their channels last, as the product's does."""
    inputs = inputs.permute(0, 2, 3, 1).contiguous()
    with tempfile.TemporaryDirectory() as directory:
        source, target = Path(directory, "float.onnx"), Path(directory, "int8.onnx")
        torch.onnx.export(
            Function(model, function).eval(), (inputs,), source, input_names=["inputs"], dynamo=False, opset_version=17
        )
        quantization.quantize_static(
            source, target, Reader(inputs.numpy()), per_channel=True, activation_type=quantization.QuantType.QUInt8
        )
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads, options.log_severity_level = 1, 3
        session = onnxruntime.InferenceSession(target, options)
    return round(measure_ms(lambda: session.run(None, {"inputs": inputs.numpy()}), 400 // len(inputs)) / len(inputs), 3)


frames = convert_inputs(
    torch.from_numpy(np.load(ROOT / "cache/ram/test_stroller.npy", mmap_mode="r")[::50][:16].copy()), torch.float32
)
session, generator = load_graphs().load_network_session(load_packaged_model()), np.random.default_rng(0)
arrays = {
    "image": generator.integers(256, size=(1, 96, 128, 48), dtype=np.uint8),
    "motion": generator.integers(256, size=(1, 48, 64, 64), dtype=np.uint8),
}
print("packaged network", round(measure_ms(lambda: session.run(None, arrays)), 3))
background, planes = BackgroundModel(), generator.integers(256, size=(3, 384, 512), dtype=np.uint8)
print(
    "motion planes and input",
    round(measure_ms(lambda: build_input(planes, background.compute_features(planes.transpose(1, 2, 0), 0.0))), 3),
)
for name in sys.argv[1:]:
    model = load_model(name)
    if model.tail is None:
        print(name, "device", measure_graph_ms(model, lambda inputs: model.encoder(inputs)[0], frames[:1]))  # noqa: B023
        continue
    print(
        name,
        "device",
        measure_graph_ms(model, lambda inputs: model.bottleneck(model.encoder(inputs, False)[1]), frames[:1]),  # noqa: B023
    )
    releases = model.release(model.encode(frames)[1]).repeat(1, 4, 1, 1)
    for count in (1, 4, 16):
        print(
            name,
            "tail, batch",
            count,
            measure_graph_ms(model, lambda maps: model.tail(maps, lambda hidden: hidden)[0], releases[:count]),  # noqa: B023
        )
