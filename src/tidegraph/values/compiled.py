"""Refuse to send a numba function whose globals have changed since it was compiled.

Numba makes constants of them. Its pickle has only the Python function, which each process compiles
again, and then keeps. So its globals must be as they were when it was first compiled or sent.
"""

import gc
import re
import sys
import weakref
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any, Final

from tidegraph.values import authors, digests, unsent

KINDS: Final = frozenset({"CPUDispatcher", "DUFunc", "GUFunc"})
_LITERAL: Final = re.compile(r"@\.const\.array\.data\S* = .*|(?<=[ (<])-?(?:0x\w+|\d[\d.e+-]*)")

_checked: Final = weakref.WeakKeyDictionary[Any, dict[str, Any]]()


def check(obj: Any, callers: tuple[Any, ...] = ()) -> dict[str, Any]:
    """``obj`` is of one of ``KINDS``. Gives a mark of each of its constants."""
    builder = getattr(obj, "__dict__", {}).get("gufunc_builder")
    dispatcher: Any = builder.nb_func if builder else getattr(obj, "_dispatcher", obj)
    function: Any = getattr(dispatcher, "__dict__", {}).get("py_func")
    if not hasattr(function, "__globals__") or not hasattr(dispatcher, "overloads"):
        return {}
    if function in callers or not authors.are_analysts(function.__globals__):
        return {}
    callers += (function,)
    now = {name: x for name, x in _named_by(function) if _is_frozen(x)}
    marks = {name: _mark(value, callers) for name, value in now.items()}
    if dispatcher in _checked:
        changed = [name for name, mark in _checked[dispatcher].items() if marks.get(name) != mark]
    else:
        changed = list(_changed_since_compiled(dispatcher, marks, callers))
    if changed:
        raise ValueError(
            f"{changed[0]} has changed since numba compiled {dispatcher.py_func.__name__}, which "
            "keeps the old value in some processes and not in others. Define that function again"
        )
    _checked[dispatcher] = marks
    return marks


def check_callback(callback: Any) -> None:
    """A ``cfunc`` was compiled as it was made, and only its code shows the globals of that time."""
    how, signature = callback._compiler, callback._sig
    marks = {name: _mark(x, ()) for name, x in _named_by(how.py_func) if _is_frozen(x)}
    if marks and callback not in _checked:
        twin = type(callback)(
            how.py_func, (signature.args, signature.return_type), how.locals, how.targetoptions
        )
        twin.compile()
        is_same = _literals_in(twin._library) == _literals_in(callback._library)
        _checked[callback] = marks if is_same else {}
    if marks != _checked.get(callback, marks):
        raise ValueError(
            f"{' or '.join(marks)} has changed since numba compiled {callback.__name__}. "
            "Define that function again"
        )


def _named_by(function: Any) -> Iterator[tuple[str, Any]]:
    code, named = function.__code__, function.__globals__
    found = [(name, named[name]) for name in unsent.names_in(code).used if name in named]
    attributes = dict.fromkeys(x for each in unsent.codes_in(code) for x in each.co_names)
    for name, value in found:  # which grows, as by ``config.GAIN``
        if type(value) is ModuleType and authors.are_analysts(vars(value)) and name.count(".") < 4:
            found += [(f"{name}.{x}", vars(value)[x]) for x in attributes if x in vars(value)]
        elif _is_analysts_function(value) and name.count(".") < 4:  # as by ``register_jitable``
            own = value.__globals__
            used = unsent.names_in(value.__code__).used
            found += [(f"{name}.{x}", own[x]) for x in used if x in own and own[x] is not value]
    yield from found
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        yield from ((name, value) for value in gc.get_referents(cell))


def _is_analysts_function(value: Any) -> bool:
    return type(value) is FunctionType and authors.are_analysts(value.__globals__)


def _is_frozen(value: Any) -> bool:
    numpy = sys.modules["numpy"]
    kinds = int, float, complex, str, bytes, tuple, type(None), numpy.ndarray, numpy.generic
    return isinstance(value, kinds) or _is_compiled(value)


def _is_compiled(value: Any) -> bool:
    is_numbas = str(type(value).__module__).startswith("numba.")
    return is_numbas and hasattr(getattr(value, "__wrapped__", None), "__code__")


def _mark(value: Any, callers: tuple[Any, ...]) -> Any:
    """A function that was only defined again, as when a cell is run twice, is the same."""
    if isinstance(value, tuple):
        return [_mark(item, callers) for item in value]
    if not _is_compiled(value):
        return digests.Digest(value).value
    codes = unsent.codes_in(value.__wrapped__.__code__)
    plain = [repr(x) for each in codes for x in each.co_consts if x not in codes]
    return [(each.co_code, each.co_names) for each in codes], plain, check(value, callers)


def _changed_since_compiled(dispatcher: Any, now: dict[str, Any], callers: Any) -> Iterator[str]:
    """Numba keeps the objects that it read, so only its code shows an array's old contents.

    Likewise for what it read from a module.
    """
    from numba.core import ir

    for result in list(dispatcher.overloads.values()):
        if (blocks := getattr(result.type_annotation, "blocks", None)) is None:  # it is from a disk
            if now and _literals(result) != _literals(_compiled_again(dispatcher, result)):
                yield " or ".join(now)
            continue
        steps = [x.value for block in blocks.values() for x in block.find_insts(ir.Assign)]
        read = {x.name: x.value for x in steps if isinstance(x, ir.Global | ir.FreeVar)}
        read = {} if result.objectmode else {k: x for k, x in read.items() if k in now}
        yield from (name for name, x in read.items() if _mark(x, callers) != now[name])
        arrays = [name for name, value in read.items() if _has_array(value)]
        arrays += [name for name in now if "." in name and not result.objectmode]
        if arrays and _literals(result) != _literals(_compiled_again(dispatcher, result)):
            yield " or ".join(arrays)


def _has_array(value: Any) -> bool:
    is_array = isinstance(value, sys.modules["numpy"].ndarray)
    return is_array or (isinstance(value, tuple) and any(map(_has_array, value)))


def _compiled_again(dispatcher: Any, result: Any) -> Any:
    twin = type(dispatcher)(dispatcher.py_func, dispatcher.locals, dict(dispatcher.targetoptions))
    twin.compile(result.signature)
    return next(iter(twin.overloads.values()))


def _literals(result: Any) -> set[str]:
    return _literals_in(result.library)


def _literals_in(library: Any) -> set[str]:
    """Of the only form of its code that numba's cache keeps."""
    return set(_LITERAL.findall(str(library._get_module_for_linking())))
