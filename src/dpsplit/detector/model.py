"""A model file: safetensors with a ModelSpec and the weights of the device's networks."""

import functools
import hashlib
import json
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import msgspec
import numpy as np
import safetensors.numpy
from msgspec.structs import replace
from numpy.typing import NDArray

from dpsplit.common.errors import InvalidInputError
from dpsplit.common.files import MAX_MODEL_BYTES, read_bounded_file
from dpsplit.detector.spec import (
    NETWORK_PREFIXES,
    ModelSpec,
    NetworkName,
    check_class_names,
    find_default_priority_class,
    get_network_name,
)

Weights: TypeAlias = Mapping[str, NDArray[np.floating]]

FORMAT_VERSION = 3
PACKAGED_DIRECTORY = Path(__file__).parent / "packaged"
PACKAGED_MODEL_PATH = PACKAGED_DIRECTORY / "model.safetensors"
BASIS_PREFIX = "basis."  # of the entries that `detector.basis` adds to the network's weights
COEFFICIENTS_NAME = f"{BASIS_PREFIX}coefficients"
_METADATA_KEY = "dpsplit"
_HEADER_LENGTH_SIZE = 8


class LayerBasis(NamedTuple):
    """Rounds add `left @ coefficients @ right.T` to a layer's matrix (outputs, inputs + 1); the bias is last."""

    left: NDArray[np.float32]
    right: NDArray[np.float32]

    @property
    def coefficient_shape(self) -> tuple[int, int]:
        return self.left.shape[1], self.right.shape[1]


@dataclass(frozen=True)
class Model:
    """`weights` holds the base networks, and the basis and the coefficients that rounds train. It is read-only.

    A model of format 1 or 2 can be listed and exported, and does not run.
    """

    digest: bytes
    format_version: int
    spec: ModelSpec = field(repr=False, compare=False)
    content: bytes = field(repr=False, compare=False)
    weights: Weights = field(repr=False, compare=False)
    metadata: Mapping[str, Any] = field(repr=False, compare=False)

    def __reduce__(self) -> tuple[Any, ...]:
        return parse_model, (self.content,)

    @property
    def class_names(self) -> tuple[str, ...]:
        return self.spec.class_names

    @functools.cached_property
    def network_names(self) -> tuple[NetworkName, ...]:
        """The networks that it has, by descending cost. A model of release 0.3 has only the large one."""
        names = set(map(get_network_name, self.get_base_weights()))
        return tuple(name for name in NETWORK_PREFIXES if name in names)

    def select_network(self, network_name: NetworkName) -> "Model":
        """Return a model with only that network and its coefficients, or raise InvalidInputError if it lacks it."""
        if network_name not in self.network_names:
            raise InvalidInputError(f"the model has no {network_name} network; `dpsplit train --init` adds it")
        if len(self.network_names) == 1:
            return self
        weights = {
            name: weight
            for name, weight in self.weights.items()
            if get_network_name(name.removeprefix(BASIS_PREFIX)) == network_name and name != COEFFICIENTS_NAME
        }
        layers = tuple(layer for layer in self.spec.trainable_layers if get_network_name(layer) == network_name)
        if layers:
            coefficients = self.split_coefficients()
            weights[COEFFICIENTS_NAME] = np.concatenate([coefficients[layer].ravel() for layer in layers])
        return build_model(weights, replace(self.spec, trainable_layers=layers), self.metadata)

    def get_history_digest(self) -> bytes:
        """Return a digest of what the edge's head reads. Where it is equal, a session's history serves both models."""
        return hashlib.sha256(msgspec.json.encode([self.spec.head, self.class_names, self.spec.log_aspects])).digest()

    def get_base_weights(self) -> Weights:
        """Return the network's weights without the change of the rounds."""
        return {name: weight for name, weight in self.weights.items() if not name.startswith(BASIS_PREFIX)}

    def get_bases(self) -> dict[str, LayerBasis]:
        """Return each trainable layer's basis, in the order of the trainable vector."""
        return {
            layer: LayerBasis(*(self.weights[name].astype(np.float32) for name in list_basis_names(layer)))
            for layer in self.spec.trainable_layers
        }

    def split_coefficients(self) -> dict[str, NDArray[np.floating]]:
        """Return each trainable layer's matrix of coefficients."""
        matrices, vector = {}, self.weights.get(COEFFICIENTS_NAME, np.empty(0))
        for layer, basis in self.get_bases().items():
            values, vector = np.split(vector, [math.prod(basis.coefficient_shape)])
            matrices[layer] = values.reshape(basis.coefficient_shape)
        return matrices

    def compute_network_weights(self) -> dict[str, NDArray[np.float32]]:
        """Return the weights that the networks run with."""
        weights = {name: weight.astype(np.float32) for name, weight in self.get_base_weights().items()}
        coefficients = self.split_coefficients()
        for layer, basis in self.get_bases().items():
            change = basis.left @ coefficients[layer].astype(np.float32) @ basis.right.T
            weights[f"{layer}.weight"] += change[:, :-1].reshape(weights[f"{layer}.weight"].shape)
            weights[f"{layer}.bias"] += change[:, -1]
        return weights

    def get_trainable_vector(self) -> NDArray[np.float32]:
        """Return the coefficients of the basis. They are zero in a model that no round has trained."""
        return self.weights.get(COEFFICIENTS_NAME, np.empty(0)).astype(np.float32)

    def replace_trainable_vector(self, vector: NDArray[np.floating]) -> "Model":
        """Return a model whose bytes depend on `vector` and on this one's other entries alone."""
        if vector.shape != (expected_shape := self.weights[COEFFICIENTS_NAME].shape):
            raise ValueError(f"vector must have shape {expected_shape}, got {vector.shape}")
        return build_model({**self.weights, COEFFICIENTS_NAME: vector.astype(np.float16)}, self.spec, self.metadata)

    def build_base_model(self) -> "Model":
        """Return the model without the change of the rounds."""
        vector = self.get_trainable_vector()
        return self.replace_trainable_vector(np.zeros_like(vector)) if vector.size else self


