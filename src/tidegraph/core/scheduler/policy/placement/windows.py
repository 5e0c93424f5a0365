"""How much unfinished work a worker should have. That hides the round trip to the scheduler.

While graphs with large values have a backlog, it is also enough for each slot's next unit.
"""

from dataclasses import replace

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Load, User, Worker
from tidegraph.core.scheduler.model.tasks import ASSIGNED
from tidegraph.core.scheduler.policy.sharing import cores


def size(s: Cluster) -> None:
    """Runs are kept few for small graphs' sake only while their reports would meet a flood."""
    pool, per_slot = s.pool, tuning.RUNS_PER_SLOT
    refilled = max(len(s.accepting), min(s.slots, tuning.WINDOW_SLOTS))
    pool.window_micros = max(tuning.WINDOW_MICROS, tuning.WINDOW_MICROS_PER_SLOT * refilled)
    rate = (s.finished - pool.finished) / max(s.now - pool.sized_at, 1e-9)
    pool.finished, pool.sized_at = s.finished, s.now
    prompt = rate > tuning.FLOOD_RATE and s.now < s.small_graph_at + tuning.MEMORY_SECONDS
    runs = (tuning.PROMPT_CLUSTER_RUNS if prompt else tuning.CLUSTER_RUNS) // max(1, s.slots)
    pool.runs_per_slot = max(per_slot[0], min(runs, per_slot[-1]))
    pool.merging = {x: n for x, n in pool.merging.items() if x in s.graphs and s.graphs[x].has_work}
    pool.unreported = {x: n for x, n in pool.unreported.items() if x in s.workers}
    _size_units(s)
    if not pool.pace and s.slots >= tuning.BUSY_SLOTS and rate > tuning.PACED_RATE:
        briefest = min([g.profile.typical for g in s.working.values() if g.has_work], default=0)
        pool.pace = tuning.PACE_SECONDS * (briefest >= 3e6 * tuning.PACE_SECONDS)


