"""Lead a rerun's calls past the veiled files to its ``drafts``, in its recorder. See ``veils``.

A veiled folder needs no draft: once the rerun makes it again, it is the same for everybody, and
only the files in it are still veiled.
"""

import contextlib
import errno
import os
import shutil
import stat
import sys
from collections.abc import Callable
from typing import Final

from tidegraph.core.files.records import folder_of
from tidegraph.protocol.begun import Start
from tidegraph.runtime.executor.files import half_files, programs
from tidegraph.runtime.executor.files.system_calls import Kind, Shape
from tidegraph.runtime.executor.files.veils import Veiled
from tidegraph.runtime.executor.recorder.drafts import Draft, Drafts, is_one_file
from tidegraph.runtime.executor.recorder.listings import Listings
from tidegraph.runtime.executor.recorder.plans import Call
from tidegraph.runtime.executor.recorder.tracing import Stop, Tracer

_STEPS: Final = 128  # calls that a thread is followed for, to see it close a draft
_MOST_FOLLOWED: Final = 256  # drafts. Later ones are seen to be closed at the next change or look


class Rerouting:
    """Of one run."""

    def __init__(self, drafts: Drafts, tracer: Tracer) -> None:
        self.drafts, self.veil = drafts, drafts.veil
        self._tracer, self._payments, self._log = tracer, drafts.payments, drafts.log
        self._listings = Listings(drafts, tracer)
        self._returns: dict[int, Callable[[int], None]] = {}  # by the thread that is in that call
        self._followed: dict[int, int] = {}  # threads, with how many more calls
        self._openings = 0
        self._emptied: set[bytes] = set()  # among the superseded
        self._entered: dict[bytes, Veiled] = {}  # the folders that it has made again
        for path, file in self.veil.files.items():
            if file.is_array or (stat.S_ISDIR(file.mode) and self.veil.top(path) == path):
                self._log().answer_for(path, Start.PARTIAL if file.is_array else Start.FOLDER)

    def route(
        self, stop: Stop, shape: Shape, call: Call, given: tuple[bytes, bytes]
    ) -> Call | None:
        """Gives what the call does to everybody's paths. Raises ``OSError`` if it must fail.

        The kernel would take its path and its source for those that are ``given``.
        """
        veil, drafts = self.veil, self.drafts
        if drafts.by_path and not call.is_a_look:
            drafts.publish_ready()
        for path in filter(None, (call.path, call.source)):
            drafts.check(path, is_update=not (call.is_a_look or _appends(call)))
        if veil.is_superseded(call.path) and veil.files[veil.top(call.path)].is_in_place:
            if self._is_a_test_of_an_old_file(call):
                return None
            self._refuse_reading(call)
        if not call.is_a_look:
            if self._hides_again(call) or self._enters(call):
                self._tracer.answer(stop, 0)
                return None
            call = self._change(stop, shape, call)
        path, source = veil.at(call.path), call.source and veil.at(call.source)
        places = {shape.path[1]: path} if path != given[0] else {}
        places |= {shape.source[1]: source} if shape.source and source != given[1] else {}
        if places:
            self._tracer.alter(stop, places)
        if path == call.path:
            return call._replace(source=source)
        is_taken_in = call.kind is Kind.RENAME and source == call.source
        return Call(Kind.UNLINK, source) if is_taken_in else None

    def route_listing(self, stop: Stop) -> None:
        if then := self._listings.begin(stop):
            self._returns[stop.thread] = then

    def route_working_folder(self, stop: Stop) -> None:
        def mend(size: int) -> None:
            with contextlib.suppress(OSError):  # it has been killed
                found = self._tracer.read(stop.thread, stop.arguments[0], max(size, 0))
                if (meant := self.veil.meant(found)) != found:
                    self._tracer.write(stop.thread, stop.arguments[0], meant)
                    self._tracer.answer(stop, len(meant))

        self._returns[stop.thread] = mend

    def follows(self, thread: int) -> bool:
        return thread in self._returns or thread in self._followed

    def returned(self, thread: int, result: int, *, has_closed: bool) -> None:
        if then := self._returns.pop(thread, None):
            then(result)
        elif left := self._followed.pop(thread, 0):
            if has_closed:
                self.drafts.publish_ready()
            self._followed |= {thread: left - 1} if left > 1 and self.drafts.by_path else {}

    def ended(self, thread: int, *, was_killed: bool) -> None:
        for draft in self.drafts.by_path.values():
            draft.is_cut |= was_killed
        self.returned(thread, -errno.EINTR, has_closed=False)
        self._followed.pop(thread, None)

    def _is_a_test_of_an_old_file(self, call: Call) -> bool:
        """The earlier run had found it there, and so does this one."""
        is_a_test = call.kind is Kind.LOOK and call.path not in self._emptied
        if is_a_test and not os.path.lexists(call.path):
            self.veil.dispute(call.path)
        return is_a_test

    def _refuse_reading(self, call: Call) -> None:
        """What the earlier run had found there has gone."""
        if call.kind is Kind.RENAME or (call.kind is Kind.OPEN and call.flags & os.O_TRUNC):
            self._emptied.add(call.path)
        may_read = call.kind is Kind.OPEN and not (call.flags & os.O_WRONLY or call.is_a_trial)
        if may_read and call.path not in self._emptied:
            self.veil.dispute(call.path)

    def _enters(self, call: Call) -> bool:
        """True if the call makes a veiled folder again, and that is done."""
        veil, path, log = self.veil, call.path, self._log()
        if call.kind is not Kind.MKDIR or veil.top(path) != path:
            return False
        if not stat.S_ISDIR((file := veil.files[path]).mode) or os.path.lexists(veil.at(path)):
            return False
        self._payments.wrote(path, is_afresh=True)
        if not log.is_own(path):
            log.take_over(path, b"", file.mode)
        if file.is_array:
            log.answer_for(path, Start.PARTIAL)
        self.drafts.await_record()
        self._entered[path] = file
        self.drafts.touched.add(path)
        veil.lift(path, for_good=False)
        return True

    def _hides_again(self, call: Call) -> bool:
        """True if the call removes such a folder that has only veiled files, and that is done."""
        veil, folder = self.veil, call.path
        if call.kind is not Kind.UNLINK or not veil.within(folder) or veil.top(folder):
            return False
        names = {*veil.within(folder), *(folder + b"/" + x for x in os.listdir(folder))}
        if any(os.path.lexists(veil.at(x)) for x in names):
            raise OSError(errno.ENOTEMPTY, os.strerror(errno.ENOTEMPTY))
        if folder not in self._entered:
            self.drafts.reveal(folder)
            return False
        veil.lower(self._entered.pop(folder))
        shutil.rmtree(veil.at(folder), ignore_errors=True)
        self.drafts.touched.discard(folder)
        return True

    def _change(self, stop: Stop, shape: Shape, call: Call) -> Call:
        veil, path = self.veil, call.path
        if veil.is_superseded(path):
            veil.prepare(path, is_written=False)
            return call
        if call.kind in (Kind.UNLINK, Kind.RENAME):
            self.drafts.touched.update(filter(None, [veil.top(call.source or path)]))
        if call.source:
            self._prepare_move(call)
        if (file := veil.files.get(path)) and not os.path.lexists(veil.at(path)):
            if not file.sight and veil.top(path) == path:  # it is missing for everybody
                veil.lift(path, for_good=False)
            elif call.kind is Kind.MKDIR and veil.top(path) == path:  # in place of a file
                self.drafts.reveal(path)
            elif shape.kind is not Kind.MKNOD and self._takes_as_it_is(file, call):
                if call.flags & os.O_EXCL:
                    self._tracer.alter(stop, {shape.flags: call.flags & ~os.O_EXCL})
                return call._replace(flags=call.flags & ~os.O_EXCL)
        if not veil.top(path) and (database := self._database_of(call)):
            veil.lower(Veiled(path, writes=sys.maxsize), like=database)
        if veil.top(path) and call.kind in (Kind.UNLINK, Kind.MKDIR):
            self._payments.wrote(path, is_afresh=True)
        elif veil.top(path):
            self._write(stop, call)
        return call

    def _database_of(self, call: Call) -> bytes:
        """A draft that is being updated, if this file may be its journal.

        Whoever opened the veiled file would apply that to it. See ``RunLog.note_companions``.
        """
        flags = call.flags & (os.O_RDWR | os.O_CREAT | os.O_EXCL | os.O_TRUNC)
        if call.kind is Kind.OPEN and flags == os.O_RDWR | os.O_CREAT:
            opened = programs.Outputs(self._tracer.processes)
            for path, draft in self.drafts.by_path.items():
                is_beside = folder_of(path) == folder_of(call.path) and not os.path.lexists(
                    call.path
                )
                if is_beside and draft.place in opened.updated_in(folder_of(draft.place)):
                    return path
        return b""

    def _prepare_move(self, call: Call) -> None:
        """No folder takes veiled files along, and no draft may be all that is left of a file."""
        veil, source, target = self.veil, call.source, self.veil.top(call.path)
        if _is_folder(veil.at(source)) and not (target and veil.top(source)):
            self.drafts.reveal(veil.top(source) or source)
        is_old = not (veil.top(source) or self._log().is_own(source)) and os.path.lexists(source)
        if target and is_old and not is_one_file(source, call.path):
            self.drafts.reveal(target)
        elif not target and _is_folder(call.path) and _is_folder(source):
            self.drafts.reveal(call.path)

    def _takes_as_it_is(self, file: Veiled, call: Call) -> bool:
        """An empty file needs no draft, and as a lock it must be the one that others open."""
        is_made = call.kind is Kind.OPEN and call.flags & os.O_CREAT
        is_empty = stat.S_ISREG(file.mode) and not file.size and self.veil.is_unchanged(file.path)
        if not (is_made and is_empty and self.veil.top(file.path) == file.path):
            return False
        self._log().take_over(file.path, self.veil.base(file.path), file.mode, before=None)
        self.drafts.await_record()
        self.veil.lift(file.path)
        os.utime(file.path)
        return True

    def _write(self, stop: Stop, call: Call) -> None:
        """The call may make a draft, or change it."""
        veil, path, is_open = self.veil, call.path, call.kind is Kind.OPEN
        is_there = os.path.lexists(place := veil.at(path))
        veil.prepare(path, is_written=is_open and not call.only_makes)
        is_futile = call.only_makes if is_there else is_open and not call.flags & os.O_CREAT
        is_futile |= bool(call.source) and not os.path.lexists(veil.at(call.source))
        if is_futile or not os.path.isdir(folder_of(place)) or (is_open and _is_folder(place)):
            return
        is_afresh = not is_open or bool(call.flags & (os.O_TRUNC | os.O_EXCL))
        self._payments.wrote(path, is_afresh=is_afresh)
        if call.kind is Kind.RENAME:
            self._payments.wrote(call.source, is_afresh=True)
            if _is_folder(veil.at(call.source)):
                self._returns[stop.thread] = lambda result: self._arrived(path, result)
                return
        if not (draft := self.drafts.by_path.get(path) or self._begin(call, is_afresh=is_afresh)):
            return
        draft.calls, draft.closed_at = draft.calls + 1, 0.0
        draft.may_be_mapped |= not is_open or bool(call.flags & os.O_RDWR)
        draft.only_appends &= _appends(call)

        def done(result: int) -> None:
            draft.calls, draft.writes = draft.calls - 1, draft.writes + (result >= 0)
            if is_open and result >= 0:
                self._openings += 1
                self._followed |= {stop.thread: _STEPS} if self._openings <= _MOST_FOLLOWED else {}
            else:
                self.drafts.publish_ready()

        self._returns[stop.thread] = done

    def _begin(self, call: Call, *, is_afresh: bool) -> Draft | None:
        """None if it has become somebody else's while the run waited for its turn."""
        veil, log, path, is_open = self.veil, self._log(), call.path, call.kind is Kind.OPEN
        turn = dict.fromkeys(("is_afresh", "holds", "wants_turn"), is_afresh and is_open)
        mode, source = (call.mode, {}) if is_open else (0o666, {"source": call.source or path})
        file = log.take_over(
            path, veil.base(path), stat.S_IFREG | mode, adds=not is_afresh, **turn, **source
        )
        self.drafts.await_record()
        self.drafts.check(path, is_update=not _appends(call))
        if not veil.top(path):
            log.give_back(file)
            return None
        return self.drafts.by_path.setdefault(path, Draft(file, veil.at(path), only_appends=True))

    def _arrived(self, folder: bytes, result: int) -> None:
        """A whole folder has been renamed to a veiled one's name."""
        veil, log, place = self.veil, self._log(), self.veil.at(folder)
        if result < 0:
            return
        for own in (place, *half_files.within(place)):
            path = folder + own[len(place) :]
            self._payments.wrote(path, is_afresh=True)
            if _is_folder(own):
                log.take_over(path, b"", stat.S_IFDIR | 0o777)
            else:
                file = log.take_over(path, veil.base(path), stat.S_IFREG | 0o666, source=folder)
                self.drafts.by_path[path] = Draft(file, own, only_appends=False, may_be_mapped=True)
        with contextlib.suppress(OSError):  # it is tried again as the run ends
            self.drafts.await_record()
            self.drafts.touched.update(veil.open_the_way(folder + b"/."))
        self.drafts.publish_ready()


def _appends(call: Call) -> bool:
    return call.kind is Kind.OPEN and call.flags & (os.O_APPEND | os.O_TRUNC) == os.O_APPEND


def _is_folder(path: bytes) -> bool:
    return os.path.isdir(path) and not os.path.islink(path)