def list_basis_names(layer: str) -> tuple[str, str]:
    return f"{BASIS_PREFIX}{layer}.left", f"{BASIS_PREFIX}{layer}.right"


def build_model(weights: Weights, spec: ModelSpec, metadata: Mapping[str, Any]) -> Model:
    """Serialise `weights`. One metadata key holds all fields, since safetensors writes several in arbitrary order."""
    fields = {**metadata, "format_version": FORMAT_VERSION, "spec": msgspec.to_builtins(spec)}
    arrays = {name: np.ascontiguousarray(value) for name, value in weights.items()}
    return parse_model(safetensors.numpy.save(arrays, {_METADATA_KEY: json.dumps(fields, sort_keys=True)}))


def join_networks(models: Sequence[Model]) -> Model:
    """Reverse `Model.select_network` for models that rounds can train. The result has the first one's settings."""
    weights = {name: weight for model in models for name, weight in model.weights.items()}
    weights[COEFFICIENTS_NAME] = np.concatenate([model.weights[COEFFICIENTS_NAME] for model in models])
    layers = tuple(layer for model in models for layer in model.spec.trainable_layers)
    return build_model(weights, replace(models[0].spec, trainable_layers=layers), models[0].metadata)


def check_model_format(model: Model) -> None:
    if model.format_version != FORMAT_VERSION:
        raise InvalidInputError(
            f"the model has format_version = {model.format_version}, whose encoders this release no longer runs; "
            f"use the packaged model, or train one for its classes with `dpsplit train --data`"
        )


class TensorEntry(NamedTuple):
    dtype: str
    shape: list[int]
    span: slice  # of the file's bytes


def parse_header(content: bytes) -> tuple[dict[str, TensorEntry], dict[str, str]]:
    """Return the tensors and the metadata of a safetensors file, or raise InvalidInputError."""
    try:
        safetensors.deserialize(content)
    except safetensors.SafetensorError as error:
        raise InvalidInputError(f"the model is not a safetensors file: {error}") from error
    data_start = _HEADER_LENGTH_SIZE + int.from_bytes(content[:_HEADER_LENGTH_SIZE], "little")
    header = json.loads(content[_HEADER_LENGTH_SIZE:data_start])
    metadata, entries = header.pop("__metadata__", None) or {}, {}
    for name, entry in header.items():
        span = slice(*(data_start + offset for offset in entry["data_offsets"]))
        entries[name] = TensorEntry(entry["dtype"], entry["shape"], span)
    return entries, metadata


