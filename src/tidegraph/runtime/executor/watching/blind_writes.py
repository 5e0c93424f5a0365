"""Where tracing is refused, the local files that a task opens for writing are put on record.

Nothing is undone there. But whoever meets one that a lost run had begun raises, as for remote
files. It counts as whole once the run has returned, or has closed it and gone on to another.

Nothing sees what a program opens. But a task that skips a file has tested for it, and so had its
lost run. So each path that a run has found missing is begun as it starts a program. That is whole
once the run has renamed a file to it, or its programs have ended and it has gone on to another.
"""

import contextlib
import functools
import os
import sys
import threading
from collections.abc import Iterator
from typing import Any, Final

import psutil

from tidegraph.runtime.executor.files import file_watch, removals
from tidegraph.runtime.executor.files.file_watch import Closing, Finish, Use
from tidegraph.runtime.executor.paths import path_uses

_MOST_MISSED: Final = 256  # before one program: the first

is_on = False  # the batch may have an analyst's code, and there is no recorder


class _Thread(threading.local):
    def __init__(self) -> None:
        self.is_logging = False
        self.begun: dict[str, Finish] = {}
        self.expected: dict[str, Finish] = {}  # of its programs


_thread: Final = _Thread()
_missed: Final[dict[str, None]] = {}  # since the run began, or last started a program


def start_run() -> None:
    _missed.clear()
    _thread.expected.clear()
    _listen()


def look(original: Any, path: Any, /, *args: Any, **named: Any) -> Any:
    """Make this test or read of a path."""
    try:
        found = original(path, *args, **named)
    except FileNotFoundError:
        _note_missed(path)
        raise
    if found is False:
        _note_missed(path)
    return found


def _note_missed(path: Any) -> None:
    if not file_watch.thread.is_ours and len(_missed) < _MOST_MISSED and path_uses.is_tasks():
        with file_watch.unwatched(), contextlib.suppress(OSError, TypeError, ValueError):
            _missed[os.path.realpath(os.fsdecode(path))] = None


def note(file: Any, mode: str) -> None:
    """It is about to be opened."""
    if not is_on or _thread.is_logging or file_watch.thread.is_ours:
        return
    if begun := _thread.begun:
        with file_watch.unwatched():
            opened = {each.path for each in psutil.Process().open_files()}
        for path in begun.keys() - opened:
            begun.pop(path)(Closing())
    if finish := file_watch.report(file, Use.REPLACE if "w" in mode else Use.UPDATE):
        with file_watch.unwatched():
            begun[os.path.realpath(os.fsdecode(file))] = finish


@functools.cache
def _listen() -> None:
    sys.addaudithook(_heard)


def _heard(event: str, arguments: tuple[Any, ...]) -> None:
    if event in removals.STARTS and _missed and not file_watch.thread.is_ours:
        _expect()
    elif event == "os.rename" and _thread.expected and arguments[3] < 0:
        with file_watch.unwatched():
            path = os.path.realpath(os.fsdecode(arguments[1]))
            is_new = not os.path.exists(path)
        if is_new and (finish := _thread.expected.pop(path, None)):
            finish(Closing())


def _expect() -> None:
    expected, missed = _thread.expected, [*_missed]
    _missed.clear()
    with file_watch.unwatched():
        fresh = [x for x in missed if not (x in expected or os.path.exists(x))]
        has_gone_on = fresh and expected and not psutil.Process().children()
        whole = [*filter(os.path.exists, expected)] if has_gone_on else []
    for path in fresh:
        if finish := file_watch.report_address(path, Use.EXPECT):
            expected[path] = finish
    for path in whole:
        expected.pop(path)(Closing())


@contextlib.contextmanager
def logging() -> Iterator[None]:
    was_logging, _thread.is_logging = _thread.is_logging, True
    try:
        yield
    finally:
        _thread.is_logging = was_logging
