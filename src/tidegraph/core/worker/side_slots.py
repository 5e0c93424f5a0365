"""A slot or two more than a worker has, so that small graphs need not wait for others' long runs.

They are only for prompt lanes, which the scheduler has put ahead of the queue, and one for a user.
Nobody knows how long a small graph's tasks take until they have run, so a user whose last ones were
long must do without.
"""

from typing import Final

from tidegraph.core.worker import needs
from tidegraph.core.worker.state import NEVER, Lane, WorkerState

MOST: Final = 2  # so that one long run does not hold all
PATIENCE: Final = 0.05  # a slot that comes free sooner may save starting an executor
BRIEF_MICROS: Final = 250_000
STALLED_SECONDS: Final = 5.0  # or what they finish would hide from the scheduler that nothing moves
_MEMORY_SHARE: Final = 0.75  # as for the slots that the scheduler lends


def due_lane(w: WorkerState) -> Lane | None:
    """One that is to have a side slot now. Otherwise this notes when one will be."""
    w.side_at = NEVER
    lanes = [lane for lane in w.turns.values() if lane.prompt and _is_brief(w, lane)]
    if not lanes or not _is_open(w):
        return None
    users = [slot.side_user for slot in w.slots if slot.side_user is not None and not slot.unused]
    for lane in lanes if len(users) < MOST else ():
        if lane.user not in users and lane.user not in w.allotted:
            lane.side_at = min(lane.side_at, w.now + PATIENCE)
            if w.now >= lane.side_at:
                return lane
            w.side_at = min(w.side_at, lane.side_at)
    return None


def note_runs(w: WorkerState, lane: Lane, longest: int) -> None:
    if longest > BRIEF_MICROS:
        w.lengthy.add(lane.user)
    else:
        w.lengthy.discard(lane.user)


def _is_brief(w: WorkerState, lane: Lane) -> bool:
    """As far as is known. It must also need nothing but a slot."""
    if lane.user in w.lengthy or (run := needs.next_run(w, lane)) is None or run.need or lane.pin:
        return False
    return not lane.bulky or 0 < max(run.micros, lane.unit) <= 1e6 * PATIENCE


def _is_open(w: WorkerState) -> bool:
    own = w.slots[: w.settings.slots]
    return (
        not any(slot.free for slot in own)
        and w.now < max([slot.since for slot in own]) + STALLED_SECONDS
        and w.memory_in_use() <= _MEMORY_SHARE * w.settings.memory_limit
    )
