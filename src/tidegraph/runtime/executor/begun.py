"""The files that the running task has begun. See ``protocol.begun``."""

import contextlib
import gc
import os
import threading
from collections.abc import Callable, Hashable, Iterator
from typing import Any, Final

from xxhash import xxh3_64_intdigest

from tidegraph.protocol.begun import BegunFile, Event, Run
from tidegraph.protocol.names import client_of
from tidegraph.runtime import half_files
from tidegraph.runtime.executor import (
    file_watch,
    open_files,
    remote_files,
    sightings,
    store_uses,
    system_uses,
)
from tidegraph.runtime.executor.channel import Channel
from tidegraph.runtime.executor.file_news import Teller
from tidegraph.runtime.executor.file_watch import PASSIVE, Closing, Finish, Use
from tidegraph.runtime.executor.guesses import Guesses
from tidegraph.runtime.executor.left_files import LeftFiles, UnfinishedFile, listed
from tidegraph.runtime.executor.own_files import OwnFiles
from tidegraph.runtime.executor.shards import Cell
from tidegraph.runtime.executor.sightings import Sightings

_CONCERN_ITS_OWN: Final = (
    Use.MOVE_ON,
    Use.FAIL,
    Use.FOLDER,
    Use.HOLD,
    Use.WRAP,
    Use.REMOVE,
    Use.ARRIVE,
)


