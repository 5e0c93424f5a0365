"""Tell whether anybody has written a failed graph's targets since, so that it must not go on.

A *mark* is left for each fence as it is removed: a time by the file system's own clock, and a
digest of the claimed names beside it, or of a region's chunks. Only a retry looks at every file.
The scheduler knows of its own writers too, even without a fence.

One who comes late, to a folder that has changed, cannot tell whether a finished output has been
deleted. Its mark's time is negative, and a retry must then account for each missing output.
"""

import contextlib
import os
import time
from collections.abc import Iterable, Iterator
from typing import Final

import xxhash

from tidegraph.filesystem.chunk_keys import cell_of
from tidegraph.protocol.targets import Box, meet
from tidegraph.writes.claims import Claims

Marks = dict[str, tuple[int, int]]  # by ``_key``

_SLACK: Final = 250_000_000  # ns: a run may change its folder just after its fence
_TICK_SECONDS: Final = 0.011  # of the coarsest clock that a kernel stamps files by


def of_now(claims: Claims) -> Marks:
    """For one who has the turn, and has removed the fences."""
    marks = {}
    for folder, names in claims.fenced.items():
        with contextlib.suppress(OSError):
            os.utime(folder)
            now = os.stat(folder).st_ctime_ns
            marks[_key(claims, folder)] = now, _digest(_own(claims, folder, names))
    time.sleep(_TICK_SECONDS * bool(marks))
    return marks


def last_uses(claims: Claims) -> dict[str, int]:
    """For one who may have come late. A fence tells when a run last wrote through it."""
    uses = {}
    for folder, names in claims.fenced.items():
        with contextlib.suppress(OSError):
            if claims.stands(folder):
                used = max([0, *_times_in(claims.fence_for(folder))]) + _SLACK
                if os.stat(folder).st_ctime_ns <= used:
                    uses[_key(claims, folder)] = used
                elif "" not in names:
                    uses[_key(claims, folder)] = -used
    return uses


def backdated(marks: Marks, uses: dict[str, int]) -> Marks:
    return {x: (max(-at, min(at, uses[x])), names) for x, (at, names) in marks.items() if x in uses}


def in_doubt(claims: Claims, marks: Marks) -> set[str]:
    """Real paths that may have been deleted since, or a part of which may."""
    doubted = [x for x in claims.folders if marks.get(_key(claims, x), (0,))[0] < 0]
    folders = {os.path.realpath(x): claims.fenced[x] for x in doubted}
    paths = (os.path.join(folder, name) for folder, names in folders.items() for name in names)
    return {path for path in paths if not os.path.isfile(path)}


def _key(claims: Claims, folder: str) -> str:
    return os.path.join(folder, claims.name)


def _times_in(fence: str) -> Iterator[int]:
    with contextlib.suppress(FileNotFoundError):
        yield os.stat(fence).st_mtime_ns
        for entry in list(os.scandir(fence)):
            with contextlib.suppress(FileNotFoundError):
                yield from [entry.stat().st_mtime_ns] * entry.is_dir()


def first_change(claims: Claims, marks: Marks) -> str | None:
    """A path that has been written since, or of which that cannot be told."""
    for folder, names in claims.fenced.items():
        mark = marks.get(_key(claims, folder))
        try:
            own = _own(claims, folder, names)
            if mark is None or _digest(own) != mark[1]:
                own = _claimed(folder, names)  # as an earlier release marked a region
            if mark is None or _digest(own) != mark[1]:
                return folder
            for path in _all_below(folder, own):
                if os.stat(path).st_ctime_ns > abs(mark[0]):
                    return path
        except OSError:
            return folder
    return None


def _claimed(folder: str, names: set[str]) -> list[str]:
    found = (name for name in os.listdir(folder) if not name.startswith(".tidegraph"))
    return sorted(found if "" in names else names.intersection(found))


def _own(claims: Claims, folder: str, names: set[str]) -> list[str]:
    """Of a region, those are its array's metadata and its own chunks."""
    box = claims.regions.get(os.path.realpath(folder))
    return sorted(_within(box, folder, _claimed(folder, names))) if box else _claimed(folder, names)


def _within(box: Box, folder: str, keys: Iterable[str]) -> Iterator[str]:
    for key in keys:
        if (cell := cell_of(key)) is None or (len(cell) >= len(box) and meet(box, cell)):
            yield key
        elif meet(box, cell):
            inner = os.listdir(os.path.join(folder, key))
            yield from _within(box, folder, (f"{key}/{name}" for name in inner))


def _digest(names: list[str]) -> int:
    return xxhash.xxh3_64_intdigest(os.fsencode("/".join(names)))


def _all_below(folder: str, names: list[str]) -> Iterator[str]:
    for name in names:
        yield (path := os.path.join(folder, name))
        for parent, folders, files in os.walk(path):
            yield from (os.path.join(parent, inner) for inner in folders + files)
