"""Keeping small graphs, and the last tasks of large ones, from waiting behind others' backlogs.

In a large or busy cluster, a worker has up to seconds of work queued, and room for more only now
and then. A graph with few tasks ready is given them regardless, and they go ahead of that queue.
That is only while its user is within their share, so it is no way to get more.
"""

from collections.abc import Iterator
from operator import attrgetter

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.policy.assigning import blocks
from tidegraph.core.scheduler.policy.capacity import limits
from tidegraph.core.scheduler.policy.placement import environments, stretches, windows


def serve(s: Cluster) -> Iterator[Worker]:
    """Gives each worker that has been assigned something."""
    pool = s.pool
    if not pool.unit_micros and pool.window_micros <= 2 * tuning.WINDOW_MICROS:
        return
    top: dict[User, int] = {}
    for g in s.runnable.values():
        if g.queues.count <= tuning.PROMPT_TASKS and s.now >= g.queues.prompt_at and _is_due(s, g):
            top = top or _top_priorities(s)
            if g.submit.priority == top[g.user]:
                served = [w for w in _workers_for(s, g) if _give(s, w, g)]
                g.queues.prompt_at = s.now + tuning.BALANCE_SECONDS * (not served)
                yield from served


def _top_priorities(s: Cluster) -> dict[User, int]:
    graphs = sorted(s.runnable.values(), key=attrgetter("submit.priority"))
    return {g.user: g.submit.priority for g in graphs}


def _is_due(s: Cluster, g: Graph) -> bool:
    if not 0 < g.queues.count + stretches.roots_left(g) <= tuning.PROMPT_TASKS or g.halted:
        return False
    is_ending = len(g.state) - g.tally.done <= tuning.PROMPT_TASKS
    credit = tuning.HEAD_START_MICROS * s.slots * is_ending
    return g.user.share.clock <= s.pool.share.front + credit


def _workers_for(s: Cluster, g: Graph) -> list[Worker]:
    """Those where its tasks are at home and, for the rest, one of its crew or the next in turn."""
    queues, pool = g.queues, s.pool
    if not queues.environments:
        environments.bind(s, g)
    names = [*queues.homes, *queues.stretches]
    if pool.members and (queues.shared or queues.dealt < len(g.roots)):
        pool.prompted += 1
        names += sorted(g.crew.members)[:1]
        names.append(pool.members[pool.prompted % len(pool.members)].id)
    return [w for w in map(s.accepting.get, dict.fromkeys(names)) if w]


def _give(s: Cluster, w: Worker, g: Graph) -> bool:
    user, pool = g.user, s.pool
    # Once the step's budget is spent, even an idle worker may be seconds from its turn.
    is_deep = (w.load.runs > 2 * w.slots or s.budget <= 0) and user.runs.get(w.id, 0) < 2 * w.slots
    is_moving = s.now < w.progress_at + s.tick_seconds + pool.window_micros / 2e6
    is_moving &= not (pool.guests and windows.is_stalled(s, w))
    is_usable = w.environment in g.queues.environments and not (w.lag or w.id in pool.vacating)
    is_within_share = user.slots < max(w.slots, g.crew.share * s.slots)
    if not (is_deep and (is_moving or not w.load.runs) and is_usable and is_within_share):
        return False
    most = limits.most_runs(s, w, g)
    return bool(most) and blocks.fill(s, w, g, most, most, stealing=False, prompt=True)
