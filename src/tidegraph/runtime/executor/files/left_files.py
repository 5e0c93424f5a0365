"""The half-written files that a run inherits or meets. It must write them again, or fail."""

import fnmatch
import itertools
import math
import os
import posixpath
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field
from typing import Any, Final, NamedTuple

from tidegraph.protocol.begun import BegunFile, Event, Sight, Start
from tidegraph.runtime.executor.files import half_files, remote_files
from tidegraph.runtime.executor.files.file_news import Teller
from tidegraph.runtime.executor.files.file_watch import Use
from tidegraph.runtime.executor.files.shards import Cell, Layout

_WRITES: Final = Use.REPLACE, Use.UPDATE, Use.FILL, Use.SCRATCH
_SPOILT: Final = Start.EMPTIED, Start.MADE
_MOST_NAMED: Final = 20


class UnfinishedFile(RuntimeError):
    """It is no ``OSError``, which readers take for a missing file."""

    def __str__(self) -> str:
        return (
            f"{listed(self.args)} may be half written: an earlier run was cut short as it wrote "
            "it, and this run did not begin it afresh. Remove it, or put an empty .NAME.whole "
            "beside it once it is whole, and run again"
        )


class Meeting(NamedTuple):
    """What the kernel saw of one of them."""

    file: BegunFile
    sight: Sight | None
    is_written: bool
    is_afresh: bool


@dataclass
class _Met:
    file: BegunFile
    sight: Sight | None  # as this run met it
    is_written: bool = False
    is_afresh: bool = False
    chunks: dict[str, Any] = field(default_factory=dict)  # that Zarr wrote: ``StorePath`` by key
    patches: dict[str, set[Cell]] = field(default_factory=dict)  # of those that are shards
    has_filled_a_gap: bool = False
    is_only_patched: bool = False  # it is remote, and the run has only put or removed parts of it
    is_unseen: bool = False  # it is remote, and has yet to be looked at


