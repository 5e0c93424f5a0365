"""A task that waits for a graph of its own leaves its slot idle. So its worker *hosts* that graph.

The inner graph has an extra slot there, and can end though every slot of the cluster waits.
"""

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.safety import commands


def slots(s: Cluster, w: Worker, user: User) -> int:
    """A worker counts extra slots by user, and not by graph."""
    return sum([g.submit.host == w.id and g.user is user for g in _graphs(s)])


def tick(s: Cluster) -> None:
    """While its own slot idles, take back the runs that stand behind others' tasks."""
    stuck: dict[int, list[int]] = {}
    s.pool.hosted = {g.id: None for g in _graphs(s)}
    for g in _graphs(s):
        if (host := s.accepting.get(g.submit.host)) and not _is_at_work(host, g):
            for worker, load in g.loads.items():
                if load.runs and (w := s.accepting.get(worker)) and not _is_at_work(w, g):
                    stuck.setdefault(worker, []).append(g.id)
    for worker, graphs in stuck.items():
        commands.retract(s, s.workers[worker], whole=True, sparing=True, graphs=graphs)


def _graphs(s: Cluster) -> list[Graph]:
    return [s.graphs[graph] for graph in s.pool.hosted if graph in s.graphs]


def _is_at_work(w: Worker, g: Graph) -> bool:
    return any(run.graph == g.id for run in w.running)
