"""Compiles the methods of flat objects (`dpsplit.common.flat_objects`) from their own source, with Numba.

A method, a property or a function of this package is compiled when a compiled caller needs it. It works on the objects
that the interpreter uses too (`compiled_objects`). Integers have 64 bits there, and an error message has no values.

Compiled code calls the interpreter for a constructor or a method of any other class, for a method that is marked with
`interpret_function`, and for a method of `dpsplit.device` that Numba cannot compile. The device's rare paths can
therefore use all of Python. The result's type is then that of the annotation. This module logs each such method at the
debug level, with Numba's reason.
"""

import ast
import enum
import functools
import inspect
import logging
import operator
import struct
import textwrap
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any, TypeVar

import numba
import numpy as np
from numba import extending, types
from numba.core import cgutils, errors, imputils
from numba.core.typing import templates

from dpsplit.common.flat_objects import FlatObject
from dpsplit.tools.simulation import compiled_objects
from dpsplit.tools.simulation.compiled_objects import INTEGER, ListType, ObjectType, define_intrinsic, lower_builtin

_OPTIONS: dict[str, Any] = {"error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
_DEVICE_PACKAGE_PREFIX = "dpsplit.device."

_FunctionT = TypeVar("_FunctionT", bound=Callable[..., Any])
_lower_getattr: Callable[..., Callable[[_FunctionT], _FunctionT]] = extending.lower_getattr_generic

_replacements: dict[Callable[..., Any], Any] = {}
_interpreted_functions: set[Callable[..., Any]] = set()
_unfinished_functions: set[Callable[..., Any]] = set()  # a recursive call is interpreted
_logger = logging.getLogger(__name__)


def replace_function(function: Callable[..., Any], replacement: Callable[..., Any]) -> None:
    """Make compiled code call `replacement` in place of `function`."""
    _replacements[function] = replacement


def interpret_function(method: _FunctionT) -> _FunctionT:
    """Make compiled code call `method` in the interpreter."""
    _interpreted_functions.add(method)
    return method


def _is_object_class(value: object) -> bool:
    """Numba itself handles the package's named tuples and exceptions."""
    is_own_class = isinstance(value, type) and value.__module__.startswith("dpsplit.")
    return is_own_class and not issubclass(value, tuple | BaseException | enum.Enum)  # type: ignore[arg-type]


def _initialize_object(instance: Any, arguments: tuple[Any, ...]) -> Any:
    instance.__init__(*arguments)
    return instance


class _SourceAdapter(ast.NodeTransformer):
    """Replaces what Numba cannot compile, or compiles to slow code. A call's result stays the same."""

    def __init__(self, function: FunctionType) -> None:
        self.namespace = dict(function.__globals__)
        self._local_names = function.__code__.co_varnames

    def visit_FunctionDef(self, node: ast.FunctionDef) -> ast.AST:
        node.decorator_list = []
        node.returns = None
        node.args.args += node.args.kwonlyargs
        node.args.kwonlyargs = []
        node.args.kw_defaults = []
        for argument in node.args.args:
            argument.annotation = None
        node.body = [self.visit(statement) for statement in node.body]
        return node

    def visit_Attribute(self, node: ast.Attribute) -> ast.AST:
        if node.attr == "sort":
            node.attr = "sort_by_ranks"  # of `compiled_library`, since Numba's own method cannot be overloaded
        return self._adapt_name(node)

    def visit_Name(self, node: ast.Name) -> ast.AST:
        return self.define_global(compiled_objects.get_type) if node.id == "type" else self._adapt_name(node)

    def visit_Call(self, node: ast.Call) -> ast.AST:
        callee = self._find_global(node.func)
        if not _is_object_class(callee):
            return self.generic_visit(node)
        if issubclass(callee, FlatObject) and not node.keywords:
            instance = ast.Call(self.define_global(compiled_objects.build_allocator(callee)), [], [])
            arguments = ast.Tuple([self.visit(argument) for argument in node.args], ast.Load())
            return ast.Call(self.define_global(compile_function(_initialize_object)), [instance, arguments], [])
        keywords = tuple(str(keyword.arg) for keyword in node.keywords)
        values = [self.visit(value) for value in (*node.args, *(keyword.value for keyword in node.keywords))]
        return self.build_call(compiled_objects.build_call(callee, ObjectType(callee), keywords), values)

    def visit_Constant(self, node: ast.Constant) -> ast.AST:
        return self._build_constant(node.value) if node.value is None or isinstance(node.value, bytes) else node

    def visit_JoinedStr(self, node: ast.JoinedStr) -> ast.AST:
        return ast.Constant(ast.unparse(node)[2:-1])

    def visit_Raise(self, node: ast.Raise) -> ast.AST:
        if isinstance(node.exc, ast.Call):  # the class stays a name
            node.exc.args = [self.visit(argument) for argument in node.exc.args]
        return node

    def define_global(self, value: object) -> ast.Name:
        name = f"_global_{len(self.namespace)}"
        self.namespace[name] = value
        return ast.Name(name, ast.Load())

    def build_call(self, call_function: object, arguments: list[ast.expr]) -> ast.Call:
        return ast.Call(self.define_global(call_function), [ast.Tuple(arguments, ast.Load())], [])

    def _build_constant(self, value: object) -> ast.AST:
        return ast.Call(self.define_global(compiled_objects.build_constant(value)), [], [])

    def _find_global(self, node: ast.expr) -> Any:
        if isinstance(node, ast.Name) and node.id not in self._local_names:
            return self.namespace.get(node.id)
        if isinstance(node, ast.Attribute):
            parent = self._find_global(node.value)
            if isinstance(parent, ModuleType | enum.EnumType | enum.IntEnum):
                return getattr(parent, node.attr)
        return None

    def _adapt_name(self, node: ast.expr) -> ast.AST:
        value = self._find_global(node)
        if (isinstance(value, int) and isinstance(node, ast.Attribute)) or isinstance(value, enum.IntEnum):
            return ast.Constant(int(value))
        if isinstance(value, enum.Enum) or _is_object_class(value):
            return self._build_constant(value)
        if isinstance(value, FunctionType) and value.__module__.startswith("dpsplit."):
            return self.define_global(compile_function(value))
        return self.generic_visit(node)


def _parse_function(function: FunctionType) -> Any:
    lines, line_number = inspect.getsourcelines(function)
    return ast.increment_lineno(ast.parse(textwrap.dedent("".join(lines))), line_number - 1)


def _define_function(function: FunctionType, tree: Any, adapter: _SourceAdapter) -> Any:
    definitions: dict[str, Any] = {}
    code = compile(ast.fix_missing_locations(tree), function.__code__.co_filename, "exec")
    exec(code, adapter.namespace, definitions)
    return numba.njit(**_OPTIONS)(definitions[function.__name__])


@functools.cache
def compile_function(function: Callable[..., Any]) -> Any:
    """Return a version of `function` that only compiled code can call."""
    function = _replacements.get(function, function)
    if not isinstance(function, FunctionType):
        return function
    adapter = _SourceAdapter(function)
    return _define_function(function, adapter.visit(_parse_function(function)), adapter)


@functools.cache
def _compile_stub(function: FunctionType, callee: Callable[..., Any]) -> Any:
    """Return a compiled function with the signature of `function`, which calls `callee` in the interpreter."""
    tree = _parse_function(function)
    definition = tree.body[0]
    keywords = tuple(argument.arg for argument in definition.args.kwonlyargs)
    definition.body = []
    adapter = _SourceAdapter(function)
    adapter.visit(tree)
    result_type = compiled_objects.convert_annotation(function.__annotations__["return"])
    arguments: list[ast.expr] = [ast.Name(argument.arg, ast.Load()) for argument in definition.args.args]
    call_function = compiled_objects.build_call(callee, result_type, keywords)
    definition.body = [ast.Return(adapter.build_call(call_function, arguments))]
    return _define_function(function, tree, adapter)


def _type_call(context: Any, object_type: ObjectType, name: str, arguments: Any, keywords: Any) -> tuple[Any, Any]:
    """Return the dispatcher's type and the signature for a call of a method or of a property."""
    member = getattr(object_type.python_class, name)
    function: Any = member.fget if isinstance(member, property) else member
    arguments = (object_type, *map(types.unliteral, arguments))
    keywords = {keyword: types.unliteral(value) for keyword, value in keywords.items()}
    is_interpreted = function in _interpreted_functions or function in _unfinished_functions
    if issubclass(object_type.python_class, FlatObject) and not is_interpreted:
        _unfinished_functions.add(function)
        try:
            dispatcher_type = numba.typeof(compile_function(function))
            return dispatcher_type, dispatcher_type.get_call_type(context, arguments, keywords)
        except (errors.NumbaError, errors.UnsupportedBytecodeError) as error:
            if function in _replacements or not function.__module__.startswith(_DEVICE_PACKAGE_PREFIX):
                raise
            _logger.debug("%s is interpreted: %s", function.__qualname__, error)
        finally:
            _unfinished_functions.remove(function)
    dispatcher_type = numba.typeof(_compile_stub(function, member if member is function else _build_getter(name)))
    return dispatcher_type, dispatcher_type.get_call_type(context, arguments, keywords)


_build_getter = functools.cache(operator.attrgetter)


def _lower_call(name: str, context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    dispatcher_type, signature = _type_call(context.typing_context, signature[0], name, signature[1:], {})
    call = context.get_function(dispatcher_type, signature)
    context.add_linking_libs(call.libs)
    return imputils.impl_ret_new_ref(context, builder, signature.return_type, call(builder, arguments))


@functools.cache
def _build_method_type(object_type: ObjectType, name: str) -> Any:
    class MethodTemplate(templates.AbstractTemplate):
        key = (object_type, name)

        def generic(self, arguments: Any, keywords: Any) -> Any:
            if isinstance(object_type, ListType):
                result_type = compiled_objects.find_list_result_type(object_type, name)
                return templates.signature(result_type, *arguments, recvr=object_type)
            return _type_call(self.context, object_type, name, arguments, keywords)[1].as_method()

    def lower_method(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if isinstance(object_type, ListType):
            return compiled_objects.lower_list_method(context, builder, name, signature, arguments)
        return _lower_call(name, context, builder, signature.args, arguments)

    lower_builtin(MethodTemplate.key, object_type, types.VarArg(types.Any))(lower_method)
    return types.BoundFunction(MethodTemplate, object_type)


@templates.infer_getattr
class _ObjectAttributes(templates.AttributeTemplate):
    key: Any = ObjectType

    def generic_resolve(self, object_type: ObjectType, name: str) -> Any:  # type: ignore[override]
        member = getattr(object_type.python_class, name, None)
        if isinstance(member, property):
            return _type_call(self.context, object_type, name, (), {})[1].return_type
        if isinstance(member, FunctionType) or (member and isinstance(object_type, ListType)):
            return _build_method_type(object_type, name)
        return compiled_objects.find_attribute_type(object_type, name)


@templates.infer_getattr
class _ListAttributes(_ObjectAttributes):
    key = ListType


@_lower_getattr(ObjectType)
def _load_attribute(context: Any, builder: Any, object_type: ObjectType, value: Any, name: str) -> Any:
    if isinstance(getattr(object_type.python_class, name), property):
        return _lower_call(name, context, builder, (object_type,), [value])
    return compiled_objects.load_attribute(context, builder, object_type, value, name)


@define_intrinsic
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
        pointer = builder.gep(start, [INTEGER(struct.calcsize(layout.format[: 1 + index]))])
        yield item_type, builder.bitcast(pointer, context.get_data_type(item_type).as_pointer())


def build_packer(layout: struct.Struct) -> Callable[[Any, int, tuple[Any, ...]], None]:
    """Return `layout.pack_into` for compiled code. It takes the values as a tuple, and stores them in their order."""

    @define_intrinsic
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

    @define_intrinsic
    def unpack_values(context: Any, buffer: Any, offset: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            values = [
                context.cast(builder, builder.load(pointer, align=1), item_type, types.int64)
                for item_type, pointer in _locate_items(context, builder, buffer, arguments[0], arguments[1], layout)
            ]
            return context.make_tuple(builder, tuple_type, values)

        return tuple_type(buffer, types.int64), generate_code

    return unpack_values
