"""Times candidate architectures in int8 with random weights, alternately with the large network.

A layer is (kind, ...): ("conv", width, size, stride), ("dense", size) is a residual convolution, and
("block", first kernel, hidden width, second kernel) is a residual inverted bottleneck.
"""

import time

import numpy as np
import onnxruntime
from onnx import TensorProto, helper, numpy_helper

from dpsplit.detector.graphs import load_graphs
from dpsplit.detector.model import load_packaged_model

RUN_COUNT = 400


def conv(width, size=1, stride=1):
    return ("conv", width, size, stride)


# The stages at strides 4, 8 and 16, and then for the grids at 16, 8 and 4: (width, layers after the sum).
CANDIDATES = {
    "depthwise": (
        [conv(32), ("block", 3, 32, 0)],
        [conv(48, 2, 2), *[("block", 3, 96, 0)] * 2],
        [conv(96, 2, 2), *[("block", 5, 192, 0)] * 3],
        [(64, []), (48, [("block", 5, 96, 0)]), (16, [("block", 3, 16, 0)])],
    ),
    "dense": (
        [conv(32)],
        [conv(32, 3, 2), ("dense", 3), ("dense", 3)],
        [conv(64, 3, 2), *[("dense", 3)] * 4],
        [(64, []), (32, [conv(32, 3)]), (16, [conv(16, 3)])],
    ),
    "mixed": (
        [conv(32)],
        [conv(48, 3, 2), ("block", 0, 96, 3)],
        [conv(96, 2, 2), *[("block", 3, 192, 0), ("block", 5, 192, 0)] * 2],
        [(64, []), (32, [conv(32, 3)]), (16, [conv(16, 3)])],
    ),
    "mixed_3x3": (
        [conv(32)],
        [conv(48, 3, 2), ("block", 3, 96, 0)],
        [conv(96, 2, 2), *[("block", 3, 192, 0)] * 4],
        [(64, []), (32, [conv(32, 3)]), (16, [conv(16, 3)])],
    ),
    "mixed_5x5": (
        [conv(32)],
        [conv(48, 3, 2), ("block", 3, 96, 0)],
        [conv(96, 2, 2), *[("block", 5, 192, 0)] * 4],
        [(64, []), (32, [conv(32, 3)]), (16, [conv(16, 3)])],
    ),
    "narrow": (
        [conv(24)],
        [conv(40, 3, 2), ("block", 3, 80, 0), ("block", 3, 80, 0)],
        [conv(88, 2, 2), *[("block", 3, 176, 0)] * 4],
        [(56, []), (40, [conv(40, 3)]), (16, [conv(16, 3)])],
    ),
}