class LeftFiles:
    """Of one run. Its recorder has one for what the kernel sees, and its executor one for hooks."""

    def __init__(self, teller: Teller, watched: frozenset[str], *, is_the_kernels: bool = False):
        self.watched = watched
        self.met: dict[str, _Met] = {}
        self.misread: str | None = None
        self.is_concluding = False  # Zarr's thread must not report our own looks, and wait for us
        self._teller, self._is_the_kernels = teller, is_the_kernels
        self._asked: dict[str, list[BegunFile]] = {}  # with the answers that are not met yet
        self._inherited: set[bytes] = set()
        self._folders: dict[str, BegunFile] = {}  # that were being filled, and are not met yet

    def inherit(self, files: list[BegunFile]) -> None:
        self.watched |= {os.fsdecode(file.path) for file in files}
        self._inherited = {file.path for file in files}

    def use(self, path: str, use: Use) -> None:
        """The task is about to. This may wait, until the file is whole or has been left."""
        is_remote = not path.startswith("/")
        if use is Use.LIST:
            self._meet_within(*posixpath.split(path))
        elif use is Use.READ or (is_remote and use in (Use.LOOK, Use.MISS)):
            self._meet_within(path, "*")
        elif use is Use.REPLACE:
            self._meet_within(path, "*", only_watched=True)
        self._meet(path)
        for own in list(around(path, self._folders)):  # to read its files is not to skip it
            if (own == path and use is not Use.PASS) or use in _WRITES:
                self._take(self._folders.pop(own), is_sought=True)
        if use is Use.REPLACE or (is_remote and use is Use.MISS):
            for own, met in self.met.items():
                met.is_afresh |= f"{own}/".startswith(f"{path}/")
        for own in list(around(path, self.met)):
            start = (met := self.met[own]).file.start
            met.is_only_patched &= use is Use.MISS
            met.is_afresh |= use is Use.FILL and own == path
            if start in _SPOILT and use in (Use.READ, *_WRITES) and not self._is_mended(met):
                self.misread = own
                raise UnfinishedFile(own)
            # Only Zarr's hooks can tell what a write to a store mends.
            is_in_store = self._is_the_kernels and start is Start.PARTIAL and os.path.isdir(own)
            met.is_written |= use in _WRITES and not is_in_store

    def summary(self) -> list[Meeting]:
        return [Meeting(x.file, x.sight, x.is_written, x.is_afresh) for x in self.met.values()]

    def merge(self, meetings: list[Meeting], misread: str) -> None:
        self.misread = self.misread or misread or None
        for file, sight, is_written, is_afresh in meetings:
            met = self.met.setdefault(os.fsdecode(file.path), _Met(file, sight))
            met.is_written |= is_written
            met.is_afresh |= is_afresh

    def take_unseen(self, path: str) -> list[BegunFile]:
        """The remote ones that the use of this path has met, for ``saw``."""
        unseen = []
        for own, met in () if path.startswith("/") else self.met.items():
            is_near = f"{own}/".startswith(f"{path}/") or path.startswith(f"{own}/")
            is_needless = met.is_afresh or (met.is_only_patched and met.file.left_as)
            if met.is_unseen and is_near and not is_needless and remote_files.can_look():
                met.is_unseen = False
                unseen.append(met.file)
        return unseen

    def saw(self, file: BegunFile, remaining: BegunFile | None) -> None:
        """Later runs tell by the first sight of it whether it has been mended."""
        if remaining is None:
            self.met.pop(path := os.fsdecode(file.path), None)
            if not file.may_grow:
                self.watched -= {path}
                self._teller.tell(Event.CLEARS, file)
        elif remaining != file or file.may_grow:
            self._teller.tell(Event.NAMES, remaining)

    def wrote_chunk(
        self, address: str, key: Any, was_missing: bool, cells: set[Cell] | None
    ) -> None:
        if not posixpath.basename(address).startswith((".z", "zarr.json")):
            for own in around(address, self.met):
                if (met := self.met[own]).file.start in (Start.EMPTIED, Start.FOLDER):
                    continue
                met.chunks[name := address[len(own) + 1 :]], met.is_written = key, True
                if cells:
                    met.patches.setdefault(name, set()).update(cells)
                met.has_filled_a_gap |= was_missing and not met.is_only_patched

    def conclude(self) -> None:
        """The run has returned. Raises if its result cannot be trusted."""
        self.is_concluding = True
        unfinished = [self.misread] if self.misread else []  # whether or not it caught that error
        for path, met in list(self.met.items()):
            if met.file.start is Start.UPDATED and half_files.is_left(met.file):
                unfinished += [] if half_files.is_as(met.file.path, met.file.before) else [path]
            elif self._is_mended(met):
                if not self.met.pop(path).file.may_return or os.path.lexists(path):
                    self._teller.tell(Event.CLEARS, met.file)
            elif not met.is_only_patched:  # or else its record stays, for whoever reads it
                unfinished.append(path)
        if unfinished:
            raise UnfinishedFile(*dict.fromkeys(unfinished))

    def named(self, error: UnfinishedFile) -> None:
        for path in error.args[:_MOST_NAMED]:
            if (met := self.met.get(path)) and not met.file.is_remote:
                self._teller.tell(Event.NAMES, met.file._replace(left_as=half_files.sight_of(path)))

    def _meet(self, path: str) -> None:
        """If many are left, their folders are watched in their place."""
        near = list(around(path, self.watched))
        if not all(x in self.met or x in self._folders for x in near):
            about = path if path in self.watched else posixpath.dirname(path)
            self._ask(about, lambda own: f"{path}/".startswith(f"{own}/"))

    def _meet_within(self, folder: str, pattern: str, *, only_watched: bool = False) -> None:
        def is_sought(path: str) -> bool:
            parent, name = posixpath.split(path)
            return parent == folder and fnmatch.fnmatch(name, pattern)

        for path in filter(is_sought, self.watched):
            self.use(path, Use.LOOK)
        is_unknown = any(own not in self.met for own in around(folder, self.watched))
        if is_unknown and not only_watched and os.path.isdir(folder):
            self._ask(folder, is_sought)

    def _ask(self, path: str, is_met: Callable[[str], bool]) -> None:
        """Once, for the records at that path, above it and directly in it."""
        if path not in self._asked:
            heard = self._teller.ask(Event.MEETS, half_files.describe(path, Start.PARTIAL))
            self._asked[path] = heard.left
        for file in [x for x in self._asked[path] if is_met(os.fsdecode(x.path))]:
            self._asked[path].remove(file)
            self._take(file)

    def _take(self, file: BegunFile, *, is_sought: bool = False) -> None:
        if file.is_remote and file.before:  # its upload was never closed
            self.saw(file, None)
        elif file.is_remote:
            met = _Met(file, None, is_only_patched=file.path not in self._inherited, is_unseen=True)
            self.met.setdefault(os.fsdecode(file.path), met)
        elif not (
            half_files.is_in_sight(file.path, file.place)
            or half_files.may_have_moved_here(file.path, file.place)
        ):
            return
        elif file.start is Start.FOLDER and not is_sought:
            if (path := os.fsdecode(file.path)) not in self.met:
                self._folders[path] = file
        elif half_files.is_left(file) or file.may_return:
            self.met.setdefault(os.fsdecode(file.path), _Met(file, half_files.sight_of(file.path)))
        else:
            self._teller.tell(Event.CLEARS, file)

    def _is_mended(self, met: _Met) -> bool:
        file = met.file
        if met.is_afresh or file.start is Start.UPDATED:
            return True
        if met.is_written:
            return not met.chunks or _is_filled(met)
        if file.is_remote:
            return False
        return not half_files.is_left(file._replace(left_as=met.sight, may_grow=True))


