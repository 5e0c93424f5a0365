"""The shared memory through which an executor hands over its results.

Two semaphores make a batch's progress exact without a system call for each task:

``tickets``   starts at the length of the batch. The executor takes one before each run, and the
              worker revokes runs by taking the rest. Each ticket goes to exactly one of them,
              so a revoked run can never start. (A word that one writes and the other checks
              would need memory fences, which Python does not have.)
``finished``  is posted after each result has been written, which publishes it.

So if the executor dies having taken more tickets than it finished runs, the next run is to blame
and all earlier results are whole.

Each finished run has a row: size, fingerprint, microseconds, and where its bytes end in the data
area. A result with no bytes there was written to a spare segment, named in the row, or else was
``PASSED_ON`` to its readers. If the batch ends before the last of those, the result is stored after
all, and its row is written again. So a unit's rows are read only once it or its batch has ended.

A task can write anything here, so the worker checks all that it reads.
"""

import ctypes
import functools
import mmap
import os
import struct
import time
from collections.abc import Callable
from typing import Final

from tidegraph.kernel import unshrinkable_memory
from tidegraph.values.segments import is_backed, punch_hole

MOST_RUNS: Final = 4096
"""A longer batch is cut short, and its tail is reported as skipped."""

ROW: Final = struct.Struct("5Q")  # size, fingerprint, microseconds, end, spare's descriptor
ROW_WORDS: Final = 5
PASSED_ON: Final = 1 << 32  # in place of a spare
ROWS_AT: Final = 320
DATA_AT: Final = ROWS_AT + MOST_RUNS * ROW.size
MAPPED: Final = 1 << 20
"""A result may reach past this, through the descriptor. Only a divided unit's values follow it."""

_TICKETS_AT: Final = 0
_FINISHED_AT: Final = 64
_LEASE_AT: Final = 128
_NOTICE_AT: Final = 192
_NOTICED_AT: Final = 200
_RUN_AT: Final = 208

GRAPH, TASK, RUNNING, CHANGING, ACTING, NOTED, STOPPING, LEAVE, OUTLETS, UNSEEN = range(10)
"""The words of ``Journal.run``. From the third to the seventh they are assignments, or else 0.

The executor says which run is under way. Its ``recorder`` says which was the last to change a path
and to act in any way, each before that happens, and of which it has an account to give. The worker
says which it is killing, and whether the batch has leave to act. See ``outlets`` and
``unseen_paths`` for the last two.
"""

WOKEN, MISSED = 10, 11
"""Two more, which the recorder sets: at each call by which a run may change a path, and while it
has a refusal for ``near_modules``.
"""

UNWANTED = 12
"""The worker sets this once no run that is left of the batch is wanted: see ``cones``."""

clock: Final = functools.partial(time.clock_gettime, time.CLOCK_BOOTTIME)
"""The time of cores and leases: the same in every process, and it counts while suspended."""

_libc = ctypes.PyDLL(None)  # these calls never block, so they need not release the GIL


class Journal:
    def __init__(self, fd: int) -> None:
        self.fd = fd
        self.memory = mmap.mmap(fd, MAPPED)
        self.memory.madvise(mmap.MADV_DONTFORK)  # a child that a task forks must not write here
        self.lease = memoryview(self.memory)[_LEASE_AT : _LEASE_AT + 8].cast("d")
        self.notice = memoryview(self.memory)[_NOTICE_AT : _NOTICE_AT + 1]  # see ``notices``
        self.noticed_at = memoryview(self.memory)[_NOTICED_AT : _NOTICED_AT + 8].cast("d")
        self.run = memoryview(self.memory)[_RUN_AT:ROWS_AT].cast("Q")
        self._rows = memoryview(self.memory)[ROWS_AT:DATA_AT].cast("Q")
        self._tickets = ctypes.byref(ctypes.c_char.from_buffer(self.memory, _TICKETS_AT))
        self._finished = ctypes.byref(ctypes.c_char.from_buffer(self.memory, _FINISHED_AT))
        self._count = ctypes.c_int()
        self._count_address = ctypes.byref(self._count)
        self._issued = 0
        self.no_ticket: Callable[[], int] = functools.partial(_libc.sem_trywait, self._tickets)
        """Try to take a ticket; true if there was none."""
        self.publish: Callable[[], int] = functools.partial(_libc.sem_post, self._finished)

    @classmethod
    def create(cls) -> "Journal":
        fd = unshrinkable_memory("tidegraph-journal")
        os.ftruncate(fd, MAPPED)
        return cls(fd)

    def begin(self, runs: int) -> None:
        """Prepare for a batch, while the executor is idle."""
        self._issued, self.run[LEAVE], self.run[UNWANTED] = runs, 0, 0
        _libc.sem_init(self._tickets, 1, runs)
        _libc.sem_init(self._finished, 1, 0)

    def revoke(self, keep: int = 1) -> int:
        """Take back unstarted runs after the first ``keep``, and say how many may yet finish."""
        while self._issued > keep and not self.no_ticket():
            self._issued -= 1
        return self._issued

    def started(self) -> int:
        _libc.sem_getvalue(self._tickets, self._count_address)
        return self._issued - self._count.value

    def finished(self) -> int:
        _libc.sem_getvalue(self._finished, self._count_address)
        return self._count.value

    def rows(self, start: int, stop: int) -> list[int]:
        return self._rows[start * ROW_WORDS : stop * ROW_WORDS].tolist()

    def has_overflow(self, start: int, end: int) -> bool:
        """Whether a result that outgrew the mapping is really there."""
        return is_backed(self.fd, start, end)

    def read_overflow(self, room: memoryview, end: int) -> None:
        while room:
            room = room[os.preadv(self.fd, [room], end - len(room)) :]

    def free_overflow(self, end: int) -> None:
        """Give the pages back, once every result in them has been read."""
        punch_hole(self.fd, MAPPED, end)
