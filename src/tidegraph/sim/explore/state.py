"""A state of the whole system, as an immutable value."""

from collections.abc import Sequence
from typing import NamedTuple

from tidegraph.protocol import jobs
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.explore.models import Fault
from tidegraph.sim.explore.processes import Frame, Scheduler, Value, Worker


class Host(NamedTuple):
    worker: Worker | None  # None once it is dead
    linked: bool = True
    away: bool = False  # its stream was to a scheduler that has crashed
    down: tuple[Frame, ...] = ()
    up: tuple[Frame, ...] = ()


class Client(NamedTuple):
    unsent: tuple[Frame, ...] = ()  # or at least not yet heard
    unread: tuple[Frame, ...] = ()
    answer: tuple[Value, ...] | None = None
    request: int = 0  # of its latest ``Locate``
    thwarted: bool = False  # a fetch has failed
    failed: bool = False
    closed: bool = False


class Log(NamedTuple):
    """What a crash would go back to."""

    scheduler: Scheduler
    unsent: tuple[Frame, ...]


class History(NamedTuple):
    """What the promises are judged by. No process can see it."""

    last_assignment: int = 0
    draws: int = 0
    granted: bool = False
    started: frozenset[int] = frozenset()  # at_most_once tasks
    written: frozenset[Value] = frozenset()  # the last write of each task


class State(NamedTuple):
    now: float
    faults: tuple[Fault, ...]  # that have yet to happen
    scheduler: Scheduler
    stalled: Log | None
    hosts: tuple[Host, ...]  # worker n is at n - 1
    client: Client
    history: History


def collect(outputs: jobs.Outputs, hosts: Sequence[Host]) -> tuple[Value, ...] | None:
    """The outputs that are not None, unless one of them cannot be had."""
    names, sizes = (memoryview(column).cast("q") for column in (outputs.assignments, outputs.sizes))
    answer = []
    for name, holder, size in zip(names, memoryview(outputs.holders).cast("i"), sizes, strict=True):
        if size != NONE_SIZE:
            worker = hosts[holder - 1].worker
            if worker is None or (value := dict(worker.store).get(name)) is None:
                return None
            answer.append(value)
    return tuple(answer)
