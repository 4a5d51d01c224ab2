import dataclasses
import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays
from scipy.signal import correlate

from dpsplit.privacy import quantizer
from dpsplit.privacy.accounting import convert_cost_to_rho
from dpsplit.privacy.certificate import FACE_REGION, Region
from dpsplit.privacy.feature_mechanism import FeatureMechanism, Release
from dpsplit.privacy.profiles import PROFILE_EPSILONS, get_profile
from dpsplit.privacy.projection import CELL_NORM_STEPS, GRID_SHAPE, Projection, clip_cells

CAP = get_profile("balanced").cap
CHANNEL_COUNT = 3
CELL_SHAPE = (*GRID_SHAPE, CHANNEL_COUNT)


def build_weights(kind, kernel_size=12):
    random = np.random.default_rng(0)
    shape = (4, CHANNEL_COUNT, kernel_size, kernel_size)
    return {
        "gaussian": random.standard_normal(shape),
        "constant": np.ones(shape),
        "single_tap": (np.arange(math.prod(shape)) == 5).reshape(shape).astype(float),
        "heavy_tailed": random.standard_cauchy(shape),
        "huge": random.standard_normal(shape) * 1e37,
        "subnormal": random.standard_normal(shape) * 1e-42,
    }[kind].astype(np.float32)


def compute_distance_ratio(mechanism, first_cells, second_cells, cost):
    """Return the distance between two clean values, relative to the largest that `cost` pays for."""
    first, second = (mechanism.compute_clean_values(cells, cost=cost) for cells in (first_cells, second_cells))
    return np.linalg.norm(first - second) / (quantizer.NOISE_SIGMA_STEPS * math.sqrt(2 * convert_cost_to_rho(cost)))


def search_worst_cells(mechanism, window):
    """Return unit vectors for the cells of `window` that maximise the output's norm, by projected power iteration."""
    cells = np.zeros(CELL_SHAPE, np.float32)
    responses = []
    for index in np.ndindex(cells[window].shape):
        cells[window][index] = 1
        responses.append(mechanism.projection.project_cells(cells))
        cells[window][index] = 0
    gram_matrix = np.array(responses, float) @ np.array(responses, float).T
    values = np.random.default_rng(0).standard_normal(cells[window].shape)
    for _ in range(50):
        values = (gram_matrix @ values.ravel()).reshape(values.shape)
        values /= np.linalg.norm(values, axis=-1, keepdims=True) + 1e-30
    return values


