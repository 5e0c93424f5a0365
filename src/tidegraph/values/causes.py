"""Send an exception's cause and context with it, which its own pickle leaves out.

Any library's exception can be a cause, and many cannot be pickled or loaded. So each is encoded
apart, and one that does not arrive costs only itself.

Python's and libraries' exceptions take their tracebacks along, by tblib's reducer. Importing parts
of Dask registers that for every class that exists by then. Such a registration counts for nothing
here, or a result's fingerprint would depend on what its executor had done before.
"""

import contextlib
import copyreg
import functools
import json
import sys
import traceback
import types
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, Final

from tidegraph.values import authors, earlier_forms, library_paths

_MOST_BYTES: Final = 1 << 20
_IMMUTABLE_TYPE: Final = 1 << 8
_BY_HISTORY: Final = "until 0.5.0, an exception went by tblib's reducer if that was registered"

_outer: Final[ContextVar[tuple[int, ...]]] = ContextVar("outer", default=())
_is_failure: Final = ContextVar("is_failure", default=False)


class UnsentCause(Exception):
    """In place of one that could not travel. It can be printed, and raises if it is examined."""

    @property  # type: ignore[misc]
    def __class__(self) -> Any:
        self._refuse_analyst()
        return UnsentCause

    def __getattr__(self, name: str) -> Any:
        self._refuse_analyst()
        raise AttributeError(name)

    def _refuse_analyst(self) -> None:
        if authors.are_analysts(sys._getframe(2).f_globals):
            raise RuntimeError(f"the cause of this exception could not be sent with it: {self}")


@contextlib.contextmanager
def of_a_failure() -> Iterator[None]:
    """Meanwhile every exception has its whole traceback."""
    token = _is_failure.set(True)
    try:
        yield
    finally:
        _is_failure.reset(token)


def reducer_of(kind: type) -> Any:
    """In place of ``copyreg.dispatch_table.get``."""
    registered = copyreg.dispatch_table.get(kind)
    if not issubclass(kind, BaseException) or (registered and not is_tblibs(registered)):
        return registered
    is_traced = not _is_analysts(kind)
    if earlier_forms.is_undone(_BY_HISTORY):
        is_traced ^= earlier_forms.is_undone(id(kind))
    if not (is_traced or _is_failure.get()):
        return None
    from tblib import pickling_support

    return pickling_support.pickle_exception


def _is_analysts(kind: type) -> bool:
    is_built_in = kind.__flags__ & _IMMUTABLE_TYPE or kind is ExceptionGroup
    return not is_built_in and authors.is_analysts(kind)


def is_tblibs(reducer: Any) -> bool:
    return str(getattr(reducer, "__module__", "")).startswith("tblib")


def attach(error: BaseException, reduced: Any, encode: Any, decode: Any) -> Any:
    """Amend a reduction, which may be ``NotImplemented``."""
    cause, context = error.__cause__, error.__context__
    if reduced is NotImplemented and (reduce := reducer_of(type(error))):
        if not is_tblibs(reduce):
            return reduced
        reduced = _with_fields(error, _without_empty_state(error, reduce(error)))
        if earlier_forms.is_undone(_BY_HISTORY):
            return reduced  # with its causes
        reduced = _without_links(error, reduced)
    elif reduced is NotImplemented:
        reduced = _without_empty_state(error, error.__reduce_ex__(5))
    if (cause is None and context is None) or id(error) in _outer.get() or type(reduced) is str:
        return reduced
    token = _outer.set((*_outer.get(), id(error)))
    try:
        packed = [_pack(x, encode) for x in ((cause,) if cause is context else (cause, context))]
    finally:
        _outer.reset(token)
    make, arguments, *rest = reduced
    return _linked, (decode, packed, error.__suppress_context__, make, *arguments), *rest


def _without_empty_state(error: BaseException, reduced: Any) -> Any:
    """An exception has no ``__dict__`` until something looks at it, as tblib does."""
    if reduced[2:] != ({},) or type(error).__setstate__ is not BaseException.__setstate__:
        return reduced
    is_sent = earlier_forms.is_undone(("0.4.0 sent that", _is_analysts(type(error))))
    return reduced if is_sent else reduced[:2]


