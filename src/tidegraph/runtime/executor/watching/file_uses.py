"""The few things about a task's use of local files that the kernel cannot say.

Those are which files are the ``logging`` module's, which it reads before it writes them, what a
listing is made for, and which call of a library's reads a path. The last is for ``early_reads`` and
``near_modules``, which raise in its place.
"""

import _io
import builtins
import contextlib
import functools
import glob
import io
import logging
import os
import re
import sys
from collections.abc import Callable, Sequence
from typing import Any, Final

from tidegraph.integrations.in_executor import early_reads
from tidegraph.library_hooks import Hook, Hooks
from tidegraph.runtime.executor.files import file_watch, own_reads, recording, scratch_files
from tidegraph.runtime.executor.files.file_watch import Finish, Use, report
from tidegraph.runtime.executor.files.system_calls import JUDGED_FROM
from tidegraph.runtime.executor.journal import RUNNING
from tidegraph.runtime.executor.own_modules import near_modules
from tidegraph.runtime.executor.watching import blind_writes, store_uses, uploads

_MOST_READ: Final = 4096
_WORD: Final = re.compile(r"""[^\s'"<>|;&=()]+""")
_NO_PATH: Final = re.compile(r"-.*|[\d\W]*")

_read: Final[dict[str, int]] = {}  # the run that last read each name
_words: Sequence[int] = ()  # as in ``Journal.run``


def watch(
    watcher: Callable[[str, Use], Finish | None],
    minds_reads: Callable[[], object],
    words: Sequence[int],
) -> None:
    """The watcher is given each real path before it is used, and may raise."""
    global _words
    _words = words
    file_watch.watcher, file_watch.minds_reads = watcher, minds_reads
    os.register_at_fork(after_in_child=_disown)
    watched = _Hooked(_opens, open)
    for module in (builtins, io, _io):
        vars(module)["open"] = watched
    for name, alias in (("bz2", "_builtin_open"), ("tarfile", "bltn_open")):
        if name in sys.modules:
            setattr(sys.modules[name], alias, watched)
    _replace(os, "system", _system)
    for hooks in (_HOOKS, store_uses.HOOKS, uploads.HOOKS):
        Hooks(hooks, everywhere=False).activate(True)


@functools.cache
def mind_listings() -> None:
    """These hooks are installed only once there is something to meet."""
    for name in ("listdir", "scandir"):
        _replace(os, name, _lists)
    if hasattr(globber := getattr(glob, "_StringGlobber", None), "scandir"):
        globber.scandir = os.scandir  # type: ignore[union-attr]  # for Python 3.13's pathlib


@functools.cache
def mind_looks() -> None:
    mind_listings()
    for module, name in ((os, "stat"), (os, "access"), (os.path, "lexists")):
        _replace(module, name, _looks)
    _replace(os, "lstat", _passes)
    if hasattr(globber := getattr(glob, "_StringGlobber", None), "lstat"):
        globber.lstat = os.lstat  # type: ignore[union-attr]


def _disown() -> None:
    global _words
    _words = [-1] * len(_words)  # since a fork has no journal
    file_watch.watcher, file_watch.minds_reads = None, bool


def _replace(module: Any, name: str, hook: Hook) -> None:
    """Wherever it has been imported to, and in its first home, which is where a pickle names it."""
    wrapper = _Hooked(hook, original := getattr(module, name))
    for abilities in (getattr(os, x) for x in dir(os) if x.startswith("supports_")):
        if isinstance(abilities, set) and original in abilities:
            abilities.add(wrapper)
    for place in [x for x in sys.modules.values() if type(x) is type(sys)]:
        if vars(place).get(name) is original:
            setattr(place, name, wrapper)


class _Hooked:
    """Like a built-in function, it does not become a method in a class."""

    __name__: str

    def __init__(self, hook: Hook, original: Any) -> None:
        functools.update_wrapper(self, original)
        self._call = functools.partial(hook, original)

    def __call__(self, /, *args: Any, **named: Any) -> Any:
        return self._call(*args, **named)

    def __reduce__(self) -> str:
        return self.__name__


