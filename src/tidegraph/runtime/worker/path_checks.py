"""Tell other workers whether a task would find a path here.

Tasks name these paths, so an executor looks. It takes no slot, and never serves a client.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from tidegraph.protocol.wire import Look
from tidegraph.runtime.executor.messages import Raised
from tidegraph.runtime.worker import rival_mounts
from tidegraph.runtime.worker.executors import NO_CLIENT, Executor, ExecutorPool
from tidegraph.runtime.worker.looks import LOOK_SECONDS

_IDLE_SECONDS: Final = 0.5


class Lookout:
    def __init__(self, worker: int, pool: ExecutorPool, send: Callable[[Look], None]) -> None:
        self._worker, self._pool, self._send = worker, pool, send
        self._executor: Executor | None = None
        self._queue = deque[Look]()
        self._signing: set[tuple[bytes, int]] = set()  # mount points, each with who has asked
        self._is_looking = False  # for the first of those
        self._timer: asyncio.TimerHandle | None = None

    def look(self, look: Look) -> None:
        if look.storage:
            self._give_sign(look)
        elif not any((x.asker, x.request) == (look.asker, look.request) for x in self._queue):
            self._queue.append(look)
            self._go_on()

    def batch_ended(self, error: Raised | None) -> None:
        self._end_in(_IDLE_SECONDS)
        self._answer(error.failure if error else b"")
        self._go_on()

    def stop_for_argument(self, size: int) -> bool:
        return False

    def wants_leave(self, assignment: int) -> bool:
        return False

    def executor_gone(self, executor: Executor, status: int) -> None:
        self._executor = None
        self._end_in(0.0)
        self._answer(b"")
        self._go_on()

    def _give_sign(self, look: Look) -> None:
        """That path is one of our mount points."""

        def done(sign: asyncio.Future[bytes]) -> None:
            self._signing.remove(asked)
            if names := sign.result():
                self._send(replace(look, seen=True, names=names, witness=self._worker))

        if (asked := (look.path, look.asker)) not in self._signing:
            self._signing.add(asked)
            rival_mounts.sign_of(look.path).add_done_callback(done)

    def _go_on(self) -> None:
        if self._pool.closed or (self._executor and self._executor.child.dying):
            return
        while self._queue and not self._is_looking:
            self._is_looking = True
            try:
                self._executor = self._executor or self._pool.take(NO_CLIENT, self)
            except OSError:
                self._answer(b"")
            else:
                self._executor.send(self._queue[0])
                self._end_in(LOOK_SECONDS)

    def _answer(self, names: bytes) -> None:
        if self._is_looking:
            self._is_looking = False
            look = self._queue.popleft()
            self._send(replace(look, seen=bool(names), names=names, witness=self._worker))

    def _end_in(self, seconds: float) -> None:
        if self._timer:
            self._timer.cancel()
        if self._executor:
            self._timer = asyncio.get_running_loop().call_later(seconds, self._executor.child.kill)