class BegunFiles:
    """Any of a task's threads may use a file. Paths are real ones, or remote addresses."""

    def __init__(
        self,
        channel: Channel,
        running: Callable[[], Run],
        await_lease: Callable[[], None],
        key: Callable[[], Hashable],
    ) -> None:
        self._channel, self._running, self._key = channel, running, key
        self._teller = Teller(
            channel, lambda: self.run or running(), await_lease, lambda: self.is_stopped
        )
        self._lock = threading.RLock()
        self.is_in_batch = False  # at other times nobody can hear an answer
        self.is_stopped = False  # the run is being made to unwind
        self.run: Run | None = None  # once it has to be ended
        self._entered = 0, 0  # an edition, and the graph that last waited for it
        self._watched: frozenset[str] = frozenset()
        self._calls: frozenset[int] = frozenset()
        self._deferred: list[Callable[[], None]] = []
        self._sightings = Sightings(self._look_around)
        self._reset()

    @property
    def has_written(self) -> bool:
        return self._own.has_written

    def minds_reads(self) -> object:
        return (self.left.watched or self._guesses.files) and not self.left.is_concluding

    def is_wary(self, edition: int) -> bool:
        """Whether the runs of a batch with this edition need ``start_run``."""
        return edition != self._entered[0] or bool(self._watched or self._calls)

    def start_run(self, edition: int, *, is_heir: bool) -> None:
        entered = edition, self._running().graph
        if entered == self._entered and not (is_heir or self._calls):
            return
        with self._at_work():
            if edition and entered != self._entered:
                heard = self._teller.ask(Event.ENTERS)
                self.left.watched = self._watched = frozenset(map(os.fsdecode, heard.watched))
                self._calls = frozenset(heard.calls)
            self._entered = entered
            call = self._call() if self._calls else 0
            if is_heir or call in self._calls:
                self.left.inherit(call)
            if self.left.watched:
                system_uses.mind_readers()
                store_uses.mind_readers(self._wrote_chunk)

    def use(self, path: str, use: Use) -> Finish | None:
        """The task is about to. Gives what to call once the file is closed."""
        if (use in _CONCERN_ITS_OWN and not self.run) or (
            use in PASSIVE and not self.minds_reads()
        ):
            return None
        if self._channel.is_asking():  # a finaliser or a signal's handler has cut in
            return None
        with self._lock:
            if not self.is_in_batch:
                return None
            with self._at_work():
                if use is Use.TRY:
                    self._sightings.tries(path)
                    return None
                if use is Use.SURVEY:
                    self._sightings.lists(*os.path.split(path))
                    return None
                if use is Use.RUN:
                    return None
                if self.left.watched and use not in (*_CONCERN_ITS_OWN, Use.ROOT):
                    self.left.use(path, use)
                finish = self._write(path, use)
                left, unseen = self.left, self.left.take_unseen(path)
        for file in unseen:  # without the lock, which the storage's own thread may need
            remaining = remote_files.settle(file, path)
            with self._lock:
                if left is self.left:
                    with self._at_work():
                        left.saw(file, remaining)
        return None if finish is None else self._from_any_thread(finish)

    def end_run(self) -> None:
        """It has returned. Raises if its result cannot be trusted."""
        with self._at_work():
            has_unclosed = self._own.has_unclosed()
        if has_unclosed:  # it may be garbage, which a serial run would close as it exits
            gc.collect()
        with self._at_work():
            self.left.conclude(self._own.was_temporary)
            self._end(Event.DIED if self.is_stopped else Event.RETURNED)

    def fail(self, error: BaseException) -> None:
        """It has raised this, which is yet to be sent to its user."""
        if not self.run:
            return
        with self._at_work():
            self.is_stopped |= not isinstance(error, Exception | SystemExit)
            self._own.fail(error)
            if isinstance(error, UnfinishedFile):
                self.left.named(error)
            elif paths := [os.fsdecode(file.path) for file in self._unfinished()]:
                with contextlib.suppress(Exception):
                    error.add_note(f"The task had not finished writing {listed(sorted({*paths}))}.")

    def end_batch(self, *, has_raised: bool) -> None:
        with self._lock:
            if self.run:
                with self._at_work():
                    ending = Event.RAISED if has_raised else Event.RETURNED
                    self._end(Event.DIED if self.is_stopped else ending)
            self.is_in_batch = self.is_stopped = False

    def _write(self, path: str, use: Use) -> Finish | None:
        own, guesses = self._own, self._guesses
        if use not in PASSIVE and not (self.is_stopped or own.has_failed):
            guesses.review_folders()
        match use:
            case _ if use in PASSIVE:
                guesses.found(path)
            case Use.REMOVE:
                own.removes(path)
            case Use.ARRIVE:
                own.replaced(path)
                guesses.withdraw(path, Event.FINISHED)
            case Use.MOVE_ON:
                if not (self.is_stopped or own.has_failed):
                    own.move_on()
                    guesses.move_on()
            case Use.FAIL:
                own.program_failed()
                guesses.program_failed()
            case Use.FOLDER:
                guesses.makes_folder(path)
            case Use.HOLD:
                guesses.held(path)
            case Use.SCRATCH:
                guesses.added_to(path)
            case Use.MISS | Use.PASS | Use.REDIRECT | Use.RAW:
                if path.startswith("/") and not own.covers(path):
                    guesses.note(path, use)
                    if use is Use.MISS and path in guesses.files:
                        self._sightings.watch()
            case _:
                guesses.fills_folders_of(path)
                finish = own.begin(path, use)
                guesses.withdraw(path) if own.covers(f"{path}/") else guesses.added_to(path)
                return finish
        return None

    def _from_any_thread(self, finish: Finish) -> Finish:
        process, own, was_stopped = os.getpid(), self._own, self.is_stopped

        def closed(closing: Closing) -> None:
            if os.getpid() != process:
                return
            if self.is_stopped and not was_stopped:
                closing = closing._replace(is_cut=True)
            if file_watch.thread.is_ours or self._channel.is_asking():  # a finaliser has cut in
                self._deferred.append(lambda: finish(closing))
                return
            with self._lock:
                if own is self._own:
                    with self._at_work():
                        finish(closing)

        return closed

    def _look_around(self) -> None:
        """For the thread of ``Sightings``."""
        own, outputs = self._own, sightings.outputs()
        with self._lock:
            if own is not self._own:
                return
            goes_on = not (self.is_stopped or own.has_failed)
            for path in outputs:
                self._guesses.held(path)
                if self._sightings.is_new(path) and not (own.covers(path) or path in own.created):
                    if goes_on:
                        self._guesses.move_on()
                    self._guesses.sighted(path)
            if goes_on:
                self._guesses.review_folders(is_aside=True)

    def _wrote_chunk(
        self, address: str, key: Any, was_missing: bool, cells: set[Cell] | None
    ) -> None:
        with self._lock:
            self.left.wrote_chunk(address, key, was_missing, cells)

    @contextlib.contextmanager
    def _at_work(self) -> Iterator[None]:
        with self._lock:
            was_ours, file_watch.thread.is_ours = file_watch.thread.is_ours, True
            try:
                if self.run and self.run != self._running() and not self._own.has_failed:
                    self._end(Event.RETURNED)  # it used a file as its result was encoded
                self.run = self.run or self._running()
                yield
                while self._deferred:
                    self._deferred.pop()()
            finally:
                file_watch.thread.is_ours = was_ours

    def _unfinished(self) -> list[BegunFile]:
        files = *self._own.files(), *self._guesses.files.values()
        return [file for file in files if file.is_remote or half_files.is_left(file)]

    def _call(self) -> int:
        name = f"{client_of(self._running().graph)} {self._key()!a}"
        return xxh3_64_intdigest(name.encode()) >> 1 | 1

    def _end(self, event: Event) -> None:
        if event is Event.RAISED and (unfinished := self._unfinished()):
            self._leave(unfinished)
        elif self._own.files() or self._guesses.files:
            ending = Event.DIED if event is Event.DIED else Event.RETURNED
            self._teller.tell(ending, waits=bool(self._own.files()))
        self._reset()

    def _leave(self, files: list[BegunFile]) -> None:
        """Say how they are, so that a retry can tell whether their user has mended them."""
        if not open_files.paths().isdisjoint(os.fsdecode(file.path) for file in files):
            gc.collect()
        for file in files:
            if not file.is_remote:
                may_grow = not open_files.is_at_rest(os.fsdecode(file.path))
                file = file._replace(left_as=half_files.sight_of(file.path), may_grow=may_grow)
            self._teller.tell(Event.AMENDS, file)
        for path in self._guesses.files.keys() - {os.fsdecode(file.path) for file in files}:
            self._guesses.withdraw(path)
        call = 0
        with contextlib.suppress(Exception):  # its graph has gone, and nothing will be retried
            call = self._call()
        self._teller.ask(Event.RAISED, call=call)

    def _reset(self) -> None:
        self.run = None
        self._deferred.clear()
        self._own, self._guesses = OwnFiles(self._teller), Guesses(self._teller)
        self._sightings.forget()
        self.left = LeftFiles(self._teller, self._watched)
