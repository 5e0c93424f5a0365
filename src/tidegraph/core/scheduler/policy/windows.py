"""How much unfinished work a worker should have. That hides the round trip to the scheduler.

While graphs with large values have a backlog, it is also enough for each slot's next unit.
"""

from dataclasses import replace

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.parties import Load, User, Worker


def size(s: Cluster) -> None:
    """Runs are kept few for small graphs' sake only while their reports would meet a flood."""
    pool, per_slot = s.pool, tuning.RUNS_PER_SLOT
    pool.window_micros = max(tuning.WINDOW_MICROS, tuning.WINDOW_MICROS_PER_SLOT * s.slots)
    finished, seconds = s.finished - pool.finished, s.now - pool.sized_at
    flooded, pool.is_busy = (finished > x * seconds for x in (tuning.FLOOD_RATE, tuning.BUSY_RATE))
    pool.finished, pool.sized_at = s.finished, s.now
    prompt = flooded and s.now < s.small_graph_at + tuning.MEMORY_SECONDS
    runs = (tuning.PROMPT_CLUSTER_RUNS if prompt else tuning.CLUSTER_RUNS) // max(1, s.slots)
    pool.runs_per_slot = max(per_slot[0], min(runs, per_slot[-1]))
    unit = min(_backlog(s) // max(1, s.slots) // tuning.UNITS_PER_SLOT, tuning.UNIT_MICROS)
    pool.unit_micros = unit if unit >= tuning.WINDOW_MICROS // 2 else 0
    if pool.unit_micros:
        pool.runs_per_slot = max(pool.runs_per_slot, tuning.UNIT_RUNS_PER_SLOT)


def _backlog(s: Cluster) -> int:
    """The work that could start now, in graphs whose tasks are brief enough to form units."""
    return sum(
        (g.queues.count + len(g.roots) - g.queues.roots_taken) * g.profile.per_seed
        for g in s.runnable.values()
        if g.profile.bulky and g.profile.per_seed < 2 * tuning.UNIT_MICROS and not g.halted
    )


def window(s: Cluster, w: Worker) -> int:
    return max(plain_window(s, w), tuning.UNITS_PER_WINDOW * s.pool.unit_micros * w.slots)


def plain_window(s: Cluster, w: Worker) -> int:
    return max(s.pool.window_micros, int(3e6 * w.round_trip)) * w.slots


def load_of(s: Cluster, w: Worker, asking: User | None = None) -> Load:
    """As others meet it: a capped user's queue is for their own slots, and is in nobody's way."""
    users = [x for x in w.capped if x is not asking and x.runs.get(w.id, 0) > x.allotted[w.id]]
    if not users:
        return w.load
    load = replace(w.load)
    load.add(sum([x.allotted[w.id] for x in users]), 0, 0)
    for g in s.graphs.values():
        if g.user in users and (own := g.loads.get(w.id)):
            load.add(-own.runs, -own.ahead, -own.micros)
    return load


def has_room(s: Cluster, w: Worker) -> bool:
    """Is it worth a message? A window is refilled when half empty, not after every task."""
    load = load_of(s, w) if w.capped else w.load
    return (
        load.runs - load.ahead < w.slots
        or load.runs < 2 * w.slots
        or (2 * load.micros <= window(s, w) and 2 * load.runs <= s.pool.runs_per_slot * w.slots)
    )
