"""The default mirror, on checkpoint storage, which may hang without stopping the scheduler.

Each call has a deadline. Once one is missed the mirror has failed, as if with an error, and is left
alone until that call returns. It never stands in, since the state would then wait for it.
"""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import Future, wait
from functools import partial
from pathlib import Path
from typing import Final, TypeVar

from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.state.ledger import GraphEntry, Ledger
from tidegraph.runtime.scheduler.state.mirror import Mirror, NoMirror, size_of

logger = logging.getLogger(__name__)

_STEP_SECONDS: Final = 2.0  # for calls that steps wait for
_OTHER_SECONDS: Final = 10.0
_LEAST_RATE: Final = 10e6  # bytes a second, for which a call is given more time
_THREADS: Final = 8  # one for each of the scheduler's that may call

_T = TypeVar("_T")


class StorageMirror(NoMirror):
    def __init__(self, inner: Mirror) -> None:
        self._inner = inner
        self.root, self.path = inner.root, inner.path
        self._pool = DaemonPool(_THREADS, "state-mirror", linger=2.0)
        self._lock = threading.Lock()
        self._overdue: Future[None] | None = None  # ends once the failure has been recorded
        self._unsynced = 0

    @property
    def problem(self) -> str:
        return f"its mirror in {self.root} does not answer" if self._hangs else self._inner.problem

    @property
    def _hangs(self) -> bool:
        return self._overdue is not None and not self._overdue.done()

    def _ask(self, call: Callable[[], _T], seconds: float = _OTHER_SECONDS, size: int = 0) -> _T:
        def fail_afterwards() -> None:
            wait([answer])
            self._inner.miss_steps(late)

        late = TimeoutError(f"{self.root} does not answer")
        if self._hangs:
            raise late
        answer = self._pool.submit(call)
        if wait([answer], seconds + size / _LEAST_RATE).done:
            return answer.result()
        with self._lock:
            if not self._hangs:
                logger.error("cannot keep the state's mirror: %s", late)
                self._overdue = self._pool.submit(fail_afterwards)
        raise late

    def _tell(
        self, call: Callable[[], None], seconds: float = _OTHER_SECONDS, size: int = 0
    ) -> None:
        with contextlib.suppress(TimeoutError):
            self._ask(call, seconds, size)

    def claim(self) -> None:
        self._tell(self._inner.claim)

    def earlier(self) -> Path | None:
        return self._ask(self._inner.earlier)

    def predecessors(self) -> list[Path]:
        return self._ask(self._inner.predecessors)

    def last_mark(self) -> bytes:
        return self._ask(self._inner.last_mark)

    def adopt(self, state: Path, ledger: Ledger) -> None:
        self._tell(partial(self._inner.adopt, state, ledger), size=size_of(state.glob("*")))

    def begin_log(self, number: int) -> None:
        if not self._hangs:
            self._inner.begin_log(number)

    def log(self, data: bytes) -> None:
        if not self._hangs:
            self._unsynced += len(data)
            self._inner.log(data)

    def sync(self) -> None:
        size, self._unsynced = self._unsynced, 0
        self._tell(self._inner.sync, _STEP_SECONDS, size)

    def leave_mark(self, mark: bytes) -> None:
        self._tell(partial(self._inner.leave_mark, mark), _STEP_SECONDS)

    def prepare(self, draft: Path, needed: Iterable[Path], new: Iterable[Path]) -> None:
        size = size_of(draft.parent.glob("*"))
        self._tell(partial(self._inner.prepare, draft, needed, new), size=size)

    def publish(self, number: int) -> None:
        self._tell(partial(self._inner.publish, number), _STEP_SECONDS, self._unsynced)

    def tidy(self, graphs: Mapping[int, GraphEntry], is_living: Callable[[int], bool]) -> None:
        self._tell(partial(self._inner.tidy, graphs, is_living))

    def keep(self, kept: Sequence[Path]) -> None:
        self._tell(partial(self._inner.keep, kept), size=size_of(kept))

    def remove(self, name: str) -> None:
        self._tell(partial(self._inner.remove, name))

    def disown(self) -> None:
        self._tell(self._inner.disown, _STEP_SECONDS)

    def close(self) -> None:
        self._tell(self._inner.close, _STEP_SECONDS)
