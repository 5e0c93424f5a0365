"""One slot more than a worker has, so that a small graph need not wait for others' long runs.

It is only for prompt lanes, which the scheduler has put ahead of the queue. Nobody knows how long a
small graph's tasks take until they have run, so a user whose last ones were long must do without.
"""

from typing import Final

from tidegraph.core.worker import needs
from tidegraph.core.worker.state import NEVER, Lane, WorkerState

PATIENCE: Final = 0.05  # a slot that comes free sooner saves starting an executor
BRIEF_MICROS: Final = 250_000
STALLED_SECONDS: Final = 5.0  # or what it finishes would hide from the scheduler that nothing moves
_MEMORY_SHARE: Final = 0.75  # as for the slots that the scheduler lends


def due_lane(w: WorkerState) -> Lane | None:
    """The one that is to have it now, if any."""
    lane = next((x for x in w.turns.values() if x.prompt and _may_have(w, x)), None)
    if lane is None or not _is_open(w):
        w.side_at = NEVER
        return None
    w.side_at = min(w.side_at, w.now + PATIENCE)
    return lane if w.now >= w.side_at else None


def note_runs(w: WorkerState, lane: Lane, longest: int) -> None:
    if longest > BRIEF_MICROS:
        w.lengthy.add(lane.user)
    else:
        w.lengthy.discard(lane.user)


def _may_have(w: WorkerState, lane: Lane) -> bool:
    return lane.user not in w.lengthy and lane.user not in w.allotted and needs.is_plain(w, lane)


def _is_open(w: WorkerState) -> bool:
    own = w.slots[: w.settings.slots]
    return (
        not any(slot.free or (slot.is_side and not slot.unused) for slot in w.slots)
        and w.now < max([slot.since for slot in own]) + STALLED_SECONDS
        and w.memory_in_use() <= _MEMORY_SHARE * w.settings.memory_limit
    )
