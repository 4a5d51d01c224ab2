import json
import shutil

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from dpsplit.common.errors import InvalidInputError
from dpsplit.detector.graphs import Graphs, load_graphs
from dpsplit.detector.model import (
    PACKAGED_DIRECTORY,
    build_model,
    join_networks,
    load_model,
    load_packaged_model,
    parse_model,
)

MODEL = load_packaged_model()
SPEC = msgspec.to_builtins(MODEL.spec)


def serialize_model(weights=MODEL.weights, **metadata):
    return safetensors.numpy.save(dict(weights), {"dpsplit": json.dumps({**MODEL.metadata, "spec": SPEC, **metadata})})


def test_packaged_model_fits_the_packaged_graphs():
    load_graphs().check_model(MODEL)
    assert len(MODEL.content) < 4 * 10**6
    assert MODEL.get_trainable_vector().size and not MODEL.get_trainable_vector().any()


def test_trainable_vector_changes_the_trainable_layers_alone_and_keeps_histories():
    vector = MODEL.get_trainable_vector() + np.float32(0.01)
    first, second = (MODEL.replace_trainable_vector(vector) for _ in range(2))
    assert first.content == second.content != MODEL.content
    np.testing.assert_allclose(first.get_trainable_vector(), vector, atol=1e-5)
    weights = first.compute_network_weights()
    changed_names = {name for name, weight in MODEL.get_base_weights().items() if (weight != weights[name]).any()}
    assert changed_names == {f"{layer}.{part}" for layer in MODEL.spec.trainable_layers for part in ("weight", "bias")}
    other = build_model(MODEL.weights, msgspec.structs.replace(MODEL.spec, log_aspects=(0.0, 0.0, 0.0)), {})
    assert first.get_history_digest() == MODEL.get_history_digest() != other.get_history_digest()


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (b"", "not a safetensors file"),
        (MODEL.content[:-1], "not a safetensors file"),
        (safetensors.numpy.save({"weight": np.zeros(1, np.float32)}), "not a dpsplit model"),
        (serialize_model(format_version=4), "format_version = 4"),
        (serialize_model(spec=SPEC | {"class_names": []}), "class_names must have 1 to 128"),
        (serialize_model(spec=SPEC | {"class_names": [1]}), "Expected `str`"),
        (serialize_model(spec=SPEC | {"class_names": ["cyclist", "car", "x" * 150_000]}), "1 to 64 printable"),
        (serialize_model(spec=SPEC | {"priority_class": "tram"}), "priority_class must be one of"),
        (serialize_model(spec=SPEC | {"log_aspects": [0, 0]}), "log_aspects must have one value"),
        (serialize_model(spec=SPEC | {"trainable_layers": ["absent"]}), "absent.weight, .* do not match"),
        (serialize_model({**MODEL.weights, "basis.coefficients": np.zeros(3, np.float16)}), "coefficients has shape"),
        (serialize_model({"bias": np.array([np.nan], np.float32)}), "bias is not finite"),
        (serialize_model({"bias": np.zeros(1, np.int64)}), "bias has dtype I64"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_model_file_is_refused_with_its_path_and_the_cause(tmp_path, content, cause):
    path = tmp_path / "invalid.safetensors"
    path.write_bytes(content)
    with pytest.raises(InvalidInputError, match=f"invalid.safetensors: .*{cause}"):
        load_model(path)


def test_model_of_another_architecture_is_refused():
    name = next(name for name in MODEL.get_base_weights() if not name.startswith(MODEL.spec.trainable_layers))
    for weights in (
        {**MODEL.weights, name: np.zeros(3, np.float16)},
        {key: value for key, value in MODEL.weights.items() if key != name},
    ):
        with pytest.raises(InvalidInputError, match=name):
            load_graphs().check_model(parse_model(serialize_model(weights)))
    spec = SPEC | {"class_names": [*map(str, range(99)), "cyclist"], "log_aspects": [0] * 100}
    with pytest.raises(InvalidInputError, match="100 classes"):
        load_graphs().check_model(parse_model(serialize_model(spec=spec)))


@pytest.mark.parametrize(
    "metadata",
    [
        {"format_version": 1, "class_names": ["car", "Cyclist"]},
        {"format_version": 2, "spec": {"class_names": ["car", "Cyclist"], "networks": {"moving": {}}}},
    ],
)
def test_earlier_format_opens_whole_and_is_refused_with_the_way_on(metadata):
    content = safetensors.numpy.save({"moving.bias": np.ones(2, np.float16)}, {"dpsplit": json.dumps(metadata)})
    model = parse_model(content)
    assert (model.content, model.class_names, model.spec.priority_class_index) == (content, ("car", "Cyclist"), 1)
    with pytest.raises(InvalidInputError, match="dpsplit train --data"):
        load_graphs().check_model(model)


def test_oversized_model_file_is_refused(tmp_path):
    with (tmp_path / "large.safetensors").open("wb") as file:
        file.truncate(3 * 2**30)
    with pytest.raises(InvalidInputError, match=r"large\.safetensors: .*16"):
        load_model(tmp_path / "large.safetensors")


@pytest.mark.parametrize(("name", "content"), [("graphs.json", '{"format_version": 9}'), ("network.onnx", "text")])
def test_invalid_graph_directory_is_refused_with_the_file_name(tmp_path, name, content):
    shutil.copytree(PACKAGED_DIRECTORY, tmp_path, dirs_exist_ok=True)
    (tmp_path / name).write_text(content)
    with pytest.raises(InvalidInputError, match=name):
        Graphs(tmp_path).load_network_session(MODEL, "large")


def test_graphs_of_format_2_are_refused_with_the_way_on(tmp_path):
    (tmp_path / "moving").mkdir()
    (tmp_path / "moving" / "graphs.json").write_text('{"format_version": 2}')
    with pytest.raises(InvalidInputError, match=r"format version 2.*remove model\.graph_directory"):
        Graphs(tmp_path)


def test_networks_keep_their_weights_when_selected_and_joined():
    model = MODEL.replace_trainable_vector(np.random.default_rng(0).normal(size=len(MODEL.get_trainable_vector())))
    large, small = map(model.select_network, model.network_names)
    assert join_networks([large, small]) == model
    np.testing.assert_equal(
        large.compute_network_weights() | small.compute_network_weights(), model.compute_network_weights()
    )
    with pytest.raises(InvalidInputError, match="has no small network"):
        large.select_network("small")
    with pytest.raises(InvalidInputError, match="has no large network"):
        load_graphs().check_model(small)


def test_graphs_of_release_0_3_run_only_models_without_the_small_network(tmp_path):
    index = json.loads((PACKAGED_DIRECTORY / "graphs.json").read_text())
    index["weights"] = {name: shape for name, shape in index["weights"].items() if not name.startswith("small.")}
    (tmp_path / "graphs.json").write_text(json.dumps(index))
    Graphs(tmp_path).check_model(MODEL.select_network("large"))
    with pytest.raises(InvalidInputError, match=r"lack its small network.*export-graphs"):
        Graphs(tmp_path).check_model(MODEL)
