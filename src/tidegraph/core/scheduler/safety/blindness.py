"""Set aside a worker that cannot see a task's data, most likely because it lacks a mount.

The data may just as well be missing everywhere, and only another try can tell. So the worker is
*blind* for a while: it is given nothing, and the task goes elsewhere. Unknown code is presumed
to have had effects, so that takes one of its retries. If another worker has seen the data, this
one is set aside even though the task may not run again.
If too many cannot see it, the fault is the task's, and they are all used again at once.
"""

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.safety import membership
from tidegraph.core.scheduler.tuning import BLIND_TICKS, MOST_BLIND_MACHINES
from tidegraph.protocol.control import Unseen
from tidegraph.protocol.names import SIDE_EFFECTS


def excuses(s: Cluster, w: Worker, g: Graph, task: int, unseen: int, suited: list[Worker]) -> bool:
    """Whether the task is to run elsewhere with its retries unspent."""
    if unseen in (Unseen.ONLY_HERE, Unseen.ONLY_HERE_MIDWAY):
        is_free = unseen == Unseen.ONLY_HERE or g.may_be_stopped(task)
        return _blames(s, w, g, task, suited, True) and is_free and task not in g.attempts.granted
    if task in g.attempts.granted:
        return False
    is_read = unseen == Unseen.BY_A_READER and not g.flags[task] & SIDE_EFFECTS
    is_repeatable = g.may_be_stopped(task) or (is_read and g.submit.speculate)
    has_retries = g.attempts.failures.get(task, 0) < g.attempts.retries.get(task, g.submit.retries)
    return _blames(s, w, g, task, suited, is_repeatable or has_retries) and is_repeatable


def _is_minority(w: Worker, others: list[Worker]) -> bool:
    return w.blind_ticks > 0 or 2 * sum([not x.blind_ticks for x in others]) > len(others)


def _blames(s: Cluster, w: Worker, g: Graph, task: int, suited: list[Worker], again: bool) -> bool:
    machines = g.attempts.unseen_on.setdefault(task, set())
    machines.add(w.peer.host)
    is_minority = _is_minority(w, [x for x in suited if not s.leaving[x.id] and x is not w])
    if again and g.failure is None and is_minority and len(machines) <= MOST_BLIND_MACHINES:
        s.counters["workers found blind"] += not w.blind_ticks
        w.blind_to, w.blamed_at = g.id, s.now
        membership.set_blind(s, w, BLIND_TICKS)
        return True
    for other in s.workers.values():
        if other.blind_ticks and other.blind_to == g.id:
            membership.set_blind(s, other, 0)
    return False


def tick(s: Cluster) -> None:
    for w in s.workers.values():
        # No ticks are counted during a restart, which must not prolong this.
        is_recent = s.now < w.blamed_at + BLIND_TICKS * s.tick_seconds
        if w.blind_ticks:
            membership.set_blind(s, w, (w.blind_ticks - 1) * is_recent)