def around(path: str, among: Container[str]) -> Iterator[str]:
    """The path itself and the folders above it, if they are among these."""
    while among and path:
        if path in among:
            yield path
        path = path.rpartition("/")[0]


def listed(paths: tuple[str, ...] | list[str]) -> str:
    more = len(paths) - _MOST_NAMED
    return ", ".join(paths[:_MOST_NAMED]) + f" and {more} more" * (more > 0)


def _is_filled(met: _Met) -> bool:
    """Whether the run wrote all of an array's chunks, or else all that were missing."""
    import zarr
    from zarr.core.sync import sync

    name, key = next(iter(met.chunks.items()))
    path = key.path.removesuffix(name).rstrip("/")
    try:
        array = zarr.open_array(key.store.with_read_only(True), path=path, mode="r")
    except (ValueError, FileNotFoundError):  # it is a group, whose arrays have their own records
        return True
    if not key.path.endswith(name):  # likewise, and the store is within it
        return True
    if Layout.fits(metadata := array.metadata.to_dict()):
        layout = Layout(metadata)
        return all(_is_shard_filled(met, array, layout, *shard) for shard in layout.due())
    sizes = zip(array.shape, array.shards or array.chunks, strict=True)
    grid = itertools.product(*(range(math.ceil(size / step)) for size, step in sizes))
    others = (x for x in map(array.metadata.encode_chunk_key, grid) if x not in met.chunks)
    return all(met.has_filled_a_gap and sync((array.store_path / x).exists()) for x in others)


def _is_shard_filled(met: _Met, array: Any, layout: Layout, name: str, due: set[Cell]) -> bool:
    from zarr.abc.store import RangeByteRequest, SuffixByteRequest
    from zarr.core.sync import sync

    others = due - met.patches.get(name, due if name in met.chunks else set())
    if not (others and met.has_filled_a_gap):
        return not others
    start, end = layout.index_range
    wanted = SuffixByteRequest(-start) if end is None else RangeByteRequest(start, end)
    index = sync((array.store_path / name).get(byte_range=wanted))
    return index is not None and others <= layout.held(index.to_bytes())
