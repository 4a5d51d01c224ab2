"""Distances and speeds across a counting line, which is a row of its first point, unit direction and length."""

from dpsplit.counts.tracking.compilation import Array, compile_inline


@compile_inline
def compute_distance(line: Array, x: float, y: float) -> float:
    """Distances are positive to the right of the line, because y points down."""
    return float(line[2] * (y - line[1]) - line[3] * (x - line[0]))


@compile_inline
def compute_speed(line: Array, velocity: complex) -> float:
    """Return the rate at which the distance from `line` changes."""
    return float(line[2] * velocity.imag - line[3] * velocity.real)
