"""Which workers could run a task: the one answer that every policy uses.

Most tasks can run on any worker of their graph's environment. A *particular* one needs resources,
or more memory than some workers have.
"""

from collections.abc import Iterable

from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import READY
from tidegraph.core.scheduler.policy.sharing import resources


def could_run(w: Worker, g: Graph, task: int) -> bool:
    """If it had nothing else to do."""
    if w.environment not in g.environments_of(task):
        return False
    equipped = task not in g.needs or resources.covers(w.resources, g.submit.needs[g.needs[task]])
    return equipped and g.attempts.needs_memory.get(task, 0) <= w.memory_limit


def particular(g: Graph) -> list[int]:
    """The ready tasks that only some workers can run: the next of each kind."""
    queues = g.queues
    heads = [*queues.oversized, *(heap[0] for heap in queues.needy.values() if heap)]
    return [task for task in heads if g.state[task] == READY]


def has_only_particular(g: Graph) -> bool:
    queues = g.queues
    count = sum(map(len, queues.needy.values())) + len(queues.oversized)
    return 0 < count == queues.count and queues.roots_taken == len(g.roots)


def is_wanted_by(w: Worker, g: Graph) -> bool:
    """Whether the graph has a particular task that this worker could run."""
    if not (g.queues.needy or g.queues.oversized):
        return False
    return any(could_run(w, g, task) for task in particular(g))


def may_serve(w: Worker, g: Graph) -> bool:
    return w.environment in g.queues.environments or is_wanted_by(w, g)


def lacks_worker(g: Graph, workers: Iterable[Worker]) -> bool:
    """Whether it has a particular task that none of these could run."""
    if not (g.queues.needy or g.queues.oversized):
        return False
    workers = list(workers)
    return any(not any(could_run(w, g, task) for w in workers) for task in particular(g))
