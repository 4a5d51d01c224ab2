"""Compiles the methods of flat objects (`dpsplit.flat_objects`) from their own source, with Numba.

In compiled code, a flat object is a pointer to the memory that the interpreter uses too. A method, a property or a
function of this package is compiled when a compiled caller needs it. Integers have 64 bits there, and an error message
has no values. Attribute access through None is not checked, so a caller must test for it.
"""

import ast
import ctypes
import functools
import inspect
import operator
import struct
import textwrap
from collections.abc import Callable
from types import FunctionType
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba import extending, types
from numba.core import cgutils, imputils
from numba.core.typing import templates
from numba.np import arrayobj

from dpsplit.flat_objects import ADDRESS_SUFFIX, ArrayOf, FlatObject, FlatT

_OPTIONS: dict[str, Any] = {"error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
_BYTE_POINTER = ir.IntType(8).as_pointer()
_INTEGER = ir.IntType(64)
# Numba would convert a sum of signed and unsigned integers to a float, so both kinds are signed there.
_SCALAR_TYPES = {
    ctypes.c_int64: types.int64,
    ctypes.c_uint64: types.int64,
    ctypes.c_uint32: types.uint32,
    ctypes.c_double: types.float64,
    ctypes.c_bool: types.boolean,
}

# Numba's decorators have no types, or those of the code generator and not of its result.
_Decorator = Callable[[Callable[..., Any]], Callable[..., Any]]
_define_intrinsic: _Decorator = extending.intrinsic
_lower_getattr: Callable[..., _Decorator] = extending.lower_getattr_generic
_lower_setattr: Callable[..., _Decorator] = extending.lower_setattr_generic
_lower_builtin: Callable[..., _Decorator] = extending.lower_builtin

_replacements: dict[Callable[..., Any], Any] = {}


class _ObjectType(types.Type):
    def __init__(self, flat_class: type[FlatObject]) -> None:
        self.flat_class = flat_class
        super().__init__(f"{flat_class.__module__}.{flat_class.__name__}")


@extending.register_model(_ObjectType)
class _ObjectModel(extending.models.PrimitiveModel):
    def __init__(self, manager: Any, object_type: _ObjectType) -> None:
        super().__init__(manager, object_type, _BYTE_POINTER)


class _SourceAdapter(ast.NodeTransformer):
    """Replaces what Numba cannot compile, or compiles to slow code. A call's result stays the same."""

    def visit_FunctionDef(self, node: ast.FunctionDef) -> ast.AST:
        node.decorator_list = []
        node.returns = None
        node.args.args += node.args.kwonlyargs
        node.args.kwonlyargs = []
        node.args.kw_defaults = []
        for argument in node.args.args:
            argument.annotation = None
        return self.generic_visit(node)

    def visit_Attribute(self, node: ast.Attribute) -> ast.AST:
        if node.attr == "sort":
            node.attr = "sort_by_ranks"  # of `compiled_library`, since Numba's own method cannot be overloaded
        return self.generic_visit(node)

    def visit_JoinedStr(self, node: ast.JoinedStr) -> ast.AST:
        return ast.copy_location(ast.Constant(ast.unparse(node)[2:-1]), node)


@functools.cache
def compile_function(function: Callable[..., Any]) -> Any:
    """Return a version of `function` that only compiled code can call."""
    function = _replacements.get(function, function)
    if not isinstance(function, FunctionType):
        return function
    lines, line_number = inspect.getsourcelines(function)
    tree = ast.increment_lineno(_SourceAdapter().visit(ast.parse(textwrap.dedent("".join(lines)))), line_number - 1)
    namespace = dict(function.__globals__)
    for name in function.__code__.co_names:
        callee = namespace.get(name)
        if isinstance(callee, FunctionType) and callee is not function and callee.__module__.startswith("dpsplit."):
            namespace[name] = compile_function(callee)
    definitions: dict[str, Any] = {}
    exec(compile(tree, function.__code__.co_filename, "exec"), namespace, definitions)
    return numba.njit(**_OPTIONS)(definitions[function.__name__])


def replace_function(function: Callable[..., Any], replacement: Callable[..., Any]) -> None:
    """Make compiled code call `replacement` in place of `function`."""
    _replacements[function] = replacement


def _convert_type(field_type: Any) -> Any:
    if isinstance(field_type, ArrayOf):
        item_type = field_type.item_type
        holds_objects = isinstance(item_type, type) and issubclass(item_type, FlatObject)
        dtype = _ObjectType(item_type) if holds_objects else numba.from_dtype(np.dtype(item_type))
        return types.Array(dtype, field_type.dimension_count, "C")
    if issubclass(field_type, ctypes.Array):
        return types.Array(_SCALAR_TYPES[field_type._type_], 1, "C")
    return _ObjectType(field_type) if issubclass(field_type, FlatObject) else _SCALAR_TYPES[field_type]


def _lower_call(dispatcher_type: Any, context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    call = context.get_function(dispatcher_type, signature)
    context.add_linking_libs(call.libs)
    return imputils.impl_ret_new_ref(context, builder, signature.return_type, call(builder, arguments))


@functools.cache
def _build_method_type(object_type: _ObjectType, name: str) -> Any:
    dispatcher_type = numba.typeof(compile_function(getattr(object_type.flat_class, name)))

    class MethodTemplate(templates.AbstractTemplate):
        key = (object_type, name)

        def generic(self, arguments: Any, keywords: Any) -> Any:
            arguments = (object_type, *map(types.unliteral, arguments))
            keywords = {keyword: types.unliteral(value) for keyword, value in keywords.items()}
            return dispatcher_type.get_call_type(self.context, arguments, keywords).as_method()

    lower_method = functools.partial(_lower_call, dispatcher_type)
    _lower_builtin(MethodTemplate.key, object_type, types.VarArg(types.Any))(lower_method)
    return types.BoundFunction(MethodTemplate, object_type)


def _type_property(context: Any, object_type: _ObjectType, name: str) -> tuple[Any, Any]:
    dispatcher_type = numba.typeof(compile_function(getattr(object_type.flat_class, name).fget))
    return dispatcher_type, dispatcher_type.get_call_type(context, (object_type,), {})


@templates.infer_getattr
class _ObjectAttributes(templates.AttributeTemplate):
    key = _ObjectType

    def generic_resolve(self, object_type: _ObjectType, name: str) -> Any:  # type: ignore[override]
        flat_class = object_type.flat_class
        if name in flat_class.field_types:
            return _convert_type(flat_class.field_types[name])
        if isinstance(getattr(flat_class, name, None), property):
            return _type_property(self.context, object_type, name)[1].return_type
        return _build_method_type(object_type, name) if hasattr(flat_class, name) else None


def _locate_field(builder: Any, object_type: _ObjectType, value: Any, name: str, item_type: Any) -> Any:
    flat_class = object_type.flat_class
    field = getattr(flat_class, name + ADDRESS_SUFFIX, None) or getattr(flat_class, name)
    return builder.bitcast(builder.gep(value, [_INTEGER(field.offset)]), item_type.as_pointer())


@_lower_getattr(_ObjectType)
def _load_attribute(context: Any, builder: Any, object_type: _ObjectType, value: Any, name: str) -> Any:
    field_type = object_type.flat_class.field_types.get(name)
    if field_type is None:
        dispatcher_type, signature = _type_property(context.typing_context, object_type, name)
        return _lower_call(dispatcher_type, context, builder, signature, [value])
    value_type = _convert_type(field_type)
    if not isinstance(value_type, types.Array):
        pointer = _locate_field(builder, object_type, value, name, context.get_data_type(value_type))
        return context.unpack_value(builder, value_type, pointer)
    item_type = context.get_data_type(value_type.dtype)
    if isinstance(field_type, ArrayOf):
        pointer = _locate_field(builder, object_type, value, name, _INTEGER)
        address, *shape = (builder.load(builder.gep(pointer, [_INTEGER(i)])) for i in range(1 + value_type.ndim))
        data = builder.inttoptr(address, item_type.as_pointer())
    else:
        data = _locate_field(builder, object_type, value, name, item_type)
        shape = [_INTEGER(field_type._length_)]
    item_size = _INTEGER(context.get_abi_sizeof(item_type))
    strides = [item_size]
    for length in shape[:0:-1]:
        strides.insert(0, builder.mul(strides[0], length))
    array = context.make_array(value_type)(context, builder)
    arrayobj.populate_array(array, data, shape, strides, item_size, None)
    return array._getvalue()


@_lower_setattr(_ObjectType)
def _store_attribute(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    object_type, value_type = signature.args
    field_type = _SCALAR_TYPES[object_type.flat_class.field_types[name]]  # the interpreter alone assigns the others
    pointer = _locate_field(builder, object_type, arguments[0], name, context.get_data_type(field_type))
    context.pack_value(builder, field_type, context.cast(builder, arguments[1], value_type, field_type), pointer)


@_lower_builtin(operator.is_, _ObjectType, types.none)
@_lower_builtin(operator.is_, _ObjectType, _ObjectType)
def _compare_objects(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    other = _BYTE_POINTER(None) if signature.args[1] == types.none else arguments[1]
    return builder.icmp_unsigned("==", arguments[0], other)


@extending.overload(bool, strict=False)
def _overload_truth(value: Any) -> Any:
    return (lambda value: value is not None) if isinstance(value, _ObjectType) else None


def build_cast(flat_class: type[FlatT]) -> Callable[[int], FlatT]:
    """Return a function for compiled code, which gives the object at an address."""

    @_define_intrinsic
    def cast_address(context: Any, address: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            return builder.inttoptr(arguments[0], _BYTE_POINTER)

        return _ObjectType(flat_class)(types.int64), generate_code

    return cast_address


@_define_intrinsic
def get_object_address(context: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(arguments[0], _INTEGER)

    return types.int64(value), generate_code


@_define_intrinsic
def freeze_array(context: Any, array: Any) -> Any:
    """Return `array` with the read-only type that a global array has."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return imputils.impl_ret_borrowed(context, builder, signature.return_type, arguments[0])

    return array.copy(readonly=True)(array), generate_code


def _locate_items(context: Any, builder: Any, buffer_type: Any, buffer: Any, offset: Any, layout: struct.Struct) -> Any:
    """Yield the Numba type and the pointer of each item of a little-endian `layout`, which has no repeat counts."""
    start = builder.gep(context.make_array(buffer_type)(context, builder, buffer).data, [offset])
    for index, code in enumerate(layout.format[1:]):
        item_type = numba.from_dtype(np.dtype(code))
        pointer = builder.gep(start, [_INTEGER(struct.calcsize(layout.format[: 1 + index]))])
        yield item_type, builder.bitcast(pointer, context.get_data_type(item_type).as_pointer())


def build_packer(layout: struct.Struct) -> Callable[[Any, int, tuple[Any, ...]], None]:
    """Return `layout.pack_into` for compiled code. It takes the values as a tuple, and stores them in their order."""

    @_define_intrinsic
    def pack_values(context: Any, buffer: Any, offset: Any, values: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            items = _locate_items(context, builder, buffer, arguments[0], arguments[1], layout)
            for (item_type, pointer), value_type, value in zip(
                items, values, cgutils.unpack_tuple(builder, arguments[2]), strict=True
            ):
                item = context.cast(builder, value, value_type, item_type)
                if item_type.bitwidth == 8:
                    builder.store_atomic(item, pointer, "release", 1)  # so it follows all earlier stores
                else:
                    builder.store(item, pointer, align=1)
            return context.get_dummy_value()

        return types.none(buffer, types.int64, values), generate_code

    return pack_values


def build_unpacker(layout: struct.Struct, tuple_class: type[Any]) -> Callable[[Any, int], Any]:
    """Return `layout.unpack_from` for compiled code. It returns the integers as a `tuple_class`."""
    tuple_type = types.NamedUniTuple(types.int64, len(tuple_class._fields), tuple_class)

    @_define_intrinsic
    def unpack_values(context: Any, buffer: Any, offset: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            values = [
                context.cast(builder, builder.load(pointer, align=1), item_type, types.int64)
                for item_type, pointer in _locate_items(context, builder, buffer, arguments[0], arguments[1], layout)
            ]
            return context.make_tuple(builder, tuple_type, values)

        return tuple_type(buffer, types.int64), generate_code

    return unpack_values
