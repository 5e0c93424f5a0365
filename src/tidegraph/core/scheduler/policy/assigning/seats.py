"""Keeping a graph's slots between its blocks, against far longer tasks.

A deep graph has nothing ready for a moment after each block. If a long task took the slot in every
such gap, the graph would get one block for each of those, whatever its share. So it has a *seat* on
the worker, which lasts for a round trip or two after its last run there. A seat counts only against
those who come later in the fair order, and its owner is billed while it stands empty.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.plan import Seat
from tidegraph.core.scheduler.policy.placement import windows
from tidegraph.core.scheduler.policy.sharing import fairness


def take(s: Cluster, w: Worker, g: Graph) -> None:
    """It has just been given a block there."""
    if len(s.graphs) > 1 and s.pool.has_seats:
        seats, load = s.pool.seats.setdefault(w.id, {}), g.loads[w.id]
        if seat := seats.get(g.id):
            _bill(s, w, g, seat)
        seats[g.id] = Seat(min(w.slots, load.runs - load.ahead), s.now, load.micros)


def most_runs(s: Cluster, w: Worker, g: Graph) -> int:
    """How many more of a graph's tasks a worker may be given, beside the seats of others."""
    seats, typical = s.pool.seats.get(w.id), g.profile.typical
    if not seats or typical * w.slots <= windows.window(s, w):
        return 1 << 30
    kept = runs = 0
    for graph, seat in list(seats.items()):
        if not (owner := s.graphs.get(graph)) or not _lasts(s, w, owner, seat):
            del seats[graph]
        elif _is_kept_from(owner, g):
            seat.is_wanted = True
            load = owner.loads[w.id]
            kept, runs = kept + seat.slots, runs + load.runs - load.ahead
    if not kept:
        return 1 << 30
    s.pool.held_back = True
    load = windows.load_of(s, w, g.user)
    return max(0, w.slots - kept - (load.runs - load.ahead - runs))


def _is_kept_from(owner: Graph, g: Graph) -> bool:
    is_brief = tuning.SEAT_RATIO * owner.profile.typical < g.profile.typical
    return is_brief and fairness.rank(owner, 0.0, 0.0) < fairness.rank(g, 0.0, 0.0)


def _lasts(s: Cluster, w: Worker, g: Graph, seat: Seat) -> bool:
    if g.halted or not g.has_work or w.id not in g.loads:
        return False
    if g.loads[w.id].runs:
        return len(w.running) >= w.slots or s.now < seat.taken_at + tuning.IDLE_SEAT_SECONDS
    seat.left_at = min(seat.left_at, w.progress_at)
    if s.now < seat.left_at + _patience(w):
        return True
    _bill(s, w, g, seat)
    return False


def _patience(w: Worker) -> float:
    return tuning.SEAT_SECONDS + 2 * w.round_trip


def _bill(s: Cluster, w: Worker, g: Graph, seat: Seat) -> None:
    """For the time that its runs did not fill. Any more than a gap's, they spent in a queue."""
    if seat.is_wanted:
        empty = s.now - seat.taken_at - seat.micros / 1e6 / max(1, seat.slots)
        fairness.bill(s, g, int(1e6 * seat.slots * min(max(0.0, empty), _patience(w))))


def tick(s: Cluster) -> None:
    s.pool.seats = {
        worker: {graph: seat for graph, seat in seats.items() if graph in s.awake}
        for worker, seats in s.pool.seats.items()
        if worker in s.accepting
    }
