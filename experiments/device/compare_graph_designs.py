"""Times other forms of a fixed camera's graphs, with random weights. None was adopted; see journal/device-cpu.md."""

import functools
import tempfile
from pathlib import Path

import numpy as np
import onnx
from cold_timing import measure_cold_times_us
from onnx import helper

from dpsplit.detector.graphs import BoundGraph, Graph

FLOAT = onnx.TensorProto.FLOAT
CONTRIBUTED_DOMAIN = "com.microsoft"


def draw_array(*shape, dtype=np.float32):
    return (np.random.default_rng(0).standard_normal(shape) * (0.1 if dtype is np.float32 else 20)).astype(dtype)


class GraphBuilder:
    def __init__(self, prefix="value", *, has_constant_weights=False):
        self.prefix, self.nodes, self.inputs, self.constants = prefix, [], {}, []
        self.add_weight = self.add_constant if has_constant_weights else self.add_input

    def add_input(self, array):
        name = f"{self.prefix}_input_{len(self.inputs)}"
        self.inputs[name] = array
        return name

    def add_constant(self, value):
        self.constants.append(onnx.numpy_helper.from_array(np.array(value), f"{self.prefix}_{len(self.constants)}"))
        return self.constants[-1].name

    def add_node(self, operator, *inputs, output_count=1, **attributes):
        outputs = [f"{self.prefix}_{len(self.nodes)}_{index}" for index in range(output_count)]
        self.nodes.append(helper.make_node(operator, inputs, outputs, **attributes))
        return outputs[0] if output_count == 1 else outputs

    def add_reshape(self, value, *shape):
        return self.add_node("Reshape", value, self.add_constant(shape))

    def add_linear(self, rows, input_count, output_count):
        weights = map(self.add_weight, (draw_array(input_count, output_count), draw_array(output_count)))
        return self.add_node("Gemm", rows, *weights)

    def build_graph(self, outputs):
        inputs = [
            helper.make_tensor_value_info(name, helper.np_dtype_to_tensor_dtype(array.dtype), array.shape)
            for name, array in self.inputs.items()
        ]
        outputs = [helper.make_tensor_value_info(name, FLOAT, None) for name in outputs]
        return helper.make_graph(self.nodes, self.prefix, inputs, outputs, self.constants)


def build_encoder(builder, *, is_first_layer_integer=False, row_count=12):
    """The cell encoder and the local head's first layer, for `row_count` output rows."""
    pixels = builder.add_input(np.ones((256 * row_count, 48), np.uint8))
    cell_biases = builder.add_input(draw_array(256 * row_count, 24))
    row_biases = builder.add_input(draw_array(row_count, 1, 384))
    if is_first_layer_integer:
        weights = map(builder.add_weight, (draw_array(48, 24, dtype=np.int8), draw_array(1), draw_array(24)))
        products = builder.add_node("MatMulIntegerToFloat", pixels, *weights, domain=CONTRIBUTED_DOMAIN)
        products = builder.add_node("Add", products, cell_biases)
    else:
        pixels = builder.add_node("Cast", pixels, to=FLOAT)
        products = builder.add_node("Gemm", pixels, builder.add_weight(draw_array(48, 24)), cell_biases)
    products = builder.add_node("Add", builder.add_reshape(products, row_count, 16, 384), row_biases)
    hidden = builder.add_node("Relu", builder.add_reshape(products, -1, 24))
    hidden = builder.add_node("Relu", builder.add_linear(hidden, 24, 16))
    features = builder.add_node("Relu", builder.add_linear(builder.add_reshape(hidden, -1, 64), 64, 24))
    return [builder.add_linear(hidden, 16, 4), features]


def build_encoder_in_strips(builder, strip_count=4):
    body = GraphBuilder("body")
    body.add_weight = builder.add_weight
    graph = body.build_graph(build_encoder(body, row_count=12 // strip_count))
    inputs = [builder.add_input(np.stack([array] * strip_count)) for array in body.inputs.values()]
    return builder.add_node("Scan", *inputs, output_count=2, body=graph, num_scan_inputs=len(inputs))


def build_integer_network(builder):
    """All of the device's layers in 8 bits. The input alternates four rows of the frame and four of the reference."""
    quantization = builder.add_constant(np.float32(0.1)), builder.add_constant(np.uint8(0))

    def add_convolution(maps, input_count, output_count, kernel=(1, 1), strides=None, padding=0):
        weight = draw_array(output_count, input_count, *kernel, dtype=np.int8)
        weights = map(builder.add_constant, (weight, np.full(output_count, 0.01, np.float32), np.int8(0)))
        inputs = maps, *quantization, *weights, *quantization, builder.add_constant(np.zeros(output_count, np.int32))
        attributes = {"channels_last": 1, "strides": strides or kernel, "pads": [padding] * 4}
        return builder.add_node("QLinearConv", *inputs, domain=CONTRIBUTED_DOMAIN, **attributes)

    def add_sum(first, second):
        inputs = first, *quantization, second, *quantization, *quantization
        return builder.add_node("QLinearAdd", *inputs, domain=CONTRIBUTED_DOMAIN)

    def add_residual_layer(maps):
        return add_sum(maps, add_convolution(maps, 24, 24, (3, 3), (1, 1), 1))

    maps = add_convolution(builder.add_input(np.ones((1, 384, 64, 12), np.uint8)), 12, 24, (8, 1))
    maps = add_sum(builder.add_reshape(maps, 12, 16, 384), builder.add_input(np.ones((12, 1, 384), np.uint8)))
    hidden = add_convolution(builder.add_reshape(maps, 1, 48, 64, 24), 24, 16)
    maps = add_residual_layer(add_convolution(add_convolution(hidden, 16, 24, (2, 2)), 24, 24, (2, 2)))
    coarse = add_residual_layer(add_convolution(maps, 24, 24, (3, 3), (2, 2), 1))
    maps = add_sum(maps, builder.add_reshape(add_convolution(coarse, 24, 96), 1, 12, 16, 24))
    maps = add_sum(maps, add_convolution(builder.add_input(np.ones((1, 12, 16, 12), np.uint8)), 12, 24))
    outputs = add_convolution(hidden, 16, 4), add_convolution(add_residual_layer(maps), 24, 16)
    return [builder.add_node("DequantizeLinear", output, *quantization) for output in outputs]


def load_design(build_outputs, **options):
    """Return a function that binds the graph to a process's own arrays."""
    builder = GraphBuilder(**options)
    opsets = [helper.make_opsetid("", 18), helper.make_opsetid(CONTRIBUTED_DOMAIN, 1)]
    model = helper.make_model(builder.build_graph(build_outputs(builder)), ir_version=10, opset_imports=opsets)
    with tempfile.NamedTemporaryFile() as file:
        onnx.save(model, file.name)
        graph = Graph(Path(file.name), runs_per_frame=True)
    return lambda: BoundGraph(graph, {name: array.copy() for name, array in builder.inputs.items()}).update_outputs


if __name__ == "__main__":
    designs = {
        "encoder": load_design(build_encoder),
        "encoder, constant weights": load_design(build_encoder, has_constant_weights=True),
        "encoder, 8-bit first layer": load_design(functools.partial(build_encoder, is_first_layer_integer=True)),
        "encoder, four strips": load_design(build_encoder_in_strips),
        "all layers in 8 bits": load_design(build_integer_network),
    }
    print(measure_cold_times_us(designs))
