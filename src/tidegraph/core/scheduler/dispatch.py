"""Matching workers that have room with graphs that have work, and evening out queues.

This runs at the end of every step, so its cost must follow what changed and not the size of the
cluster. Workers that something happened to are served first. The rest are alike enough that the
round stops at the first for which there is nothing.
"""

from typing import Final

from tidegraph.core.scheduler import fairness
from tidegraph.core.scheduler.assigning import fill
from tidegraph.core.scheduler.state import NEVER, SchedulerState, Worker
from tidegraph.protocol.control import Retract

BALANCE_INTERVAL: Final = 0.01
RETRACT_WAIT: Final = 0.02  # a queued task that will start sooner than this is left where it is
REHOMING: Final = 0.02  # long enough for the reviews of what was handed back
STAND_ASIDE: Final = 2.0
SLOTS_PER_GRAPH: Final = 4


def dispatch(s: SchedulerState) -> None:
    for w in s.touched.values():
        s.classify(w)
    s.crowded = bool(s.runnable) and _is_crowded(s)
    unfilled = []
    # Tasks just handed back go first to the workers that have gone longest without refusing any.
    # Otherwise they would return to their inputs, or pass to and fro between two full workers.
    rehoming = s.now < s.returned_at + REHOMING
    while s.touched and s.runnable and s.budget > 0:
        w = s.touched.pop(next(iter(s.touched)))
        if w.id in s.idle or w.id in s.roomy:
            sharing = len(s.idle) > (w.id in s.idle)
            if not (rehoming and sharing and s.now < w.returned_at + STAND_ASIDE):
                _serve(s, w, sharing)
            if sharing:
                unfilled.append(w)
    if not s.runnable:
        s.touched.clear()
        return
    if s.now == s.returned_at:
        s.idle = dict(sorted(s.idle.items(), key=lambda item: item[1].returned_at))
    _serve_in_turn(s, s.idle, sharing=True)
    # Whatever idle workers did not want, those it suits may have.
    for w in unfilled:
        if s.budget <= 0:
            s.touched[w.id] = w
        elif s.runnable and s.has_room(w):
            _serve(s, w, sharing=False)
    _serve_in_turn(s, s.roomy, sharing=False)


def _is_crowded(s: SchedulerState) -> bool:
    crowd = max(s.settings.crowd, s.slots // SLOTS_PER_GRAPH)
    if len(s.graphs) < crowd:
        return False
    return sum([g.quick for g in s.graphs.values() if g.outputs_left]) >= crowd


def _serve_in_turn(s: SchedulerState, workers: dict[int, Worker], sharing: bool) -> None:
    while workers and s.runnable and s.budget > 0:
        w = next(iter(workers.values()))
        if not _serve(s, w, sharing):
            workers[w.id] = workers.pop(w.id)  # another gets the first try next time
            return


def _serve(s: SchedulerState, w: Worker, sharing: bool) -> bool:
    """Fill a worker from the graphs in fair order; if ``sharing``, leave idle workers a part."""
    served = False
    graphs = list(s.runnable.values())
    if len(graphs) > 1:
        graphs.sort(key=fairness.rank)
    for g in graphs:
        # Asking for every worker would take the time that the graph's reviews are waiting for.
        mending = g.put_off_at == s.now and bool(g.reviews)
        if not (g.halted or mending) and g.failure is None:
            limit = g.unassigned()
            if sharing and not s.gathers(g):
                limit = -(-limit // len(s.idle)) if w.id in s.idle else limit // (len(s.idle) + 1)
            if (limit or w.id in g.tips) and fill(s, w, g, limit):
                served = True
        if g.halted or not (g.unassigned() or g.tips):
            del s.runnable[g.id]
        if served and not s.has_room(w):
            break
    return served


def balance(s: SchedulerState) -> None:
    """While some workers idle, ask those with a queue that is not moving to give part of it back.

    A retraction needs no thief. What comes back is ready like any other task, and idle workers
    are served first. The answer is owed within the victim's lease, like every message.
    """
    if s.budget <= 0:
        # Workers are idle only until we get to them, and the next step is due at once.
        s.balance_at = NEVER
        return
    if s.now >= s.balance_at:
        s.balance_at = NEVER
        wanted = len(s.idle)
        for w in s.loaded.values():
            if not wanted:
                break
            stalled = s.now - w.progress_at
            wait = max(stalled, w.load.micros / w.slots / 1e6 / 4) - w.round_trip
            if wait > RETRACT_WAIT and not w.retraction and s.now >= w.retract_after:
                s.counters["retractions"] += 1
                w.retraction = s.next_ticket()
                s.outbox(w.id).append(Retract(w.retraction))
                wanted -= 1
    if s.balance_at == NEVER and ((s.idle and s.loaded) or s.held_back):
        s.balance_at = s.now + BALANCE_INTERVAL
