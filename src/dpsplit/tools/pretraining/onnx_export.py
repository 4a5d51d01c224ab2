"""Turns a function of a network into an ONNX graph whose weights are inputs."""

import logging
import warnings
from collections.abc import Callable, Container, Mapping, Sequence
from typing import Any

import onnx
import torch
import torch.nn.functional as F
from torch import Tensor, nn
from torch.fx.experimental.proxy_tensor import make_fx

OPSET_VERSION = 18
# The exporter's optimiser leaves an operator of an unknown domain alone.
_UNFOLDED_DOMAIN = "unfolded"


class FunctionModule(nn.Module):
    def __init__(self, function: Callable[..., Any], network: nn.Module | None = None) -> None:
        super().__init__()
        self.function, self.network = function, network

    def forward(self, *arguments: Any) -> Any:
        return self.function(*arguments)


def call_with_weights(network: nn.Module, weights: Mapping[str, Tensor], function: Callable[[], Any]) -> Any:
    """Call `function` while `weights` replace the entries of the network's state dictionary."""
    replacements = {f"network.{name}": weight for name, weight in weights.items()}
    return torch.func.functional_call(FunctionModule(function, network), replacements, ())


def apply_unfolded_operator(
    name: str, inputs: Sequence[Tensor], dtype: torch.dtype, shape: Sequence[int], **attributes: Any
) -> Tensor:
    """Emit a standard operator that `export_function` keeps, even if the example inputs' shapes make it a constant."""
    return torch.onnx.ops.symbolic(
        f"{_UNFOLDED_DOMAIN}::{name}", inputs, attributes, dtype=dtype, shape=shape, version=1
    )


def export_function(
    function: Callable[[dict[str, Tensor]], Sequence[Tensor]],
    inputs: Mapping[str, Tensor],
    output_names: Sequence[str],
) -> onnx.ModelProto:
    """Return the graph of `function`, without the inputs that it does not read and without source locations."""
    for logger_name in ("torch.onnx", "onnxscript"):
        logging.getLogger(logger_name).setLevel(logging.ERROR)
    module = FunctionModule(lambda *arguments: function(dict(zip(inputs, arguments, strict=True)))).eval()
    with warnings.catch_warnings(action="ignore"):
        program = torch.onnx.export(
            module,
            tuple(value.detach() for value in inputs.values()),
            input_names=list(inputs),
            output_names=output_names,
            opset_version=OPSET_VERSION,
            verbose=False,
        )
    assert program is not None
    model: onnx.ModelProto = program.model_proto
    graph = model.graph
    for node in graph.node:
        if node.domain == _UNFOLDED_DOMAIN:
            node.ClearField("domain")
    read_names = {name for node in graph.node for name in node.input}
    for value in [value for value in graph.input if value.name not in read_names]:
        graph.input.remove(value)
    del graph.value_info[:]
    items: list[Any] = [model, graph, *graph.node, *graph.input, *graph.output, *graph.initializer]
    for item in items:
        item.ClearField("metadata_props")
        item.ClearField("doc_string")
    return model


def declare_constants(model: onnx.ModelProto, names: Container[str]) -> onnx.ModelProto:
    """Turn the inputs with `names` into external initializers, which `create_session` fills."""
    graph = model.graph
    for value in [value for value in graph.input if value.name in names]:
        graph.input.remove(value)
        shape = [axis.dim_value for axis in value.type.tensor_type.shape.dim]
        initializer = graph.initializer.add(name=value.name, dims=shape, data_type=onnx.TensorProto.FLOAT)
        initializer.data_location = onnx.TensorProto.EXTERNAL
        initializer.external_data.add(key="location", value=value.name)
    return model


def decompose_gradients(function: Callable[..., Any], inputs: dict[str, Tensor]) -> Callable[..., Any]:
    """Return `function`, which calls autograd, as operators that ONNX has."""
    decompositions = dict(torch.export.default_decompositions())
    decompositions[torch.ops.aten.convolution_backward.default] = _decompose_convolution_backward
    decompositions[torch.ops.aten.hardtanh_backward.default] = _decompose_clamp_backward
    decompositions[torch.ops.aten.empty_permuted.default] = lambda size, _, **options: torch.zeros(size, **options)
    return make_fx(function, decomposition_table=decompositions)(inputs)


def _decompose_clamp_backward(gradient: Tensor, inputs: Tensor, low: float, high: float) -> Tensor:
    return gradient * ((inputs > low) & (inputs < high)).float()


def _decompose_convolution_backward(
    gradient: Tensor,
    inputs: Tensor,
    weight: Tensor,
    bias_sizes: object,
    stride: list[int],
    padding: list[int],
    dilation: list[int],
    is_transposed: bool,
    output_padding: list[int],
    groups: int,
    is_needed: list[bool],
) -> tuple[Tensor | None, Tensor | None, Tensor | None]:
    """Express the gradients as forward convolutions, which ONNX has."""
    if is_transposed or max(dilation) > 1 or (groups > 1 and is_needed[1]):
        raise ValueError("gradients of transposed or dilated convolutions, or of grouped kernels, cannot be exported")
    input_gradient = weight_gradient = None
    if is_needed[0]:
        remainders = [(inputs.shape[axis] + 2 * padding[axis] - weight.shape[axis]) % stride[axis] for axis in (-2, -1)]
        input_gradient = F.conv_transpose2d(gradient, weight, None, stride, padding, remainders, groups)
    if is_needed[1]:
        products = F.conv2d(inputs.transpose(0, 1), gradient.transpose(0, 1), padding=padding, dilation=stride)
        weight_gradient = products.transpose(0, 1)[:, :, : weight.shape[2], : weight.shape[3]]
    return input_gradient, weight_gradient, gradient.sum((0, 2, 3)) if is_needed[2] else None
