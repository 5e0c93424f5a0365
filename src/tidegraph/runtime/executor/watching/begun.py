"""What the running task does to files, and what its earlier runs did. See ``protocol.begun``.

Its ``recorder`` sees local paths. Hooks see remote storage, and which folders are Zarr's arrays.
"""

import contextlib
import errno
import gc
import os
import threading
from collections.abc import Callable, Hashable, Iterator
from typing import Any, Final

import psutil
from xxhash import xxh3_64_intdigest

from tidegraph.filesystem import fencing
from tidegraph.protocol.begun import BegunFile, Event, Filling, Run
from tidegraph.protocol.names import client_of
from tidegraph.runtime.executor.channel import Channel
from tidegraph.runtime.executor.files import (
    file_watch,
    half_files,
    recording,
    remote_files,
    scratch_files,
    stranded_files,
)
from tidegraph.runtime.executor.files.file_news import Teller
from tidegraph.runtime.executor.files.file_watch import PASSIVE, Closing, Finish, Use
from tidegraph.runtime.executor.files.inheritance import Inheritance
from tidegraph.runtime.executor.files.left_files import LeftFiles, UnfinishedFile, listed
from tidegraph.runtime.executor.files.owed_files import Payments
from tidegraph.runtime.executor.files.own_files import OwnFiles
from tidegraph.runtime.executor.files.readings import OwnReadings
from tidegraph.runtime.executor.files.recording import (
    Account,
    Discard,
    HasOutlets,
    HasUnclosed,
    Report,
    Watch,
)
from tidegraph.runtime.executor.files.shards import Cell
from tidegraph.runtime.executor.files.system_calls import Kind, stop_at, stop_at_all, stop_at_kinds
from tidegraph.runtime.executor.journal import NOTED, OUTLETS, RUNNING
from tidegraph.runtime.executor.watching import blind_writes, file_uses, store_uses

_NOTHING: Final = Account()
_KEPT: Final = "What a task removes takes room until it ends, or calls tidegraph.keep_files()."
_SET_ASIDE: Final = "An earlier run's files may be taking room: see `tidegraph aside`."


class ContestedFile(RuntimeError):
    def __str__(self) -> str:
        return (
            f"another task has written {self.args[0]} while this one ran, so this one may not "
            "rely on it. Give each task a file of its own, as by naming it in the function, or "
            "have them call tidegraph.keep_files(path) once they are done with it"
        ) + "".join(self.args[1:])