def parse_model(content: bytes) -> Model:
    """Return the model in `content`, or raise InvalidInputError. `Graphs.check_model` checks the weights' shapes."""
    entries, header_metadata = parse_header(content)
    format_version, spec, metadata = _parse_metadata(header_metadata)
    weights = {}
    for name, entry in entries.items():
        dtype = {"F32": np.float32, "F16": np.float16}.get(entry.dtype)
        if dtype is None:
            raise InvalidInputError(f"the model's weight {name} has dtype {entry.dtype}, expected F32 or F16")
        # A view of the content, so that a device holds each version once.
        weights[name] = np.frombuffer(memoryview(content)[entry.span], dtype).reshape(entry.shape)
        if not np.isfinite(weights[name]).all():
            raise InvalidInputError(f"the model's weight {name} is not finite")
    if format_version == FORMAT_VERSION:
        _check_basis(weights, spec)
    return Model(hashlib.sha256(content).digest(), format_version, spec, content, weights, metadata)


def _parse_metadata(entries: Mapping[str, str]) -> tuple[int, ModelSpec, dict[str, Any]]:
    try:
        metadata = json.loads(entries[_METADATA_KEY])
        format_version = metadata["format_version"]
    except (KeyError, TypeError, ValueError, RecursionError) as error:
        raise InvalidInputError("the model's metadata has no format_version: it is not a dpsplit model") from error
    if format_version not in (1, 2, FORMAT_VERSION):
        raise InvalidInputError(f"the model has format_version = {format_version!r}, expected 1 to {FORMAT_VERSION}")
    try:
        if format_version == FORMAT_VERSION:
            spec = msgspec.convert(metadata.pop("spec", None), ModelSpec)
            check_class_names(spec.class_names)
        else:
            fields = msgspec.convert(metadata.pop("spec", metadata), dict[str, Any])
            names = msgspec.convert(fields.get("class_names"), tuple[str, ...])
            spec = ModelSpec(
                class_names=names, priority_class=find_default_priority_class(names), log_aspects=(0.0,) * len(names)
            )
    except (msgspec.ValidationError, ValueError) as error:
        raise InvalidInputError(f"the model's class_names or spec are invalid: {error}") from error
    return format_version, spec, metadata


def _check_basis(weights: Weights, spec: ModelSpec) -> None:
    value_count = 0
    for layer in spec.trainable_layers:
        names = [f"{layer}.weight", f"{layer}.bias", *list_basis_names(layer)]
        weight, bias, left, right = shapes = [weights[name].shape if name in weights else () for name in names]
        input_count = math.prod(weight[1:]) + 1
        if not (len(left) == len(right) == 2 and weight[:1] == bias == left[:1] and right[0] == input_count):
            raise InvalidInputError(f"the model's {', '.join(names)} have the shapes {shapes}, which do not match")
        value_count += left[1] * right[1]
    if (shape := weights.get(COEFFICIENTS_NAME, np.empty(0)).shape) != (value_count,):
        raise InvalidInputError(f"the model's {COEFFICIENTS_NAME} has shape {shape}, expected ({value_count},)")


def load_model(path: Path) -> Model:
    try:
        return parse_model(read_bounded_file(path, MAX_MODEL_BYTES))
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from error
    except (InvalidInputError, ValueError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


@functools.cache
def load_packaged_model() -> Model:
    return load_model(PACKAGED_MODEL_PATH)


@functools.cache
def list_packaged_digests() -> frozenset[bytes]:
    """Return the digest of the packaged model, and that of its large network alone, which release 0.3 packaged."""
    model = load_packaged_model()
    return frozenset({model.digest, model.select_network("large").digest})


def load_initial_model(path: Path | None) -> Model:
    """Return the model at `path`, or the packaged model if `path` is None."""
    return load_model(path) if path else load_packaged_model()
