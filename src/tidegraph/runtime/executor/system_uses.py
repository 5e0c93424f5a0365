"""See which paths a task asks the system about, or gives to programs.

A task that skips what exists must first look. So looks show both that it has met a half-written
file, and that it may be about to write one where we cannot see.
"""

import contextlib
import functools
import glob
import os
import re
import sys
import traceback
from collections.abc import Iterator
from types import FrameType
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook, Hooks
from tidegraph.runtime.executor import early_reads, file_watch, open_files, path_uses
from tidegraph.runtime.executor.file_watch import Use, report, report_address

_GO_BETWEENS: Final = frozenset({"genericpath", "posixpath", "pathlib", "glob", "fsspec", "upath"})
_LISTERS: Final = "os", path_uses.__name__
_WORD: Final = re.compile(r"""(>*)\s*(?:'([^']*)'|"([^"]*)"|([^\s'"<>|;&=()]+))""")
_NO_PATH: Final = re.compile(r"-.*|[\d\W]*")
_MOST_WORDS: Final = 16  # at each end of a command, that are taken for possible outputs


def install() -> None:
    functions: list[tuple[Any, str, Hook]] = [
        *((os, name, _moves) for name in ("rename", "replace")),
        *((os, name, _removes) for name in ("remove", "unlink")),
        *((os, name, _surveys) for name in ("listdir", "scandir")),
        (os, "stat", _stat),
        (os, "mkdir", _makes_folder),
        (os, "utime", _touches),
        (os, "open", _opens),
        (os, "access", _tests),
        (os.path, "lexists", _tests),
        (os, "system", _system),
    ]
    for module, name, hook in functions:
        _replace(module, name, hook)
    globber: Any = getattr(glob, "_StringGlobber", None)  # by which Python 3.13's pathlib searches
    if getattr(globber, "scandir", None) is vars(os)["scandir"].__wrapped__:
        globber.scandir = os.scandir
    hooks: dict[str, Hook] = {"Popen.__init__": _starts, "Popen._handle_exitstatus": _ends}
    Hooks({"subprocess": hooks}, everywhere=False).activate(True)


@functools.cache
def mind_readers() -> None:
    """These hooks are installed only once there is a half-written file to meet."""
    hooks = {module: dict.fromkeys(names, _reads) for module, names in early_reads.OPENERS.items()}
    hooks |= {"os": {"listdir": _lists, "scandir": _lists}}
    Hooks({**hooks, "glob": {"_StringGlobber.scandir": _lists}}).activate(True)


def _replace(module: Any, name: str, hook: Hook) -> None:
    """In its first home too, which is where a pickle names it."""
    original = getattr(module, name)
    wrapper = functools.update_wrapper(_Hooked(hook, original), original)
    for abilities in (getattr(os, x) for x in dir(os) if x.startswith("supports_")):
        if isinstance(abilities, set) and original in abilities:
            abilities.add(wrapper)
    setattr(module, name, wrapper)
    if name == "stat":  # which every import would pay for
        wrapper.__module__ = "os"
    else:
        setattr(sys.modules[original.__module__], name, wrapper)


class _Hooked:
    """Like a built-in function, it does not become a method in a class."""

    __name__: str

    def __init__(self, hook: Hook, original: Any) -> None:
        self._call = functools.partial(hook, original)

    def __call__(self, /, *args: Any, **named: Any) -> Any:
        return self._call(*args, **named)

    def __reduce__(self) -> str:
        return self.__name__


def _caller() -> FrameType:
    frame = sys._getframe(1)
    while frame.f_back and (_is_a_hook(frame) or file_watch.package_of(frame) in _GO_BETWEENS):
        frame = frame.f_back
    return frame


def _is_a_hook(frame: FrameType) -> bool:
    return frame.f_globals.get("__name__") in (__name__, early_reads.__name__, Hooks.__module__)


def _is_ours() -> bool:
    return file_watch.package_of(_caller()) == "tidegraph"


def _look(path: Any) -> None:
    if not _is_ours():
        report(path, Use.LOOK)


def _miss(path: Any, passing: BaseException | None) -> None:
    if not file_watch.thread.is_ours and file_watch.is_own(_caller()):
        if passing is None:
            report_address("", Use.MOVE_ON)
        report(path, Use.MISS)


def _stat(original: Any, path: Any, **named: Any) -> Any:
    if file_watch.minds_reads() and named.get("dir_fd") is None:
        _look(path)
    try:
        return original(path, **named)
    except FileNotFoundError as error:
        if named.get("dir_fd") is None:
            _miss(path, error.__context__)
        raise


def _path_in(args: tuple[Any, ...], named: dict[str, Any]) -> Any:
    return None if named.get("dir_fd") is not None else args[0] if args else named.get("path")


def _tests(original: Any, *args: Any, **named: Any) -> Any:
    path = _path_in(args, named)
    if file_watch.minds_reads():
        _look(path)
    if not (answer := original(*args, **named)):
        _miss(path, sys.exception())
    return answer


