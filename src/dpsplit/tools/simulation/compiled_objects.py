"""Numba types for the interpreter's own objects, and calls from compiled code into the interpreter.

Compiled code holds the interpreter's lock, and an object there is its `PyObject` pointer. It reads and writes the
fields of flat objects, the `__slots__` of any class, and lists. Attribute access through None is not checked, so a
caller must test for it.

A local variable owns no reference. Instead, each list item, each optional attribute and each result that compiled code
has obtained stays alive until it calls `release_objects`. No other attribute may be replaced while it uses the value.
"""

import ctypes
import functools
import hashlib
import operator
import pickle
import pkgutil
import typing
from collections.abc import Callable
from types import MemberDescriptorType, NoneType, UnionType
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba import extending, types
from numba.core import cgutils, imputils
from numba.np import arrayobj

from dpsplit.common.flat_objects import ADDRESS_SUFFIX, ArrayOf, FlatObject

BYTE_POINTER = ir.IntType(8).as_pointer()
INTEGER = ir.IntType(64)
_REFERENCE_COUNT = ir.IntType(32)  # its low half, which is negative for an immortal object (PEP 683)
_NEW_SLOT_ID = ir.IntType(32)(65)  # Py_tp_new
_WORD_BYTES = 8
# Offsets in CPython's structures.
_TYPE_OFFSET = object.__basicsize__ - _WORD_BYTES
_BUFFER_OFFSET = object.__basicsize__  # of a `ctypes` object's pointer to its fields
_SIZE_OFFSET = object.__basicsize__  # of a list or of bytes
_ITEMS_OFFSET = _SIZE_OFFSET + _WORD_BYTES  # of a list's pointer to its items
_CAPACITY_OFFSET = _ITEMS_OFFSET + _WORD_BYTES
_CONTENT_OFFSET = bytes.__basicsize__ - 1
_DEFINITION_OFFSET = MemberDescriptorType.__basicsize__ - _WORD_BYTES  # of a descriptor's pointer to its `PyMemberDef`
_MEMBER_OFFSET = 2 * _WORD_BYTES  # of `PyMemberDef.offset`
# Numba would convert a sum of signed and unsigned integers to a float, so both kinds are signed there.
_FIELD_TYPES = {
    ctypes.c_int64: types.int64,
    ctypes.c_uint64: types.int64,
    ctypes.c_uint32: types.uint32,
    ctypes.c_double: types.float64,
    ctypes.c_bool: types.boolean,
}
_VALUE_TYPES = {int: types.int64, float: types.float64, bool: types.boolean, None: types.none}
_BYTES_VIEW_TYPE = types.Array(types.uint8, 1, "C")

# Numba's decorators have no types, or those of the code generator and not of its result.
_Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]
define_intrinsic: _Decorator = extending.intrinsic
lower_builtin: Callable[..., _Decorator] = extending.lower_builtin
_lower_setattr: Callable[..., _Decorator] = extending.lower_setattr_generic
_lower_cast: Callable[..., _Decorator] = extending.lower_cast
_register_box: Callable[..., _Decorator] = extending.box
_define_result: Callable[..., _Decorator] = imputils.iternext_impl

_retained_objects: list[object] = []


class GlobalReference:
    """Unpickles as the module's variable itself, so cached machine code finds that of the running process."""

    def __init__(self, module_name: str, variable_name: str) -> None:
        self._name = f"{module_name}:{variable_name}"

    def __reduce__(self) -> tuple[Any, ...]:
        return pkgutil.resolve_name, (self._name,)


_RETAINED_OBJECTS = GlobalReference(__name__, "_retained_objects")


class ObjectType(types.Type):
    """An instance of `python_class`, or None."""

    def __init__(self, python_class: Any, suffix: str = "") -> None:
        self.python_class = python_class
        super().__init__(f"{python_class.__module__}.{python_class.__name__}{suffix}")

    def unify(self, context: Any, other: Any) -> Any:
        if self.python_class in (NoneType, int) and isinstance(other, types.Integer):
            return ObjectType(int)
        return other if self.python_class is NoneType and isinstance(other, ObjectType) else None


class ListType(ObjectType, types.IterableType):
    def __init__(self, item_type: Any) -> None:
        self.item_type = item_type
        super().__init__(list, f"[{item_type}]")

    @property
    def iterator_type(self) -> Any:
        return _ListIteratorType(f"iterator[{self}]", self.item_type)


class _ListIteratorType(types.SimpleIteratorType):  # type: ignore[name-defined,misc]
    pass


