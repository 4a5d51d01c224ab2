"""Numba's options for this package. Compiled functions allocate nothing, so they need no reference counts.

They use no assignment expression, whose value Numba can fail to type.
"""

from typing import Any, TypeAlias

from dpsplit.common.compilation import build_cached_compiler, build_inline_compiler

# An element of a structured array, whose fields compiled code reads as attributes.
Record: TypeAlias = Any
Array: TypeAlias = Any

_OPTIONS: dict[str, Any] = {"_nrt": False, "error_model": "numpy", "fastmath": {"contract", "arcp", "nsz"}}
_SOURCE_PATTERNS = ("counts/tracking/*.py", "detector/replies.py", "privacy/layout.py", "privacy/cell_grid.py")

compile_cached = build_cached_compiler(_SOURCE_PATTERNS, **_OPTIONS)
compile_inline = build_inline_compiler(**_OPTIONS)
