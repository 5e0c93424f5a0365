"""Lead a rerun's calls past the veiled files to its drafts, in its recorder. See ``veils``.

A draft takes its file's place in one step, once the rerun has *caught up*: it has written it as
often as the lost run had, and closed it. So others find at least what they could have found before.
What the rerun never makes is taken away only as it succeeds.

A file is *disputed*, and the rerun fails, if somebody else has changed it under its draft, has taken
it away, or is known to have read what the rerun then made otherwise.
"""

import contextlib
import errno
import os
import shutil
import stat
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from tidegraph.core.files.records import folder_of, upwards
from tidegraph.graph import access
from tidegraph.protocol.begun import Start
from tidegraph.runtime import half_files
from tidegraph.runtime.executor import programs
from tidegraph.runtime.executor.debts import Payments
from tidegraph.runtime.executor.run_log import Call, RunLog, Written
from tidegraph.runtime.executor.system_calls import WRITING, Kind, Shape
from tidegraph.runtime.executor.tracing import Stop, Tracer
from tidegraph.runtime.executor.veils import Veil, Veiled, begin_alike

_HEAD: Final = struct.Struct("QqHB")  # of a listing's entry: inode, next place, length and type
_DOT: Final = b"\4.\0"  # which every reader of a listing passes over
_LONGEST_ENTRY, _LAST = 280, (1 << 31) - 1
_STEPS: Final = 128  # calls that a thread is followed for, to see it close a draft
_RESTING_SECONDS: Final = 2.0  # after which a shorter draft was not cut short by an exception


@dataclass(slots=True)
class _Draft:
    file: Written  # on record for the rerun
    writes: int = 0
    calls: int = 0  # that are under way
    only_appends: bool = True
    closed_at: float = 0.0


