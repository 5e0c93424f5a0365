"""Keeping each graph on workers of one environment: the same Python, and the same libraries.

So workers can be upgraded a few at a time. A graph stays with the old ones for as long as any is
left. Only then does it move, to the most similar workers that have its Python. It begins
again there, since other libraries may give other answers, unless it has had side effects.
"""

from collections import Counter

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.plan import Environment
from tidegraph.core.scheduler.policy import resources, suiting
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import PATIENT_TICKS
from tidegraph.protocol.jobs import Ending


def bind(s: Cluster, g: Graph) -> None:
    """Among those with the client's Python: one with the resources, and most like its own."""
    wanted, rings = g.submit.environment, s.pool.rings
    python = wanted.get("python")
    needs = g.submit.needs
    if g.submit.separate:  # its calls have nothing to do with each other
        needs = [needs[index] for index in g.queues.needy] or needs

    def rank(environment: Environment) -> tuple[int, bool, int, int]:
        offers = [w.resources for w in s.pool.equipped if w.environment == environment]
        met = sum([any(resources.covers(x, need) for x in offers) for need in needs])
        moving = environment != g.queues.environment
        return -met, moving, len(wanted.items() - environment), -len(rings[environment])

    suitable = [x for x in rings if python is None or dict(x).get("python", python) == python]
    g.queues.environment = min(suitable, key=rank, default=None)
    if g.queues.environment is not None:
        before, g.queues.last_environment = g.queues.last_environment, g.queues.environment
        if before not in (None, g.queues.environment) and not (g.submit.separate or g.reported):
            commands.begin_again(s, g)


def _end_if_split(s: Cluster, g: Graph) -> None:
    """It waits for a resource that nobody has. But where others have it, nobody will add one."""
    offers = [w.resources for w in s.pool.equipped]
    split = [x for x in resources.unmet(s, g) if any(resources.covers(y, x) for y in offers)]
    g.queues.split_ticks = g.queues.split_ticks + 1 if split else 0
    if g.queues.split_ticks >= PATIENT_TICKS:
        tasks = [x for x in suiting.particular(g) if x in g.needs]
        if task := [x for x in tasks if g.submit.needs[g.needs[x]] in split]:
            s.fail(g, Ending.SPLIT_RESOURCES, task[0])


def reconsider(s: Cluster, g: Graph) -> None:
    queues = g.queues
    if queues.needy:
        s.unblocked[g.id] = g
        if not any(load.runs for load in g.loads.values()) and resources.unmet(s, g):
            bind(s, g)  # it can do no more where it is
            _end_if_split(s, g)
        else:
            queues.split_ticks = 0
    if queues.environment in s.pool.rings or not (g.tally.outputs_left and s.accepting):
        queues.unsuited_ticks = 0
    elif not any(w.environment == queues.environment for w in s.workers.values()):
        bind(s, g)
        s.unblocked[g.id] = g
        queues.unsuited_ticks += queues.environment is None
        if queues.unsuited_ticks >= PATIENT_TICKS // 2:
            pythons = Counter(dict(w.environment)["python"] for w in s.accepting.values())
            digits = "".join(filter(str.isdecimal, pythons.most_common(1)[0][0]))
            s.fail(g, Ending.WRONG_PYTHON, amount=int(digits[:4] or 0))
