"""Undo a lost run, wholly or not at all, just before its task runs again.

Its changes are taken back, the last first. Nothing is deleted: what it wrote is *set aside*, by a
rename into a hidden folder. Nothing is touched that anybody else has changed since. If one step
proves impossible, those before it are made again, and the run's files are its task's debts.
Contents are put back last, since only a rename can be taken back.
"""

import contextlib
import itertools
import os
import shutil
import stat
from collections.abc import Callable, Iterator
from functools import partial
from typing import Final

from xxhash import xxh3_64_intdigest

from tidegraph.core.files.records import upwards
from tidegraph.graph import access
from tidegraph.protocol.begun import (
    ASIDE_FILES,
    Change,
    ChangeLog,
    Debt,
    How,
    Settlement,
    Sight,
    Stage,
)
from tidegraph.runtime import change_lists, half_files
from tidegraph.runtime.executor.holding import Holding

_SLACK_SECONDS: Final = 3.0  # between two machines' clocks
_GIVING_UP_SECONDS: Final = 0.1  # by which a worker's executors may outlast its connection


class Unmended(Exception):
    """The files are neither as the run left them nor as it found them."""


class _Impossible(Exception):
    pass


class SetAside:
    def __init__(self) -> None:
        self.holding = Holding("aside", may_be_beside=True)
        self.paths: list[bytes] = []
        self._count = itertools.count()

    def put(self, path: bytes, how: Callable[[bytes, bytes], object] = os.rename) -> bytes:
        def once(path: bytes, place: bytes) -> None:
            if os.path.lexists(place):
                raise FileExistsError(place)
            how(path, place)

        try:
            place = self.holding.put(path, ASIDE_FILES + path, once)
        except (FileExistsError, NotADirectoryError):  # the run had used that name twice
            place = self.holding.put(
                path, b"%s/%d%s" % (ASIDE_FILES, next(self._count), path), once
            )
        self.paths.append(path)
        return place

    def spare_place(self, path: bytes, how: Callable[[bytes, bytes], object]) -> bytes:
        return self.holding.put(path, b"%d" % next(self._count), how)


