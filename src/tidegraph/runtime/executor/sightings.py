"""Catch sight of the files that C code and programs are making, where a run has looked for them.

A task that skips what a listing shows never names its output to us, and an empty file may be
anybody's sign. But the system knows what the run's processes have open, so a thread looks now and
then. What it finds goes to ``guesses``.
"""

import _thread
import contextlib
import fnmatch
import os
import time
from collections.abc import Callable
from typing import Final

from tidegraph.runtime.executor import file_watch, open_files, programs
from tidegraph.runtime.executor.file_watch import Use

_MOST_FOLDERS: Final = 32
_PAUSE_SECONDS: Final = 0.1
_MOST_SHARE: Final = 0.01  # of the time, that is spent looking


class Sightings:
    def __init__(self, look: Callable[[], None]) -> None:
        self._look, self._thread = look, _thread.allocate_lock()
        self.forget()

    def forget(self) -> None:
        """The run has ended."""
        self._is_wanted = False
        self._tried: set[str] = set()
        self._listed: dict[str, tuple[set[str], set[str]]] = {}  # the names met, and the patterns

    def watch(self) -> None:
        self._is_wanted = True
        if self._thread.acquire(blocking=False):
            _thread.start_new_thread(self._watch, ())  # a task may join every one that it can see

    def tries(self, path: str) -> None:
        self._tried.add(path)
        self.watch()

    def lists(self, folder: str, pattern: str) -> None:
        if folder not in self._listed and len(self._listed) < _MOST_FOLDERS:
            with contextlib.suppress(OSError):  # the task will hear of it
                self._listed[folder] = set(os.listdir(folder)), set()
        if folder in self._listed:
            self._listed[folder][1].add(pattern)
            self.watch()

    def is_new(self, path: str) -> bool:
        """Whether the run has tried it, or a listing would now have it. It says so only once."""
        if path in self._tried:
            self._tried.remove(path)
            return True
        folder, name = os.path.split(path)
        met, patterns = self._listed.get(folder, (set(), set()))
        if name in met or not any(fnmatch.fnmatch(name, x) for x in patterns):
            return False
        met.add(name)
        return not (name.startswith(".") or file_watch.is_scratch(path, Use.RAW))

    def _watch(self) -> None:
        file_watch.thread.is_ours = True
        try:
            time.sleep(_PAUSE_SECONDS)
            while self._is_wanted:
                began = time.thread_time()
                self._look()
                time.sleep(max(_PAUSE_SECONDS, (time.thread_time() - began) / _MOST_SHARE))
        finally:
            self._thread.release()
        if self._is_wanted:  # by the next run, just now
            self.watch()


def outputs() -> list[str]:
    own = os.getpid()
    processes = own, *(programs.of(own) if open_files.has_children() else ())
    return [path for pid in processes for path in programs.outputs_of(pid)]