@pytest.mark.parametrize(
    ("kind", "kernel_size", "stride", "region", "min_ratio"),
    [
        ("gaussian", 12, 4, FACE_REGION, 0.8),
        ("constant", 12, 4, FACE_REGION, 0.98),
        ("single_tap", 12, 4, FACE_REGION, 0.2),
        ("heavy_tailed", 12, 4, FACE_REGION, 0.2),
        ("huge", 4, 4, FACE_REGION, 0.7),
        ("subnormal", 10, 2, FACE_REGION, 0.8),
        ("constant", 12, 4, Region(9, 22), 0.9),
    ],
)
def test_search_approaches_and_never_exceeds_the_certificate(kind, kernel_size, stride, region, min_ratio):
    mechanism = FeatureMechanism(build_weights(kind, kernel_size), stride=stride, region=region)
    background = np.random.default_rng(1).standard_normal(CELL_SHAPE).astype(np.float32)
    corners = [
        (0, 0),
        (192 - region.height, 256 - region.width),
        *((83 + 4 * i, 103 + 4 * j) for i, j in np.ndindex(4, 4)),
    ]
    ratios = []
    for top, left in corners:
        window = np.s_[top // 4 : (top + region.height - 1) // 4 + 1, left // 4 : (left + region.width - 1) // 4 + 1]
        first, second = background.copy(), background.copy()
        first[window] = 1000 * search_worst_cells(mechanism, window)
        second[window] = -first[window]
        for name in PROFILE_EPSILONS:
            levels = get_profile(name).levels
            ratios += [compute_distance_ratio(mechanism, first, second, cost) for cost in (levels[0], levels[-1])]
    assert min_ratio < max(ratios) <= 1


@given(
    arrays(np.float32, (2, 4, 4, CHANNEL_COUNT), elements=st.floats(width=32)), st.integers(0, 44), st.integers(0, 60)
)
def test_bound_holds_for_any_cell_values_including_non_finite(values, row, column):
    mechanism = FeatureMechanism(build_weights("constant"), stride=4)
    cells = np.full((2, *CELL_SHAPE), 0.3, np.float32)
    cells[:, row : row + 4, column : column + 4] = values
    assert compute_distance_ratio(mechanism, *cells, CAP) <= 1


@given(arrays(np.float32, (1, 8, 32), elements=st.floats(width=32)))
def test_clipped_cells_are_integers_within_the_norm(cells):
    clipped = clip_cells(cells).astype(np.float64)
    assert (clipped == np.rint(clipped)).all()
    assert (np.square(clipped).sum(axis=-1) <= CELL_NORM_STEPS**2).all()


@given(st.integers(1, 300), st.integers(0, 3))
def test_cell_shape_covers_the_region_at_every_offset(size, offset):
    assert Region(1, size).cell_shape[1] >= min((offset + size - 1) // 4 + 1, GRID_SHAPE[1])


@pytest.mark.parametrize(("kernel_size", "stride"), [(12, 4), (4, 4), (20, 4), (6, 2)])
def test_projection_equals_the_integer_convolution(kernel_size, stride):
    projection = Projection(build_weights("gaussian", kernel_size), stride=stride)
    cells = clip_cells(np.random.default_rng(0).standard_normal(CELL_SHAPE).astype(np.float32))
    padded = np.pad(cells.astype(np.int64), [(projection.padding,) * 2] * 2 + [(0, 0)])
    kernels = projection.weights.astype(np.int64).transpose(0, 2, 3, 1)
    expected = np.concatenate([correlate(padded, kernel, "valid", "direct") for kernel in kernels], axis=-1)
    np.testing.assert_array_equal(projection.project_cells(cells), expected[::stride, ::stride].ravel())


@pytest.mark.parametrize("cost", [CAP // 16, CAP, get_profile("accurate").cap])
@pytest.mark.parametrize(("weight_scale", "cell_value"), [(1, 0.2), (1, 0), (1, np.nan), (1, np.inf), (0, 0.2)])
def test_payload_carries_the_noise_that_its_cost_declares(cost, weight_scale, cell_value):
    mechanism = FeatureMechanism(weight_scale * build_weights("gaussian"), stride=4)
    cells = np.full(CELL_SHAPE, cell_value, np.float32)
    payloads = np.array(
        [np.frombuffer(mechanism.create_release(cells, cost=cost).payload, np.uint8) for _ in range(200)]
    )
    values = quantizer.decode_payloads(payloads, np.full(200, cost))
    errors = values - mechanism.compute_clean_values(cells, cost=cost) / quantizer.compute_sensitivity_steps(cost)
    sigma = 1 / math.sqrt(2 * convert_cost_to_rho(cost))
    assert payloads.shape[1] == mechanism.payload_size
    assert abs(errors.mean()) < 0.02 * sigma
    assert 0.985 * sigma < errors.std() < 1.25 * sigma


def test_masked_cells_do_not_affect_a_release():
    mask = np.zeros(GRID_SHAPE, bool)
    mask[10:30, 5:25] = True
    mechanism = FeatureMechanism(build_weights("gaussian"), stride=4, mask=mask)
    first, second = np.ones((2, *CELL_SHAPE), np.float32)
    second[mask] = -1
    assert compute_distance_ratio(mechanism, first, second, CAP) == 0


def test_cost_factor_bounds_a_larger_region():
    mechanism = FeatureMechanism(build_weights("constant"), stride=4)
    first, second = np.ones((2, *CELL_SHAPE), np.float32)
    second[20:24, 20:28] = -1
    squared_ratio = compute_distance_ratio(mechanism, first, second, CAP) ** 2
    assert 1 < squared_ratio <= mechanism.compute_cost_factor(Region(13, 29))


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_weights_are_rejected(value):
    weights = build_weights("gaussian")
    weights[0, 0, 0, 0] = value
    with pytest.raises(ValueError, match="finite"):
        FeatureMechanism(weights, stride=4)


@pytest.mark.parametrize("cost", [0, -5, 1])
def test_cost_below_the_rounding_term_is_rejected(cost):
    with pytest.raises(ValueError, match="too small"):
        FeatureMechanism(build_weights("gaussian"), stride=4).create_release(
            np.zeros(CELL_SHAPE, np.float32), cost=cost
        )


def test_only_the_mechanism_constructs_a_release():
    release = FeatureMechanism(build_weights("gaussian"), stride=4).create_release(
        np.zeros(CELL_SHAPE, np.float32), cost=CAP
    )
    with pytest.raises(TypeError, match="only by FeatureMechanism"):
        Release(b"clean", CAP, object())
    with pytest.raises((TypeError, ValueError), match="construction_token"):
        dataclasses.replace(release, payload=b"clean")


@pytest.mark.parametrize(
    ("shape", "options", "message"),
    [
        ((4, 3, 12, 4), {}, "weights must have shape"),
        ((4, 33, 4, 4), {}, "exceed 32 channels"),
        ((4, 3, 8, 8), {}, "odd multiple"),
        ((4, 3, 4, 4), {"mask": np.zeros(GRID_SHAPE[1], bool)}, "mask must have shape"),
    ],
)
def test_shape_that_the_certificate_does_not_cover_is_rejected(shape, options, message):
    with pytest.raises(ValueError, match=message):
        FeatureMechanism(np.ones(shape, np.float32), stride=4, **options)


@pytest.mark.parametrize(("shape", "dtype"), [(CELL_SHAPE, np.float64), (CELL_SHAPE[::-1], np.float32)])
def test_cells_of_another_shape_or_type_are_rejected(shape, dtype):
    with pytest.raises(ValueError, match="cells must be float32"):
        FeatureMechanism(build_weights("gaussian"), stride=4).create_release(np.zeros(shape, dtype), cost=CAP)


def test_empty_region_is_rejected():
    with pytest.raises(ValueError, match="at least 1 pixel"):
        Region(0, 13)
