"""The ONNX graphs. They are packaged or installed by the operator, and never come from a server."""

import functools
import weakref
from collections.abc import Container, Mapping
from pathlib import Path
from typing import Any, TypeAlias

import msgspec
import numpy as np
import onnxruntime
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import MAX_MODEL_BYTES, read_bounded_file
from dpsplit.detector.model import PACKAGED_DIRECTORY, Model, Weights, check_model_format
from dpsplit.detector.spec import NETWORK_PREFIXES, NetworkName, get_network_name

Session: TypeAlias = onnxruntime.InferenceSession

INDEX_FILE_NAME = "graphs.json"
NETWORK_FILE_NAME = "network.onnx"
GRADIENT_FILE_NAME = "gradient.onnx"
_FORMAT_VERSION = 3

# `ORT_DISABLE_TELEMETRY` has no effect in a program that has initialised ONNX Runtime before it imports dpsplit.
onnxruntime.disable_telemetry_events()


def create_session(
    path: Path, *, constants: Mapping[str, NDArray[np.float32]] | None = None, has_arena: bool = True
) -> Session:
    """Return a session that starts no thread, and so survives a fork. `constants` fill its external initializers."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    options.log_severity_level = 3
    options.enable_cpu_mem_arena = has_arena
    options.enable_mem_pattern = constants is not None
    values = {name: onnxruntime.OrtValue.ortvalue_from_numpy(array) for name, array in (constants or {}).items()}
    if values:
        options.add_external_initializers(list(values), list(values.values()))
    try:
        return Session(read_bounded_file(path, MAX_MODEL_BYTES), options, providers=["CPUExecutionProvider"])
    except Exception as error:  # ONNX Runtime's errors have no narrower base class.
        raise InvalidInputError(f"{path}: {error}") from error


def get_graph_path(directory: Path, network_name: NetworkName, file_name: str) -> Path:
    return directory / f"{NETWORK_PREFIXES[network_name]}{file_name}"


class _GraphIndex(msgspec.Struct):
    format_version: int
    class_slot_count: int
    trainable_layers: tuple[str, ...]
    weights: dict[str, tuple[int, ...]]


def write_graph_index(
    directory: Path, weights: Weights, *, class_slot_count: int, trainable_layers: tuple[str, ...]
) -> None:
    index = _GraphIndex(_FORMAT_VERSION, class_slot_count, trainable_layers, _list_shapes(weights))
    (directory / INDEX_FILE_NAME).write_bytes(msgspec.json.encode(index) + b"\n")


def _list_shapes(weights: Weights) -> dict[str, tuple[int, ...]]:
    return {name: weight.shape for name, weight in weights.items()}


class Graphs:
    """The graphs of the networks of one architecture. Each is loaded at its first use."""

    def __init__(self, directory: Path) -> None:
        path = directory / INDEX_FILE_NAME
        if not path.exists() and any(directory.glob(f"*/{INDEX_FILE_NAME}")):
            raise InvalidInputError(
                f"{directory}: has graphs of format version 2, which this release does not run; remove "
                f"model.graph_directory to use the packaged graphs, or write new ones with `dpsplit export-graphs`"
            )
        try:
            index = msgspec.json.decode(read_bounded_file(path, 2**20), type=_GraphIndex)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path}: {error}") from error
        if index.format_version != _FORMAT_VERSION:
            raise InvalidInputError(f"{path}: format_version is {index.format_version}, expected {_FORMAT_VERSION}")
        self.directory = directory
        self.class_slot_count = index.class_slot_count
        self._trainable_layers = index.trainable_layers
        self._weight_shapes = index.weights
        self._sessions = weakref.WeakValueDictionary[tuple[bytes, NetworkName], Session]()
        self._latest_sessions: dict[NetworkName, Session] = {}
        self._gradient_sessions: dict[NetworkName, Session] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return load_graphs, (self.directory,)

    def list_trainable_layers(self, network_names: Container[NetworkName]) -> tuple[str, ...]:
        return tuple(layer for layer in self._trainable_layers if get_network_name(layer) in network_names)

    def load_gradient_session(self, network_name: NetworkName) -> Session:
        """Its weights are inputs, so all model versions share it. An arena would keep its peak memory allocated."""
        if network_name not in self._gradient_sessions:
            path = get_graph_path(self.directory, network_name, GRADIENT_FILE_NAME)
            self._gradient_sessions[network_name] = create_session(path, has_arena=False)
        return self._gradient_sessions[network_name]

    def load_network_session(self, model: Model, network_name: NetworkName) -> Session:
        """Return a session whose constants are the network's weights. The cameras of one process share it."""
        if (session := self._sessions.get((model.digest, network_name))) is None:
            self.check_networks(model)
            weights = model.compute_network_weights()
            session = create_session(
                get_graph_path(self.directory, network_name, NETWORK_FILE_NAME),
                constants={name: weight for name, weight in weights.items() if get_network_name(name) == network_name},
            )
            # The latest session outlasts its network, so that processes forked later share it.
            self._sessions[model.digest, network_name] = self._latest_sessions[network_name] = session
        return session

    def check_model(self, model: Model) -> None:
        """Raise InvalidInputError unless `model` is complete, and these graphs can run and train it."""
        self.check_networks(model)
        if "large" not in model.network_names:
            raise InvalidInputError("the model has no large network")

    def check_networks(self, model: Model) -> None:
        """Raise InvalidInputError unless these graphs can run and train each network that `model` has."""
        check_model_format(model)
        prefix = f"the model does not fit the graphs in {self.directory}"
        if len(model.class_names) > self.class_slot_count:
            raise InvalidInputError(
                f"{prefix}: it has {len(model.class_names)} classes, and they have {self.class_slot_count} class "
                f"outputs; see `dpsplit export-graphs`"
            )
        network_names = model.network_names or ("large",)
        expected_shapes = {
            name: shape for name, shape in self._weight_shapes.items() if get_network_name(name) in network_names
        }
        if missing_names := set(network_names) - set(map(get_network_name, expected_shapes)):
            raise InvalidInputError(
                f"{prefix}: they lack its {min(missing_names)} network; write new ones with `dpsplit export-graphs`"
            )
        if model.spec.trainable_layers not in ((), expected_layers := self.list_trainable_layers(network_names)):
            raise InvalidInputError(
                f"{prefix}: its trainable_layers are {model.spec.trainable_layers}, expected {expected_layers}"
            )
        shapes = _list_shapes(model.get_base_weights())
        for name in sorted(shapes.keys() | expected_shapes.keys()):
            if shapes.get(name) != expected_shapes.get(name):
                raise InvalidInputError(
                    f"{prefix}: its weight {name} is {shapes.get(name, 'absent')}, "
                    f"expected {expected_shapes.get(name, 'none')}"
                )


@functools.cache
def load_graphs(directory: Path | None = None) -> Graphs:
    """Return the graphs in `directory`, or the packaged ones."""
    return Graphs(directory or PACKAGED_DIRECTORY)
