"""Starting no more runs at once than a worker has resources for.

The scheduler counts only the needs of single tasks, and takes a cancelled run's to be over. A
pinned graph's runs queue here like any others. So it is here that amounts are kept to.
"""

from heapq import heappop

from tidegraph.core.worker.state import READY, Lane, Run, WorkerState
from tidegraph.protocol.control import Assign
from tidegraph.protocol.names import ALONE
from tidegraph.protocol.resources import covers, use


def note(w: WorkerState, assign: Assign) -> None:
    """A run with a need of its own has a batch of its own, so a batch has one need."""
    w.resources = assign.resources
    for name, task in enumerate(assign.tasks, assign.first):
        if (run := w.runs.get(name)) and (need := assign.needs.get(task)):
            run.need = need
            run.flags |= ALONE


def _of(run: Run) -> dict[str, float]:
    return run.need or run.lane.pin


def _next_run(w: WorkerState, lane: Lane) -> Run | None:
    while lane.ready:
        if (run := w.runs.get(lane.ready[0][1])) and run.state == READY:
            return run
        heappop(lane.ready)
    return None


def must_wait(w: WorkerState, lane: Lane, awaited: set[str]) -> bool:
    """``awaited`` has what lanes with an earlier turn are waiting for, and gains this one's."""
    if (run := _next_run(w, lane)) is None or not (need := _of(run)):
        return False
    left = dict(w.resources)
    for slot in w.slots:
        if holder := slot.reserved or next(iter(slot.batch.values()), None):
            use(left, _of(holder))
    if awaited.isdisjoint(need) and covers(left, need):
        return False
    awaited.update(need)
    return True
