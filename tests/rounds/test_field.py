import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.aggregation import field
from dpsplit.privacy.aggregation.field import PRIME

elements = st.integers(0, PRIME - 1) | st.integers(PRIME - 100, PRIME - 1)
matrices = arrays(np.int64, (9, 9), elements=elements)


@given(matrices, matrices)
def test_products_equal_those_of_unbounded_integers(first, second):
    exact_first, exact_second = first.astype(object), second.astype(object)
    assert (field.multiply_elements(first, second) == exact_first * exact_second % PRIME).all()
    assert (field.multiply_matrices(first, second) == exact_first @ exact_second % PRIME).all()
    assert (field.decode_elements(field.encode_elements(first), first.size) == first.ravel()).all()


@given(st.lists(elements, min_size=2, max_size=30), elements)
def test_interpolation_evaluates_the_polynomial(coefficients, point):
    def evaluate_polynomial(argument):
        return sum(coefficient * argument**power for power, coefficient in enumerate(coefficients)) % PRIME

    node_values = np.array([[evaluate_polynomial(node)] for node in range(len(coefficients))])
    matrix = field.build_interpolation_matrix([point], len(coefficients))
    assert field.multiply_matrices(matrix, node_values).item() == evaluate_polynomial(point)


def test_sum_of_the_largest_round_does_not_overflow():
    assert field.convert_to_signed(field.sum_vectors([np.array([PRIME - 1])] * 2**17, 1)).item() == -(2**17)


def test_second_encoding_of_an_element_is_refused():
    with pytest.raises(InvalidInputError, match="must be less than"):
        field.decode_elements(PRIME.to_bytes(6, "little"), 1)


def test_sampling_skips_candidates_outside_the_field(monkeypatch):
    stream = field.encode_elements(np.array([1, PRIME, 2, PRIME + 5, 3, 4]))
    monkeypatch.setattr(field, "expand_seed", lambda seed, size_bytes: stream[:size_bytes])
    assert field.sample_elements(b"", 3).tolist() == [1, 2, 3]
