"""Catch sight of the files that C code and programs are making in folders which a run has listed.

A task that skips what a listing shows never names its output to us. But the system knows what the
run's processes have open, so a thread looks now and then. What it finds become ``guesses``.
"""

import _thread
import contextlib
import fnmatch
import os
import time
from collections.abc import Callable, Iterator
from typing import Final

from tidegraph.runtime.executor import file_watch, open_files, programs
from tidegraph.runtime.executor.file_watch import Use

_MOST_FOLDERS: Final = 32
_PAUSE_SECONDS: Final = 0.1
_MOST_SHARE: Final = 0.01  # of the time, that is spent looking


class Sightings:
    """Of one run."""

    def __init__(self, tell: Callable[[str], None]) -> None:
        self.is_over = False
        self._tell = tell
        self._listed: dict[str, tuple[set[str], set[str]]] = {}  # the names met, and the patterns

    def lists(self, folder: str, pattern: str) -> None:
        if folder not in self._listed and len(self._listed) < _MOST_FOLDERS:
            with contextlib.suppress(OSError):  # the task will hear of it
                self._listed[folder] = set(os.listdir(folder)), set()
                if len(self._listed) == 1:  # a task may join every thread that it can see
                    _thread.start_new_thread(self._watch, ())
        if folder in self._listed:
            self._listed[folder][1].add(pattern)

    def _watch(self) -> None:
        file_watch.thread.is_ours = True
        time.sleep(_PAUSE_SECONDS)
        while not self.is_over:
            began = time.thread_time()
            for path in self._new_files():
                self._tell(path)
            time.sleep(max(_PAUSE_SECONDS, (time.thread_time() - began) / _MOST_SHARE))

    def _new_files(self) -> Iterator[str]:
        own = os.getpid()
        for pid in [own, *(programs.of(own) if open_files.has_children() else ())]:
            for path in programs.outputs_of(pid):
                folder, name = os.path.split(path)
                met, patterns = self._listed.get(folder, (set(), set()))
                if name not in met and any(fnmatch.fnmatch(name, x) for x in list(patterns)):
                    met.add(name)
                    if not (name.startswith(".") or file_watch.is_scratch(path, Use.RAW)):
                        yield path
