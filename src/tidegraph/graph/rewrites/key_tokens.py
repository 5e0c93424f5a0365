"""Give equal keys of a bag one token in every process.

Dask's token of a script's object is a digest of its whole class, whose copies pickle differently,
and that of a sentinel is its address. Both vary between serial runs too, so any others will do.
"""

import contextlib
import functools
import io
import sys
import types
from collections.abc import Callable
from typing import Any, Final

from cloudpickle import cloudpickle
from dask.tokenize import tokenize, tokenize_lock
from xxhash import xxh3_64_intdigest

_HEAP_TYPE: Final = 1 << 9


def token_of(key: Any) -> str:
    named = vars(sys.modules[tokenize.__module__])
    with tokenize_lock:
        own = {name: named[name] for name in _STAND_INS if name in named}
        named.update({name: functools.partial(_STAND_INS[name], x) for name, x in own.items()})
        try:
            return tokenize(key)
        finally:
            named.update(own)


class _ByName(cloudpickle.Pickler):  # type: ignore[misc]
    has_copies = False

    def persistent_id(self, obj: Any) -> int | None:
        """A number, since a pickle would show whether two equal strings are one object."""
        is_class = issubclass(type(obj), type) and obj.__flags__ & _HEAP_TYPE
        is_definition = is_class or type(obj) is types.FunctionType
        if is_definition and not cloudpickle._should_pickle_by_reference(obj):
            self.has_copies, obj = True, str(obj.__name__)
        return xxh3_64_intdigest(obj.encode(errors="replace")) if type(obj) is str else None


def _pickled(dasks: Callable[[Any], Any], obj: Any) -> Any:
    pickler = _ByName(file := io.BytesIO(), 5)
    with contextlib.suppress(Exception):
        pickler.dump(obj)
        if pickler.has_copies:
            return file.getvalue()
    return dasks(obj)


_STAND_INS: Final[dict[str, Callable[..., Any]]] = {
    "_normalize_pickle": _pickled,
    "_normalize_pure_object": lambda *_: "object",
}
