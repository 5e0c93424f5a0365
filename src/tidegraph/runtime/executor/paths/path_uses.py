"""See which paths a task looks for or lists, and what came of it."""

import builtins
import contextlib
import enum
import functools
import glob
import os
import posix
import sys
import threading
import traceback
from collections.abc import Callable
from typing import Any, Final

from tidegraph.runtime.executor.files import own_reads
from tidegraph.runtime.executor.files.system_calls import JUDGED, JUDGED_FROM


class Outcome(enum.Enum):
    MISSING = enum.auto()
    REFUSED = enum.auto()  # to a reader
    LISTED = enum.auto()
    MADE = enum.auto()  # or is about to be


Watcher = Callable[[str, Outcome], None]

_SEARCHERS: Final = (
    *("importlib", "pkgutil", "pkg_resources", "linecache", "tokenize", "inspect"),
    "tidegraph.runtime.executor.paths.mounts",
    "tidegraph.runtime.executor.own_modules.modules",
    "tidegraph.runtime.executor.own_modules.module_generators",
    "tidegraph.runtime.executor.own_modules.module_images",
    "tidegraph.usercode.sources",
)
_GO_BETWEENS: Final = sys.stdlib_module_names | {"tidegraph", "zipp"}

_LISTDIR, _OPEN = posix.listdir, posix.open

_busy: Final = threading.local()


def watch(watcher: Watcher) -> None:
    """The watcher may raise. Call this before ``file_uses.watch``, which goes by its callers."""
    builtins.open = _wrapped(open, watcher, lambda mode="r", *_, **__: "r" not in str(mode))
    _replace("open", watcher, lambda flags=0, *_, **__: flags & os.O_ACCMODE)
    for name in ("listdir", "access"):
        _replace(name, watcher)


def watch_imports(watcher: Watcher) -> None:
    """They list folders by this name."""
    if posix.listdir is _LISTDIR:
        posix.listdir = _wrapped(_LISTDIR, watcher, None)


def watch_closely(watcher: Watcher) -> None:
    """These are called so often that only a worker which may lack a mount pays for them."""
    for name in ("stat", "lstat", "scandir"):
        _replace(name, watcher)
    for name in ("listdir", "access"):  # as a pickle names them, when they are a task's function
        setattr(posix, name, getattr(os, name))
    _replace("mkdir", watcher, lambda *_, **__: True)
    for name in ("lstat", "scandir"):  # by which Python 3.13's pathlib searches
        if (globber := getattr(glob, "_StringGlobber", None)) and getattr(
            globber, name, None
        ) is getattr(os, name).__wrapped__:
            setattr(globber, name, staticmethod(getattr(os, name)))


def _replace(name: str, watcher: Watcher, writes: Callable[..., object] | None = None) -> None:
    wrapper = _wrapped(original := getattr(os, name), watcher, writes)
    wrapper.__module__ = "os"  # where a pickle finds it
    for supported in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
        supported.update([wrapper] * (original in supported))
    setattr(os, name, wrapper)


def _wrapped(original: Any, watcher: Watcher, writes: Callable[..., object] | None) -> Any:
    lists = original.__name__ in ("listdir", "scandir")
    takes_opener = original.__name__ == "open" and original is not _OPEN

    @functools.wraps(original)
    def wrapper(*args: Any, **named: Any) -> Any:
        path = args[0] if args else named.get("path", named.get("file", "."))
        if type(path) is int or named.get("dir_fd") not in (None, JUDGED_FROM):
            return original(*args, **named)
        if writes and writes(*args[1:], **named):
            _tell(watcher, path, Outcome.MADE)
            result = original(*args, **named)
            own_reads.mind()
            return result
        if lists:
            _tell(watcher, path, Outcome.LISTED)
        elif takes_opener and own_reads.mind() and len(args) < 8:
            named.setdefault("opener", _open_marked)
        elif original is _OPEN and own_reads.mind() and args[1:]:
            args = path, args[1] | JUDGED, *args[2:]
        try:
            result = original(*args, **named)
        except FileNotFoundError:
            _tell(watcher, path, Outcome.MISSING)
            raise
        except PermissionError:
            _tell(watcher, path, Outcome.REFUSED)
            raise
        if result is False:
            _tell(watcher, path, Outcome.MISSING)
        return result

    return wrapper


def _open_marked(path: str | bytes, flags: int) -> int:
    return _OPEN(path, flags | JUDGED, 0o666)


def _tell(watcher: Watcher, path: Any, outcome: Outcome) -> None:
    if isinstance(path, str | bytes | os.PathLike) and not vars(_busy):
        _busy.is_telling = True
        try:
            with contextlib.suppress(OSError, ValueError):  # the call says what is wrong with it
                watcher(os.fsdecode(path), outcome)
        finally:
            vars(_busy).clear()


def is_tasks() -> bool:
    """Whether the use that is being told of is, and not a search for modules or for mounts."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if (name := str(frame.f_globals.get("__name__"))).startswith(_SEARCHERS):
            return False
        if name.partition(".")[0] not in _GO_BETWEENS:
            break
    return True
