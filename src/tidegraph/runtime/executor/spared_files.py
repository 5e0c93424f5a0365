"""Keep an import that the script has already run from changing files a second time.

It may make what is missing, as on a worker's own disk. What it writes over an existing file goes to
a draft, which it can read back, and what it removes stays. A file that it leaves open, such as a
log, is then joined to the end of the real one, for tasks to add to. A command that removes or
moves files, or copies or links over one, is left out,
where the script's import has run it.
"""

import builtins
import contextlib
import contextvars
import functools
import io
import logging
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import threading
import traceback
import weakref
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook, Hooks

_REMOVES: Final = re.compile(r"(^|[\s;&|/'])(rm|rmdir|mv|truncate|-delete)($|[\s'])")
_REDIRECT: Final = re.compile(r"(?<=>) *([\w./-]+)")

temporary_names: Final[set[str]] = set()
"""Those that ``tempfile`` has made for these imports."""


class _Drafts:
    def __init__(self, is_beside_script: bool) -> None:
        self.is_beside_script = is_beside_script  # it runs in the same folder
        self.made: set[str] = set()
        self.drafts: dict[str, str] = {}  # by the real path
        self.opened: list[tuple[weakref.ref[Any], str]] = []
        self.has_removed = False
        self._folder = ""

    def spares(self, path: str) -> bool:
        """Asked before a path is written. If nothing is there, it is the import's to change."""
        if not path or f"{path}/".startswith(tuple(self.made)):
            return False
        if not os.path.lexists(path):
            self.made.add(f"{path}/")
            if any(x.f_globals is vars(tempfile) for x, _ in traceback.walk_stack(sys._getframe())):
                temporary_names.add(os.path.basename(path))
        return os.path.isfile(path) or os.path.isdir(path)

    def leaves_out(self, command: Any) -> bool:
        is_own = any(os.path.basename(made[:-1]) in str(command) for made in self.made)
        removes = not is_own and bool(_REMOVES.search(str(command)))
        is_left_out = self.is_beside_script and (removes or self._copies_over(command))
        self.has_removed |= is_left_out
        return is_left_out

    def _copies_over(self, command: Any) -> bool:
        """Whether it is a lone ``cp`` or ``ln``, all of whose targets were there already."""
        with contextlib.suppress(TypeError, ValueError):
            words = shlex.split(command) if type(command) is str else map(os.fsdecode, command)
            program, *sources, last = (x for x in words if not x.startswith("-"))
            if os.path.basename(program) in ("cp", "ln") and not re.search(
                r"[;&|\n]", str(command)
            ):
                is_into = os.path.isdir(last) and not (
                    program[-2:] == "ln" and os.path.islink(last)
                )
                targets = [f"{last}/{os.path.basename(x)}" for x in sources] if is_into else [last]
                return all(os.path.islink(x) or self.spares(_real(x)) for x in targets)
        return False

    def redirected(self, command: Any) -> Any:
        def target(match: re.Match[str]) -> str:
            path = _real(match[1])
            return self.draft_of(path) if os.path.isfile(path) and self.spares(path) else match[0]

        return _REDIRECT.sub(target, command) if type(command) is str else command

    def draft_of(self, path: str) -> str:
        self._folder = self._folder or tempfile.mkdtemp(prefix="import.tidegraph-")
        self.made.add(f"{os.path.realpath(self._folder)}/")
        name = f"{self._folder}/{len(self.drafts)}-{os.path.basename(path)[-100:]}"
        return self.drafts.setdefault(path, name)

    def finish(self) -> None:
        for held, path in self.opened:
            if (file := held()) is not None and not file.closed:
                file.flush()
                real = os.open(path, os.O_APPEND | (os.O_RDWR if file.readable() else os.O_WRONLY))
                os.dup2(real, file.fileno(), inheritable=False)
                os.close(real)
        if self._folder:
            shutil.rmtree(self._folder)


_current: Final = contextvars.ContextVar[_Drafts | None]("drafts", default=None)
_lock: Final = threading.Lock()
_under_way: Final[list[_Drafts]] = []
_patches: Final = contextlib.ExitStack()


def is_sparing() -> bool:
    return _current.get() is not None


@contextlib.contextmanager
def suspended(drafts: _Drafts | None = None) -> Iterator[None]:
    token = _current.set(drafts)
    try:
        yield
    finally:
        _current.reset(token)


@contextlib.contextmanager
def sparing(is_beside_script: bool) -> Iterator[None]:
    """For this thread, and those that work in its context, as Zarr's do."""
    if _current.get() is not None:
        yield
        return
    handlers = set(vars(logging)["_handlerList"])
    with _lock:
        if not _under_way:
            _patch()
        _under_way.append(drafts := _Drafts(is_beside_script))
    try:
        with suspended(drafts):
            yield
    finally:
        with _lock:
            _under_way.remove(drafts)
            if not _under_way:
                _patches.close()
        drafts.finish()
        for held in set(vars(logging)["_handlerList"]) - handlers:
            if isinstance(handler := held(), logging.FileHandler):
                handler.mode = "a"  # it may open its file only for its first line


def _patch() -> None:
    _IN_LIBRARIES.activate(True)
    _patches.callback(_IN_LIBRARIES.activate, False)
    for module, name, hook in _HOOKS:
        _patches.callback(setattr, module, name, original := getattr(module, name))
        setattr(module, name, _wrapped(hook, original))


def _wrapped(hook: Hook, original: Any) -> Any:
    return functools.wraps(original)(lambda *args, **named: _call(hook, original, *args, **named))


