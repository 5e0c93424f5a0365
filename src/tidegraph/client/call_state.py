"""What has become of one call. Any thread may read it, and whichever learns something writes it."""

import threading
from collections.abc import Callable, Hashable
from typing import Any, Final, Literal, Protocol

from tidegraph.errors import FutureCancelled
from tidegraph.protocol.jobs import GraphFailed

Status = Literal["pending", "finished", "error", "cancelled"]

Watcher = Callable[["Call"], object]
"""It may be called on the connection's loop, so it must neither block nor run the user's code."""

_lock: Final = threading.RLock()  # re-entrant, because a collection can close a client


class Graph(Protocol):
    """What a call needs of the graph that it was sent in."""

    graph: int
    failure: Any
    sources: set["Graph"]  # those that it reads, whose errors are its own

    @property
    def id(self) -> str: ...

    @property
    def cluster(self) -> tuple[str, int]: ...

    def error_of(self, failed: GraphFailed) -> Exception: ...

    def forget(self, task: int) -> None: ...

    def withdraw_call(self, task: int) -> None: ...

    def note_heard(self, tasks: list[int]) -> None: ...

    def await_stop(self, tasks: set[int], force: bool) -> None: ...

    def secure(
        self, tasks: list[int], fetch: bool, deliver: Callable[[Any], object]
    ) -> Callable[[], None]: ...


class Held:
    """A large value on a worker, which is released once nothing refers to this."""

    __slots__ = ("graph", "is_sealed", "name", "task")

    def __init__(self, graph: Graph, task: int, name: Hashable) -> None:
        self.name = name
        self.graph = graph
        self.task = task
        self.is_sealed = False  # from then on, it fails if a recomputation gives another value

    def __del__(self) -> None:
        self.graph.forget(self.task)

    @property
    def cluster(self) -> tuple[str, int]:
        return self.graph.cluster

    def failure(self) -> Exception | None:
        failure = self.graph.failure
        return failure if isinstance(failure, Exception) else None


class Lost:
    """Gives the error of a value that was held. It may turn up, so it is not yet released."""

    def __init__(self, held: Held, error: Callable[[], Exception]) -> None:
        self.held, self._error = held, error

    def __call__(self) -> Exception:
        self.held.graph.note_heard([self.held.task])
        return self._error()


class Call:
    __slots__ = (
        "__weakref__",
        "_cancelled_at",
        "_watchers",
        "again",
        "attempt",
        "family",
        "inputs",
        "name",
        "outcome",
        "place",
        "read",
        "status",
    )

    def __init__(self, name: Hashable) -> None:
        self.name = name
        self.status: Status = "pending"
        # An encoded value, one that is held, an error, or a way to unpickle an error.
        self.outcome: bytes | Held | Exception | Callable[[], Exception] | None = None
        self.place: tuple[Graph, int] | None = None  # while the cluster is running it
        self._cancelled_at: tuple[Graph, int] | None = None  # where its run may be going on
        self._watchers: tuple[Watcher, ...] = ()
        self.again: Any = None  # how to send it again, while that may be wanted and is allowed
        self.attempt = 0
        self.read: tuple[tuple[int, list[int]], ...] = ()  # its inputs on workers: graphs and tasks
        self.family: Any = None  # see ``futures.repeats``
        self.inputs: tuple[str, ...] = ()  # their keys' text, which keeps no value

    def watch(self, watcher: Watcher) -> None:
        """Have it called once, when this is no longer pending, which may be at once."""
        with _lock:
            if self.status == "pending":
                self._watchers += (watcher,)
                return
        watcher(self)

    def unwatch(self, watcher: Watcher) -> None:
        with _lock:
            self._watchers = tuple(other for other in self._watchers if other is not watcher)

    def revive(self) -> bool:
        """Make it pending again, if it has failed."""
        with _lock:
            if is_failed := self.status == "error":
                self.status, self.outcome, self.attempt = "pending", None, self.attempt + 1
        return is_failed

    def reinstate(self, graph: Graph, task: int) -> bool:
        """Give it back this value, if it has failed for the loss of that."""
        with _lock:
            lost = self.outcome
            if not isinstance(lost, Lost) or (lost.held.graph, lost.held.task) != (graph, task):
                return False
            self.outcome, self.status = lost.held, "finished"
        return True

    def finish(self, value: bytes | Held) -> None:
        self._settle("finished", value, ("pending",))

    def fail(self, error: Exception | Callable[[], Exception]) -> None:
        """A value that was held can fail too, if it is lost and cannot be made again."""
        status: Status = "cancelled" if isinstance(error, FutureCancelled) else "error"
        self._settle(status, error, ("pending", "finished"))

    def cancel(self, if_sent: Callable[[Graph, int], object] = lambda *_: None) -> bool:
        """Returns whether it was pending, without waiting: see ``futures.cancelling``."""
        pending = self.status == "pending"
        error = FutureCancelled(f"future {self.name!r} was cancelled")
        self._settle("cancelled", error, ("pending", "finished", "error"))
        if (place := self.place) is not None:
            place[0].forget(place[1])
            self._cancelled_at = place if pending else self._cancelled_at
        if self._cancelled_at is not None:
            if_sent(*self._cancelled_at)
        return pending

    def withdraw(self) -> None:
        """Cancel it unless it has started. It stays pending until that is known, or it ends."""
        if (place := self.place) is None:
            self.cancel()
        else:
            place[0].withdraw_call(place[1])

    def error(self) -> Exception | None:
        outcome = self.outcome
        if callable(outcome):
            return outcome()
        return outcome if isinstance(outcome, Exception) else None

    def _settle(self, status: Status, outcome: Any, before: tuple[Status, ...]) -> None:
        with _lock:
            if self.status not in before:
                return
            self.outcome, self.status = outcome, status
            self.again = self.again if status == "error" else None
            watchers, self._watchers = self._watchers, ()
        for watcher in watchers:
            watcher(self)


def error_behind(failed: GraphFailed, sources: set[Graph]) -> Exception | None:
    """The error of the call that caused a failure, if these graphs lead back to it."""
    unvisited, seen = set(sources), set()
    while unvisited and (cause := failed.cause):
        seen.add(graph := unvisited.pop())
        if graph.graph == cause.graph:
            return graph.error_of(cause)
        unvisited |= graph.sources - seen
    return None