@extending.register_model(ListType)
@extending.register_model(ObjectType)
class _ObjectModel(extending.models.PrimitiveModel):
    def __init__(self, manager: Any, object_type: ObjectType) -> None:
        super().__init__(manager, object_type, BYTE_POINTER)


@extending.register_model(_ListIteratorType)
class _ListIteratorModel(extending.models.StructModel):
    def __init__(self, manager: Any, iterator_type: _ListIteratorType) -> None:
        members = [("items", types.voidptr), ("index", types.EphemeralPointer(types.int64))]
        super().__init__(manager, iterator_type, members)


def convert_annotation(annotation: Any) -> Any:
    """Return the Numba type of a value. An optional number stays an object, which `int` converts."""
    if annotation in _VALUE_TYPES:
        return _VALUE_TYPES[annotation]
    if typing.get_origin(annotation) is list:
        return ListType(convert_annotation(typing.get_args(annotation)[0]))
    if isinstance(annotation, UnionType):
        annotation = typing.get_args(annotation)[0]
    return ObjectType(typing.get_origin(annotation) or annotation)


def _locate_value(builder: Any, pointer: Any, offset: int, value_type: Any) -> Any:
    return builder.bitcast(builder.gep(pointer, [INTEGER(offset)]), value_type.as_pointer())


def _load_constant(context: Any, builder: Any, constant: object) -> Any:
    """The machine code is cached on disk, so it unpickles the object at its first use."""
    api = context.get_python_api(builder)
    name = f"constant.{hashlib.sha256(pickle.dumps(constant)).hexdigest()[:32]}"
    if name not in builder.module.globals:
        variable = cgutils.add_global_variable(builder.module, BYTE_POINTER, name)
        variable.initializer = BYTE_POINTER(None)
        variable.linkage = "internal"
    variable = builder.module.globals[name]
    with builder.if_then(cgutils.is_null(builder, builder.load(variable)), likely=False):
        builder.store(api.unserialize(api.serialize_object(constant)), variable)
    return builder.load(variable)