class BegunFiles:
    """Any of a task's threads may use a file. Paths are real ones, or remote addresses."""

    def __init__(
        self,
        channel: Channel,
        words: memoryview,
        running: Callable[[], Run],
        await_lease: Callable[[], None],
        key: Callable[[], Hashable],
        unwatched: str,
    ) -> None:
        """Those words are ``Journal.run``. ``unwatched`` is why there is no recorder."""
        self._channel, self._words, self._running, self._key = channel, words, running, key
        self._teller = Teller(channel, lambda: self.run or running(), await_lease)
        self._inheritance = Inheritance(self._teller, await_lease, key, unwatched)
        self._lock, self._process = threading.RLock(), os.getpid()
        self.is_in_batch = False  # at other times nobody can hear an answer
        self.run: Run | None = None  # once it has to be ended
        self._entered = 0, 0  # an edition, and the graph that last waited for it
        self._watched: frozenset[str] = frozenset()
        self._filling = Filling()
        self._stranded: tuple[bytes, ...] = ()
        self._told: object = None  # to the recorder: see ``_to_tell``
        self._stops_at_looks = self._is_known = False
        self._calls: frozenset[int] = frozenset()
        self._deferred: list[Callable[[], None]] = []
        self._account: Account = _NOTHING
        words[OUTLETS] = 1
        fencing.note_read, fencing.confirm_reads = self._note_read, self._confirm_reads
        self._reset()

    @property
    def has_written(self) -> bool:
        return self._own.has_written or self._account.has_log

    def minds_reads(self) -> object:
        is_minded = self.left.watched or self._inheritance.spoilt or self._minded_folders()
        return is_minded and not self.left.is_concluding

    def start_batch(self, *, is_known: bool) -> None:
        """Until it has other code than Dask's and its libraries', no call of its is stopped."""
        if is_known or self._is_known:
            self._words[OUTLETS] = 1
        self.is_in_batch, self._is_known = True, is_known
        blind_writes.is_on = not (recording.is_on or is_known)
        if recording.is_on and not is_known:
            stop_at(looks=False)

    def is_wary(self, edition: int) -> bool:
        """Whether the runs of a batch with this edition need ``start_run``."""
        is_behind = edition != self._entered[0] or self._told != self._to_tell()
        return is_behind or bool(self._watched or self._calls)

    def start_run(self, edition: int, *, is_heir: bool) -> None:
        """Raises if an earlier run has left files that this one cannot be trusted with."""
        entered = edition, (run := self._running()).graph
        is_told = self._told == self._to_tell()
        if entered == self._entered and is_told and not (is_heir or self._calls):
            return
        with self._at_work():
            if entered != self._entered:
                heard = self._teller.ask(Event.ENTERS) if edition else None
                self._watched = frozenset(map(os.fsdecode, heard.watched if heard else ()))
                self._filling = heard.filling if heard else Filling()
                self._stranded = stranded_files.out_of_sight(heard.stranded if heard else ())
                self._calls = frozenset(heard.calls if heard else ())
                self.left.watched, self._entered = self._watched, entered
            call = self._call() if self._calls else 0
            if inherits := is_heir or call in self._calls:
                self.left.inherit(self._inheritance.receive(call))
            if not (recording.is_on or self._is_known):
                self._inheritance.admit_blindness(run)
                file_uses.mind_looks()
                blind_writes.start_run()
            elif recording.is_on and (inherits or self._told != self._to_tell()):
                self._tell_recorder(run)
            if self.left.watched:
                file_uses.mind_listings() if recording.is_on else file_uses.mind_looks()
                store_uses.mind_readers(self._wrote_chunk)
            if self._minded_folders():
                file_uses.mind_looks()

    def ask_leave(self, *, has_writers: bool) -> None:
        """For a run that is about to start, if it could act without its recorder's knowing."""
        if self._is_known and not has_writers:
            self._words[OUTLETS] = 0
        elif self._is_known or not recording.is_on or recording.ask(HasOutlets()):
            self._teller.put(Event.ACTS)

    def use(self, path: str, use: Use) -> Finish | None:
        """The task is about to. Gives what to call once the file is closed."""
        if use in PASSIVE and not self.minds_reads():
            return None
        if self._channel.is_asking():  # a finaliser or a signal's handler has cut in
            return None
        with self._lock:
            if not self.is_in_batch:
                return None
            with self._at_work():
                if self.left.watched and use is not Use.ROOT:
                    self.left.use(path, use)
                if use in PASSIVE and os.fsencode(path).startswith(self._minded_folders()):
                    self._searches.note(os.fsencode(path), use)
                finish = self._own.begin(path, use)
                left, unseen = self.left, self.left.take_unseen(path)
        for file in unseen:  # without the lock, which the storage's own thread may need
            remaining = remote_files.settle(file, path)
            with self._lock:
                if left is self.left:
                    with self._at_work():
                        left.saw(file, remaining)
        return None if finish is None else self._from_any_thread(finish)

    def end_run(self) -> bool:
        """It has returned. Raises if its result cannot be trusted.

        Gives whether that must be stored, since to make it again could change files twice.
        """
        with self._at_work():
            has_unclosed = self._own.has_unclosed() or (
                recording.is_on and recording.ask(HasUnclosed())
            )
        if has_unclosed:  # it may be garbage, which a serial run would close as it exits
            gc.collect()
        with self._at_work():
            account = self._take_account(has_returned=True)
            if account.contested:
                raise _contested(account)
            self.left.conclude()
            self._inheritance.conclude(account)
            self._searches.conclude(self._teller, account.listed)
            self._readings.confirm()
            has_changed = account.has_log or bool(
                self._inheritance.debts or self._inheritance.veils
            )
            self._end(Event.RETURNED)
        return has_changed

    def fail(self, error: BaseException) -> BaseException:
        """It has raised this. Gives the error to send to its user."""
        if not self.run and self._words[NOTED] != self._running().assignment:
            return error
        with self._at_work():
            account = self._take_account(has_returned=False)
            self._own.fail()
            if not isinstance(error, UnfinishedFile | ContestedFile):  # the kernel had no words
                if refusal := account.misread and UnfinishedFile(os.fsdecode(account.misread)):
                    error = _caused_by(refusal, error)
                elif account.contested:
                    error = _caused_by(_contested(account), error)
            if isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT):
                if account.has_kept:
                    error.add_note(_KEPT)
                if self._inheritance.has_records:
                    error.add_note(_SET_ASIDE)
            unfinished = [*account.written, *(file.path for file in self._unfinished())]
            if isinstance(error, UnfinishedFile):
                self.left.named(error)
            elif paths := [*map(os.fsdecode, dict.fromkeys(reversed(unfinished)))]:
                with contextlib.suppress(Exception):
                    error.add_note(f"The task may not have finished writing {listed(paths)}.")
        return error

    def end_batch(self, *, has_raised: bool) -> None:
        with self._lock:
            if self.run:
                with self._at_work():
                    self._end(Event.RAISED if has_raised else Event.RETURNED)
            self.is_in_batch = False

    def _minded_folders(self) -> tuple[bytes, ...]:
        """Dask's own readers raise if they miss a file."""
        return () if self._is_known else self._stranded

    def _to_tell(self) -> tuple[frozenset[str], str, tuple[bytes, ...], Filling]:
        filling = Filling() if self._is_known else self._filling
        return self._watched, _cache(), self._minded_folders(), filling

    def _tell_recorder(self, run: Run) -> None:
        inherited, debts = [*self.left.watched - self._watched], self._inheritance.debts
        self._told = *_, stranded, filling = self._to_tell()
        veils, minds_local = self._inheritance.veils, any(x[:1] == "/" for x in self.left.watched)
        if veils:
            stop_at_all()
        elif stranded or (minds_local and not self._is_known):
            stop_at_kinds(Kind.LIST)
        if debts or veils or filling.folders or minds_local:
            stop_at(looks=False)
            stop_at(looks=True)
            self._stops_at_looks = True
        cache = os.fsencode(os.path.realpath(_cache()))
        watched = [*map(os.fsencode, self._watched)], [*map(os.fsencode, inherited)]
        temporary = os.fsencode(os.path.realpath(os.getenv("TMPDIR") or "/tmp"))
        watch = Watch(run, cache, *watched, debts, filling, veils, temporary, stranded)
        if refusal := recording.ask(watch).unrevealed:
            raise UnfinishedFile(*map(os.fsdecode, refusal))

    def _take_account(self, *, has_returned: bool) -> Account:
        assert self.run is not None
        if recording.is_on:
            is_connected = bool(self._inheritance.debts and psutil.Process().net_connections())
            self._account = recording.ask(Report(self.run, has_returned, is_connected))
            self.left.merge(self._account.met, os.fsdecode(self._account.misread))
        elif has_returned and self._inheritance.debts:  # and all that it can do is look
            (payments := Payments(self._inheritance.debts)).has_heard = True
            self._account = Account(owed=payments.outstanding()[0])
        return self._account

    def _from_any_thread(self, finish: Finish) -> Finish:
        process, own = os.getpid(), self._own

        def closed(closing: Closing) -> None:
            if os.getpid() != process:
                return
            if file_watch.thread.is_ours or self._channel.is_asking():  # a finaliser has cut in
                self._deferred.append(lambda: finish(closing))
                return
            with self._lock:
                if own is self._own:
                    with self._at_work():
                        finish(closing)

        return closed

    def _note_read(self, part: int, digest: int, array: str) -> None:
        if os.getpid() == self._process:  # a task's fork has no channel
            with self._lock:
                if self.is_in_batch:
                    with self._at_work():
                        self._readings.note(part, digest, array)

    def _confirm_reads(self) -> None:
        if self._readings.is_due and os.getpid() == self._process:
            with self._at_work():
                self._readings.confirm()

    def _wrote_chunk(
        self, address: str, key: Any, was_missing: bool, cells: set[Cell] | None
    ) -> None:
        with self._lock:
            self.left.wrote_chunk(address, key, was_missing, cells)

    @contextlib.contextmanager
    def _at_work(self) -> Iterator[None]:
        is_seen = self._stops_at_looks and self._words[RUNNING]
        unseen = recording.unrecorded() if is_seen else contextlib.nullcontext()
        with self._lock, file_watch.unwatched(), unseen:
            if self.run and self.run != self._running() and not self._own.has_failed:
                self._end(Event.RETURNED)  # it used a file as its result was encoded
            self.run = self.run or self._running()
            yield
            while self._deferred:
                self._deferred.pop()()

    def _unfinished(self) -> list[BegunFile]:
        return [x for x in self._own.files() if x.is_remote or half_files.is_left(x)]

    def _call(self) -> int:
        name = f"{client_of(self._running().graph)} {self._key()!a}"
        return xxh3_64_intdigest(name.encode()) >> 1 | 1

    def _end(self, event: Event) -> None:
        account = self._account
        has_records = self._own.files() or account.has_log or self._inheritance.has_records
        if has_records and event is Event.RAISED:
            self._leave()
        elif has_records and not self._teller.put(event).is_superseded and account.has_kept:
            recording.ask(Discard())
        self._reset()

    def _leave(self) -> None:
        """Say how they are, so that a retry can tell whether their user has mended them."""
        if self._account.has_unclosed:
            gc.collect()
        for file in self._unfinished():
            left_as = None if file.is_remote else half_files.sight_of(file.path)
            self._teller.tell(Event.AMENDS, file._replace(left_as=left_as))
        call = 0
        with contextlib.suppress(Exception):  # its graph has gone, and nothing will be retried
            call = self._call()
        self._teller.ask(Event.RAISED, call=call)

    def _reset(self) -> None:
        self.run = None
        self._account = _NOTHING
        self._deferred.clear()
        self._inheritance.forget()
        self._searches, self._readings = stranded_files.Searches(), OwnReadings(self._teller)
        self._own, self.left = OwnFiles(self._teller), LeftFiles(self._teller, self._watched)


def _contested(account: Account) -> ContestedFile:
    path = os.fsdecode(account.contested)
    return ContestedFile(path, scratch_files.explained(path))


def _cache() -> str:
    """Where programs are to keep what they can make again, by the XDG specification."""
    return os.getenv("XDG_CACHE_HOME") or f"{os.getenv('HOME', '')}/.cache"


def _caused_by(error: BaseException, cause: BaseException) -> BaseException:
    error.__cause__ = cause
    return error.with_traceback(cause.__traceback__)
