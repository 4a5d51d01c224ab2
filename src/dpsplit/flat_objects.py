"""Objects whose state has a C layout, so that compiled code can run their methods on the same memory.

A camera interprets these classes, and needs no compiler. A simulation compiles the same methods for thousands of
devices (`simulation/compiler.py`). The class-level annotations name the attributes that compiled code can use:

    int, float, bool             a 64-bit value, or a byte; `Annotated[int, ctypes.c_uint64]` chooses another C type
    a flat class, or None        a reference, which only the interpreter may assign
    Annotated[..., ArrayOf(...)] an array or a tuple, which only the interpreter may replace

An attribute that `__init__` alone declares is an ordinary one.
"""

import ctypes
import types
import typing
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple, TypeVar

import numpy as np

if TYPE_CHECKING:  # a type checker would accept any attribute of a `Structure`
    _Structure = object
else:
    _Structure = ctypes.Structure

ADDRESS_SUFFIX = "_address"
_SCALAR_TYPES = {int: ctypes.c_int64, float: ctypes.c_double, bool: ctypes.c_bool}


class FlatObject(_Structure):
    """Decorate each subclass with `declare_fields`. Scalar fields start at 0."""

    field_types: typing.ClassVar[dict[str, Any]]  # a C type, a flat class or an `ArrayOf`, by attribute


class ArrayOf(NamedTuple):
    item_type: Any  # a NumPy type, or a flat class
    dimension_count: int = 1


FlatT = TypeVar("FlatT", bound=FlatObject)


def get_address(value: FlatObject | None) -> int:
    return 0 if value is None else ctypes.addressof(typing.cast(ctypes.Structure, value))


def copy_fields(destination: FlatT, source: FlatT) -> None:
    """Both must have only scalar fields."""
    ctypes.memmove(get_address(destination), get_address(source), ctypes.sizeof(typing.cast(ctypes.Structure, source)))


class _ReferenceField:
    """Keeps an address beside the attribute. Without `__get__`, a read finds the value in the instance's dictionary."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._address_name = name + ADDRESS_SUFFIX

    def __set__(self, instance: FlatObject, value: Any) -> None:
        instance.__dict__[self._name] = value
        setattr(instance, self._address_name, get_address(value))


class _ArrayField:
    """Keeps the address and the shape of a C-contiguous array, which is a copy if the value is a tuple."""

    def __init__(self, name: str, item_type: Any) -> None:
        self._name = name
        self._holds_objects = isinstance(item_type, type) and issubclass(item_type, FlatObject)
        self._dtype = np.int64 if self._holds_objects else item_type

    def __set__(self, instance: FlatObject, value: Any) -> None:
        array = np.asarray([*map(get_address, value)] if self._holds_objects else value, self._dtype, "C", copy=None)
        instance.__dict__[self._name] = value
        instance.__dict__[f"{self._name}_array"] = array
        setattr(instance, self._name + ADDRESS_SUFFIX, (array.ctypes.data, *array.shape))


def _find_field_type(annotation: Any) -> Any:
    if typing.get_origin(annotation) is Annotated:
        return annotation.__metadata__[0]
    if isinstance(annotation, types.UnionType):
        return typing.get_args(annotation)[0]
    return _SCALAR_TYPES.get(annotation, annotation)


def declare_fields(flat_class: type[FlatT]) -> type[FlatT]:
    flat_class.field_types = {name: _find_field_type(value) for name, value in flat_class.__annotations__.items()}
    fields: list[tuple[str, Any]] = []
    for name, field_type in flat_class.field_types.items():
        if isinstance(field_type, ArrayOf):
            fields.append((name + ADDRESS_SUFFIX, ctypes.c_int64 * (1 + field_type.dimension_count)))
            setattr(flat_class, name, _ArrayField(name, field_type.item_type))
        elif issubclass(field_type, FlatObject):
            fields.append((name + ADDRESS_SUFFIX, ctypes.c_int64))
            setattr(flat_class, name, _ReferenceField(name))
        else:
            fields.append((name, field_type))
    flat_class._fields_ = fields  # type: ignore[attr-defined]
    return flat_class
