"""Ending runs without a result: handing them back, and cancelling them.

A run that ends this way takes its local readers with it, since their input will never exist
under that name. The scheduler hears of all of them in the same report.

A run that is to ``STOP`` is killed only if its batch has had no leave to act. An executor is held
until it has that, and both are decided here, so no run is killed just after its first change.
"""

from collections.abc import Container, Iterable
from typing import Final

from tidegraph.core.worker.holdings import discard, disown, let_go
from tidegraph.core.worker.needs import cores, free_slots
from tidegraph.core.worker.state import (
    ASKING,
    DEFERRED,
    ENDED,
    GATHERING,
    NEVER,
    READY,
    RUNNING,
    TO_ENDED,
    UNMADE,
    Run,
    Slot,
    Value,
    WorkerState,
)
from tidegraph.protocol.control import (
    EVERY_TASK,
    Cancel,
    Dropped,
    Failed,
    Failure,
    Halt,
    Manner,
    Retract,
    Retracted,
    Returned,
    Stopped,
    Unreachable,
)
from tidegraph.protocol.worker_io import GiveLeave, WantsLeave

# A new executor must import the user's libraries again, so a cancelled run gets a moment to end.
CANCEL_GRACE: Final = 0.25
GATHERED_GRACE: Final = 10.0
_ALL: Final = 1 << 30


def abandon(w: WorkerState, runs: Iterable[Run], manner: Manner = Manner.KILL) -> list[Run]:
    """End these runs and, transitively, their local readers. Returns all that ended."""
    ended = []
    pending = list(runs)
    while pending:
        run = pending.pop()
        state = run.state
        if state == ENDED:
            continue
        run.state = TO_ENDED[run.state]
        del w.runs[run.name]
        ended.append(run)
        result = w.values.get(run.name)
        if result is not None:
            pending.extend(result.readers.values())
            discard(w, result)
        if state == RUNNING and _doom(w, run, manner):
            continue  # it keeps its inputs until the executor has let go of them
        if state == DEFERRED:
            w.deferred.pop(run.name, None)
        elif state == READY:
            w.held.pop(run.name, None)
        elif state == ASKING:
            next(slot for slot in w.slots if slot.reserved is run).reserved = None
        let_go(w, run, staged=state != DEFERRED)
        w.deleted.append(run.name)
    return ended


def _doom(w: WorkerState, run: Run, manner: Manner) -> bool:
    """Arrange to stop a run if an executor still has it."""
    for slot in w.slots:
        if run.name in slot.batch:
            is_spared = manner == Manner.FINISH or (manner == Manner.STOP and slot.has_leave)
            if slot.kill_at == NEVER and not is_spared:
                # Its user waits for a stop, so one that has had its moment gets no other.
                since = slot.since if manner == Manner.STOP else w.now
                slot.kill_at = max(w.now, since + CANCEL_GRACE)
            if manner == Manner.KILL and run.name not in slot.forced:
                slot.forced += (run.name,)
            return True
    return False


def reprieve(slot: Slot) -> None:
    """Unless its executor still has a run for which it is to be killed."""
    cancelled = [run.name for run in slot.batch.values() if run.state == ENDED]
    if not any(name in slot.forced or not slot.has_leave for name in cancelled):
        slot.kill_at = NEVER


def _cancelled_runs(w: WorkerState) -> list[Run]:
    """That executors still have."""
    return [run for slot in w.slots for run in slot.batch.values() if run.state == ENDED]


def _doom_finishing(w: WorkerState, graph: int, forced: Container[int]) -> None:
    for run in _cancelled_runs(w):
        if run.lane.graph == graph:
            is_forced = EVERY_TASK in forced or run.task in forced
            _doom(w, run, Manner.KILL if is_forced else Manner.STOP)


def on_wants_leave(w: WorkerState, wish: WantsLeave) -> None:
    slot = w.slots[wish.slot]
    if slot.dying or not slot.batch:
        return
    if slot.kill_at != NEVER and wish.assignment not in w.runs:
        slot.kill_at = w.now
        return
    slot.has_leave = True
    reprieve(slot)
    w.instructions.append(GiveLeave(slot.index, slot.generation))


def as_returned(runs: Iterable[Run]) -> list[Returned]:
    by_graph: dict[int, Returned] = {}
    for run in runs:
        graph = run.lane.graph
        returned = by_graph.get(graph)
        if returned is None:
            returned = by_graph[graph] = Returned(graph, [], [])
        returned.tasks.append(run.task)
        returned.assignments.append(run.name)
    return list(by_graph.values())


