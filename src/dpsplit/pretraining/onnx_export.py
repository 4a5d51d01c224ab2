"""Turns a function of a network into an ONNX graph whose weights are inputs."""

import logging
import warnings
from collections.abc import Callable, Container, Mapping, Sequence
from typing import Any

import onnx
import torch
from torch import Tensor, nn

OPSET_VERSION = 18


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