class Undoing:
    def __init__(
        self,
        log: ChangeLog,
        changes: list[Change],
        aside: SetAside,
        await_lease: Callable[[], None],
    ) -> None:
        self._log, self._aside, self._await_lease = log, aside, await_lease
        seen = [x for x in changes if half_files.is_in_sight(x.path, x.place)]
        self._unseen = sorted({x.place.disk for x in changes} - {x.place.disk for x in seen})
        self._foreign = {x.path for x in seen if x.how is How.FOREIGN}
        self._changes = [x for x in seen if x.how is not How.FOREIGN]
        self._listed: set[int] = set()
        self._is_incomplete = False
        for listing in [x for x in seen if x.how is How.LIST]:
            self._read(listing)
        self._changes.sort(key=lambda change: change.number)
        kept = {x.path: x.number for x in self._changes if x.how is How.KEEP}
        self._changes = [
            x for x in self._changes if all(kept.get(own, 0) < x.number for own in upwards(x.path))
        ]
        self._first_seen: dict[int, os.stat_result] = {}  # by inode, before our own renames
        self._steps: list[Callable[[], object]] = []  # that would take back what we have done
        self._contents: list[Callable[[], None]] = []
        self._rewound: dict[int, Sight] = {}  # by inode: how those will leave each file
        self._opened = contextlib.ExitStack()
        self._debts: list[Debt] = []
        self._taken: list[bytes] = []

    def settle(self) -> Settlement:
        """Raises ``Unmended``."""
        count = len(self._aside.paths)
        try:
            with self._opened:
                try:
                    if self._is_incomplete:
                        raise _Impossible
                    for change in reversed(self._changes):
                        self._undo(change)
                except (_Impossible, OSError):
                    for step in reversed(self._steps):
                        step()
                    del self._aside.paths[count:]
                    if self._log.stage is Stage.UNDOING:  # and that was cut short
                        raise Unmended from None
                    return Settlement(self._log.id, False, list(self._leave()), [], self._unseen)
                for put_back in self._contents:
                    self._await_lease()
                    put_back()
        except OSError as error:
            raise Unmended from error
        return Settlement(self._log.id, True, self._debts, self._taken, self._unseen)

    def _read(self, listing: Change) -> None:
        """If its end may be missing, a name that it lacks may be the run's or anybody's."""
        try:
            changes = change_lists.read(listing.kept)
        except OSError:
            changes, self._is_incomplete = [], os.path.lexists(listing.path)
        self._changes += changes
        self._listed.update(change.number for change in changes)
        if self._log.may_grow:
            known = self._foreign.union(change.path for change in self._changes)
            self._is_incomplete |= not known.issuperset(half_files.within(listing.path))

    def _undo(self, change: Change) -> None:
        found = self._look(change.path)
        try:
            match change.how:
                case How.MAKE:
                    self._unmake(change, found)
                case How.REMOVE:
                    self._unremove(change, found)
                case How.MOVE:
                    self._unmove(change, found)
                case How.EMPTY | How.EDIT:
                    self._unwrite(change, found)
                case How.UNKNOWN:
                    raise _Impossible
        except _Impossible:
            if not change.is_cache:  # which many runs share, and any may do without
                raise

    def _unmake(self, change: Change, found: os.stat_result | None) -> None:
        path, after = change.path, change.after
        if not change.is_cache and (found or change.number not in self._listed):
            is_built_up = stat.S_ISREG(change.mode) and not (change.is_afresh or change.source)
            debt = Debt(path, change.name, not change.mode & 0o077, is_built_up=is_built_up)
            self._debts.append(debt)
        if found is None:
            return
        if stat.S_ISDIR(found.st_mode) and stat.S_ISDIR(change.mode):
            if not (path in self._foreign or os.listdir(path)):  # or it is another's too
                self._await_lease()
                self._steps.append(
                    partial(os.rename, self._aside.spare_place(path, os.rename), path)
                )
                self._taken.append(path)
            return
        is_as_left = after is None or (after.inode, after.size) == (found.st_ino, found.st_size)
        if stat.S_ISDIR(found.st_mode) or not is_as_left or self._is_others(change, found):
            raise _Impossible
        self._await_lease()
        self._steps.append(partial(os.rename, self._aside.put(path), path))

    def _unremove(self, change: Change, found: os.stat_result | None) -> None:
        assert change.before is not None
        if stat.S_ISDIR(change.mode):
            if found is None:
                os.mkdir(change.path)
                self._steps.append(partial(os.rmdir, change.path))
                os.chmod(change.path, stat.S_IMODE(change.mode))
            elif not stat.S_ISDIR(found.st_mode):
                raise _Impossible
        elif found is None and change.kept and change.path not in self._foreign:
            self._look(change.kept)
            self._rename(change.kept, change.path)
        elif found is None or not self._is_as(change.before, found):
            raise _Impossible

    def _unmove(self, change: Change, found: os.stat_result | None) -> None:
        assert change.before is not None
        if not change.is_cache:
            self._debts.append(Debt(change.path, change.name, False))
        if (left := self._look(change.source)) and left.st_ino == change.before.inode:
            return  # the call was never made
        if left or not found or found.st_ino != change.before.inode:
            raise _Impossible
        if stat.S_ISDIR(found.st_mode):
            inner = change.path + b"/"
            later = map(self._look, half_files.within(change.path))
            if any(x.startswith(inner) for x in self._foreign) or any(
                x and not stat.S_ISDIR(x.st_mode) and self._is_later(change, x) for x in later
            ):
                raise _Impossible
        elif not self._is_as(change.before, found) or change.path in self._foreign:
            raise _Impossible
        self._rename(change.path, change.source)

    def _unwrite(self, change: Change, found: os.stat_result | None) -> None:
        before = change.before
        assert before is not None
        if found and self._is_as(before, found):
            return
        if not found or found.st_ino != before.inode:
            raise _Impossible
        size, data = self._rewound.get(found.st_ino, half_files.as_sight(found)).size, None
        if change.how is How.EDIT:
            if not change.added or size != before.size + change.added:  # so every byte is its own
                raise _Impossible
        elif (change.after and change.after.size != size) or self._is_others(change, found):
            raise _Impossible
        elif data := before.size and _contents(change.kept):
            if xxh3_64_intdigest(data) != change.digest:
                raise _Impossible
        elif before.size:
            raise _Impossible
        file = self._opened.enter_context(open(change.path, "r+b", buffering=0))  # noqa: SIM115
        if found.st_ino not in self._rewound and size:

            def copy(_: bytes, place: bytes) -> None:
                self._steps.append(partial(os.unlink, place))
                with open(place, "xb") as own:
                    file.seek(before.size if change.how is How.EDIT else 0)
                    shutil.copyfileobj(file, own)

            self._aside.put(change.path, copy)
        self._rewound[found.st_ino] = before
        self._contents.append(partial(self._put_back, change, file.fileno(), data or b""))

    def _put_back(self, change: Change, descriptor: int, data: bytes) -> None:
        """A run that was only given up may still write to what it has open."""
        before = change.before
        assert before is not None
        if change.how is How.EMPTY and self._log.may_grow:
            self._detach(change.path, descriptor)
        os.ftruncate(descriptor, before.size)
        if os.pwrite(descriptor, data, 0) < len(data):
            raise OSError(f"{os.fsdecode(change.path)} could not be written back")
        with contextlib.suppress(PermissionError):  # it is another account's
            os.utime(descriptor, ns=(before.modified, before.modified))

    def _detach(self, path: bytes, descriptor: int) -> None:
        """Give that path and descriptor a new file, if nobody could tell the difference."""
        found, named = os.fstat(descriptor), half_files.sight_at(path)
        is_ours = found.st_nlink == 1 and os.geteuid() in (0, found.st_uid)
        if is_ours and named and named.inode == found.st_ino:
            new = self._aside.spare_place(path, lambda _, place: open(place, "xb").close())
            with open(new, "r+b") as file:
                access.copy(os.fsdecode(path), os.fsdecode(new))
                os.rename(new, path)
                os.dup2(file.fileno(), descriptor, inheritable=False)

    def _leave(self) -> Iterator[Debt]:
        """Only the file that it was in the middle of goes, and only if nothing rests on that."""
        names: dict[bytes, Change] = {}
        for change in self._changes:
            if change.how is How.MOVE:
                for own in [x for x in names if (x + b"/").startswith(change.source + b"/")]:
                    names[change.path + own[len(change.source) :]] = names.pop(own)
            elif change.how in (How.MAKE, How.EMPTY, How.EDIT) and not change.is_cache:
                names[change.path] = change
        for path, change in names.items():
            if (found := self._look(path)) is None or (change.source and change.how is How.MAKE):
                continue
            is_over = not self._log.may_grow and (change.after or self._log.stage is Stage.LOST)
            is_mended = is_over and path not in self._foreign and self._is_later(change, found)
            if change.before and self._is_as(change.before, found):
                continue
            if is_mended and not stat.S_ISDIR(found.st_mode):  # by its user, since the run ended
                continue
            debt = Debt(path, change.name, change.how is How.MAKE and not change.mode & 0o077)
            is_last = change is self._changes[-1] and change.how is How.MAKE and change.is_afresh
            if is_last and change.after is None and not self._is_others(change, found):
                with contextlib.suppress(OSError):
                    self._await_lease()
                    self._aside.put(path)
                    yield debt
                    continue
            yield debt._replace(left_as=half_files.sight_at(path), is_afresh=change.is_afresh)

    def _rename(self, source: bytes, target: bytes) -> None:
        self._await_lease()
        os.rename(source, target)
        self._steps.append(partial(os.rename, target, source))

    def _look(self, path: bytes) -> os.stat_result | None:
        try:
            found = os.lstat(path)
        except (FileNotFoundError, NotADirectoryError):
            return None
        self._first_seen.setdefault(found.st_ino, found)
        return found

    def _is_as(self, before: Sight, found: os.stat_result) -> bool:
        now = self._rewound.get(found.st_ino) or half_files.as_sight(found)
        is_same = (now.inode, now.size) == (before.inode, before.size)
        return is_same and (now.modified == before.modified or not now.size)

    def _is_others(self, change: Change, found: os.stat_result) -> bool:
        return change.path in self._foreign or self._is_later(change, found)

    def _is_later(self, change: Change, found: os.stat_result) -> bool:
        """Only a machine's own disk has the clock that its worker has."""
        end = self._log.time + _GIVING_UP_SECONDS * self._log.may_grow
        if not half_files.place_of(os.fsdecode(change.path)).disk:
            end += _SLACK_SECONDS
        return self._first_seen[found.st_ino].st_ctime_ns > end * 1e9


def _contents(path: bytes) -> bytes:
    with open(path, "rb") as file:
        return file.read()
