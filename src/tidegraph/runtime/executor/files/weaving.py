"""Choose which of a lost run's paths are veiled as it is undone, and give them their second places.

Those are all that it had finished, made or removed. See ``veils``.
"""

import contextlib
import itertools
import math
import os
import stat
from collections import Counter, defaultdict
from collections.abc import Callable, Container
from typing import Final

from tidegraph.core.files.records import folder_of, upwards
from tidegraph.protocol.begun import Change, How
from tidegraph.runtime.executor.files import half_files, veils
from tidegraph.runtime.executor.files.holding import Holding
from tidegraph.runtime.executor.files.veils import BASE, Veiled

_LARGEST_COPY: Final = 1 << 30  # of an old file that was written in place
_MOST_MOVED: Final = 100_000  # names in old folders


class Unveilable(Exception):
    """Undoing these paths would take them from everybody."""


class Weaver:
    """It is told of the steps of an undoing as they are planned, so of the last change first."""

    def __init__(self, changes: list[Change], arrays: Container[bytes], *, is_lost: bool) -> None:
        self.holding = Holding("veil", may_be_beside=True)
        self.moved_folders: set[bytes] = set()  # as they are named now
        self.superseded: dict[bytes, bool] = {}  # each with whether it was old
        self._arrays, self._is_lost = arrays, is_lost
        self._writes = Counter[bytes]()
        for change in (x for x in changes if x.how not in (How.REMOVE, How.LIST)):
            self._writes[change.path] += 1 + change.rewrites
        self._left: dict[bytes, Veiled] = {}
        self._unfinished: set[bytes] = set()  # among those
        self._absent: dict[bytes, int] = {}  # with the numbers of the changes that took them
        self._sources: set[bytes] = set()  # among those, of moves
        self._half_from = math.inf  # the number of the first change that is unfinished
        self._obstacles: list[bytes] = []
        self._taken: list[bytes] = []
        self._places: dict[bytes, bytes] = {}

    def note_left(self, change: Change, path: bytes, found: os.stat_result) -> None:
        """A step takes that back, in the file that is now at this path."""
        is_in_place = change.how in (How.EMPTY, How.EDIT)
        is_open = change.how in (How.MAKE, How.EMPTY) and stat.S_ISREG(change.mode)
        if change.is_cache or (is_open and not change.after):
            self._unfinished.add(path)
            self._half_from = min(self._half_from, math.inf if change.is_cache else change.number)
        elif is_in_place and (found.st_nlink > 1 or found.st_size > _LARGEST_COPY):
            self._obstacles.append(path)  # a copy would part it from its other name, or take long
        sight = half_files.as_sight(found)
        file = Veiled(
            path,
            found.st_mode,
            sight,
            self._writes[path],
            adds=change.adds or change.how is How.EDIT,
            is_in_place=is_in_place,
            is_a_result=self._is_lost and change.how is not How.MOVE,
            was_read=half_files.is_read(change, found) or not half_files.keeps_access_times(path),
            is_array=path in self._arrays,
        )
        self._left.setdefault(path, file).is_in_place |= is_in_place

    def note_taken(self, path: bytes) -> None:
        """The run had finished it, and it has gone."""
        self._taken += [path] * self._is_lost

    def note_absent(self, change: Change, path: bytes) -> None:
        """A step puts this back."""
        if not (change.is_cache or os.path.lexists(path)):
            self._absent.setdefault(path, change.number)
            self._sources.update([path] * (change.how is How.MOVE))

    def weave(
        self, will_be_there: Callable[[bytes], object], rewound: Container[int]
    ) -> list[bytes]:
        """Gives the unfinished paths in veiled folders, which must go.

        The steps put back the contents of the ``rewound`` inodes. Raises ``OSError`` too.
        """
        trees = (
            (x, *itertools.islice(half_files.within(x), _MOST_MOVED)) for x in self.moved_folders
        )
        moved = {path for tree in trees for path in tree} - self._left.keys()
        if len(moved) >= _MOST_MOVED:
            raise Unveilable(*self.moved_folders)
        for path, found in ((x, os.lstat(x)) for x in moved):
            self._left[path] = Veiled(path, found.st_mode, half_files.as_sight(found), writes=0)
        files = {x: y for x, y in self._left.items() if self._unfinished.isdisjoint(upwards(x))}
        linked = [x for x, y in files.items() if y.sight and y.sight.inode in rewound]
        if obstacles := [*self._obstacles, *(x for x in linked if not files[x].is_in_place)]:
            raise Unveilable(*obstacles)
        doomed = [x for x in self._left if x not in files and files.keys() & upwards(x)]
        for path in sorted(filter(will_be_there, self._absent)):
            if os.path.isdir(folder_of(path) or b"/") and not files.keys() & upwards(path):
                files[path] = Veiled(path, was_moved=path in self._sources)
        files |= {
            x: Veiled(x, is_superseded=True, is_in_place=y) for x, y in self.superseded.items()
        }
        lists = defaultdict[bytes, list[Veiled]](list)
        for path in sorted([*files, *doomed]):
            file = files.get(path) or self._left[path]
            how = veils.copy if file.is_in_place and path in files else veils.duplicate
            place = self.holding.put(path, BASE[1:] + path, how if file.sight else _nothing)
            self._places[path] = place
            with contextlib.suppress(OSError):
                if (
                    file.is_in_place and file.sight
                ):  # only the first read since a change sets the access time
                    os.chown(path, -1, -1)
            with contextlib.suppress(FileNotFoundError):
                file.accessed = os.lstat(path).st_atime_ns
            lists[place.removesuffix(BASE + path)] += [file] * (path in files)
        if self._taken and not self.holding.folders:
            near = next(x for x in upwards(self._taken[0]) if os.path.isdir(folder_of(x) or b"/"))
            self.holding.put(near, BASE[1:], _nothing)
        for folder in self.holding.folders:
            veils.write(folder, lists[folder], self._taken)
        return sorted(doomed, reverse=True)

    def inputs_at_risk(self) -> list[bytes]:
        """They went as an unfinished file was written, so may be in no file that stays."""
        late = (x for x, number in self._absent.items() if number > self._half_from)
        return [x for x in late if x not in self._sources and os.path.isfile(self.at(x))]

    def top(self, path: bytes) -> bytes:
        """The outermost that is veiled, or else the path itself."""
        return [path, *(x for x in upwards(path) if x in self._places)][-1]

    def at(self, path: bytes) -> bytes:
        top = self.top(path)
        return self._places.get(top, top) + path[len(top) :]


def _nothing(*_: bytes) -> None:
    pass
