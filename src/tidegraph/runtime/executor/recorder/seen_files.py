"""Tell the scheduler which files of its user's unfinished runs a later job has seen.

That job may skip such a file or build on it, so the file stays if its run is undone. So does a
folder that any other run has tried to make.
"""

import contextlib
import os
import stat
from typing import Final

from tidegraph.core.files.records import folder_of, upwards
from tidegraph.protocol.begun import Event, Filling, Sight, Start
from tidegraph.runtime.executor.files import half_files
from tidegraph.runtime.executor.files.file_news import Teller

_SLACK_SECONDS: Final = 3.0  # between two machines' clocks
_MOST_REMEMBERED: Final = 20_000


class Sights:
    def __init__(self, teller: Teller, filling: Filling) -> None:
        self.folders = frozenset(filling.folders)
        self._teller, self._since = teller, filling.since - _SLACK_SECONDS
        self._told: set[object] = set()

    def note(self, path: bytes) -> None:
        folder = folder_of(path)
        if self.folders.isdisjoint([folder, *(x + b"/" for x in upwards(folder))]):
            return
        with contextlib.suppress(OSError):
            sight = half_files.as_sight(found := os.lstat(path))
            if stat.S_ISREG(found.st_mode) and found.st_ctime >= self._since:
                self._tell(path, sight, sight)

    def note_folder(self, path: bytes) -> None:
        if sight := half_files.sight_at(path):
            self._tell(path, sight, (path, sight.inode))

    def _tell(self, path: bytes, sight: Sight, name: object) -> None:
        if name not in self._told:
            self._told = self._told if len(self._told) < _MOST_REMEMBERED else set()
            self._told.add(name)
            file = half_files.describe(os.fsdecode(path), Start.MADE)
            self._teller.tell(Event.SEES, file._replace(before=sight))
