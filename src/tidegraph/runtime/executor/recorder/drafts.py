"""Put a rerun's drafts in the places of the veiled files, in its recorder. See ``veils``.

That is done in one step, once the rerun has *caught up* with a file: it has written it as often as
the lost run had, and closed it. So others find at least what they could have found before. What the
rerun never makes is taken away only as it succeeds.

A file is *disputed*, and the task fails, if somebody else has changed it under its draft, has
taken what the rerun delivers again, or may have read what the rerun then made otherwise. Only its
access time can say that nobody has. So no run sets that of a file of its own: see ``own_reads``.
"""

import contextlib
import errno
import os
import re
import shutil
import socket
import stat
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Final

from tidegraph.core.files.records import upwards
from tidegraph.filesystem import access
from tidegraph.runtime.executor.files import half_files, programs
from tidegraph.runtime.executor.files.owed_files import Payments
from tidegraph.runtime.executor.files.veils import Veil, Veiled
from tidegraph.runtime.executor.recorder.plans import Written
from tidegraph.runtime.executor.recorder.run_log import RunLog

_RESTING_SECONDS: Final = 2.0  # after which a shorter draft was not cut short by an exception
_BLOCK: Final = 1 << 20
_LARGEST_NOTE: Final = 1 << 12  # of which process is at work


@dataclass(slots=True)
class Draft:
    file: Written  # on record for the rerun
    place: bytes
    only_appends: bool
    writes: int = 0
    calls: int = 0  # that are under way
    closed_at: float = 0.0
    may_be_mapped: bool = False
    is_cut: bool = False  # a process was killed as it was written


class Drafts:
    """Of one run. ``send`` has its log's news saved, and gives the error if it may not go on."""

    def __init__(
        self,
        veil: Veil,
        executor: int,
        processes: Iterable[int],
        payments: Payments,
        log: Callable[[], RunLog],
        send: Callable[[], int],
    ) -> None:
        self.by_path: dict[bytes, Draft] = {}
        self.touched: set[bytes] = set()  # veiled paths in which it has made or removed a name
        self.veil, self.payments, self.log = veil, payments, log
        self._executor, self._processes, self._send = executor, processes, send

    def check(self, path: bytes, *, is_update: bool = False) -> None:
        """What somebody else has changed is theirs, unless they have only added to it."""
        veil = self.veil
        while (top := veil.top(path)) and not veil.is_unchanged(top):
            file, place = veil.files[top], veil.at(top)
            if top in self.by_path or os.path.isdir(place) or (_has_grown(file) and not is_update):
                return
            is_there, self.payments.has_heard = os.path.lexists(top), True
            is_replaced = not file.sight and os.path.isfile(place) and os.path.getsize(place)
            if not is_there and file.is_a_result and stat.S_ISREG(file.mode):
                veil.note_taken(top)
            if is_replaced or (is_there and file.is_array):
                veil.dispute(top)
            veil.lift(top, for_good=not (top in veil.disputed or stat.S_ISDIR(file.mode)))

    def await_record(self) -> None:
        """Raises ``OSError`` if the run may change nothing."""
        if error := self._send():
            raise OSError(error, errno.errorcode[error])

    def publish_ready(self) -> None:
        opened, now = programs.Outputs(self._processes), time.monotonic()
        for path, draft in list(self.by_path.items()):
            file = self.veil.files.get(path) or Veiled(path)
            if draft.calls or draft.is_cut or draft.writes < file.writes:
                continue
            sight = half_files.sight_at(draft.place)
            if not sight or opened.has(draft.place, may_be_mapped=draft.may_be_mapped):
                draft.closed_at = 0.0
                continue
            draft.closed_at = draft.closed_at or now
            if sight.size >= file.size or now > draft.closed_at + _RESTING_SECONDS:
                with contextlib.suppress(OSError):  # it is tried again as the run ends
                    self._publish(path, opened)

    def reveal(self, path: bytes) -> None:
        """Make it and all that is in it for everybody as the run has them. Raises ``OSError``."""
        self.await_record()
        for own in [x for x in self.by_path if path in upwards(x)]:
            self._publish(own)
        self.veil.reveal(path)

    def keep(self, paths: list[bytes]) -> None:
        """What the run has done to these paths, or else to any, is to stay. Raises ``OSError``."""

        def is_kept(path: bytes) -> bool:
            return not paths or not {*paths}.isdisjoint(upwards(path))

        for path in filter(is_kept, list(self.by_path)):
            self._publish(path)
        for path in filter(self.log().is_own, filter(is_kept, sorted(self.veil.taken))):
            self.veil.dispute(path)
        for path in filter(is_kept, sorted(self.touched)):
            self.touched.remove(path)
            self.await_record()
            self.veil.keep(path)

    def conclude(self) -> list[bytes]:
        """The run has returned. Gives the drafts that could not be put in their places."""
        veil = self.veil
        for path in list(self.by_path):
            with contextlib.suppress(OSError):
                self._publish(path)
        for path in sorted(filter(self.log().is_own, veil.taken)):
            veil.dispute(path)
        for path in [x for x, file in veil.files.items() if stat.S_ISREG(file.mode)]:
            is_mended = os.path.lexists(path) and not veil.is_unchanged(path)  # as by its user
            if is_mended and path not in self.by_path:
                veil.lift(path)
        return [path for path, draft in self.by_path.items() if os.path.lexists(draft.place)]

    def reveal_the_rest(self) -> list[bytes]:
        """It owes nothing, so what it has not made goes. Gives the paths that could not."""
        with contextlib.suppress(OSError):
            self.await_record()
            self.veil.note_gone()
            self.veil.reveal(b"")
        return list(self.veil.files)

    def fail(self) -> None:
        """The run has raised. What the lost one removed, and this one has not, is put back."""
        for path in [
            x for x, file in self.veil.files.items() if not (file.sight or file.was_moved)
        ]:
            with contextlib.suppress(OSError):
                if path not in self.by_path and os.path.lexists(self.veil.at(path)):
                    self.await_record()
                    self.veil.reveal(path)

    def _publish(self, path: bytes, opened: programs.Outputs | None = None) -> None:
        veil, draft, log = self.veil, self.by_path[path], self.log()
        if path in veil.disputed or not os.path.lexists(place := draft.place):
            return
        self.await_record()
        self.touched.update(veil.open_the_way(path))
        file, base = veil.files.get(path) or Veiled(path), half_files.sight_at(veil.base(path))
        opened = opened or programs.Outputs(self._processes)
        is_open = opened.has(place, may_be_mapped=draft.may_be_mapped)
        adds, size = draft.only_appends and not is_open, os.lstat(place).st_size
        if is_shared := adds and _has_grown(file):  # so the lost run's lines stay
            if not (is_alike := _begin_alike(place, path, file.size)) and file.is_a_result:
                veil.dispute(path)
                return
            _append(place, file.size if is_alike else base.size if base else 0, path)
        elif not half_files.is_as(path, file.sight):
            veil.dispute(path)
            return
        elif not is_one_file(place, path):
            differs = _may_be_read(file) and not _has_its_bytes(place, file)
            if differs and not _only_says_who(place, file, self._executor):
                veil.dispute(path)
            self._replace(file, place, is_open=is_open)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(place)
        veil.lift(path)
        del self.by_path[path]
        if adds and file.is_in_place and file.sight and base:
            before = base._replace(inode=file.sight.inode)
            log.added_again(draft.file, draft.writes, before, size - base.size)
        else:
            log.took_over(draft.file, draft.writes, is_open=is_open, is_shared=is_shared)

    def _replace(self, file: Veiled, place: bytes, *, is_open: bool) -> None:
        path, made = file.path, os.lstat(place)
        if not (stat.S_ISREG(file.mode) and stat.S_ISREG(made.st_mode)):
            os.rename(place, path)
            return
        if file.is_in_place and not is_open:
            if _begin_alike(place, path, file.size):
                _append(place, file.size, path)
            else:
                with open(place, "rb") as draft, open(path, "r+b") as shared:
                    shutil.copyfileobj(draft, shared)
                    shared.truncate()
            with contextlib.suppress(OSError):  # it is another account's
                os.utime(path, ns=(made.st_atime_ns, made.st_mtime_ns))
                os.chmod(path, stat.S_IMODE(made.st_mode))
            return
        access.copy(os.fsdecode(path), os.fsdecode(place))  # its folder may give another group
        with contextlib.suppress(OSError):  # some file systems have no modes
            os.chmod(place, stat.S_IMODE(made.st_mode))
        os.rename(place, path)