class Rerouting:
    """Of one run. ``send`` has its log's news saved, and gives the error if it may not go on."""

    def __init__(
        self,
        veil: Veil,
        tracer: Tracer,
        payments: Payments,
        log: Callable[[], RunLog],
        send: Callable[[], int],
    ) -> None:
        self.veil, self.drafts = veil, dict[bytes, _Draft]()
        self.disputed = veil.disputed
        self.followed: dict[int, int] = {}  # threads, with how many more calls
        self._tracer, self._payments, self._log, self._send = tracer, payments, log, send
        self._returns: dict[int, Callable[[int], None]] = {}  # by the thread that is in that call
        self._entered: dict[bytes, Veiled] = {}  # the folders that it has made again
        self._emptied: set[bytes] = set()  # outermost paths, at or in which it has removed a name
        self._unlisted: dict[tuple[bytes, int], list[bytes]] = {}  # by folder and descriptor
        self._reads_back = False  # any of its own files, in a way that leaves an access time
        self._has_asked = False  # after a veiled path, so the veil may have changed what it does
        self._altered: set[bytes] = set()  # and read: by somebody else, unless it reads them too
        for path, file in veil.files.items():
            if file.is_array or (stat.S_ISDIR(file.mode) and veil.top(path) == path):
                log().answer_for(path, Start.PARTIAL if file.is_array else Start.FOLDER)

    def route(self, stop: Stop, shape: Shape, call: Call) -> Call | None:
        """Gives what the call does to everybody's paths. Raises ``OSError`` if it must fail."""
        veil = self.veil
        if call.kind is Kind.OPEN and not call.flags & (os.O_WRONLY | os.O_NOATIME | os.O_PATH):
            self._altered.discard(call.path)
            self._reads_back |= self._log().is_own(call.path) and os.path.isfile(call.path)
        given, call = (
            call,
            call._replace(path=veil.meant(call.path), source=veil.meant(call.source)),
        )
        is_a_look = call.is_a_look
        if self.drafts and not is_a_look:
            self.publish_ready()
        for path in filter(None, (call.path, call.source)):
            self._check(path, call)
        if call.kind in (Kind.UNLINK, Kind.RENAME) and self._moves_a_folder(stop, call):
            return None
        if call.kind in (Kind.UNLINK, Kind.RENAME):
            self._emptied.add(veil.top(call.source or call.path))
        file = veil.files.get(call.path)
        if file and not (file.sight or is_a_look or os.path.lexists(veil.at(call.path))):
            veil.lift(call.path, for_good=False)  # it is missing for everybody
        if veil.top(call.path) and not is_a_look:
            if call.kind is Kind.MKDIR and self._enter(call.path):
                self._tracer.answer(stop, 0)
                return None
            if self._takes_as_it_is(stop, shape, call):
                call = call._replace(flags=call.flags & ~os.O_EXCL)
            elif call.kind is Kind.UNLINK:
                self._payments.wrote(call.path, is_afresh=True)
            elif call.kind is not Kind.MKDIR:
                self._write(stop, call)
        path, source = veil.at(call.path), call.source and veil.at(call.source)
        self._has_asked |= path != call.path and (call.only_makes or (is_a_look and call.follows))
        places = {shape.path[1]: path} if path != given.path else {}
        places |= {shape.source[1]: source} if shape.source and source != given.source else {}
        if places:
            self._tracer.alter(stop, places)
        if path == call.path:
            return call._replace(source=source)
        if call.kind is Kind.RENAME and source == call.source:
            return Call(Kind.UNLINK, source)
        return None

    def route_listing(self, stop: Stop) -> None:
        folder = b""
        with contextlib.suppress(OSError):
            folder = os.readlink(b"/proc/%d/fd/%d" % (stop.thread, stop.arguments[0] & 0xFFFFFFFF))
        if self.veil.names.get(folder):
            self._returns[stop.thread] = lambda size: self._filter(stop, folder, size)

    def follows(self, thread: int) -> bool:
        return thread in self._returns or thread in self.followed

    def returned(self, thread: int, result: int, *, has_closed: bool) -> None:
        if then := self._returns.pop(thread, None):
            then(result)
        elif left := self.followed.pop(thread, 0):
            if has_closed:
                self.publish_ready()
            self.followed |= {thread: left - 1} if left > 1 and self.drafts else {}

    def ended(self, thread: int) -> None:
        self.returned(thread, -errno.EINTR, has_closed=False)
        self.followed.pop(thread, None)

    def publish_ready(self) -> None:
        opened, now = programs.Outputs(self._tracer.processes), time.monotonic()
        for path, draft in list(self.drafts.items()):
            file, place = self.veil.files.get(path), self.veil.at(path)
            if draft.calls or (file and draft.writes < file.writes):
                continue
            if not (sight := half_files.sight_at(place)) or opened.has(place, may_be_mapped=True):
                draft.closed_at = 0.0
                continue
            draft.closed_at = draft.closed_at or now
            is_shorter = file and sight.size < file.size
            if not is_shorter or now > draft.closed_at + _RESTING_SECONDS:
                with contextlib.suppress(OSError):  # it is tried again as the run ends
                    self._publish(path)

    def keep(self, paths: list[bytes]) -> None:
        """What the run has done to these paths, or else to any, is to stay. Raises ``OSError``."""

        def is_kept(path: bytes) -> bool:
            return not paths or not {*paths}.isdisjoint(upwards(path))

        for path in filter(is_kept, list(self.drafts)):
            self._publish(path)
        for path in filter(is_kept, list(self._entered)):
            del self._entered[path]
            self.veil.lift(path)
        for path in filter(is_kept, sorted(self._emptied - {b""})):
            self._emptied.remove(path)
            self._reveal(path)
            self.veil.lift(path)

    def fail(self) -> None:
        """The run has raised, before it removed what the lost one had. So that is put back."""
        for path in [x for x, file in self.veil.files.items() if not file.sight]:
            with contextlib.suppress(OSError):
                if os.path.lexists(place := self.veil.at(path)) and not self._is_moved(place):
                    self._await_record()
                    self.veil.reveal(path)

    def _is_moved(self, place: bytes) -> bool:
        inode = os.lstat(place).st_ino
        return any(x.sight and x.sight.inode == inode for x in self.veil.files.values())

    def conclude(self) -> list[bytes]:
        """The run has returned. Gives the drafts that could not be put in their places."""
        for path in list(self.drafts):
            with contextlib.suppress(OSError):
                self._publish(path)
        for path in sorted(self._altered):
            self.veil.dispute(path)
        return [path for path in self.drafts if os.path.lexists(self.veil.at(path))]

    def reveal_the_rest(self) -> list[bytes]:
        """It owes nothing, so what it has not made goes. Gives the paths that could not."""
        with contextlib.suppress(OSError):
            for path in filter(self._is_missed, self.veil.files):
                self.veil.dispute(path)
            self._await_record()
            if not self.disputed:
                self.veil.reveal_all()
        return list(self.veil.files)

    def _is_missed(self, path: bytes) -> bool:
        """Somebody else has read a result that the run has not made again."""
        file, place = self.veil.files[path], self.veil.at(path)
        if not (file.is_lost and stat.S_ISREG(file.mode) and self.veil.is_unchanged(path)):
            return False
        is_read = os.lstat(path).st_atime_ns != file.accessed or (
            file.was_read and not self._reads_back
        )
        is_omitted = path not in self.drafts and not os.path.lexists(place)
        return is_read and is_omitted and not self._payments.is_temporary(path)

    # Each kind of call.

    def _check(self, path: bytes, call: Call) -> None:
        """What somebody else has changed is theirs, unless they have only added to it."""
        while (top := self.veil.top(path)) and not self.veil.is_unchanged(top):
            file, place = self.veil.files[top], self.veil.at(top)
            is_an_update = call.kind is Kind.OPEN and call.flags & WRITING and not _appends(call)
            if top in self.drafts or os.path.isdir(place):
                return
            if self._has_grown(file) and not (is_an_update or call.kind is Kind.RENAME):
                return
            is_there, self._payments.has_heard = os.path.lexists(top), True
            is_replaced = not file.sight and os.path.isfile(place) and os.path.getsize(place)
            is_taken = not is_there and file.has_sequel and stat.S_ISREG(file.mode)
            if is_replaced or is_taken or (is_there and file.is_array):
                self.veil.dispute(top)
            self.veil.lift(top, for_good=not (top in self.disputed or stat.S_ISDIR(file.mode)))

    def _moves_a_folder(self, stop: Stop, call: Call) -> bool:
        """One that is the same for everybody, but has veiled files. True if that is done."""
        veil, folder = self.veil, call.source or call.path
        if call.kind is Kind.UNLINK and folder in self._entered and not veil.top(folder):
            veil.lower(self._entered[folder])
            if veil.is_unchanged(folder) and not any(
                os.path.lexists(veil.at(x)) and not os.path.isdir(veil.at(x))
                for x in (veil.at(folder), *half_files.within(veil.at(folder)))
            ):
                shutil.rmtree(veil.at(folder), ignore_errors=True)
                del self._entered[folder]
                self._tracer.answer(stop, 0)
                return True
            veil.lift(folder, for_good=False)
        for own in filter(None, (call.path, call.source)):
            if not veil.top(own) and os.path.isdir(own):
                for path in [x for x in veil.files if x.startswith(own + b"/")]:
                    self._reveal(path)
        is_old = call.source and not (veil.top(call.source) or self._log().is_own(call.source))
        if is_old and (top := veil.top(call.path)) and not _is_one_file(call.source, call.path):
            self._reveal(top)  # or its draft would be all that is left of it
        elif call.source and os.path.isdir(veil.at(call.source)) and veil.top(call.source):
            self._reveal(veil.top(call.source))
        return False

    def _enter(self, path: bytes) -> bool:
        """False if the call would not make a veiled folder."""
        file = self.veil.files.get(path)
        if not file or self.veil.top(path) != path or os.path.lexists(self.veil.at(path)):
            return False
        if not stat.S_ISDIR(file.mode):
            self._reveal(path)
            return False
        self._payments.wrote(path, is_afresh=True)
        if not self._log().is_own(path):
            self._log().take_over(path, b"", file.mode)
        if file.is_array:
            self._log().answer_for(path, Start.PARTIAL)
        self._await_record()
        self._entered[path] = file
        self.veil.lift(path, for_good=False)
        return True

    def _takes_as_it_is(self, stop: Stop, shape: Shape, call: Call) -> bool:
        """An empty file needs no draft, and as a lock must be the one that others open."""
        file = self.veil.files.get(path := call.path)
        is_empty = file and stat.S_ISREG(file.mode) and not file.size
        is_made = (
            call.kind is Kind.OPEN and call.flags & os.O_CREAT and shape.kind is not Kind.MKNOD
        )
        if not (file and is_empty and is_made and self.veil.top(path) == path):
            return False
        if os.path.lexists(self.veil.at(path)) or not self.veil.is_unchanged(path):
            return False
        self._log().take_over(path, b"", file.mode, before=None)
        self._await_record()
        self.veil.lift(path)
        os.utime(path)
        if call.flags & os.O_EXCL:
            self._tracer.alter(stop, {shape.flags: call.flags & ~os.O_EXCL})
        return True

    def _write(self, stop: Stop, call: Call) -> None:
        """The call may make a draft, or change it."""
        veil, path, is_open = self.veil, call.path, call.kind is Kind.OPEN
        is_there = os.path.lexists(veil.at(path))
        veil.prepare(path, is_written=is_open and not call.only_makes)
        is_futile = call.only_makes if is_there else is_open and not call.flags & os.O_CREAT
        if is_futile or not os.path.isdir(folder_of(veil.at(path))):
            return
        if call.source and not os.path.lexists(veil.at(call.source)):
            return
        is_afresh = not is_open or bool(call.flags & (os.O_TRUNC | os.O_EXCL))
        self._payments.wrote(path, is_afresh=is_afresh)
        if call.kind is Kind.RENAME:
            self._payments.wrote(call.source, is_afresh=True)
            if os.path.isdir(call.source) and not os.path.islink(call.source):
                self._returns[stop.thread] = lambda result: self._arrived(path, result)
                return
        if (draft := self.drafts.get(path)) is None:
            if (draft := self._begin(path, call, is_afresh=is_afresh)) is None:
                return
        draft.calls, draft.closed_at = draft.calls + 1, 0.0
        draft.only_appends &= _appends(call)

        def done(result: int) -> None:
            draft.calls, draft.writes = draft.calls - 1, draft.writes + (result >= 0)
            if is_open and result >= 0:
                self.followed[stop.thread] = _STEPS
            else:
                self.publish_ready()

        self._returns[stop.thread] = done

    def _begin(self, path: bytes, call: Call, *, is_afresh: bool) -> _Draft | None:
        """None if it has become somebody else's while the run waited for its turn."""
        log, holds = self._log(), is_afresh and call.kind is Kind.OPEN
        mode = stat.S_IFREG | (call.mode if call.kind is Kind.OPEN else 0o666)
        how = {"is_afresh": holds, "adds": not is_afresh, "holds": holds, "wants_turn": holds}
        source = {} if call.kind is Kind.OPEN else {"source": call.source or path}
        file = log.take_over(path, self.veil.base(path), mode, **how, **source)
        try:
            self._await_record()
            self._check(path, call)
        finally:
            if self._send() or not self.veil.top(path):
                log.give_back(file)
        return self.drafts.setdefault(path, _Draft(file)) if self.veil.top(path) else None

    def _arrived(self, folder: bytes, result: int) -> None:
        """A whole folder has been renamed to a veiled one's name."""
        if result >= 0:
            place = self.veil.at(folder)
            paths = [folder + x[len(place) :] for x in (place, *half_files.within(place))]
            log, call = self._log(), Call(Kind.RENAME, folder, folder)
            for path in paths:
                if os.path.isdir(own := self.veil.at(path)) and not os.path.islink(own):
                    log.take_over(path, b"", stat.S_IFDIR | 0o777)
                else:
                    file = log.take_over(path, self.veil.base(path), 0o100666, source=call.source)
                    self.drafts[path] = _Draft(file, only_appends=False)
            with contextlib.suppress(OSError):  # it is tried again as the run ends
                self._await_record()
                self._reveal(folder)

    def _filter(self, stop: Stop, folder: bytes, size: int) -> None:
        """Each name that the run is not to see becomes a dot. Those that only it has come last."""
        with contextlib.suppress(OSError):  # it has been killed
            if not size:
                self._extend(stop, folder)
                return
            if (folder, stop.arguments[0]) not in self._unlisted:
                absent = [x for x in self.veil.within(folder) if not self.veil.files[x].sight]
                self._unlisted[folder, stop.arguments[0]] = absent
            data, at = bytearray(self._tracer.read(stop.thread, stop.arguments[1], max(size, 0))), 0
            while at < size:
                end, start = at + _HEAD.unpack_from(data, at)[2], at + _HEAD.size - 1
                path = folder + b"/" + bytes(data[start + 1 : end]).partition(b"\0")[0]
                if path in self.veil.files:
                    self._check(path, Call(Kind.LOOK, path))
                if path in self.veil.files and not os.path.lexists(self.veil.at(path)):
                    data[start : start + len(_DOT)], self._has_asked = _DOT, True
                at = end
            self._tracer.write(stop.thread, stop.arguments[1], bytes(data))

    def _extend(self, stop: Stop, folder: bytes) -> None:
        descriptor, address, room = stop.arguments[:3]
        paths, data = self._unlisted.pop((folder, descriptor), []), b""
        while paths and len(data) + _LONGEST_ENTRY <= max(room & 0xFFFFFFFF, _LONGEST_ENTRY):
            self._check(path := paths.pop(), Call(Kind.LOOK, path))
            if not os.path.lexists(path) and os.path.lexists(place := self.veil.at(path)):
                found, name = os.lstat(place), os.path.basename(path)
                size = (_HEAD.size + len(name) + 8) & ~7
                head = _HEAD.pack(found.st_ino, _LAST, size, stat.S_IFMT(found.st_mode) >> 12)
                data += (head + name).ljust(size, b"\0")
        if 0 < len(data) <= room & 0xFFFFFFFF:
            self._unlisted[folder, descriptor], self._has_asked = paths, True
            self._tracer.write(stop.thread, address, data)
            self._tracer.answer(stop, len(data))

    # What becomes of drafts.

    def _reveal(self, path: bytes) -> None:
        for own in [x for x in self.drafts if path in upwards(x)]:
            self._publish(own)
        if self.veil.top(path):
            self.veil.reveal(path)

    def _publish(self, path: bytes) -> None:
        veil, draft = self.veil, self.drafts[path]
        file, place = veil.files.get(path), veil.at(path)
        if path in self.disputed or not os.path.lexists(place):
            return
        self._await_record()
        is_open = programs.Outputs(self._tracer.processes).has(place, may_be_mapped=True)
        is_unchanged = veil.is_unchanged(path) if file else not os.path.lexists(path)
        if file and draft.only_appends and not is_open and self._has_grown(file):
            self._add_the_rest(file, place)
        elif not is_unchanged:
            veil.dispute(path)
            return
        elif not (file and file.sight):
            os.makedirs(folder_of(path), exist_ok=True)
            os.rename(place, path)
        else:
            self._replace(file, place, is_open=is_open)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(place)
        for folder in [x for x in upwards(folder_of(path)) if x in veil.files][::-1]:
            self._open_up(folder, path)
        veil.lift(path)
        del self.drafts[path]
        self._log().took_over(draft.file, draft.writes, is_open=is_open)

    def _open_up(self, folder: bytes, but: bytes) -> None:
        """The run has a draft of a whole folder, a file of which is now everybody's."""
        place = self.veil.at(folder)
        for path in [folder + b"/" + x for x in os.listdir(place)]:
            if not (path in self.veil.files or path in self.drafts or path in upwards(but)):
                self.veil.reveal(path)
        self.veil.lift(folder)

    def _replace(self, file: Veiled, place: bytes, *, is_open: bool) -> None:
        path, found, size = file.path, os.lstat(file.path), os.lstat(place).st_size
        if _is_one_file(place, path):
            return
        if not stat.S_ISREG(found.st_mode) or os.path.islink(place):
            os.rename(place, path)
            return
        is_read = found.st_atime_ns != file.accessed
        is_doubted = file.is_lost and self._has_asked and (is_read or file.was_read)
        if is_doubted or file.is_in_place:
            is_kept = begin_alike(place, path, found.st_size)
            if is_doubted and not (is_kept or file.adds):
                self.veil.dispute(path) if is_read else self._altered.add(path)
            if file.is_in_place and not is_open:
                if not is_kept:
                    with open(place, "rb") as draft, open(path, "r+b") as shared:
                        shutil.copyfileobj(draft, shared)
                        shared.truncate()
                elif size > found.st_size:
                    _append(place, found.st_size, path)
                with contextlib.suppress(PermissionError):  # it is another account's
                    os.utime(path)
                return
        access.copy(os.fsdecode(path), os.fsdecode(place))
        os.rename(place, path)

    def _add_the_rest(self, file: Veiled, place: bytes) -> None:
        """Others have added to it, so the lost run's lines stay."""
        base = self.veil.base(file.path)
        is_alike = begin_alike(place, file.path, file.size)
        _append(place, file.size if is_alike else os.path.getsize(base) if base else 0, file.path)

    def _has_grown(self, file: Veiled) -> bool:
        now = half_files.sight_at(file.path)
        is_same = now and file.sight and now.inode == file.sight.inode
        return bool(file.adds and is_same and now and now.size > file.size)

    def _await_record(self) -> None:
        if error := self._send():
            raise OSError(error, errno.errorcode[error])


def _appends(call: Call) -> bool:
    return call.kind is Kind.OPEN and call.flags & (os.O_APPEND | os.O_TRUNC) == os.O_APPEND


def _append(place: bytes, start: int, path: bytes) -> None:
    with open(place, "rb") as draft, open(path, "ab") as shared:
        draft.seek(start)
        shutil.copyfileobj(draft, shared)


def _is_one_file(one: bytes, other: bytes) -> bool:
    with contextlib.suppress(OSError):
        return os.path.samestat(os.lstat(one), os.lstat(other))
    return False