def _use_in(mode: Any) -> Use:
    return Use.WRITE if isinstance(mode, str) and set(mode) & set("wxa+") else Use.READ


def _report_opening(file: Any, mode: Any) -> None:
    report(file, use := _use_in(mode))
    if use is Use.WRITE:
        blind_writes.note(file, mode)


def _opens(original: Any, file: Any, mode: Any = "r", *args: Any, **named: Any) -> Any:
    use = Use.READ if mode in ("r", "rb") else _use_in(mode)
    if use is Use.READ and scratch_files.drawn and isinstance(file, str | os.PathLike):
        scratch_files.note_read(os.fspath(file))
    if use is Use.READ and blind_writes.is_on:
        original = functools.partial(blind_writes.look, original)
    if use is Use.WRITE or file_watch.minds_reads():
        _report_opening(file, mode)
    name = os.fspath(file) if isinstance(file, str | os.PathLike) else None
    if use is Use.WRITE and name and recording.is_on and _read.get(name) == _words[RUNNING]:
        recording.ask(recording.Updates(os.fsencode(os.path.realpath(name))))
    if near_modules.told and use is Use.READ:
        with near_modules.unseen(file, is_judged=False):
            opened = original(file, mode, *args, **named)
    else:
        opened = original(file, mode, *args, **named)
    if name and use is Use.READ:
        if len(_read) > _MOST_READ:
            _read.clear()
        _read[name] = _words[RUNNING]
    return opened


def _looks(original: Any, path: Any, *args: Any, **named: Any) -> Any:
    if named.get("dir_fd") is None:
        report(path, Use.LOOK)
        if blind_writes.is_on:
            return blind_writes.look(original, path, *args, **named)
        if near_modules.told and file_watch.minds_reads() and _can_mark(original, path):
            return original(path, *args, **{**named, "dir_fd": JUDGED_FROM})
    return _passes(original, path, *args, **named)


def _passes(original: Any, path: Any, *args: Any, **named: Any) -> Any:
    if not near_modules.told:
        return original(path, *args, **named)
    if (is_judged := file_watch.thread.is_ours or near_modules.is_resolving()) and _can_mark(
        original, path
    ):
        return original(path, *args, **{**named, "dir_fd": JUDGED_FROM})
    with near_modules.unseen(path, is_judged=is_judged):
        return original(path, *args, **named)


def _can_mark(original: Any, path: Any) -> bool:
    """So that the recorder is not woken."""
    is_named = isinstance(path, str | bytes | os.PathLike)
    return is_named and original.__name__ != "lexists" and os.path.isabs(path)


def _starts(original: Any, own: Any, *args: Any, **named: Any) -> None:
    _report_words(args[0] if args else named.get("args"), named.get("cwd"))
    original(own, *args, **named)


def _spawns(original: Any, *args: Any) -> Any:
    """As pools of processes do."""
    own_reads.stop()
    return original(*args)


def _system(original: Any, command: Any) -> Any:
    _report_words(command, None)
    return original(command)


def _report_words(command: Any, folder: Any) -> None:
    """A program cannot be made to raise, so each argument, and each word of one, is a look."""
    own_reads.stop()
    paths = []
    with contextlib.suppress(TypeError):  # the library will say what is wrong with it
        parts = command[1:] if isinstance(command, list | tuple) else [command]
        words = {x for text in map(os.fsdecode, parts) for x in (text, *_WORD.findall(text))}
        top = os.fsdecode(folder or "")
        paths = [os.path.join(top, x) for x in sorted(words) if not _NO_PATH.fullmatch(x)]
    for path in paths if near_modules.beside or near_modules.lacking or near_modules.disks else ():
        near_modules.refuse_look(os.path.abspath(path), Use.LIST if "*" in path else Use.PASS)
    for pattern in filter(None, (re.match(r"[^*\s]*\*[^/\s]*", x) for x in paths)):  # a shell's
        report(pattern[0], Use.LIST)