class GraphBuilder:
    def __init__(self):
        self.nodes, self.constants, self.mac_count = [], [], 0
        self.quantization = [self.add_constant(np.float32(0.02)), self.add_constant(np.uint8(128))]

    def add_constant(self, value):
        self.constants.append(numpy_helper.from_array(np.asarray(value), f"c{len(self.constants)}"))
        return self.constants[-1].name

    def add_node(self, operator, inputs, **attributes):
        domain = "com.microsoft" if operator.startswith("QLinear") else ""
        self.nodes.append(helper.make_node(operator, inputs, [f"n{len(self.nodes)}"], domain=domain, **attributes))
        return self.nodes[-1].output[0]

    def convolve(self, maps, width, size=1, stride=1, groups=1):
        name, rows, columns, inputs = maps
        weights = np.random.default_rng(0).integers(-64, 64, (width, inputs // groups, size, size), np.int8)
        self.mac_count += weights.size * rows * columns // stride**2
        constants = [weights, np.full(width, 1e-3, np.float32), np.int8(0)]
        arguments = [name, *self.quantization, *map(self.add_constant, constants), *self.quantization]
        arguments.append(self.add_constant(np.zeros(width, np.int32)))
        attributes = {"strides": [stride] * 2, "pads": [(size - 1) // 2] * 4, "group": groups, "channels_last": 1}
        return self.add_node("QLinearConv", arguments, **attributes), rows // stride, columns // stride, width

    def add(self, first, second):
        arguments = [first[0], *self.quantization, second[0], *self.quantization, *self.quantization]
        return self.add_node("QLinearAdd", arguments), *first[1:]

    def reshape(self, name, *shape):
        return self.add_node("Reshape", [name, self.add_constant(np.array(shape))])

    def upsample(self, maps):
        name, rows, columns, width = maps
        order = self.add_constant(np.arange(2 * columns).reshape(-1, 2).T.ravel())
        name = self.add_node("Gather", [self.reshape(name, -1, 2 * columns, width // 2), order], axis=1)
        return self.reshape(name, 1, 2 * rows, 2 * columns, width // 4), 2 * rows, 2 * columns, width // 4

    def apply_layers(self, maps, layers):
        for kind, *shape in layers:
            width = maps[3]
            if kind == "conv":
                maps = self.convolve(maps, *shape)
            elif kind == "dense":
                maps = self.add(maps, self.convolve(maps, width, *shape))
            else:
                first_size, hidden_width, second_size = shape
                hidden = self.convolve(maps, width, first_size, groups=width) if first_size else maps
                hidden = self.convolve(hidden, hidden_width)
                hidden = (
                    self.convolve(hidden, hidden_width, second_size, groups=hidden_width) if second_size else hidden
                )
                maps = self.add(maps, self.convolve(hidden, width))
        return maps


def build_session(candidate):
    builder = GraphBuilder()
    stages = [(builder.add_node("Concat", ["image", "motion"], axis=3), 48, 64, 112)]
    for layers in candidate[:3]:
        stages.append(builder.apply_layers(stages[-1], layers))
    maps, outputs = None, []
    for stage, (width, layers) in zip(stages[:0:-1], candidate[3], strict=True):
        lateral = builder.convolve(stage, width)
        maps = builder.add(lateral, builder.upsample(builder.convolve(maps, 4 * width))) if maps else lateral
        maps = builder.apply_layers(maps, layers)
        outputs.append(builder.reshape(builder.convolve(maps, 16)[0], 1, -1, 16))
    output = helper.make_tensor_value_info(builder.add_node("Concat", outputs, axis=1), TensorProto.UINT8, None)
    inputs = [helper.make_tensor_value_info(name, TensorProto.UINT8, None) for name in ("image", "motion")]
    graph = helper.make_graph(builder.nodes, "candidate", inputs, [output], builder.constants)
    versions = [helper.make_opsetid("", 18), helper.make_opsetid("com.microsoft", 1)]
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    content = helper.make_model(graph, opset_imports=versions, ir_version=10).SerializeToString()
    return onnxruntime.InferenceSession(content, options), builder.mac_count


def main():
    def draw_codes(*shape):
        return np.random.default_rng(0).integers(256, size=shape, dtype=np.uint8)

    inputs = {"image": draw_codes(1, 48, 64, 48), "motion": draw_codes(1, 48, 64, 64)}
    cases = {name: (*build_session(candidate), inputs) for name, candidate in CANDIDATES.items()}
    large_session = load_graphs().load_network_session(load_packaged_model(), "large")
    cases["large"] = large_session, 524e6, inputs | {"image": draw_codes(1, 96, 128, 48)}
    times_ms = {name: [] for name in cases}
    for _ in range(RUN_COUNT):
        for name, (session, _, arrays) in cases.items():
            start_s = time.thread_time()
            session.run(None, arrays)
            times_ms[name].append(1000 * (time.thread_time() - start_s))
    for name, values in times_ms.items():
        ratio = np.median(values) / np.median(times_ms["large"])
        print(f"{name:12} {cases[name][1] / 1e6:6.1f} MMAC {np.median(values):.3f} ms {ratio:.0%}")


if __name__ == "__main__":
    main()
