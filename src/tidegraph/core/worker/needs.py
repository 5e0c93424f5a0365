"""Starting no more runs at once than a worker has resources for.

The scheduler counts only the needs of single tasks, and takes a cancelled run's to be over. A
pinned graph's runs queue here like any others. So it is here that amounts are kept to.

A run that needs several slots has them kept for it as they come free. Long runs could leave those
idle for hours, so it soon starts regardless, and takes the others' slots as they end.
"""

from heapq import heappop
from typing import Final

from tidegraph.core.worker.state import READY, Lane, Run, Slot, WorkerState
from tidegraph.protocol.control import Assign
from tidegraph.protocol.names import ALONE
from tidegraph.protocol.resources import SLOTS, cores_in, covers, use

COLLECTING_SECONDS: Final = 5.0
_EVERYTHING: Final = ""  # no resource has this name


def note(w: WorkerState, assign: Assign) -> None:
    """A run with a need of its own has a batch of its own, so a batch has one need."""
    w.resources = assign.resources
    for name, task in enumerate(assign.tasks, assign.first):
        if (run := w.runs.get(name)) and (need := assign.needs.get(task)):
            run.need = need
            run.flags |= ALONE


def _of(run: Run) -> dict[str, float]:
    return run.need or run.lane.pin


def cores(run: Run) -> int:
    return cores_in(run.need) if run.need else 1


def _holders(slots: list[Slot]) -> list[Run]:
    return [
        run for slot in slots if (run := slot.reserved or next(iter(slot.batch.values()), None))
    ]


def free_slots(w: WorkerState) -> list[Slot]:
    free = [slot for slot in w.slots if slot.free]
    if w.resources:
        del free[: sum([cores(run) - 1 for run in _holders(w.slots[: w.settings.slots])])]
    return free


def next_run(w: WorkerState, lane: Lane) -> Run | None:
    while lane.ready:
        if (run := w.runs.get(lane.ready[0][1])) and run.state == READY:
            return run
        heappop(lane.ready)
    return None


def must_wait(w: WorkerState, lane: Lane, awaited: set[str], free: int) -> bool:
    """``awaited`` has what lanes with an earlier turn are waiting for, and gains this one's."""
    if _EVERYTHING in awaited:
        return True
    if (run := next_run(w, lane)) is None or not (need := _of(run)):
        return False
    left, need = dict(w.resources), {name: x for name, x in need.items() if name != SLOTS}
    for holder in _holders(w.slots):
        use(left, _of(holder))
    if not (awaited.isdisjoint(need) and covers(left, need)):
        awaited.update(need)
        return True
    if cores(run) <= free:
        return False
    if w.collecting[0] != run.name:
        w.collecting = run.name, w.now + COLLECTING_SECONDS
    if is_collecting := w.now < w.collecting[1]:
        awaited.add(_EVERYTHING)
    return is_collecting
