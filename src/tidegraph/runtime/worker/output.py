"""Copy what an executor writes straight to descriptors 1 and 2 to the worker's own, within limits.

Such output comes from C libraries and subprocesses, and is also shown on the job's page. What
Python prints goes to the client instead: see ``executor.printing``.
"""

import asyncio
import contextlib
import os
import select
from collections.abc import Callable
from typing import Final

from tidegraph.runtime.executor.printing import Allowance

BURST_BYTES: Final = 256 << 10
_BYTES_PER_SECOND: Final = 4 << 10
_PIPE_BYTES: Final = 1 << 16
_PAUSE_SECONDS: Final = 0.001
_NOTICE: Final = b"\n[a task is writing too fast, so some of its output is left out]\n"


class Output:
    """One executor's pipes, which share an allowance."""

    def __init__(self, wrote: Callable[[bytes], None]) -> None:
        self._wrote = wrote
        self._loop = asyncio.get_running_loop()
        self._allowance = Allowance(BURST_BYTES, _BYTES_PER_SECOND)
        self._targets: dict[int, int] = {}  # our own descriptor, by pipe

    def open(self, target: int) -> int:
        """A pipe that leads to this descriptor of ours. The caller must close the end it gets."""
        pipe, far_end = os.pipe()
        os.set_blocking(pipe, False)
        self._targets[pipe] = target
        self._listen(pipe)
        return far_end

    def close(self) -> None:
        """The executor has gone. What it wrote last may say why."""
        for pipe in list(self._targets):
            self._copy(pipe)
            self._close(pipe)

    def _listen(self, pipe: int) -> None:
        if pipe in self._targets:
            self._loop.add_reader(pipe, self._readable, pipe)

    def _readable(self, pipe: int) -> None:
        if not self._copy(pipe):
            self._close(pipe)
        elif self._allowance.dropped:  # a flood must not take all of the worker's time either
            self._loop.remove_reader(pipe)
            self._loop.call_later(_PAUSE_SECONDS, self._listen, pipe)

    def _copy(self, pipe: int) -> bool:
        """False at the end of the pipe."""
        try:
            data = os.read(pipe, _PIPE_BYTES)
        except BlockingIOError:
            return True
        if self._allowance.take(len(data)):
            _write(self._targets[pipe], data)
            if data:
                self._wrote(data)
        elif self._allowance.dropped == 1:
            _write(2, _NOTICE)
        return bool(data)

    def _close(self, pipe: int) -> None:
        del self._targets[pipe]
        self._loop.remove_reader(pipe)
        os.close(pipe)


def _write(fd: int, data: bytes) -> None:
    """As much as will go without waiting, since a worker that waits loses its lease."""
    writable = select.poll()
    writable.register(fd, select.POLLOUT)
    with contextlib.suppress(OSError):
        while data and writable.poll(0):
            data = data[os.write(fd, data[: select.PIPE_BUF]) :]
