"""Give tasks the accessors that the script registered with xarray or pandas, such as ``ds.rio``.

No function names their modules, so nothing else would import them. Each is loaded when it is used.
"""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.values.classes import Namespace
from tidegraph.values.codec import CommonPickler, decode, encode

Accessors = dict[tuple[str, str], bytes]
"""By a class's name and their own: encoded, the library's kind of descriptor and what it calls."""

_OWNERS: Final = "DataArray", "Dataset", "DataTree", "DataFrame", "Series", "Index"
_DESCRIPTORS: Final = frozenset({"_CachedAccessor", "CachedAccessor", "Accessor"})
_MOST_BYTES: Final = 1 << 19  # of a script's own class with its globals, which go in the preamble


def read(library: Any) -> Accessors:
    found = {}
    for owner in filter(vars(library).__contains__, _OWNERS):
        for name, held in vars(vars(library)[owner]).copy().items():
            if type(held).__name__ in _DESCRIPTORS:
                with contextlib.suppress(Exception):  # a task that uses it will say it is missing
                    if held._accessor.__module__.partition(".")[0] != library.__name__:
                        found[owner, name] = encode(
                            (type(held), held._accessor), None, CommonPickler
                        )
    return {place: bytes(x) if len(x) <= _MOST_BYTES else b"" for place, x in found.items()}


@contextlib.contextmanager
def applied(library: Any, accessors: Accessors) -> Iterator[None]:
    with contextlib.ExitStack() as undo:
        for (owner, name), encoded in accessors.items():
            if (kind := vars(library).get(owner)) is not None and (
                encoded or name not in vars(kind)
            ):
                undo.callback(_withdraw, kind, name, vars(kind).get(name))
                setattr(kind, name, _Awaited(library.__name__, name, encoded))
        yield


def _withdraw(kind: type, name: str, before: Any) -> None:
    """Unless an import has registered the real one, which it would not do again."""
    if type(vars(kind).get(name)) is _Awaited:
        delattr(kind, name)
        if before is not None:
            setattr(kind, name, before)


class _Awaited:
    def __init__(self, library: str, name: str, encoded: bytes) -> None:
        self._library, self._name, self._encoded = library, name, encoded
        self._loaded: tuple[Namespace | None, Any] = None, None  # each graph has its own classes

    def __get__(self, instance: Any, owner: type) -> Any:
        if instance is not None:
            return self._load().__get__(instance, owner)
        # The library asks whether the name is taken, as the accessor's module registers it.
        if str(sys._getframe(1).f_globals.get("__name__")).partition(".")[0] != self._library:
            with contextlib.suppress(ImportError, GraphError):
                return self._load().__get__(None, owner)
        raise AttributeError(self._name)

    def _load(self) -> Any:
        if not self._encoded:
            raise GraphError(
                f"the accessor {self._name!r} was not sent, since with the globals that it names "
                f"it takes over {_MOST_BYTES >> 10} kB. Define it in a module"
            )
        if self._loaded[0] is not Namespace.current:
            descriptor, accessor = decode(self._encoded)
            self._loaded = Namespace.current, descriptor(self._name, accessor)
        return self._loaded[1]