def _is_whole() -> bool:
    return _is_failure.get() or earlier_forms.is_undone(_BY_HISTORY)


def _without_links(error: BaseException, reduced: Any) -> Any:
    make, arguments, *rest = reduced
    links = id(error.__cause__), id(error.__context__)
    return make, tuple(None if id(x) in links else x for x in arguments), *rest


def reduce_traceback(first: types.TracebackType) -> Any:
    """A value's says neither where libraries are, nor which of Tidegraph's hooks were on."""
    if _is_whole():
        from tblib import pickling_support

        reduced = pickling_support.pickle_traceback(first)
        if not _is_failure.get():
            _move_frames(reduced[1][0], reduced[1][2])
        return reduced
    entries = [
        (authors.short_path(frame.f_code.co_filename), frame.f_code.co_name, line or 0)
        for frame, line in traceback.walk_tb(first)
        if not str(frame.f_globals.get("__name__")).startswith("tidegraph.")
    ]
    return _traceback, (json.dumps(entries),)


def _move_frames(first: Any, rest: Any) -> None:
    """These are tblib's. A pickle shows whether a module and its code have one path or two."""
    frames, paths = [first], dict[tuple[str, bool], str]()
    while rest is not None:
        frames.append(rest.tb_frame)
        rest = rest.tb_next
    for frame in frames:
        if (moved := library_paths.as_formerly(file := frame.f_code.co_filename)) != file:
            frame.f_code.co_filename = paths.setdefault((file, False), moved)
            if frame.f_globals.get("__file__") == file:
                is_apart = not earlier_forms.is_undone("and it was compiled as it was imported")
                frame.f_globals["__file__"] = paths.setdefault((file, is_apart), "".join(moved))


def _traceback(entries: str) -> types.TracebackType | None:
    first = None
    for file, name, line in reversed(json.loads(entries)):
        first = types.TracebackType(first, _frame(file, name), -1, line)
    return first


@functools.lru_cache(1024)
def _frame(file: str, name: str) -> types.FrameType:
    """A generator's, since that has no caller to keep alive."""
    code = _idle.__code__.replace(co_filename=file, co_name=name, co_qualname=name)
    return types.FunctionType(code, {})().gi_frame  # type: ignore[no-any-return]


def _idle() -> Iterator[None]:
    yield


def _with_fields(error: BaseException, reduced: Any) -> Any:
    """tblib runs no ``__init__``, so its copy lacks slots, such as a ``SyntaxError``'s message."""
    fields = {
        name: value
        for base in type(error).__mro__[:-2]
        for name, member in vars(base).items()
        if type(member) is types.MemberDescriptorType
        if type(value := getattr(error, name, ...)) in (bool, int, float, str, bytes)
        or (value is None and "__slots__" in vars(base))  # a built-in's None means unset
    }
    make, arguments, *rest = reduced
    return _filled, (fields, make, *arguments), *rest


def _filled(fields: dict[str, Any], make: Any, *arguments: Any) -> Any:
    error = make(*arguments)
    for name, value in fields.items():
        with contextlib.suppress(AttributeError):  # it is read-only, so ``__new__`` has set it
            setattr(error, name, value)
    return error


def _pack(error: BaseException | None, encode: Any) -> tuple[bytes, str] | None:
    if error is None:
        return None
    with contextlib.suppress(Exception):
        if len(encoded := encode(error)) <= _MOST_BYTES:
            return bytes(encoded), _summary(error)
    return b"", _summary(error)


def _summary(error: BaseException) -> str:
    return "".join(traceback.format_exception_only(error)).strip()[:1000]


def _unpack(decode: Callable[[bytes], Any], blob: bytes, summary: str) -> Any:
    with contextlib.suppress(Exception):
        if issubclass(type(error := decode(blob)), BaseException):
            return error
    return UnsentCause(summary)


def _linked(decode: Any, packed: list[Any], is_quiet: bool, make: Any, *arguments: Any) -> Any:
    error, links = make(*arguments), [x and _unpack(decode, *x) for x in packed]
    if issubclass(type(error), BaseException):
        own = {"__cause__": links[0], "__context__": links[-1], "__suppress_context__": is_quiet}
        for name, value in own.items():
            vars(BaseException)[name].__set__(error, value)  # its class may be frozen
    return error
