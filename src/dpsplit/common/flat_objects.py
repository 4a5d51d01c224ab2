"""Objects whose state has a C layout, so that compiled code can run their methods on the same memory.

A camera interprets these classes, and needs no compiler. A simulation compiles the same methods for thousands of
devices (`tools/simulation/compiler.py`). The class-level annotations name the attributes that compiled code can use:

    int, float, bool             a 64-bit value, or a byte; `Annotated[int, ctypes.c_uint64]` chooses another C type
    Annotated[..., ArrayOf(...)] an array or a tuple, which only the interpreter may replace
    any other type               a reference in one of the class's `__slots__`, which `__init__` must assign

An attribute that `__init__` alone declares is an ordinary one. A simulation interprets the methods that use it.
"""

import ctypes
import typing
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import numpy as np

if TYPE_CHECKING:  # a type checker would accept any attribute of a `Structure`
    _Structure = object
else:
    _Structure = ctypes.Structure

ADDRESS_SUFFIX = "_address"
_SCALAR_TYPES = {int: ctypes.c_int64, float: ctypes.c_double, bool: ctypes.c_bool}


class FlatObject(_Structure):
    """Decorate each subclass with `declare_fields`. Scalar fields start at 0."""

    field_types: typing.ClassVar[dict[str, Any]]  # a C type or an `ArrayOf`, by attribute; references have no entry


class ArrayOf(NamedTuple):
    item_type: Any  # a NumPy type
    dimension_count: int = 1


FlatT = TypeVar("FlatT", bound=FlatObject)


class _ArrayField:
    """Keeps the address and the shape of a C-contiguous array, which is a copy if the value is a tuple.

    Without `__get__`, a read finds the value in the instance's dictionary.
    """

    def __init__(self, name: str, item_type: Any) -> None:
        self._name = name
        self._item_type = item_type

    def __set__(self, instance: FlatObject, value: Any) -> None:
        array = np.asarray(value, self._item_type, "C", copy=None)
        instance.__dict__[self._name] = value
        instance.__dict__[f"{self._name}_array"] = array
        setattr(instance, self._name + ADDRESS_SUFFIX, (array.ctypes.data, *array.shape))


def declare_fields(flat_class: type[FlatT]) -> type[FlatT]:
    """Return a new class, since `__slots__` takes effect only when a class is created."""
    namespace = dict(vars(flat_class))
    field_types = {}
    fields: list[tuple[str, Any]] = []
    reference_names = []
    for name, annotation in flat_class.__annotations__.items():
        field_type = getattr(annotation, "__metadata__", [_SCALAR_TYPES.get(annotation)])[0]
        if field_type is None:
            reference_names.append(name)
            continue
        field_types[name] = field_type
        if isinstance(field_type, ArrayOf):
            fields.append((name + ADDRESS_SUFFIX, ctypes.c_int64 * (1 + field_type.dimension_count)))
            namespace[name] = _ArrayField(name, field_type.item_type)
        else:
            fields.append((name, field_type))
    namespace |= {"field_types": field_types, "_fields_": fields, "__slots__": reference_names}
    metaclass: Any = type(flat_class)
    return typing.cast(type[FlatT], metaclass(flat_class.__name__, flat_class.__bases__, namespace))
