"""Send an exception's cause and context with it, which its own pickle leaves out.

Any library's exception can be a cause, and many cannot be pickled or loaded. So each is encoded
apart, and one that does not arrive costs only itself.
"""

import contextlib
import copyreg
import sys
import traceback
import types
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, Final

from tidegraph.values import authors

_MOST_BYTES: Final = 1 << 20

_outer: Final[ContextVar[tuple[int, ...]]] = ContextVar("outer", default=())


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


def attach(error: BaseException, reduced: Any, encode: Any, decode: Any) -> Any:
    """Amend a reduction, which may be ``NotImplemented``."""
    if reduced is NotImplemented and (reduce := copyreg.dispatch_table.get(type(error))):
        is_tblibs = str(getattr(reduce, "__module__", "")).startswith("tblib")
        return _with_fields(error, reduce(error)) if is_tblibs else reduced  # with its causes
    cause, context = error.__cause__, error.__context__
    if (cause is None and context is None) or id(error) in _outer.get():
        return reduced
    if type(reduced := error.__reduce_ex__(5) if reduced is NotImplemented else reduced) is str:
        return reduced
    token = _outer.set((*_outer.get(), id(error)))
    try:
        packed = [_pack(x, encode) for x in ((cause,) if cause is context else (cause, context))]
    finally:
        _outer.reset(token)
    make, arguments, *rest = reduced
    return _linked, (decode, packed, error.__suppress_context__, make, *arguments), *rest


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