def hand_back(w: WorkerState, runs: Iterable[Run]) -> None:
    w.reports.extend(as_returned(abandon(w, runs)))


def fail(w: WorkerState, run: Run, failure: Failure, amount: int) -> None:
    w.reports.append(Failed(run.lane.graph, [run.task], [run.name], failure, amount))
    w.reports.extend(as_returned(other for other in abandon(w, [run]) if other is not run))


def hand_back_queue(w: WorkerState, sparing: bool = False, graphs: list[int] | None = None) -> None:
    queue = [run for run in w.runs.values() if run.state != RUNNING]
    if graphs is not None:
        queue = [run for run in queue if run.lane.graph in graphs]
    hand_back(w, [run for run in queue if not (sparing and is_gathering(w, run))])


def is_gathering(w: WorkerState, run: Run) -> bool:
    """Or was so lately that it has had no fair chance of a slot. Moving it would waste that."""
    return run.state <= READY and w.now < run.gathering_at + GATHERED_GRACE


def stop_keeping(w: WorkerState, values: Iterable[Value]) -> None:
    """Tell the scheduler not to count on these copies."""
    by_graph: dict[int, Dropped] = {}
    for value in values:
        if value.lane is not None:
            graph = value.lane.graph
            dropped = by_graph.get(graph)
            if dropped is None:
                dropped = by_graph[graph] = Dropped(graph, [], [])
            dropped.tasks.append(value.task)
            dropped.assignments.append(value.name)
            disown(w, value)
    w.reports.extend(by_graph.values())


def lose(w: WorkerState, values: list[Value], peers: list[int]) -> None:
    """These values cannot be had, from ``peers`` or from disk. That never fails a task."""
    stop_keeping(w, values)
    returned = as_returned(abandon(w, [run for v in values for run in v.readers.values()]))
    if returned and peers:
        w.counters["unreachable reports"] += 1
        w.reports.append(Unreachable(peers, returned))
    else:
        w.reports.extend(returned)


def on_retract(w: WorkerState, retract: Retract) -> None:
    # Only a run that waits for no local maker could start sooner on another worker.
    movable = [
        run
        for run in w.runs.values()
        if run.state <= READY and not any(value.state == UNMADE for value in run.inputs)
        if not (run.gathers and run.state == GATHERING)  # its bundles would come again as slowly
    ]
    spare = len(movable) - len(free_slots(w))
    if retract.graphs is not None:
        movable = [run for run in movable if run.lane.graph in retract.graphs]
        spare = min(spare, len(movable))
    if retract.whole:
        hand_back_queue(w, retract.sparing, retract.graphs)
    elif spare > 0:
        hand_back(w, movable[-((spare + 1) // 2) :])
    w.reports.append(Retracted(retract.ticket))


def on_halt(w: WorkerState, halt: Halt) -> None:
    w.lanes[halt.graph].halted = w.last_assignment
    hand_back_queue(w, graphs=[halt.graph])


def on_cancel(w: WorkerState, cancel: Cancel) -> None:
    named = set(cancel.assignments)
    runs = [w.runs[name] for name in cancel.assignments if name in w.runs]
    ended = abandon(w, runs, cancel.manner)
    if cancel.manner == Manner.STOP:
        _doom_finishing(w, cancel.graph, cancel.forced)
    w.reports.extend(as_returned(run for run in ended if run.name not in named))
    for name in cancel.assignments:
        value = w.values.get(name)
        if value is not None and value.lane is not None:
            w.counters["cancelled after finishing"] += 1
            disown(w, value)
    w.stopping.append((cancel.graph, cancel.ticket, _ALL * (cancel.manner != Manner.KILL)))


def confirm_stops(w: WorkerState) -> None:
    """Answer each cancellation once no executor has a cancelled run of its graph."""
    stopping, w.stopping, cancelled = w.stopping, [], _cancelled_runs(w)
    for graph, ticket, named in stopping:
        own = {run.name: run for run in cancelled if run.lane.graph == graph}
        if left := [run.task for run in own.values()]:
            w.stopping.append((graph, ticket, min(named, len(left))))
        if len(left) < named or not left:
            held = [max([cores(own[x]) for x in s.batch if x in own], default=0) for s in w.slots]
            w.reports.append(Stopped(graph, ticket, left, sum(held)))


def drop_graph(w: WorkerState, graph: int) -> None:
    lane = w.lanes.pop(graph)
    w.turns.pop(graph, None)
    w.extra.pop(graph, None)
    abandon(w, [run for run in w.runs.values() if run.lane is lane])
    _doom_finishing(w, graph, [EVERY_TASK])
    for value in list(lane.owned.values()):
        disown(w, value)