def _lists(original: Any, path: Any = None) -> Any:
    is_named = path is None or isinstance(path, str | bytes | os.PathLike)
    if is_named and file_watch.minds_reads() and (pattern := _sought()):
        report(os.path.join(os.fsdecode(path or "."), pattern), Use.LIST)
    with near_modules.unseen(path, is_judged=file_watch.watcher is not None):
        return original(path)


def _sought() -> str | None:
    """What Tidegraph lists outside any task's code, as to find modules, is no task's business."""
    return early_reads.sought() if _words[RUNNING] else None


def _report_handle(args: tuple[Any, ...], named: dict[str, Any], parameter: str) -> None:
    mode = args[1] if args[1:] and isinstance(args[1], str) else named.get("mode")
    own_reads.mind()
    path: Any = args[0] if args else named.get(parameter)
    _report_opening(path, mode)
    if _use_in(mode) is Use.READ and file_watch.minds_reads():
        with contextlib.suppress(OSError, TypeError, ValueError):  # so that it is no mere trial
            os.close(os.open(path, os.O_RDONLY | os.O_NONBLOCK))


def _handle(parameter: str) -> Hook:
    """For the ``__init__`` of a class of open files."""

    def hook(original: Any, own: Any, *args: Any, **named: Any) -> None:
        _report_handle(args, named, parameter)
        original(own, *args, **named)

    return hook


def _opens_hdf5(original: Any, own: Any, *args: Any, **named: Any) -> Any:
    """HDF5 does not wait for its lock, so tasks that add to one file take turns at it."""
    _report_handle(args, named, "name")
    name, mode = (*args, named.get("name"))[0], (*args[1:], named.get("mode"))[0]
    adds = mode in ("a", "r+") and recording.is_on and _words[RUNNING] > 0
    if adds and isinstance(name, str | bytes | os.PathLike):
        recording.ask(recording.Locks(os.fsencode(os.path.realpath(name))))
        with contextlib.suppress(FileExistsError):  # another has made it since HDF5 looked
            return original(own, *args, **named)
    return original(own, *args, **named)


def _stand_in(module: str, parameter: str) -> Hook:
    """A class of open files that is written in C cannot be changed, so a subclass passes for it."""

    def make(original: Any) -> type:
        class Passing(type):
            def __instancecheck__(cls, instance: Any) -> bool:
                return type.__instancecheck__(original if cls is File else cls, instance)

            def __subclasscheck__(cls, subclass: type) -> bool:
                return type.__subclasscheck__(original if cls is File else cls, subclass)

            def __call__(cls, *args: Any, **named: Any) -> Any:
                _report_handle(args, named, parameter)
                return super().__call__(*args, **named)

        class File(original, metaclass=Passing):  # type: ignore[misc]
            __slots__ = ()
            __module__, __qualname__ = module, original.__name__

        File.__name__ = original.__name__
        return File

    return make


def _logs_to(original: Any, handler: logging.FileHandler, *args: Any) -> Any:
    """A log tells of the lost run too, so it is never undone, and many tasks may share it."""
    with recording.unrecorded(), blind_writes.logging():
        return original(handler, *args)


_HOOKS: Final[dict[str, dict[str, Hook]]] = {
    "logging": {"FileHandler._open": _logs_to},
    "logging.handlers": {
        "RotatingFileHandler.doRollover": _logs_to,
        "TimedRotatingFileHandler.doRollover": _logs_to,
    },
    "_posixsubprocess": {"fork_exec": _spawns},
    "subprocess": {"Popen.__init__": _starts},
    "netCDF4": {"Dataset": _stand_in("netCDF4", "filename")},
    "h5py": {"File.__init__": _opens_hdf5},
    "tables": {"File.__init__": _handle("filename")},
    "pyarrow": {"OSFile": _stand_in("pyarrow", "path")},
}
