"""Keeping each graph on workers of one environment: the same Python, and the same libraries.

So workers can be upgraded a few at a time. A graph stays with the old ones for as long as any is
left. Only then does it move, to the most similar workers that have its Python.
"""

from collections import Counter

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.plan import Environment
from tidegraph.core.scheduler.policy import resources
from tidegraph.core.scheduler.tuning import PATIENT_TICKS
from tidegraph.protocol.jobs import Ending


def bind(s: Cluster, g: Graph) -> None:
    """Among those with the client's Python: one with the resources, and most like its own."""
    wanted, rings = g.submit.environment, s.pool.rings
    python = wanted.get("python")

    def rank(environment: Environment) -> tuple[int, int, int]:
        offers = [w.resources for w in s.pool.equipped if w.environment == environment]
        met = sum([any(resources.covers(x, need) for x in offers) for need in g.submit.needs])
        return -met, len(wanted.items() - environment), -len(rings[environment])

    suitable = [x for x in rings if python is None or dict(x).get("python", python) == python]
    g.queues.environment = min(suitable, key=rank, default=None)


def reconsider(s: Cluster, g: Graph) -> None:
    queues = g.queues
    if queues.needy:
        s.unblocked[g.id] = g
        if not any(load.runs for load in g.loads.values()) and resources.unmet(s, g):
            bind(s, g)  # it can do no more where it is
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
