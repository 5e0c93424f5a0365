"""The files that the running task has begun, and those it inherits. See ``protocol.begun``."""

import contextlib
import itertools
import os
import re
import stat
import threading
import time
from collections.abc import Callable, Container
from typing import Final

from tidegraph.protocol.begun import BegunFile, Event, FileNews, FileNewsHeard, Run, Start
from tidegraph.runtime import half_files
from tidegraph.runtime.executor.channel import Channel
from tidegraph.runtime.executor.file_uses import Finish, Use

_UNIQUE: Final = re.compile(r"[0-9a-f]+")  # such as a pid, a time or a UUID


class UnfinishedFile(RuntimeError):
    """It is no ``OSError``, which readers take for a missing file."""

    def __str__(self) -> str:
        return (
            f"{self.args[0]} may be half written: an earlier run of this task was cut short as it "
            "wrote it, and this run did not begin it afresh. Remove or restore it, and run again"
        )


class BegunFiles:
    """Any of a task's threads may use a file. Paths are real ones."""

    def __init__(
        self, channel: Channel, running: Callable[[], Run], await_lease: Callable[[], None]
    ) -> None:
        self._channel, self._running, self._await_lease = channel, running, await_lease
        self._lock = threading.RLock()
        self.is_in_batch = False  # at other times nobody can hear an answer
        self.run: Run | None = None  # once it has to be ended
        self._is_heir = self.has_written = False
        self._open: dict[str, BegunFile] = {}
        self._created: set[str] = set()
        self._added_to: set[str] = set()
        self.inherited: dict[str, tuple[Start, int | None]] = {}  # with the inode that each had
        self._misread: str | None = None

    def inherit(self) -> None:
        with self._lock:
            for file in self._tell(Event.INHERITS).inherited:
                was_folder = os.path.isdir(path := os.fsdecode(file.path))
                if half_files.set_aside(file):
                    if was_folder:  # which a run that is only cut off would make again
                        self.inherited[path] = Start.NEW, None
                elif half_files.is_in_sight(file):
                    self.inherited[path] = file.start, _inode(path)

    def require_current(self) -> None:
        """Raise if the scheduler has cancelled or replaced this run."""
        with self._lock:
            if not self.is_in_batch:
                raise InterruptedError("this run has ended, so may begin no file")
            self._tell(Event.INHERITS)  # any files that this names have been seen to

    def use(self, path: str, use: Use) -> Finish | None:
        """The task is about to. Gives what to call once the file is whole."""
        if self._channel.is_asking():  # a finaliser or a signal's handler has cut in
            return None
        with self._lock:
            if not self.is_in_batch:
                return None
            self._check_inherited(path, use)
            if use in (Use.READ, Use.SCRATCH):
                return None
            if (outer := _within(path, self._open)) is not None:
                # Any write to a store settles that record, so each new array needs its own.
                is_part = outer != path and self._open[outer].start is Start.PARTIAL
                if not (is_part and use is Use.FILL):
                    return None
            self.run, self.has_written = self.run or self._running(), True
            if use is Use.ROOT:  # by a name that nothing is within
                is_new = not (f"{path}/" in self._open or os.path.exists(path))
                return self._begin(path, Start.PARTIAL, f"{path}/") if is_new else None
            start = self._start_of(path, use)
            return None if start is None else self._begin(path, start, path)

    def end_run(self) -> None:
        """It has returned. Raises if its result cannot be trusted."""
        with self._lock:
            if self._misread:  # whether or not it caught that error
                raise UnfinishedFile(self._misread)
            for path, (_, inode) in self.inherited.items():
                remains = (now := _inode(path)) is not None and inode in (None, now)
                if remains and not self._was_temporary(path):
                    raise UnfinishedFile(path)
            self._end(Event.RETURNED)

    def end_batch(self, *, has_raised: bool) -> None:
        with self._lock:
            self.is_in_batch = False
            if self.run:
                self._end(Event.RAISED if has_raised else Event.RETURNED)

    def _check_inherited(self, path: str, use: Use) -> None:
        while use is not Use.ROOT and (left := _within(path, self.inherited)) is not None:
            start, inode = self.inherited[left]
            is_spoilt = start is Start.EMPTIED and inode is not None and _inode(left) == inode
            if is_spoilt and (use, path) != (Use.REPLACE, left):
                self._misread = left
                raise UnfinishedFile(left)
            if use is Use.READ:
                return
            del self.inherited[left]

    def _start_of(self, path: str, use: Use) -> Start | None:
        if use is Use.FILL:  # though an array's folder may be there
            return Start.PARTIAL
        try:
            kind = os.stat(path).st_mode
        except FileNotFoundError:
            return Start.NEW
        except OSError:  # the task will hear of it
            return None
        if use is Use.CREATE or not (stat.S_ISREG(kind) or stat.S_ISDIR(kind)):
            return None
        if use is Use.REPLACE:
            return Start.NEW if path in self._created else Start.EMPTIED
        if path in self._created:
            return Start.PARTIAL
        if path not in self._added_to:
            self._added_to.add(path)
            self._channel.send(FileNews(self._running(), Event.ADDS, _file(path, Start.PARTIAL)))
        return None

    def _begin(self, path: str, start: Start, name: str) -> Finish:
        self._tell(Event.BEGINS, file := _file(path, start))
        if time.time() > file.time + 1:  # the answer was held up, and an heir may have run since
            self._tell(Event.BEGINS, file := _file(path, start))
        self._open[name] = file
        if start is not Start.EMPTIED:
            self._created.add(path)
            half_files.discard_aside(path)
        process = os.getpid()

        def finish() -> None:
            if os.getpid() == process and not self._channel.is_asking():
                with self._lock:
                    if self._open.get(name) is file:
                        since = itertools.takewhile(name.__ne__, reversed(self._open))
                        for own in [x for x in since if x.startswith(f"{name}/")] + [name]:
                            self._tell(Event.FINISHED, self._open.pop(own))

        return finish

    def _was_temporary(self, path: str) -> bool:
        """Whether this run made one of the same name but for its numbers, which has gone again."""
        gone = (own for own in self._created if not os.path.lexists(own))
        return _UNIQUE.sub("", path) in (_UNIQUE.sub("", own) for own in gone)

    def _tell(self, event: Event, file: BegunFile | None = None) -> FileNewsHeard:
        self.run = self.run or self._running()
        heard, _ = self._channel.ask(FileNews(self.run, event, file))
        assert isinstance(heard, FileNewsHeard)
        if heard.is_superseded:
            raise InterruptedError("this run has been cancelled or replaced, so may begin no file")
        self._is_heir |= bool(heard.inherited)
        self._await_lease()
        return heard

    def _end(self, event: Event) -> None:
        if self._open or self._is_heir:
            self._tell(event)
        self.run, self._misread, self._is_heir, self.has_written = None, None, False, False
        self._open, self.inherited, self._created, self._added_to = {}, {}, set(), set()


def _file(path: str, start: Start) -> BegunFile:
    return BegunFile(os.fsencode(path), half_files.place_of(path), start, time.time())


def _within(path: str, among: Container[str]) -> str | None:
    """The path itself or a folder above it, if that is among these."""
    while among and path and path not in among:
        path = path.rpartition("/")[0]
    return path if path in among else None


def _inode(path: str) -> int | None:
    with contextlib.suppress(OSError):
        return os.stat(path).st_ino
    return None