def _call_api(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


def _add_reference(builder: Any, value: Any) -> Any:
    pointer = builder.bitcast(value, _REFERENCE_COUNT.as_pointer())
    count = builder.load(pointer)
    is_mortal = builder.icmp_signed(">=", count, _REFERENCE_COUNT(0))
    builder.store(builder.add(count, builder.zext(is_mortal, _REFERENCE_COUNT)), pointer)
    return value


def _drop_reference(context: Any, builder: Any, value: Any) -> None:
    pointer = builder.bitcast(value, _REFERENCE_COUNT.as_pointer())
    count = builder.load(pointer)
    with builder.if_else(builder.icmp_signed(">", count, _REFERENCE_COUNT(1))) as (if_shared, if_last):
        with if_shared:
            builder.store(builder.sub(count, _REFERENCE_COUNT(1)), pointer)
        with if_last:
            context.get_python_api(builder).decref(value)


def _locate_item(builder: Any, items: Any, index: Any) -> Any:
    return builder.gep(builder.load(_locate_value(builder, items, _ITEMS_OFFSET, BYTE_POINTER.as_pointer())), [index])


def _append_reference(context: Any, builder: Any, items: Any, value: Any) -> None:
    """The list takes over the caller's reference."""
    size = _load_size(builder, items)
    capacity = builder.load(_locate_value(builder, items, _CAPACITY_OFFSET, INTEGER))
    with builder.if_else(builder.icmp_signed("<", size, capacity), likely=True) as (if_room, if_full):
        with if_room:
            builder.store(value, _locate_item(builder, items, size))
            builder.store(builder.add(size, INTEGER(1)), _locate_value(builder, items, _SIZE_OFFSET, INTEGER))
        with if_full:
            context.get_python_api(builder).list_append(items, value)
            context.get_python_api(builder).decref(value)


def _take_reference(builder: Any, items: Any, index: Any) -> Any:
    """Remove an item, and return the list's reference to it. Unlike the interpreter, this keeps the list's memory."""
    last_index = builder.sub(_load_size(builder, items), INTEGER(1))
    value = builder.load(_locate_item(builder, items, index))
    with cgutils.for_range(builder, last_index, start=index) as loop:
        pointer = _locate_item(builder, items, loop.index)
        builder.store(builder.load(builder.gep(pointer, [INTEGER(1)])), pointer)
    builder.store(last_index, _locate_value(builder, items, _SIZE_OFFSET, INTEGER))
    return value


def _retain_reference(context: Any, builder: Any, value: Any) -> Any:
    """Take over the caller's reference until `release_objects`."""
    _append_reference(context, builder, _load_constant(context, builder, _RETAINED_OBJECTS), value)
    return value


def _retain_object(context: Any, builder: Any, value: Any) -> Any:
    with builder.if_then(builder.icmp_unsigned("!=", value, context.get_python_api(builder).borrow_none())):
        _retain_reference(context, builder, _add_reference(builder, value))
    return value


@define_intrinsic
def release_objects(context: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        objects = _load_constant(context, builder, _RETAINED_OBJECTS)
        with cgutils.for_range(builder, _load_size(builder, objects)):
            last_index = builder.sub(_load_size(builder, objects), INTEGER(1))
            _drop_reference(context, builder, _take_reference(builder, objects, last_index))
        return context.get_dummy_value()

    return types.none(), generate_code


def _box_value(context: Any, builder: Any, value_type: Any, value: Any) -> Any:
    """Return a new reference. An array of bytes becomes `bytes`."""
    api = context.get_python_api(builder)
    if isinstance(value_type, types.Array) and value_type.dtype == types.uint8 and value_type.layout == "C":
        array = context.make_array(value_type)(context, builder, value)
        return api.bytes_from_string_and_size(array.data, array.nitems)
    value = context.cast(builder, value, value_type, types.unliteral(value_type))
    context.nrt.incref(builder, types.unliteral(value_type), value)
    return api.from_native_value(types.unliteral(value_type), value)


def _unbox_value(context: Any, builder: Any, value_type: Any, value: Any) -> Any:
    api = context.get_python_api(builder)
    if value_type == types.int64:
        return api.long_as_longlong(value)
    if value_type == types.float64:
        return api.float_as_double(value)
    if value_type == types.boolean:
        return cgutils.is_not_null(builder, api.object_istrue(value))
    return value


@_register_box(ListType)
@_register_box(ObjectType)
def _box_object(object_type: ObjectType, value: Any, box_context: Any) -> Any:
    return _add_reference(box_context.builder, value)


@_lower_cast(ObjectType, ObjectType)
def _cast_object(context: Any, builder: Any, source_type: Any, target_type: Any, value: Any) -> Any:
    return value


@_lower_cast(types.Integer, ObjectType)
@_lower_cast(types.Array, ObjectType)
def _cast_value(context: Any, builder: Any, source_type: Any, target_type: Any, value: Any) -> Any:
    return _retain_reference(context, builder, _box_value(context, builder, source_type, value))


@functools.cache
def build_constant(constant: object, python_class: type[Any] | None = None) -> Callable[[], Any]:
    """Return a function for compiled code, which gives an object that `pickle` can name or copy.

    A `GlobalReference` needs the `python_class` of its variable.
    """

    @define_intrinsic
    def get_constant(context: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            if constant is None:
                return context.get_python_api(builder).borrow_none()
            return _load_constant(context, builder, constant)

        return ObjectType(python_class or type(constant))(), generate_code

    return get_constant


def lower_call(
    context: Any, builder: Any, function: Any, result_type: Any, values: Any, keywords: tuple[str, ...] = ()
) -> Any:
    """Call `function` in the interpreter, and pass on its exception. `values` are pairs of a type and a value."""
    objects = [_box_value(context, builder, *pair) for pair in values]
    array = cgutils.alloca_once_value(builder, cgutils.pack_array(builder, objects, BYTE_POINTER))
    result = _call_api(
        builder,
        "PyObject_Vectorcall",
        BYTE_POINTER,
        _load_constant(context, builder, function),
        builder.bitcast(array, BYTE_POINTER),
        INTEGER(len(objects) - len(keywords)),
        _load_constant(context, builder, keywords) if keywords else BYTE_POINTER(None),
    )
    for argument in objects:
        _drop_reference(context, builder, argument)
    return _take_result(context, builder, result_type, result)


def _take_result(context: Any, builder: Any, result_type: Any, result: Any) -> Any:
    """Take a new reference, or the null pointer of an exception."""
    with builder.if_then(cgutils.is_null(builder, result), likely=False):
        context.call_conv.return_exc(builder)
    if isinstance(result_type, ObjectType):
        return _retain_reference(context, builder, result)
    value = _unbox_value(context, builder, result_type, result)
    context.get_python_api(builder).decref(result)
    return context.get_dummy_value() if result_type == types.none else value


@functools.cache
def build_call(function: Any, result_type: Any, keywords: tuple[str, ...] = ()) -> Callable[[tuple[Any, ...]], Any]:
    """Return `function` for compiled code. It takes the arguments as a tuple, which ends with those of `keywords`."""

    @define_intrinsic
    def call_function(context: Any, values: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pairs = zip(values, cgutils.unpack_tuple(builder, arguments[0], len(values)), strict=True)
            return lower_call(context, builder, function, result_type, pairs, keywords)

        return result_type(values), generate_code

    return call_function


@functools.cache
def build_allocator(python_class: Any) -> Callable[[], Any]:
    """Return a function for compiled code, which gives an instance of `python_class` without calling `__init__`."""

    @define_intrinsic
    def allocate_object(context: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            class_object = _load_constant(context, builder, python_class)
            new_type = ir.FunctionType(BYTE_POINTER, [BYTE_POINTER] * 3).as_pointer()
            new = _call_api(builder, "PyType_GetSlot", new_type, class_object, _NEW_SLOT_ID)
            result = builder.call(new, [class_object, _load_constant(context, builder, ()), BYTE_POINTER(None)])
            return _take_result(context, builder, signature.return_type, result)

        return ObjectType(python_class)(), generate_code

    return allocate_object


@define_intrinsic
def allocate_bytes(context: Any, size: Any) -> Any:
    """Return `bytes`, which the caller must fill through `view_bytes` before anything reads them."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        result = context.get_python_api(builder).bytes_from_string_and_size(BYTE_POINTER(None), arguments[0])
        return _take_result(context, builder, signature.return_type, result)

    return ObjectType(bytes)(types.int64), generate_code


@functools.cache
def _find_slot(python_class: type[Any], name: str) -> tuple[Any, int] | None:
    """Return the annotation and the offset of one of the class's `__slots__`."""
    descriptor = getattr(python_class, name, None)
    if not isinstance(descriptor, MemberDescriptorType):
        return None
    flat_classes = {each.__name__: each for each in FlatObject.__subclasses__() if "field_types" in vars(each)}
    annotation = typing.get_type_hints(python_class, localns=flat_classes)[name]  # it may name a later class
    definition_address = ctypes.c_ssize_t.from_address(id(descriptor) + _DEFINITION_OFFSET).value
    return annotation, ctypes.c_ssize_t.from_address(definition_address + _MEMBER_OFFSET).value


def find_attribute_type(object_type: ObjectType, name: str) -> Any:
    """Return the Numba type of a field or of a slot, or None."""
    field_type = getattr(object_type.python_class, "field_types", {}).get(name)
    if field_type is None:
        slot = _find_slot(object_type.python_class, name)
        return None if slot is None else convert_annotation(slot[0])
    if isinstance(field_type, ArrayOf):
        return types.Array(numba.from_dtype(np.dtype(field_type.item_type)), field_type.dimension_count, "C")
    if issubclass(field_type, ctypes.Array):
        return types.Array(_FIELD_TYPES[field_type._type_], 1, "C")
    return _FIELD_TYPES[field_type]


def _locate_field(builder: Any, object_type: ObjectType, value: Any, name: str, item_type: Any) -> Any:
    flat_class = object_type.python_class
    field = getattr(flat_class, name + ADDRESS_SUFFIX, None) or getattr(flat_class, name)
    buffer = builder.load(_locate_value(builder, value, _BUFFER_OFFSET, BYTE_POINTER))
    return _locate_value(builder, buffer, field.offset, item_type)


def _build_array(context: Any, builder: Any, array_type: Any, data: Any, shape: list[Any]) -> Any:
    item_size = INTEGER(context.get_abi_sizeof(context.get_data_type(array_type.dtype)))
    strides = [item_size]
    for length in shape[:0:-1]:
        strides.insert(0, builder.mul(strides[0], length))
    array = context.make_array(array_type)(context, builder)
    arrayobj.populate_array(array, data, shape, strides, item_size, None)
    return array._getvalue()


def load_attribute(context: Any, builder: Any, object_type: ObjectType, value: Any, name: str) -> Any:
    value_type = find_attribute_type(object_type, name)
    slot = _find_slot(object_type.python_class, name)
    if slot is not None:
        annotation, offset = slot
        member = builder.load(_locate_value(builder, value, offset, BYTE_POINTER))
        if NoneType in typing.get_args(annotation):
            _retain_object(context, builder, member)
        return _unbox_value(context, builder, value_type, member)
    if not isinstance(value_type, types.Array):
        pointer = _locate_field(builder, object_type, value, name, context.get_data_type(value_type))
        return context.unpack_value(builder, value_type, pointer)
    item_type = context.get_data_type(value_type.dtype)
    field_type = object_type.python_class.field_types[name]
    if not isinstance(field_type, ArrayOf):
        data = _locate_field(builder, object_type, value, name, item_type)
        return _build_array(context, builder, value_type, data, [INTEGER(field_type._length_)])
    pointer = _locate_field(builder, object_type, value, name, INTEGER)
    address, *shape = (builder.load(builder.gep(pointer, [INTEGER(i)])) for i in range(1 + value_type.ndim))
    return _build_array(context, builder, value_type, builder.inttoptr(address, item_type.as_pointer()), shape)


@_lower_setattr(ObjectType)
def _store_attribute(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    object_type, value_type = signature.args
    slot = _find_slot(object_type.python_class, name)
    if slot is not None:
        pointer = _locate_value(builder, arguments[0], slot[1], BYTE_POINTER)
        previous_value = builder.load(pointer)
        builder.store(_box_value(context, builder, value_type, arguments[1]), pointer)
        with builder.if_then(cgutils.is_not_null(builder, previous_value)):
            _drop_reference(context, builder, previous_value)
        return
    field_type = _FIELD_TYPES[object_type.python_class.field_types[name]]  # the interpreter alone assigns an array
    pointer = _locate_field(builder, object_type, arguments[0], name, context.get_data_type(field_type))
    context.pack_value(builder, field_type, context.cast(builder, arguments[1], value_type, field_type), pointer)


@lower_builtin(operator.is_, ObjectType, ObjectType)
def _compare_objects(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return builder.icmp_unsigned("==", *arguments)


def _load_size(builder: Any, value: Any) -> Any:
    return builder.load(_locate_value(builder, value, _SIZE_OFFSET, INTEGER))


def _load_item(context: Any, builder: Any, item_type: Any, items: Any, index: Any) -> Any:
    item = builder.load(_locate_item(builder, items, index))
    if isinstance(item_type, ObjectType):
        return _retain_reference(context, builder, _add_reference(builder, item))
    return _unbox_value(context, builder, item_type, item)


@lower_builtin("getiter", ListType)
def _create_iterator(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    iterator = context.make_helper(builder, signature.return_type)
    iterator.items = arguments[0]
    iterator.index = cgutils.alloca_once_value(builder, INTEGER(0))
    return iterator._getvalue()


@lower_builtin("iternext", _ListIteratorType)
@_define_result(imputils.RefType.BORROWED)
def _advance_iterator(context: Any, builder: Any, signature: Any, arguments: Any, result: Any) -> None:
    iterator = context.make_helper(builder, signature.args[0], arguments[0])
    index = builder.load(iterator.index)
    is_valid = builder.icmp_signed("<", index, _load_size(builder, iterator.items))
    result.set_valid(is_valid)
    with builder.if_then(is_valid):
        result.yield_(_load_item(context, builder, signature.args[0].yield_type, iterator.items, index))
        builder.store(builder.add(index, INTEGER(1)), iterator.index)


def _define_operation(function: Any, type_result: Callable[..., Any], *argument_types: Any) -> _Decorator:
    """Return a decorator for the code generator of a built-in. `type_result` takes the first argument's type."""

    @extending.type_callable(function)
    def build_typer(context: Any) -> Any:
        def type_call(first: Any, second: Any = None) -> Any:
            return type_result(first) if isinstance(first, argument_types[0]) else None

        return (lambda first: type_call(first)) if len(argument_types) == 1 else lambda a, b: type_call(a, b)

    return lower_builtin(function, *argument_types)


@_define_operation(len, lambda items: types.int64, ListType)
def _get_length(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return _load_size(builder, arguments[0])


@_define_operation(operator.getitem, lambda items: items.item_type, ListType, types.Integer)
def _get_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    items = arguments[0]
    index = context.cast(builder, arguments[1], signature.args[1], types.int64)
    with builder.if_then(builder.icmp_unsigned(">=", index, _load_size(builder, items)), likely=False):
        context.call_conv.return_user_exc(builder, IndexError, ("a list's index is negative or too high",))
    return _load_item(context, builder, signature.return_type, items, index)


@_define_operation(bool, lambda value: types.boolean, ObjectType)
def _test_truth(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    if issubclass(signature.args[0].python_class, FlatObject):
        return builder.icmp_unsigned("!=", arguments[0], context.get_python_api(builder).borrow_none())
    if isinstance(signature.args[0], ListType):
        return cgutils.is_not_null(builder, _load_size(builder, arguments[0]))
    return _unbox_value(context, builder, types.boolean, arguments[0])


@_define_operation(operator.not_, lambda value: types.boolean, ObjectType)
def _negate_truth(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return builder.not_(_test_truth(context, builder, signature, arguments))


@_define_operation(int, lambda value: types.int64 if value.python_class is int else None, ObjectType)
def _convert_integer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return _unbox_value(context, builder, types.int64, arguments[0])


def _has_flat_items(list_type: ListType) -> bool:
    """A flat object equals only itself."""
    return isinstance(list_type.item_type, ObjectType) and issubclass(list_type.item_type.python_class, FlatObject)


@define_intrinsic
def _delete_item(context: Any, items: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        _drop_reference(context, builder, _take_reference(builder, *arguments))
        return context.get_dummy_value()

    return types.none(items, types.int64), generate_code


def _contains_item(items: Any, item: Any) -> bool:
    for other_item in items:  # noqa: SIM110 (Numba has no generator expressions)
        if other_item is item:
            return True
    return False


def _pop_item(items: Any, index: int) -> Any:
    item = items[index]
    _delete_item(items, index)
    return item


def _remove_item(items: Any, item: Any) -> None:
    index = 0
    while items[index] is not item:
        index += 1
    _delete_item(items, index)


@extending.overload(operator.contains, strict=False)
def _overload_contains(items: Any, item: Any) -> Any:
    if not isinstance(items, ListType):
        return None
    call_function = build_call(operator.contains, types.boolean)
    return _contains_item if _has_flat_items(items) else lambda items, item: call_function((items, item))


@extending.overload(operator.delitem, strict=False)
def _overload_deletion(items: Any, index: Any) -> Any:
    call_function = build_call(operator.delitem, types.none)
    return (lambda items, index: call_function((items, index))) if isinstance(items, ListType) else None


def find_list_result_type(list_type: ListType, method_name: str) -> Any:
    return {"pop": list_type.item_type, "copy": list_type}.get(method_name, types.none)


def lower_list_method(context: Any, builder: Any, name: str, signature: Any, arguments: Any) -> Any:
    """The methods that each frame calls are compiled. The interpreter runs the others."""
    values = list(zip(signature.args, arguments, strict=True))
    if name == "append":
        _append_reference(context, builder, arguments[0], _box_value(context, builder, *values[1]))
        return context.get_dummy_value()
    if name == "pop" and len(arguments) == 2:
        return context.compile_internal(builder, _pop_item, signature, arguments)
    if name == "remove" and _has_flat_items(signature.args[0]):
        return context.compile_internal(builder, _remove_item, signature, arguments)
    return lower_call(context, builder, getattr(list, name), signature.return_type, values)


@define_intrinsic
def get_type(context: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_locate_value(builder, arguments[0], _TYPE_OFFSET, BYTE_POINTER))

    return (ObjectType(type)(value), generate_code) if isinstance(value, ObjectType) else None


@define_intrinsic
def view_bytes(context: Any, content: Any) -> Any:
    """Return `bytes`, or an array of them, as an array."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if isinstance(content, types.Array):
            return imputils.impl_ret_borrowed(context, builder, content, arguments[0])
        data = builder.gep(arguments[0], [INTEGER(_CONTENT_OFFSET)])
        return _build_array(context, builder, _BYTES_VIEW_TYPE, data, [_load_size(builder, arguments[0])])

    return _BYTES_VIEW_TYPE(content), generate_code


def build_cast(python_class: type[Any]) -> Callable[[Any], Any]:
    """Return a function for compiled code, which gives an object, or the one with an `id`, the type `python_class`."""

    @define_intrinsic
    def cast_object(context: Any, value: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            return arguments[0] if isinstance(value, ObjectType) else builder.inttoptr(arguments[0], BYTE_POINTER)

        return ObjectType(python_class)(value), generate_code

    return cast_object


@define_intrinsic
def get_object_id(context: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(arguments[0], INTEGER)

    return types.int64(value), generate_code


@define_intrinsic
def get_items_address(context: Any, items: Any) -> Any:
    """Return where a list keeps its pointers."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(_locate_item(builder, arguments[0], INTEGER(0)), INTEGER)

    return types.int64(items), generate_code
