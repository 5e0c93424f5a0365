"""One user's records of begun files, and the ways to look them up. See ``begun``."""

from collections.abc import Iterator
from typing import Any

from tidegraph.protocol.begun import FileEntry, Run

_ByKey = dict[bytes, FileEntry]


class FileRecords:
    def __init__(self) -> None:
        self.by_key: _ByKey = {}
        self.by_task: dict[tuple[int, int], _ByKey] = {}
        self.running: dict[Run, _ByKey] = {}
        self.raised: dict[int, _ByKey] = {}  # by call
        self.by_worker: dict[int, _ByKey] = {}
        self.left: _ByKey = {}  # all the others
        self._by_path: dict[bytes, _ByKey] = {}
        self._by_folder: dict[bytes, _ByKey] = {}

    def add(self, entry: FileEntry) -> None:
        self.remove(key := entry.key)
        self.by_key[key] = entry
        if not (entry.is_running or entry.has_raised):
            self.left[key] = entry
        for index, name in self._places(entry):
            index.setdefault(name, {})[key] = entry

    def remove(self, key: bytes) -> None:
        if entry := self.by_key.pop(key, None):
            self.left.pop(key, None)
            for index, name in self._places(entry):
                del index[name][key]
                if not index[name]:
                    del index[name]

    def runs(self) -> set[Run]:
        return {entry.run for entry in self.by_key.values()}

    def of_task(self, run: Run) -> list[FileEntry]:
        return [*self.by_task.get(run[:2], {}).values()]

    def at(self, path: bytes) -> list[FileEntry]:
        return [*self._by_path.get(path, {}).values()]

    def at_or_above(self, path: bytes) -> Iterator[FileEntry]:
        for own in upwards(path):
            yield from self.at(own)

    def in_folder(self, path: bytes) -> list[FileEntry]:
        return [*self._by_folder.get(path, {}).values()]

    def _places(self, entry: FileEntry) -> Iterator[tuple[dict[Any, _ByKey], object]]:
        yield self.by_task, entry.run[:2]
        yield self.by_worker, entry.worker
        yield self._by_path, entry.file.path
        yield self._by_folder, folder_of(entry.file.path)
        if entry.is_running:
            yield self.running, entry.run
        elif entry.has_raised:
            yield self.raised, entry.call


def folder_of(path: bytes) -> bytes:
    return path.rpartition(b"/")[0]


def upwards(path: bytes) -> Iterator[bytes]:
    while path:
        yield path
        path = folder_of(path)
