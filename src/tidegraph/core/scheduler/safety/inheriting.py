"""Give a fresh core what lasts of an earlier release's: its users, its ended jobs and its counters.

This is all that a migration knows of the model. A finished job has no edges or recipes.
"""

from dataclasses import dataclass, field

from tidegraph.core.scheduler.model.cluster import Cluster, Detached
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph, Shelf
from tidegraph.core.scheduler.model.parties import User
from tidegraph.core.scheduler.model.tasks import ABSENT, DONE
from tidegraph.core.scheduler.safety import ingest
from tidegraph.protocol.jobs import GraphFailed, Structure, Submit
from tidegraph.protocol.names import CHUNK_ITEMS, OUTPUT


@dataclass
class EndedJob:
    graph: int
    user: str
    expires: float
    failure: GraphFailed | None = None  # or else the rest applies
    tasks: int = 0
    keep_seconds: float = 0.0
    submitted_at: float = 0.0
    busy_micros: int = 0
    outputs: dict[int, tuple[int, int]] = field(default_factory=dict)  # assignments and sizes
    shelved: set[int] = field(default_factory=set)  # outputs that are neither uploaded nor ``None``
    place: str = ""  # of the shelf


@dataclass
class Legacy:
    now: float
    last_assignment: int
    last_worker: int
    busy_micros: dict[str, int]  # of every user
    jobs: list[EndedJob]


def inherit(s: Cluster, legacy: Legacy) -> None:
    s.now, s.last_assignment = legacy.now, legacy.last_assignment
    s.responsive += bytes(legacy.last_worker)
    s.leaving += b"\x01" * legacy.last_worker
    s.users = {name: User(name, busy_micros=n) for name, n in legacy.busy_micros.items()}
    for job in legacy.jobs:
        s.detached[job.graph] = Detached(s.users[job.user], job.expires, job.failure)
        if job.failure is None:
            g = s.graphs[job.graph] = _finished_graph(s, job)
            s.footprint += g.footprint


def _finished_graph(s: Cluster, job: EndedJob) -> Graph:
    submit = Submit(job.graph, job.tasks, edges=0, groups=1, keep_seconds=job.keep_seconds)
    g = Graph(submit, s.users[job.user], 0, s.state_column())
    flags = bytearray(job.tasks)
    view(flags)[list(job.outputs)] = OUTPUT
    for start in range(0, job.tasks, CHUNK_ITEMS):
        count = len(some := bytes(flags[start : start + CHUNK_ITEMS]))
        ingest.append_structure(g, Structure(g.id, bytes(4 * count), bytes(2 * count), some, b""))
    del g.roots[:]
    view(g.state)[:] = ABSENT
    for task, (assignment, size) in job.outputs.items():
        g.state[task], g.needed[task], g.assignment[task], g.size[task] = DONE, 1, assignment, size
    g.admitted = g.running = g.reported = True
    g.announce, g.submitted_at, g.tally.busy_micros = False, job.submitted_at, job.busy_micros
    g.spooled = g.tally.done = job.tasks
    g.shelf = Shelf(saved=True, place=job.place, alone=job.shelved, is_inherited=True)
    return g
