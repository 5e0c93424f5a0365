"""The half-written files that a run inherits or meets. It must write them again, or fail."""

import fnmatch
import itertools
import math
import os
import posixpath
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field
from typing import Any, Final

from tidegraph.protocol.begun import BegunFile, Event, Sight, Start
from tidegraph.runtime import half_files
from tidegraph.runtime.executor import remote_files
from tidegraph.runtime.executor.file_news import Teller
from tidegraph.runtime.executor.file_watch import Use
from tidegraph.runtime.executor.shards import Cell, Layout

_WRITES: Final = Use.REPLACE, Use.UPDATE, Use.FILL, Use.SCRATCH
_PROGRAMS: Final = Use.PASS, Use.REDIRECT, Use.RAW
_MOST_NAMED: Final = 20


class UnfinishedFile(RuntimeError):
    """It is no ``OSError``, which readers take for a missing file."""

    def __str__(self) -> str:
        is_local = all(str(path).startswith("/") for path in self.args)  # fsspec's touch empties
        vouch = "touch it" if is_local else "put an empty .NAME.whole beside it"
        return (
            f"{listed(self.args)} may be half written: an earlier run was cut short as it wrote "
            "it, and this run did not begin it afresh. Remove or restore it, "
            f"or {vouch} if it is whole, and run again"
        )


@dataclass
class _Met:
    file: BegunFile
    sight: Sight | None  # as this run met it
    is_only_inherited: bool = False
    is_written: bool = False
    is_afresh: bool = False
    is_touched: bool = False  # so its date says nothing
    is_passed: bool = False  # to a program, which may have written it
    chunks: dict[str, Any] = field(default_factory=dict)  # that Zarr wrote: ``StorePath`` by key
    patches: dict[str, set[Cell]] = field(default_factory=dict)  # of those that are shards
    has_filled_a_gap: bool = False
    is_only_patched: bool = False  # it is remote, and the run has only put or removed parts of it
    is_unseen: bool = False  # it is remote, and has yet to be looked at


class LeftFiles:
    """Of one run."""

    def __init__(self, teller: Teller, watched: frozenset[str]) -> None:
        self.watched = watched
        self.met: dict[str, _Met] = {}
        self.misread: str | None = None
        self.is_concluding = False  # Zarr's thread must not report our own looks, and wait for us
        self._teller = teller
        self._asked: set[str] = set()
        self._inherited: set[bytes] = set()

    def inherit(self, call: int) -> None:
        """It answers for those that were surely begun, whether or not we see it meet them."""
        files = self._teller.ask(Event.INHERITS, call=call).left
        self.watched |= {os.fsdecode(file.path) for file in files}
        self._inherited = {file.path for file in files}
        for file in files:
            if not (file.start.is_guess or file.is_remote):
                self._take(file, is_only_inherited=True)

    def use(self, path: str, use: Use) -> None:
        """The task is about to. This may wait, until the file is whole or has been set aside."""
        is_remote = not path.startswith("/")
        if use is Use.LIST:
            self._meet_within(*posixpath.split(path))
        elif use in (Use.READ, Use.PASS) or (is_remote and use in (Use.LOOK, Use.MISS)):
            self._meet_within(path, "*")
        elif use is Use.REPLACE:
            self._meet_within(path, "*", only_watched=True)
        self._meet(path)
        if use is Use.REPLACE or (is_remote and use is Use.MISS):
            for own, met in self.met.items():
                met.is_afresh |= f"{own}/".startswith(f"{path}/")
        for own in list(around(path, self.met)):
            met = self.met[own]
            met.is_only_inherited = False
            met.is_only_patched &= use is Use.MISS
            met.is_afresh |= use is Use.FILL and own == path
            is_spoilt = met.file.start is Start.EMPTIED and use in (Use.READ, *_WRITES)
            if is_spoilt and not self._is_mended(met):
                self.misread = own
                raise UnfinishedFile(own)
            met.is_written |= use in _WRITES
            met.is_touched |= use is Use.TOUCH
            met.is_passed |= use in _PROGRAMS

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
                if (met := self.met[own]).file.start is Start.EMPTIED:
                    continue
                met.chunks[name := address[len(own) + 1 :]], met.is_written = key, True
                if cells:
                    met.patches.setdefault(name, set()).update(cells)
                met.has_filled_a_gap |= was_missing and not met.is_only_patched

    def conclude(self, was_temporary: Callable[[str], bool]) -> None:
        """The run has returned. Raises if its result cannot be trusted."""
        self.is_concluding = True
        unfinished = [self.misread] if self.misread else []  # whether or not it caught that error
        for path, met in list(self.met.items()):
            if self._is_mended(met):
                if not self.met.pop(path).file.may_return or os.path.lexists(path):
                    self._teller.tell(Event.CLEARS, met.file)
            elif met.is_only_patched:  # its record stays, for whoever reads it
                continue
            elif not (met.is_only_inherited and (was_temporary(path) or _is_a_lock(met.file))):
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
        if path not in self._asked and not all(own in self.met for own in near):
            self._asked.add(path)
            self._ask(path, lambda own: f"{path}/".startswith(f"{own}/"))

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
        for file in self._teller.ask(Event.MEETS, half_files.describe(path, Start.PARTIAL)).left:
            if is_met(os.fsdecode(file.path)):
                self._take(file)

    def _take(self, file: BegunFile, *, is_only_inherited: bool = False) -> None:
        if file.is_remote and file.before:  # its upload was never closed
            self.saw(file, None)
        elif file.is_remote:
            met = _Met(file, None, is_only_patched=file.path not in self._inherited, is_unseen=True)
            self.met.setdefault(os.fsdecode(file.path), met)
        elif not half_files.is_in_sight(file):
            return
        elif half_files.is_left(file) or file.may_return:
            met = _Met(file, half_files.sight_of(file.path), is_only_inherited)
            self.met.setdefault(os.fsdecode(file.path), met)
        else:
            self._teller.tell(Event.CLEARS, file)

    def _is_mended(self, met: _Met) -> bool:
        file = met.file
        if met.is_afresh:
            return True
        if met.is_written:
            return not met.chunks or _is_filled(met)
        if file.is_remote:
            return False
        # A lost run may still be writing, so a change counts only if this one could have made it.
        may_grow = file.may_grow and not (met.is_passed or file.start is Start.POSSIBLE)
        may_grow |= met.is_touched and not met.is_passed
        if file.start.is_guess and not may_grow and half_files.sight_of(file.path) != met.sight:
            return True
        return not half_files.is_left(file._replace(left_as=met.sight, may_grow=may_grow))


def around(path: str, among: Container[str]) -> Iterator[str]:
    """The path itself and the folders above it, if they are among these."""
    while among and path:
        if path in among:
            yield path
        path = path.rpartition("/")[0]


def listed(paths: tuple[str, ...] | list[str]) -> str:
    more = len(paths) - _MOST_NAMED
    return ", ".join(paths[:_MOST_NAMED]) + f" and {more} more" * (more > 0)


def _is_a_lock(file: BegunFile) -> bool:
    """It was empty before, and is empty still."""
    return file.was_empty and os.path.getsize(file.path) == 0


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