def is_one_file(one: bytes, other: bytes) -> bool:
    with contextlib.suppress(OSError):
        return os.path.samestat(os.lstat(one), os.lstat(other))
    return False


def can_hide(path: bytes) -> bool:
    """Whether ``O_NOATIME`` is allowed. A server may give a new file to another account."""
    try:
        return stat.S_ISREG((found := os.lstat(path)).st_mode) and found.st_uid == os.geteuid()
    except OSError:
        return bool(half_files.place_of(os.fsdecode(path)).disk)


def _may_be_read(file: Veiled) -> bool:
    """By somebody else, as a result."""
    if not (file.is_a_result and stat.S_ISREG(file.mode)):
        return False
    return file.was_read or os.lstat(file.path).st_atime_ns != file.accessed


def _has_its_bytes(place: bytes, file: Veiled) -> bool:
    """One that is added to may have more by now."""
    fits = os.path.isfile(place) and (file.adds or os.path.getsize(place) == file.size)
    return fits and _begin_alike(place, file.path, file.size)


def _only_says_who(place: bytes, file: Veiled, executor: int) -> bool:
    """The two differ only where the draft names its executor, its worker or its machine."""
    if not os.path.isfile(place) or max(file.size, os.path.getsize(place)) > _LARGEST_NOTE:
        return False
    with open(place, "rb") as draft, open(file.path, "rb") as earlier:
        ours, theirs = draft.readlines(), earlier.readlines()
    host = re.escape(socket.gethostname().encode())
    who = re.compile(rb"(?<!\d)(?:%d|%d)(?!\d)|\b%s\b" % (executor, os.getppid(), host))
    shapes = (rb"[\w.-]+".join(map(re.escape, who.split(line))) for line in ours)
    fits = len(ours) == len(theirs) or (file.adds and len(ours) > len(theirs))
    return fits and all(map(re.fullmatch, shapes, theirs))


def _has_grown(file: Veiled) -> bool:
    now = half_files.sight_at(file.path)
    is_same = now and file.sight and now.inode == file.sight.inode
    return bool(file.adds and is_same and now and now.size > file.size)


def _begin_alike(one: bytes, other: bytes, size: int) -> bool:
    """Whether both files have that many bytes, and those are the same."""
    with open(one, "rb") as first, open(other, "rb") as second:
        while size and (block := first.read(min(size, _BLOCK))):
            if block != second.read(len(block)):
                break
            size -= len(block)
    return not size


def _append(place: bytes, start: int, path: bytes) -> None:
    with open(place, "rb") as draft, open(path, "ab") as shared:
        draft.seek(start)
        shutil.copyfileobj(draft, shared)
