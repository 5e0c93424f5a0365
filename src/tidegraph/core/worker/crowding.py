"""Whose fault it is that memory has run out. A task is blamed only if it would not fit alone.

A run that is stopped while others hold memory gets no strike, and comes back *senior*. A senior
run waits for the runs that were there before it, and for other senior ones: for as long as they
hold much, and otherwise only briefly. From then on it is the others that make way. So it either
finishes, or runs out of memory by itself.
They make way for an ``at_most_once`` run too, since that has no second chance.
"""

from typing import Final

from tidegraph.core.worker.state import DEFERRED, RUNNING, Run, Slot, WorkerState
from tidegraph.protocol.names import AT_MOST_ONCE, SENIOR

# Shares of the memory limit.
SLIGHT: Final = 0.05  # what is not worth waiting for, or stopping anything for
MUCH: Final = 0.25  # what is worth waiting for, however long that takes
USUAL_OVERHEAD: Final = 0.25  # any more is taken to be the arguments of running tasks

BRIEF_SECONDS: Final = 10.0
OVERSHOOT_SECONDS: Final = 1.0
FRESH_BYTES: Final = 16 << 20  # an executor's replacement may take as much


def first_run(slot: Slot) -> Run | None:
    return slot.batch.get(slot.current) or next(iter(slot.batch.values()), None)


def _input_bytes(run: Run | None) -> int:
    return sum([value.size for value in run.inputs]) if run else 0


def weight(w: WorkerState, slot: Slot) -> float:
    """What ending this executor might free."""
    if not slot.batch:
        return slot.memory
    arguments = max(0, w.overhead - USUAL_OVERHEAD * w.settings.memory_limit)
    inputs = {value.name: value.size for run in slot.batch.values() for value in run.inputs}
    return slot.memory + sum(inputs.values()) + arguments


def heavy_neighbours(w: WorkerState, slot: Slot) -> list[Slot]:
    slight = SLIGHT * w.settings.memory_limit
    busy = slight / len(w.slots)
    idle = max(busy, min(slight, FRESH_BYTES))
    return [s for s in w.slots if s is not slot and weight(w, s) > (busy if s.batch else idle)]


def heavy_queue(w: WorkerState, run: Run) -> list[Run]:
    """The waiting runs that keep other inputs than this one's in memory, if that comes to much."""
    own = {value.name for value in run.inputs}
    queue, held = [], {}
    for other in w.runs.values():
        if other.state not in (DEFERRED, RUNNING):
            inputs = {value.name: value.size for value in other.inputs if value.name not in own}
            if any(inputs.values()):
                queue.append(other)
                held.update(inputs)
    return queue if sum(held.values()) > SLIGHT * w.settings.memory_limit else []


def is_hopeless(w: WorkerState, slot: Slot) -> bool:
    """Whether its run is too large for this worker, whatever else were to go."""
    return slot.memory + _input_bytes(first_run(slot)) > w.settings.memory_limit


def is_to_blame(w: WorkerState, slot: Slot, run: Run) -> bool:
    company = len(slot.batch) > 1 or heavy_neighbours(w, slot) or heavy_queue(w, run)
    return is_hopeless(w, slot) or not company


def _is_senior(slot: Slot) -> bool:
    return any(run.flags & SENIOR for run in slot.batch.values())


def may_overshoot(w: WorkerState, slot: Slot) -> bool:
    """Neighbours are spared for a moment, in which a run that is still growing proves too large."""
    slot.make_way_at = min(slot.make_way_at, w.now + OVERSHOOT_SECONDS)
    return w.now < slot.make_way_at and w.memory_in_use() <= (1 + MUCH) * w.settings.memory_limit


def junior_to_stop(w: WorkerState, senior: Slot) -> Slot | None:
    """Idle executors go first. A run that cannot be repeated never goes for another's sake."""
    juniors = [
        slot
        for slot in heavy_neighbours(w, senior)
        if not any(run.flags & AT_MOST_ONCE for run in slot.batch.values())
    ]
    return max(
        juniors,
        key=lambda slot: (not slot.batch, not _is_senior(slot), weight(w, slot)),
        default=None,
    )


def guest_to_stop(w: WorkerState, host: Slot) -> Slot | None:
    """An extra slot was lent so that no run need be stopped. So its own run goes first."""
    for slot in () if is_hopeless(w, host) else heavy_neighbours(w, host):
        if slot.extra and (run := first_run(slot)) and not run.flags & (AT_MOST_ONCE | SENIOR):
            return slot
    return None


def must_wait(w: WorkerState, run: Run) -> bool:
    """A senior run keeps its place while it is handed back, so that its turn must come."""
    since = run.lane.senior_since.setdefault(run.task, w.now)
    ahead = [s for s in w.slots if s.batch and (s.since <= since or _is_senior(s))]
    share = sum([weight(w, slot) for slot in ahead]) / w.settings.memory_limit
    brief = share > SLIGHT or any(map(_is_senior, ahead))
    return share > MUCH or (brief and w.now < since + BRIEF_SECONDS)


def lose_place(run: Run) -> None:
    """It has been stopped in a crowd, so whatever runs now is ahead of it."""
    run.lane.senior_since.pop(run.task, None)