def _size_units(s: Cluster) -> None:
    """By the work that could start now, in the graphs that have large values."""
    brief = runs = 0
    longest = min(tuning.UNIT_MICROS, tuning.SLOT_WAIT_MICROS * s.slots // max(1, len(s.accepting)))
    for g in s.runnable.values():
        if g.profile.bulky and not g.halted:
            micros = (g.queues.count + len(g.roots) - g.queues.roots_taken) * g.profile.per_seed
            brief += micros * (g.profile.per_seed < longest)
            runs += micros * g.tally.done // max(1, g.tally.work)
    pool, parts = s.pool, max(1, s.slots) * tuning.UNITS_PER_SLOT
    unit = min(brief // parts, longest)
    pool.unit_micros = unit if unit >= tuning.WINDOW_MICROS // 2 else 0
    runs = min(tuning.UNITS_PER_WINDOW * runs // parts, tuning.UNIT_RUNS_PER_SLOT)
    pool.runs_per_slot = max(pool.runs_per_slot, runs)
    if s.slots > tuning.WINDOW_SLOTS:
        ample = min(brief // s.slots // tuning.WINDOWS_PER_BACKLOG, tuning.LONGEST_WINDOW_MICROS)
        pool.window_micros = max(pool.window_micros, ample)
    pool.is_busy = s.slots >= tuning.BUSY_SLOTS and runs > 1
    at_work = [g for g in s.working.values() if g.profile.bulky and g.has_work]
    is_crowded = bool(pool.merging) or len(at_work) > 1
    is_paced = pool.is_busy or (is_crowded and s.slots >= tuning.BUSY_SLOTS)
    pool.pace = min(tuning.PACE_SECONDS, pool.window_micros / 1e7) if is_paced else 0.0


def report_gap(s: Cluster, w: Worker) -> float:
    """Without it, a scheduler that falls behind leaves slots free, and so gets yet more reports."""
    gap = tuning.REPORT_SECONDS * len(s.accepting) * bool(s.pool.pace)
    return min(gap, tuning.WINDOW_MICROS * (w.slots - 1) / 1e6)


def window(s: Cluster, w: Worker) -> int:
    return max(_plain_window(s, w), tuning.UNITS_PER_WINDOW * s.pool.unit_micros * w.slots)


def left_for(s: Cluster, w: Worker, g: Graph, load: Load, window: int) -> int:
    """What a load leaves of a window. Others' long runs take a slot's part each, but never all."""
    own, part = g.loads.get(w.id) or Load(), window // w.slots
    runs, micros = load.runs - own.runs, load.micros - own.micros
    if 0 < runs * part < micros and s.pool.has_seats:
        return window - own.micros - min(runs, w.slots - 1) * part
    return window - load.micros


def largest_block(s: Cluster, w: Worker, g: Graph) -> int:
    """Of the part of a window that is there for units, a graph has only its share at a time."""
    slots = min(w.slots, max(1.0, g.crew.share * s.slots)) * g.profile.bulky
    return max(_plain_window(s, w), int(tuning.UNITS_PER_WINDOW * s.pool.unit_micros * slots))


def block_for_tenure(s: Cluster, w: Worker, g: Graph) -> int:
    """Enough to keep its share of the slots for that long, on a worker that has one."""
    if any(x.user is g.user and x.submit.priority < g.submit.priority for x in s.runnable.values()):
        return window(s, w)  # or that one would get the rest
    return int(1e6 * w.tenure * min(w.slots, max(1.0, g.crew.share * s.slots)))


def _plain_window(s: Cluster, w: Worker) -> int:
    return max(s.pool.window_micros, int(3e6 * w.round_trip), int(2e6 * w.tenure)) * w.slots


def observe(s: Cluster, w: Worker) -> None:
    """At each pong. A unit that has come to a long task takes one slot, whatever led to that.

    So does a cancelled run that is left to finish, though it is in no load.
    """
    count = 0
    for run in w.running:
        if (g := s.graphs.get(run.graph)) and w.id in g.repairs.stopping.values():
            count -= g.has_effects and not g.is_running(run, w.id)
        elif w.id in g.repairs.stops if g else w.load.runs and is_stalled(s, w):
            count -= not (g and g.is_running(run, w.id))
        if run.batch and g and g.running:
            states = [g.state[task] for task in run.batch if 0 <= task < len(g.state)]
            count += max(0, states.count(ASSIGNED) - 1)
    if count != s.pool.unreported.pop(w.id, 0):
        s.touched[w.id] = w
    if count:
        s.pool.unreported[w.id] = count


def load_of(s: Cluster, w: Worker, asking: User | None = None) -> Load:
    """As others meet it: a capped user's queue is for their own slots, and is in nobody's way."""
    if not (w.capped or w.id in s.pool.unreported or w.id in s.pool.widened):
        return w.load
    users = [x for x in w.capped if x is not asking and x.runs.get(w.id, 0) > x.allotted[w.id]]
    load = replace(w.load)
    load.add(0, min(s.pool.unreported.get(w.id, 0), load.runs - load.ahead), 0)
    load.add(sum([x.allotted[w.id] for x in users]) + cores.rest_on(s, w), 0, 0)
    for g in s.awake.values():
        if g.user in users and (own := g.loads.get(w.id)):
            load.add(-own.runs, -own.ahead, -own.micros)
    return load


def load_on_slots(s: Cluster, w: Worker, asking: Graph | None = None) -> Load:
    """The same, without other graphs' merges, which mostly wait for links."""
    load = load_of(s, w, asking.user if asking else None)
    if s.pool.merging and not w.capped and len(s.graphs) > len(s.pool.merging):
        load = Load(load.runs, load.ahead, load.micros)
        for g in map(s.graphs.get, s.pool.merging):
            if g and g is not asking and (own := g.loads.get(w.id)):
                load.add(-own.runs, -own.ahead, -own.micros)
    return load


def is_stalled(s: Cluster, w: Worker) -> bool:
    """Whether its queue stands behind long runs. What guests finish beside those moves nothing."""
    long = sum([run.seconds > tuning.LUMPY_SECONDS for run in w.running]) if s.pool.guests else 0
    return long >= w.slots or s.now > w.progress_at + tuning.LUMPY_SECONDS


def has_idle_slot(s: Cluster, w: Worker) -> bool:
    if w.id in s.pool.idle or not s.pool.merging:
        return w.id in s.pool.idle
    load = load_on_slots(s, w)
    return load.runs - load.ahead < w.slots


def has_room(s: Cluster, w: Worker) -> bool:
    """Is it worth a message? A window is refilled when half empty, not after every task."""
    load = load_on_slots(s, w)
    return (
        load.runs - load.ahead < w.slots
        or load.runs < 2 * w.slots
        or (2 * load.micros <= window(s, w) and 2 * load.runs <= s.pool.runs_per_slot * w.slots)
    )
