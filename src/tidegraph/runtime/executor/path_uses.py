"""See which paths a task looks for or lists, and what came of it."""

import builtins
import contextlib
import enum
import functools
import glob
import os
import posix
import re
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable, Iterable
from typing import Any, Final


class Outcome(enum.Enum):
    MISSING = enum.auto()
    REFUSED = enum.auto()  # to a reader
    LISTED = enum.auto()
    GIVEN = enum.auto()  # to a program, which may have met any of those
    MADE = enum.auto()  # or is about to be


Watcher = Callable[[str, Outcome], None]

_WORD: Final = re.compile(r"""[^\s'"=;|&<>()]+""")
_PATTERN: Final = re.compile(r"[^/]*[*?\[].*")
_TOP: Final = re.compile(r"/\w+/?")
_LISTERS: Final = frozenset({"ls", "find", "du"})
_SEARCHERS: Final = (
    *("importlib", "pkgutil", "pkg_resources", "linecache", "tokenize", "inspect"),
    *(f"{__package__}.{name}" for name in ("mounts", "module")),
    "tidegraph.graph.recipes.sources",
)
_GO_BETWEENS: Final = sys.stdlib_module_names | {"tidegraph", "zipp"}

_LISTDIR: Final = posix.listdir

_busy: Final = threading.local()


def watch(watcher: Watcher) -> None:
    """The watcher may raise. Call this before ``file_uses.watch``, which goes by its callers."""
    builtins.open = _wrapped(open, watcher, lambda mode="r", *_, **__: "r" not in str(mode))
    _replace("open", watcher, lambda flags=0, *_, **__: flags & os.O_ACCMODE)
    for name in ("listdir", "access"):
        _replace(name, watcher)


def watch_commands(watcher: Watcher) -> None:
    """Where no recorder sees what programs open, their words are all that there is to go by."""
    start, system = subprocess.Popen.__init__, os.system

    @functools.wraps(start)
    def starting(process: Any, args: Any, *rest: Any, **named: Any) -> None:
        _tell_of_command(
            watcher, args if isinstance(args, list | tuple) else [args], named.get("cwd")
        )
        start(process, args, *rest, **named)

    @functools.wraps(system)
    def running(command: Any) -> int:
        _tell_of_command(watcher, [command], None)
        return system(command)

    running.__module__ = "os"
    subprocess.Popen.__init__, os.system = starting, running  # type: ignore[method-assign, assignment]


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

    @functools.wraps(original)
    def wrapper(*args: Any, **named: Any) -> Any:
        path = args[0] if args else named.get("path", named.get("file", "."))
        if type(path) is int or named.get("dir_fd") is not None:
            return original(*args, **named)
        if writes and writes(*args[1:], **named):
            _tell(watcher, path, Outcome.MADE)
            return original(*args, **named)
        if lists:
            _tell(watcher, path, Outcome.LISTED)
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


def _tell_of_command(watcher: Watcher, arguments: Iterable[Any], cwd: Any) -> None:
    texts = [os.fsdecode(x) for x in arguments if isinstance(x, str | bytes | os.PathLike)]
    words = [*_WORD.findall(os.path.expandvars(" ".join(texts))), *texts[1:]]
    is_listing = not _LISTERS.isdisjoint(words) and not any("/" in x for x in words)
    if _LISTERS.isdisjoint(words):  # as in ``df /home``, or a pattern of ``sed``
        words[1:] = [x for x in words[1:] if not _TOP.fullmatch(x)]
    for word in dict.fromkeys(words[1:] + ["."] * is_listing):
        if len(word) > 1 or word in ("*", "."):
            path = os.path.expanduser(_PATTERN.sub("", word))
            if path or word.startswith("*"):
                _tell(watcher, os.path.join(os.fsdecode(cwd or "."), path), Outcome.GIVEN)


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
