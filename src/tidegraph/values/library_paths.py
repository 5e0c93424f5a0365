"""Leave out of a result where libraries are installed, so that any worker can make it again.

A library's code travels by value in a named tuple's or a dataclass's methods, or as a closure. It
arrives with the paths that its reader has, by which ``authors`` still knows it for a library's.
"""

import functools
import os
from collections.abc import Sequence
from typing import Any, Final

from tidegraph.values import authors
from tidegraph.values.earlier_forms import is_undone

_WHOLE: Final = "until 0.5.0, a library's code had its whole path"
_FOR_PACKAGES: Final = ("site-packages", "dist-packages")

former_folders: Sequence[str] = ()
"""Set by an executor: the search path of an earlier release's client, if that is known."""


class _Installed:
    """Arrives as a string."""

    def __init__(self, short: str) -> None:
        self._short = short

    def __reduce__(self) -> Any:
        return _found, (self._short,)


def in_code(code: Any, make: Any, arguments: tuple[Any, ...]) -> Any:
    """Amend the reduction of a code object."""
    file = code.co_filename
    return make, tuple(_portable(x) if type(x) is str and x == file else x for x in arguments)


def in_globals(named: dict[str, Any]) -> None:
    """Amend those that cloudpickle gives each function of a module."""
    if "__file__" in named:
        named["__file__"] = _portable(named["__file__"])
    if type(folders := named.get("__path__")) is list:
        own = list(map(_portable, folders))
        named["__path__"] = folders if own == folders else own


def as_formerly(path: str) -> str:
    """A library's file, where the release that stored a fingerprint may have had it."""
    top = path.removesuffix(authors.short_path(path)).rstrip("/")
    if os.path.basename(top) == "tidegraph":
        top = os.path.dirname(top)
    for folder in former_folders if top else ():
        names = {os.path.basename(top), os.path.basename(folder)}
        is_alike = len(names) == 1 or names.issubset(_FOR_PACKAGES)
        if is_alike and folder != top and is_undone((top, folder)):
            return folder + path[len(top) :]
    return path


def _portable(path: Any) -> Any:
    if type(path) is not str or (short := authors.short_path(path)) == path:
        return path
    if is_undone(_WHOLE):
        return as_formerly(path)
    return _Installed("".join(short)) if _found(short) == path else path


@functools.cache
def _found(short: str) -> str:
    """Stored results name it."""
    paths = [folder + short for folder in authors.INSTALLED]
    return next(filter(os.path.exists, paths), paths[0])
