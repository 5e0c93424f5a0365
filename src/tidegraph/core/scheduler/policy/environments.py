"""Keeping each graph to one version of Python, and of every library.

Nobody can tell what a task will import, and libraries choose their code by what else is installed.
So a graph takes the workers that are most like its client, and only others with the same libraries.
But one that asks for resources also takes workers that merely have more, as for a GPU, or fewer.

Workers can thus be upgraded a few at a time. A graph stays with the old ones for as long as any is
left. Only then does it begin again on the others, or fail if that could repeat an effect. So the
last old worker's drain waits for such a graph.
"""

from collections import Counter

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.policy import affinity, pinning, resources, suiting
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import PATIENT_TICKS
from tidegraph.protocol.control import Status
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.resources import SLOTS


def bind(s: Cluster, g: Graph) -> None:
    """Among those with the client's Python: one with the resources, and most like its own."""
    queues, python = g.queues, g.submit.environment.get("python")
    equipped = pinning.environments(s, g)
    suitable = [x for x in equipped if python in (None, s.environments[x].get("python", python))]
    if len(suitable) > 1:
        suitable.sort(key=lambda environment: _rank(s, g, environment))
    if not suitable:
        queues.environments = ()
    elif suitable[0] not in queues.environments:
        before, versions = queues.versions, _used(s, g, suitable[0])
        queues.environments, queues.versions = (suitable[0],), versions
        if before and _agree(g, before, versions):
            queues.versions = before | versions
        elif before and not commands.is_confirmed(g):
            commands.begin_again(s, g)
        _widen(s, g, suitable)


def _used(s: Cluster, g: Graph, environment: int) -> dict[str, str]:
    """A graph that brings its own environment takes nothing of its workers' but Tidegraph."""
    versions = s.environments[environment]
    if g.submit.self_contained:
        return {name: versions[name] for name in versions.keys() & {"tidegraph"}}
    return versions


def _rank(s: Cluster, g: Graph, environment: int) -> tuple[int, ...]:
    needs, versions = g.submit.needs, s.environments[environment]
    if g.submit.separate:  # its calls have nothing to do with each other
        needs = [needs[index] for index in g.queues.needy] or needs
    offers = [w.resources for w in s.pool.equipped if w.environment == environment]
    return (
        -sum([any(resources.covers(x, need) for x in offers) for need in needs]),
        not _agree(g, g.queues.versions, _used(s, g, environment)),
        all(w.noticed for w in s.pool.members if w.environment == environment),
        len(g.submit.environment.items() - versions.items()),
        _conflicts(g.installed, versions),
        -len(affinity.ring(s, (environment,))),
    )


def _conflicts(ours: dict[str, str], theirs: dict[str, str]) -> int:
    return sum([name in theirs for name, _ in ours.items() - theirs.items()])


def _agree(g: Graph, ours: dict[str, str] | None, theirs: dict[str, str]) -> bool:
    """Whoever retries a graph may have installed what it lacked."""
    if any(need.keys() - {SLOTS} for need in g.submit.needs) or g.setback.count:
        return not _conflicts(ours or {}, theirs)
    return not ours or ours == theirs


def _widen(s: Cluster, g: Graph, environments: list[int]) -> None:
    queues = g.queues
    for environment in environments:
        if queues.environments and environment not in queues.environments:
            ours, theirs = queues.versions or {}, _used(s, g, environment)
            named = g.submit.environment.keys() & s.environments[queues.environments[0]].keys()
            if named <= theirs.keys() and _agree(g, ours, theirs):
                queues.environments += (environment,)
                queues.versions = ours | theirs
                s.unblocked[g.id] = g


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
    wanted = equipped = pinning.environments(s, g)
    if queues.wary_ticks:
        others = [w for w in s.pool.members if w.environment in queues.environments]
        can_do_without = others and not suiting.lacks_worker(g, others)
        queues.wary_ticks = queues.wary_ticks - 1 if can_do_without else 0
    if queues.wary_ticks:
        wanted = [x for x in equipped if not pinning.is_doubted(s, x)]
    _widen(s, g, wanted)
    if queues.needy:
        s.unblocked[g.id] = g
        if not any(load.runs for load in g.loads.values()) and resources.unmet(s, g):
            bind(s, g)  # it can do no more where it is
            _end_if_split(s, g)
        else:
            queues.split_ticks = 0
    is_served = any(x in queues.environments for x in s.pool.environments)
    if is_served or not (g.has_work and s.accepting):
        queues.unsuited_ticks = 0
    elif not any(w.environment in queues.environments for w in s.workers.values()):
        bind(s, g)
        s.unblocked[g.id] = g
        queues.unsuited_ticks += bool(equipped) and not queues.environments
        if queues.unsuited_ticks >= PATIENT_TICKS // 2:
            pythons = Counter(s.environments[w.environment]["python"] for w in s.accepting.values())
            digits = "".join(filter(str.isdecimal, pythons.most_common(1)[0][0]))
            s.fail(g, Ending.WRONG_PYTHON, amount=int(digits[:4] or 0))


def pace_drains(s: Cluster) -> None:
    """Once a tick. Those of a graph's last workers wait, if it could not move to the others."""
    if len(s.environments) < 2:
        return
    working = [w for w in s.workers.values() if w.status != Status.DRAINING]
    staying = {w.environment for w in working if not w.noticed}
    bound = [
        g.queues.environments
        for g in s.graphs.values()
        if g.has_work and not (commands.is_confirmed(g) or g.failure)
        if not all(_agree(g, g.queues.versions, _used(s, g, x)) for x in staying)
        if commands.unrepeatable(g) >= 0
    ]
    for w in working:
        own = [environments for environments in bound if w.environment in environments]
        commands.set_needed(w, bool(own))
        if w.noticed and not any(map(staying.isdisjoint, own)):
            commands.drain(s, w)