def _call(hook: Hook, original: Any, /, *args: Any, **named: Any) -> Any:
    if (drafts := _current.get()) not in _under_way:
        return original(*args, **named)
    with suspended():
        return hook(drafts, original, *args, **named)


def _real(path: Any, folder: int | None = None) -> str:
    if not isinstance(path, str | bytes | os.PathLike):
        return ""
    start = "" if folder is None else f"/proc/self/fd/{folder}"
    return os.path.realpath(os.path.join(start, os.fsdecode(path)))


def _open(drafts: _Drafts, call: Any, file: Any, mode: str = "r", *args: Any, **named: Any) -> Any:
    path, caller = _real(file), str(sys._getframe(3).f_globals.get("__name__"))
    if caller in ("logging", "tempfile"):  # whose files ``file_uses`` keeps no record of
        call = call.__wrapped__
    if "r" in mode:
        return call(file if "+" in mode else drafts.drafts.get(path, file), mode, *args, **named)
    if not drafts.spares(path) or "x" in mode or os.path.isdir(path):
        with suspended(drafts if named.get("opener") else None):
            return call(file, mode, *args, **named)
    if caller.endswith(".memmap"):
        mapped = call(file, "r+b")  # tasks must share the real one
        mapped.write = len  # by which NumPy would set its last byte
        return mapped
    opened = call(drafts.draft_of(path), mode, *args, **named)
    buffer = getattr(opened, "buffer", opened)
    getattr(buffer, "raw", buffer).name = os.fspath(file)
    drafts.opened.append((weakref.ref(opened), path))
    return opened


def _open_descriptor(
    drafts: _Drafts, call: Any, path: Any, flags: int, *args: Any, **named: Any
) -> Any:
    real = _real(path, named.get("dir_fd"))
    if flags & (os.O_CREAT | os.O_TRUNC) and drafts.spares(real) and flags & os.O_TRUNC:
        path, flags = drafts.draft_of(real), flags | os.O_CREAT
    return call(path, flags, *args, **named)


def _remove(drafts: _Drafts, call: Any, path: Any, *args: Any, **named: Any) -> None:
    if drafts.spares(real := _real(path, named.get("dir_fd"))):
        drafts.has_removed = True
        drafts.draft_of(real)
    else:
        call(path, *args, **named)


def _make(drafts: _Drafts, call: Any, *args: Any, **named: Any) -> None:
    """What it takes to be gone is still there."""
    with contextlib.suppress(*[FileExistsError] * drafts.has_removed):
        call(*args, **named)


def _make_folder(drafts: _Drafts, call: Any, path: Any, *args: Any, **named: Any) -> None:
    drafts.spares(_real(path, named.get("dir_fd")))
    _make(drafts, call, path, *args, **named)


def _move(drafts: _Drafts, call: Any, src: Any, dst: Any, **named: Any) -> None:
    if drafts.spares(_real(src, named.get("src_dir_fd"))):
        drafts.has_removed = True
    elif drafts.spares(target := _real(dst, named.get("dst_dir_fd"))):
        shutil.move(_real(src, named.get("src_dir_fd")), drafts.draft_of(target))
    else:
        call(src, dst, **named)


def _system(drafts: _Drafts, call: Any, command: Any) -> Any:
    return 0 if drafts.leaves_out(command) else call(drafts.redirected(command))


def _start(drafts: _Drafts, call: Any, process: Any, args: Any, *rest: Any, **named: Any) -> None:
    if not rest and drafts.leaves_out(args):
        args, named["executable"] = "true", None
    call(process, drafts.redirected(args) if named.get("shell") else args, *rest, **named)


def _in_place_of(path: Any, mode: Any) -> Any:
    """For a library that opens files in C."""
    if (drafts := _current.get()) is None or drafts not in _under_way:
        return path
    with suspended():
        if mode in ("w", "wb", "ws") and drafts.spares(_real(path)):
            return drafts.draft_of(_real(path))
        return drafts.drafts.get(_real(path), path)


def _opener(parameter: str, usual_mode: str) -> Hook:
    """For a method that takes a path, and then perhaps a mode."""

    def hook(original: Any, own: Any, *args: Any, **named: Any) -> Any:
        mode = args[1] if args[1:] and type(args[1]) is str else named.get("mode", usual_mode)
        path = _in_place_of(args[0] if args else named.pop(parameter, None), mode)
        return original(own, path, *args[1:], **named)

    return hook


_IN_LIBRARIES: Final = Hooks(
    {
        "netCDF4": {"Dataset.__init__": _opener("filename", "r")},  # ``file_uses``' subclass
        "sqlite3": {
            "connect": lambda call, database, *args, **named: call(
                _in_place_of(database, "a"), *args, **named
            )
        },
        "h5py": {"File.__init__": _opener("name", "r")},
        "tables": {"File.__init__": _opener("filename", "r")},
        "pandas": {"DataFrame.to_parquet": _opener("path", "w")},
        "pyarrow.parquet": {"ParquetWriter.__init__": _opener("where", "w")},
        "rasterio": {
            "open": lambda call, fp, mode="r", *args, **named: call(
                _in_place_of(fp, mode), mode, *args, **named
            )
        },
    },
    everywhere=False,
)
_HOOKS: Final[list[tuple[Any, str, Hook]]] = [
    *((module, "open", _open) for module in (builtins, io)),
    *((os, name, _remove) for name in ("remove", "unlink", "rmdir", "truncate")),
    *((os, name, _move) for name in ("rename", "replace")),
    *((os, name, _make) for name in ("link", "symlink")),
    (os, "open", _open_descriptor),
    (os, "system", _system),
    (subprocess.Popen, "__init__", _start),
    (os, "mkdir", _make_folder),
    (shutil, "rmtree", _remove),
]
