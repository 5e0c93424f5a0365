"""Tell a spill disk that hangs from one that is slow."""

import asyncio
from collections.abc import Callable
from typing import Final, Generic, TypeVar

from tidegraph.runtime.checkpoints.threads import DaemonPool

T = TypeVar("T")

_LONGEST_TICK: Final = 1.5  # a longer gap means that this machine was frozen


class Call(Generic[T]):
    """Work for a thread, which calls ``step`` before each operation on the disk."""

    def __init__(self, values: list[int]) -> None:
        self.values = values
        self.future: asyncio.Future[T] = asyncio.Future()  # which anyone may settle early
        self.steps = self.seen = 0
        self.silence = 0.0

    def step(self) -> None:
        self.steps += 1


class Threads(DaemonPool, Generic[T]):
    """They are ``stalled`` while one has been in the same operation for ``patience`` seconds."""

    def __init__(self, count: int, name: str, patience: float) -> None:
        super().__init__(count, name)
        self.calls: dict[Call[T], None] = {}  # that somebody waits for
        self.stalled = False
        self.patience = patience
        self._working: set[Call[T]] = set()  # changed by the threads

    def start(
        self, values: list[int], work: Callable[[Callable[[], None]], T]
    ) -> asyncio.Future[T]:
        call = Call[T](values)

        def watched() -> T:
            self._working.add(call)
            try:
                return work(call.step)
            finally:
                self._working.remove(call)

        def returned(working: asyncio.Future[T]) -> None:
            error = None if working.cancelled() else working.exception()
            if call.future.done():
                return
            if error is None:
                call.future.set_result(working.result())
            else:
                call.future.set_exception(error)

        def answered(_: object) -> None:
            del self.calls[call]
            working.cancel()

        working = asyncio.get_running_loop().run_in_executor(self, watched)
        working.add_done_callback(returned)
        call.future.add_done_callback(answered)
        self.calls[call] = None
        return call.future

    def tick(self, elapsed: float) -> None:
        working = self._working.copy()
        for call in working:
            stuck, call.seen = call.steps == call.seen, call.steps
            call.silence = call.silence + min(elapsed, _LONGEST_TICK) if stuck else 0.0
        self.stalled = any(call.silence > self.patience for call in working)

    def cancel(self) -> None:
        for call in self.calls:
            call.future.cancel()
