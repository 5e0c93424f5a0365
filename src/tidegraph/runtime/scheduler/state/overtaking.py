"""Choose the orders that need not wait for the disk, so that a slow sync idles no worker.

A power cut may undo any step that is not durable. A restart makes good what such a step has only
*begun*, as a run or a copy. It cannot take back news or a ``Grant``, nor bring back what has been
destroyed, so those wait. So does any order that would mean something else if it passed one of them.

After a *barrier*, such as a worker's death, every order waits. A drain cannot, so the orders that
save its values are *rescued* even from there. They only make copies.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Hashable, Iterable
from typing import Final

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol.control import (
    Assign,
    Cancel,
    Drain,
    DropGraph,
    Grant,
    Halt,
    Peers,
    Ping,
    Release,
    Replicate,
    Save,
    SchedulerMessage,
    Unwanted,
)
from tidegraph.protocol.names import AT_MOST_ONCE
from tidegraph.protocol.scheduler_io import SchedulerInstruction, ToWorker

# An order waits for any that has claimed what it touches: these, a graph, or a value's name.
_RUNS: Final = "runs"
_GRANTS: Final = "grants"

_FOR_DRAINS: Final = Ping, Peers, Replicate, Save, Drain

Instructions = list[SchedulerInstruction]


class Overtaking:
    def __init__(self, core: SchedulerCore) -> None:
        self.barriers = 0
        self._core = core
        self._steps: deque[tuple[Instructions, bool]] = deque()  # what waits, and if as a barrier
        self._claims: defaultdict[int, Counter[Hashable]] = defaultdict(Counter)  # by worker

    def add(self, instructions: Instructions, is_barrier: bool) -> tuple[list[ToWorker], bool]:
        """Gives what may go at once, and whether any order may not. ``take`` gives the rest."""
        self.barriers += is_barrier
        early: list[ToWorker] = []
        late: Instructions = []
        for instruction in instructions:
            if type(instruction) is not ToWorker:
                late.append(instruction)
                continue
            claims = self._claims[worker := instruction.worker]
            going, waiting = ToWorker(worker, []), ToWorker(worker, [])
            for order in instruction.messages:
                if self.barriers or self._is_final(order) or _is_behind(order, claims):
                    claims.update(_claims_of(order))
                    waiting.messages.append(order)
                else:
                    going.messages.append(order)
            early += [going] * bool(going.messages)
            late += [waiting] * bool(waiting.messages)
        self._steps.append((late, is_barrier))
        return early, any(_to_workers(late))

    def take(self) -> Instructions:
        """What is left of the oldest step."""
        late, is_barrier = self._steps.popleft()
        self.barriers -= is_barrier
        for orders in _to_workers(late):
            self._unclaim(orders)
        if not self._steps:
            self._claims.clear()
        return late

    def rescue(self) -> list[ToWorker]:
        """Take out the waiting orders that a drain needs, and pings, or workers would be lost."""
        rescued: list[ToWorker] = []
        destroyed: defaultdict[int, Counter[Hashable]] = defaultdict(Counter)
        for orders in _to_workers(x for late, _ in self._steps for x in late):
            going, left, claims = ToWorker(orders.worker, []), [], destroyed[orders.worker]
            for order in orders.messages:
                if type(order) in _FOR_DRAINS and not _is_behind(order, claims):
                    going.messages.append(order)
                    continue
                left.append(order)
                if type(order) in (Release, DropGraph):
                    claims.update(_claims_of(order))
            if going.messages:
                orders.messages = left
                self._unclaim(going)
                rescued.append(going)
        return rescued

    def _unclaim(self, orders: ToWorker) -> None:
        claims = self._claims[orders.worker]
        for order in orders.messages:
            for claim in _claims_of(order):
                claims[claim] -= 1
                if not claims[claim]:
                    del claims[claim]

    def _is_final(self, order: SchedulerMessage) -> bool:
        """Whether a state that lacks the last steps might be unable to make it good."""
        if not isinstance(order, Release | Cancel | Halt):
            return type(order) in (Grant, DropGraph, Unwanted)
        g = self._core.graphs.get(order.graph)
        if g is None or g.closed or g.failure or g.setback.report or g.any_flags & AT_MOST_ONCE:
            return True
        is_kept = g.reported or g.submit.separate or g.lending.sealed or not g.tally.outputs_left
        return type(order) is Release and bool(is_kept)


def _to_workers(instructions: Iterable[SchedulerInstruction]) -> list[ToWorker]:
    return [instruction for instruction in instructions if type(instruction) is ToWorker]


def _claims_of(order: SchedulerMessage) -> Iterable[Hashable]:
    match order:
        case Release():
            return order.assignments
        case Assign():
            return _RUNS, (order.graph,)
        case Replicate() | Save() | Cancel() | Halt() | DropGraph():
            return [(order.graph,)]
        case Grant():
            return [_GRANTS]
    return ()


def _is_behind(order: SchedulerMessage, claims: Counter[Hashable]) -> bool:
    match order:
        case Ping() | Peers():
            return False
        case Assign() | Release():  # runs must come in order, and may read another graph's values
            return _RUNS in claims or (order.graph,) in claims
        case Replicate() | Save() | Cancel():
            return (order.graph,) in claims or not claims.keys().isdisjoint(order.assignments)
        case Halt():
            return (order.graph,) in claims
    return _RUNS in claims or _GRANTS in claims  # the rest may have any run handed back