def _moves(original: Any, src: Any, dst: Any, **named: Any) -> None:
    _report_own(src, named.get("src_dir_fd"), Use.REMOVE)
    original(src, dst, **named)
    _report_own(dst, named.get("dst_dir_fd"), Use.ARRIVE)
    _move_on()


def _removes(original: Any, path: Any, *, dir_fd: int | None = None) -> None:
    _report_own(path, dir_fd, Use.REMOVE)
    original(path, dir_fd=dir_fd)
    _move_on()


def _report_own(path: Any, folder: int | None, use: Use) -> None:
    if isinstance(path, str | bytes | os.PathLike) and next(file_watch.own_frames(), None):
        text = os.path.join("" if folder is None else open_files.path_of(folder), os.fsdecode(path))
        if not file_watch.is_scratch(text, use):
            report(text, use)


def _move_on() -> None:
    if sys.exception() is None:
        report_address("", Use.MOVE_ON)


def _makes_folder(original: Any, *args: Any, **named: Any) -> None:
    if next(file_watch.own_frames(), None):
        report(_path_in(args, named), Use.FOLDER)
    original(*args, **named)


def _touches(original: Any, *args: Any, **named: Any) -> None:
    report(_path_in(args, named), Use.TOUCH)
    original(*args, **named)


def _opens(original: Any, *args: Any, **named: Any) -> Any:
    flags = args[1] if args[1:] else named.get("flags")
    if isinstance(flags, int) and file_watch.is_own(_caller()):
        use = Use.RAW if flags & (os.O_CREAT | os.O_TRUNC) else Use.LOOK
        report(_path_in(args, named), Use.SCRATCH if flags & os.O_APPEND else use)
    return original(*args, **named)


def _reads(original: Any, *args: Any, **named: Any) -> Any:
    for given in (*args, *named.values())[:2]:
        for path in given if type(given) in (list, tuple) else [given]:
            report(path, Use.READ)
    return original(*args, **named)


def _surveys(original: Any, *args: Any, **named: Any) -> Any:
    path = _path_in(args, named) or "."
    if isinstance(path, str | bytes | os.PathLike) and not file_watch.thread.is_ours:
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        asker = next((x for x in frames if not _only_lists(x)), None)
        if asker and file_watch.is_own(asker) and (pattern := early_reads.sought()):
            report(os.path.join(os.fsdecode(path), pattern), Use.SURVEY)
    return original(*args, **named)


def _only_lists(frame: FrameType) -> bool:
    is_ours = _is_a_hook(frame) or frame.f_globals.get("__name__") in _LISTERS
    return is_ours or file_watch.package_of(frame) in _GO_BETWEENS


def _lists(original: Any, path: Any = None) -> Any:
    is_named = path is None or isinstance(path, str | bytes | os.PathLike)
    counts = is_named and file_watch.minds_reads() and not _is_ours()
    if counts and (pattern := early_reads.sought()):
        report(os.path.join(os.fsdecode(path or "."), pattern), Use.LIST)
    return original(path)


def _starts(original: Any, own: Any, *args: Any, **named: Any) -> None:
    _run(args[0] if args else named.get("args"), named.get("cwd"))
    original(own, *args, **named)
    open_files.programs.add(own)


def _ends(original: Any, own: Any, *args: Any, **named: Any) -> None:
    original(own, *args, **named)
    report_address("", Use.FAIL if own.returncode else Use.MOVE_ON)


def _system(original: Any, command: Any) -> Any:
    _run(command, None)
    status = original(command)
    report_address("", Use.FAIL if status else Use.MOVE_ON)
    return status


def _run(command: Any, folder: Any) -> None:
    words: list[tuple[str, Use]] = []
    with contextlib.suppress(TypeError):  # the library will say what is wrong with it
        parts = command[1:] if isinstance(command, list | tuple) else [command]
        found = dict(word for part in parts for word in _words(os.fsdecode(part)))
        words = [(os.path.join(os.fsdecode(folder or ""), x), use) for x, use in found.items()]
    for number, (path, use) in enumerate(words):
        is_inner = _MOST_WORDS <= number < len(words) - _MOST_WORDS
        report(path, Use.LIST if "*" in path else Use.LOOK if is_inner else use)
    report_address("", Use.RUN)


def _words(text: str, redirection: str = "") -> Iterator[tuple[str, Use]]:
    """It may be one path, or a shell's command."""
    is_plain = not re.search(r"""[\s'"<>|;&=()]""", text)
    if not _NO_PATH.fullmatch(text) and (is_plain or redirection or not _is_command(text)):
        use = {"": Use.PASS, ">": Use.REDIRECT}.get(redirection, Use.SCRATCH)
        yield os.path.expanduser(text), use
    if not (is_plain or redirection):
        for arrows, *forms in _WORD.findall(text):
            yield from _words("".join(forms), arrows)


def _is_command(text: str) -> bool:
    return len(text) > 1024 or bool(re.search(r"[\n<>|;]| [-/]", text))
