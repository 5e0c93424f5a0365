"""Where tracing is refused, the local files that a task opens for writing are put on record.

Nothing is undone there. But whoever meets one that a lost run had begun raises, as for remote
files. It counts as whole once the run has returned, or has closed it and gone on to another.
"""

import contextlib
import os
import threading
from collections.abc import Iterator
from typing import Any, Final

import psutil

from tidegraph.runtime.executor import file_watch
from tidegraph.runtime.executor.file_watch import Closing, Finish, Use

is_on = False  # the batch may have an analyst's code, and there is no recorder


class _Thread(threading.local):
    def __init__(self) -> None:
        self.is_logging = False
        self.begun: dict[str, Finish] = {}


_thread: Final = _Thread()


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


@contextlib.contextmanager
def logging() -> Iterator[None]:
    was_logging, _thread.is_logging = _thread.is_logging, True
    try:
        yield
    finally:
        _thread.is_logging = was_logging
