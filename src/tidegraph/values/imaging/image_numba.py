"""What numba's own pickles leave out of an image, or would carry as an address."""

import contextlib
import copyreg
import functools
import pickle
import sys
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.values import compiled
from tidegraph.values.imaging.image_loading import is_refused

_JITCLASS: Final = "numba.experimental.jitclass.base.JitClassType"


def amended(obj: Any, reduced: Any) -> Any:
    """A compiled function's pickle forgets ``cache=True``."""
    if type(obj).__name__ in compiled.KINDS:
        index = getattr(getattr(obj, "_cache", None), "_cache_file", None)
        if index is not None and len(reduced) == 2:
            return *reduced, [index._source_stamp], None, None, _cache_on_disk
    return reduced


def _cache_on_disk(dispatcher: Any, stamp: list[Any]) -> None:
    """Not if its file has been edited, or numba would keep the old code as that of the new."""
    before = dispatcher._cache
    with contextlib.suppress(RuntimeError, OSError):  # it has nowhere to keep it
        dispatcher.enable_caching()
        if [dispatcher._cache._cache_file._source_stamp] != stamp:
            dispatcher._cache = before


def reduce_container(container: Any) -> Any:
    """For a typed ``Dict`` or ``List``. The classes of numba's types have the same names."""
    if not type(container).__module__.startswith("numba.typed."):
        return NotImplemented
    if not container._typed:
        return type(container), ()
    kind = container._numba_type_
    if hasattr(kind, "key_type"):
        made = type(container), "empty", kind.key_type, kind.value_type
        return _empty, made, None, None, iter(list(container.items()))
    return _empty, (type(container), "empty_list", kind.item_type), None, iter(list(container))


def _empty(kind: Any, maker: str, *types: Any) -> Any:
    return getattr(kind, maker)(*types)


def reduce_stencil(stencil: Any) -> Any:
    make = functools.partial(sys.modules["numba"].stencil, **stencil.options)
    return make, (stencil.kernel_ir.func_id.func,)


def reduce_callback(callback: Any) -> Any:
    """A ``cfunc`` has its code's address. It is compiled again, and its pointer with it."""
    compiled.check_callback(callback)
    how, signature = callback._compiler, callback._sig
    options = dict(how.targetoptions) | {"locals": dict(how.locals)}
    return _callback, (how.py_func, signature.return_type, signature.args, options)


def _callback(function: Any, returned: Any, arguments: Any, options: dict[str, Any]) -> Any:
    import numba

    return numba.cfunc(returned(*arguments), **options)(function)


def reduce_definition(wrapped: Any) -> Any:
    """Numba pickles a compiled function apart, and fails if that names a jitclass."""
    try:
        return copyreg.dispatch_table[type(wrapped)](wrapped)
    except pickle.PicklingError:
        return type(wrapped), (wrapped.ctor, wrapped.states)


def is_jitclass(kind: type) -> bool:
    return f"{type(kind).__module__}.{type(kind).__name__}" == _JITCLASS


def reduce_jitclass(kind: Any) -> Any:
    made = kind.class_type
    if any(x in str(made.struct).lower() for x in ("jitclass", "deferred")):
        raise TypeError("one of its fields is another jitclass")
    methods = [*made.jit_methods.values(), *made.jit_static_methods.values()]
    methods += (x for accessors in made.jit_props.values() for x in accessors.values())
    return _jitclass, (list(made.struct.items()), kind.__base__, _Checked(methods))


class _Checked:
    """Arrives as nothing, or is refused if a global that these have compiled in has changed."""

    __slots__ = ("_methods",)

    def __init__(self, methods: list[Any]) -> None:
        self._methods = methods

    def __reduce__(self) -> Any:
        for method in self._methods:
            compiled.check(method)
        return tuple, ()


def _jitclass(fields: list[Any], *parts: Any) -> Any:
    from numba.experimental import jitclass

    refused = list(filter(is_refused, parts))
    return refused[0] if refused else jitclass(parts[0], fields)


def overloads_by(module: str) -> Iterator[tuple[Any, ...]]:
    """Calls that repeat what ``overload`` and ``register_jitable`` did for this module."""
    if (templates := sys.modules.get("numba.core.typing.templates")) is None:
        return
    for x in list(templates.builtin_registry.functions):
        maker = getattr(x, "_overload_func", None)
        if maker and any(getattr(each, "__module__", "") == module for each in (x.key, maker)):
            named = {
                "jit_options": x._jit_options,
                "strict": x._strict,
                "inline": x._inline._inline,
            }
            yield overload, x.key, maker, named | {"prefer_literal": x.prefer_literal} | x.metadata


def overload(function: Any, maker: Any, options: dict[str, Any]) -> None:
    from numba import extending

    extending.overload(function, **options)(maker)
