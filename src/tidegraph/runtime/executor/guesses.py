"""Guess which files a run writes out of Python's sight: by programs, ``os.open`` or C code.

They are those that it has found missing, or has named to a program. A guess moves no file, and
comes to nothing unless the run is lost, the file has changed, and a later run then meets it.
"""

import os
import re
import stat
import sys
import traceback
from collections import Counter
from itertools import islice
from types import FrameType
from typing import Final

from tidegraph.protocol.begun import LONGEST_PATH, BegunFile, Event, Start
from tidegraph.runtime import half_files
from tidegraph.runtime.executor import guards, open_files
from tidegraph.runtime.executor.file_news import Teller
from tidegraph.runtime.executor.file_watch import Site, Use, own_frames

_MOST_MISSING: Final = 256  # at a time
_MOST_PASSED: Final = 128  # besides
_POLLS: Final = 4  # a run that misses a path so often is waiting for somebody else
_CALLERS: Final = 3  # of a test, that may branch on it
_LATEST: Final = 40  # those that are looked at whenever the run moves on
_INSTALLED: Final = "/(site|dist)-packages/"
_SETTINGS: Final = re.compile(
    rf"^/(etc|usr)/|/\.config/|{_INSTALLED}|(/\.?\w+rc|/config|\.(cfg|conf|env|ini|toml|ya?ml))$"
)


def _is_a_librarys_search(path: str) -> bool:
    """For anything as it is imported, or later for its settings or its own parts."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        spec = frame.f_globals.get("__spec__")
        if getattr(spec, "_initializing", False) and _is_installed(frame):
            return True
    return bool(_SETTINGS.search(path)) and any(map(_is_installed, islice(own_frames(), 1)))


def _is_installed(frame: FrameType) -> bool:
    return bool(re.search(_INSTALLED, frame.f_code.co_filename))


class Guesses:
    """Of one run."""

    def __init__(self, teller: Teller) -> None:
        self.files: dict[str, BegunFile] = {}
        self._teller = teller
        self._missed = Counter[str]()
        self._passed: set[str] = set()
        self._unfinished: set[str] = set()  # though nothing has them open
        self._tests: dict[str, list[Site]] = {}  # that found each missing
        self._folders: dict[str, bool] = {}  # that are being filled, and whether each seemed done

    def note(self, path: str, use: Use) -> None:
        if use is Use.MISS:
            self._miss(path)
        else:
            was_sought = use is Use.PASS and 0 < self._missed[path] < _POLLS
            self._pass(path, is_likely=was_sought or use is Use.REDIRECT)

    def _miss(self, path: str) -> None:
        if path not in self._missed and len(self.files) >= _MOST_MISSING:
            return
        if _is_a_librarys_search(path):  # every executor looks there, and would wait for this run
            return
        self._missed[path] += 1
        if self._missed[path] < _POLLS:
            self._guess(path, Start.POSSIBLE)
            frames = islice(own_frames(), _CALLERS)
            sites = [Site(id(x), x.f_code, x.f_lasti) for x in frames]
            for folder in [x for x in self._folders if not guards.is_within(self._tests[x])]:
                if not set(sites).isdisjoint(self._tests[folder]):  # a loop has come round
                    self.withdraw(folder)
            self._tests.setdefault(path, []).extend(sites)
        elif path not in self._passed:
            self.withdraw(path)

    def _pass(self, path: str, *, is_likely: bool) -> None:
        self._unfinished.discard(path)
        self._guess(path, Start.LIKELY if is_likely else Start.POSSIBLE)
        if path in self.files:
            self._passed.add(path)
            self.files[path] = self.files.pop(path)
        if len(self.files) > _MOST_MISSING + _MOST_PASSED:
            self.withdraw(next(iter(self.files)))

    def sighted(self, path: str) -> None:
        """It is new, and one of the run's processes has it open."""
        if path not in self.files and len(self.files) < _MOST_MISSING:
            self.files[path] = file = half_files.describe(path, Start.POSSIBLE)
            self._teller.tell(Event.BEGINS, file)

    def held(self, path: str) -> None:
        """The run itself is making what it had missed, so that is no mere sign if it is empty."""
        if path in self.files and self._missed[path] and path not in self._passed:
            self._guess(path, Start.LIKELY, waits=False)

    def makes_folder(self, path: str) -> None:
        """It is unfinished for as long as the run does what a rerun would skip."""
        if path in self.files and guards.is_within(self._tests.get(path, [])):
            self._folders[path] = False
            self._unfinished.add(path)
        else:
            self.withdraw(path)

    def fills_folders_of(self, path: str) -> None:
        for folder in self._folders:
            if path.startswith(f"{folder}/"):
                self._guess(folder, Start.LIKELY, waits=False)

    def review_folders(self, *, is_aside: bool = False) -> None:
        """Another thread must see it twice, since an exception may be on its way out."""
        if not self._folders or guards.is_handling():
            return
        for path, seemed_done in list(self._folders.items()):
            self._folders[path] = is_done = not guards.is_within(self._tests[path])
            if is_done and (seemed_done or not is_aside):
                self.withdraw(path)

    def found(self, path: str) -> None:
        """The run looks again. If it is there, whoever made it, the run takes it for whole."""
        file = self.files.get(path)
        if not file or path in self._passed or path in self._unfinished:
            return
        if os.path.lexists(path) and sys.exception() is None and not open_files.is_open(path):
            self.withdraw(path)

    def added_to(self, path: str) -> None:
        """Nothing says which addition is the last."""
        if path in self.files:
            self._unfinished.add(path)

    def program_failed(self) -> None:
        self._unfinished.update(x for x, file in self.files.items() if half_files.is_left(file))

    def move_on(self) -> None:
        """Those that have been written, and that nothing can still be writing, are whole."""
        for path, file in list(self.files.items())[-_LATEST:]:
            if path in self._unfinished or path in self._folders:
                continue
            if half_files.is_left(file):
                if open_files.is_at_rest(path, is_a_programs=path in self._passed):
                    self.withdraw(path, Event.FINISHED)
            elif path in self._passed and not (self._missed[path] or open_files.has_programs()):
                self.withdraw(path)

    def withdraw(self, path: str, event: Event = Event.CLEARS) -> None:
        self._passed.discard(path)
        self._tests.pop(path, None)
        self._folders.pop(path, None)
        if file := self.files.pop(path, None):
            self._teller.tell(event, file)

    def _guess(self, path: str, start: Start, *, waits: bool = True) -> None:
        if file := self.files.get(path):
            if file.start <= start:
                return
            file = file._replace(start=start)
        else:
            file = half_files.describe(path, start)
            try:
                if not stat.S_ISREG(os.lstat(path).st_mode):
                    return
                file = file._replace(before=half_files.sight_of(path))
            except OSError as error:
                if not isinstance(error, FileNotFoundError) or len(file.path) > LONGEST_PATH:
                    return
        self.files[path] = file
        self._teller.tell(Event.BEGINS, file, waits=waits and start is Start.LIKELY)
