"""Keeping each graph to one version of Python, and of every library.

Nobody can tell what a task will import, and libraries choose their code by what else is installed.
So a graph takes the workers that are most like its client, and only others with the same libraries.
It prefers those that have its resources. Tasks that ask for one which they lack keep to a list of
their own, which may have more libraries or fewer, but no other versions.

Workers can thus be upgraded a few at a time. A graph stays with the old ones for as long as any is
left. Only then does it begin again on the others, or fail if that could repeat an effect. So the
last old worker's drain waits for such a graph.
"""

from collections import Counter

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import ints, view
from tidegraph.core.scheduler.model.graph import NO_NEED, Graph
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.policy.placement import affinity, pinning
from tidegraph.core.scheduler.policy.sharing import resources, suiting
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import PATIENT_TICKS, RETURN_LEASES
from tidegraph.protocol.control import Status
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.resources import SLOTS


def bind(s: Cluster, g: Graph) -> None:
    """Among those with the client's Python: one with the resources, and most like its own."""
    queues = g.queues
    suitable = [x for x in pinning.environments(s, g) if _has_python(s, g, x)]
    if len(suitable) > 1:
        suitable.sort(key=lambda environment: _rank(s, g, environment))
    if not suitable:
        queues.environments = ()
    elif suitable[0] not in queues.environments:
        if not _leave(s, g, NO_NEED, versions := _used(s, g, suitable[0])):
            return
        queues.environments, queues.versions = (suitable[0],), versions
        lists = queues.versions_for.items()
        queues.versions_for = {index: x for index, x in lists if not _conflicts(x, versions)}
        _widen(s, g, suitable)


def _has_python(s: Cluster, g: Graph, environment: int) -> bool:
    python = g.submit.environment.get("python")
    return python in (None, s.environments[environment].get("python", python))


def _lists(g: Graph) -> dict[int, dict[str, str]]:
    """The libraries that its tasks keep to, by their need."""
    ordinary = {} if g.queues.versions is None else {NO_NEED: g.queues.versions}
    return ordinary | g.queues.versions_for


def _leave(s: Cluster, g: Graph, index: int, versions: dict[str, str]) -> bool:
    """Whether the tasks with this need are to go on with these libraries. The graph is idle."""
    is_free = _may_gain_libraries(g)
    if g.queues.is_inherited:  # that release listed only one library of each namespace package
        is_free |= _lists(g).get(index) == {k: v for k, v in versions.items() if "/" not in k}
    changed = [
        other
        for other, old in _lists(g).items()
        if _conflicts(old, versions) or (other == index and old != versions and not is_free)
    ]
    if commands.is_confirmed(g) or not any(_has_run(g, x) for x in changed):
        return True
    has_choice = _is_just_retried(g) and not any(
        _conflicts(_lists(g)[x], versions) for x in changed
    )
    if has_choice and (task := commands.unrepeatable(g)) >= 0:
        commands.refuse_retry(s, g, task)
        return False
    commands.begin_again(s, g)
    return True


def _is_just_retried(g: Graph) -> bool:
    return g.queues.resumed < g.setback.count


def _may_gain_libraries(g: Graph) -> bool:
    return (g.setback.mix_libraries or g.queues.is_inherited) and _is_just_retried(g)


def _has_run(g: Graph, index: int) -> bool:
    if index != NO_NEED:
        return any(g.fingerprint[task] for task, x in g.needs.items() if x == index)
    has_run = view(g.fingerprint) != 0
    has_run[ints([task for task, x in g.needs.items() if x in g.queues.versions_for])] = False
    return bool(has_run.any())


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
    used = _used(s, g, environment)
    near = [x for x in s.pool.environments if needs and not _conflicts(used, _used(s, g, x))]
    return (
        sum([_having(s, x).isdisjoint([environment] if _is_ordinary(x) else near) for x in needs]),
        used != g.queues.versions,
        any(_conflicts(used, x) for x in _lists(g).values()),
        all(w.noticed for w in s.pool.members if w.environment == environment),
        len(g.submit.environment.items() - versions.items()),
        sum([environment not in _having(s, x) for x in needs]),  # others could not read its values
        _conflicts(g.installed, versions),
        -len(affinity.ring(s, (environment,))),
    )


def _having(s: Cluster, need: dict[str, float]) -> set[int]:
    return {w.environment for w in s.pool.equipped if resources.covers(w.resources, need)}


def _conflicts(ours: dict[str, str], theirs: dict[str, str]) -> int:
    return sum([name in theirs for name, _ in ours.items() - theirs.items()])


def _widen(s: Cluster, g: Graph, environments: list[int]) -> None:
    queues = g.queues
    if not queues.environments:
        queues.apart = {}
        return
    for environment in environments:
        if environment not in queues.environments:
            theirs = _used(s, g, environment)
            named = g.submit.environment.keys() & s.environments[queues.environments[0]].keys()
            if named <= theirs.keys() and theirs == queues.versions:
                queues.environments += (environment,)
                s.unblocked[g.id] = g
    if g.needs:
        _bind_needs(s, g, environments)


def _bind_needs(s: Cluster, g: Graph, environments: list[int]) -> None:
    """A need changes its list only once the graph has stopped for want of such workers."""
    queues, lists = g.queues, g.queues.versions_for
    used = {x: _used(s, g, x) for x in environments if _has_python(s, g, x)}
    _find_apart(g, used)
    is_idle = not any(load.runs for load in g.loads.values())
    unmet = resources.unmet(s, g) if is_idle and not g.halted else []
    for index, need in enumerate(g.submit.needs):
        is_due = need in unmet or (is_idle and _may_gain_libraries(g))
        if _is_ordinary(need) or (index in lists and not is_due):
            continue
        others = [x for other, x in _lists(g).items() if other != index]
        having = _having(s, need)
        if queues.versions is not None and not having.isdisjoint(queues.environments):
            versions = queues.versions
        elif able := [
            x for x in used if x in having and not any(_conflicts(used[x], y) for y in others)
        ]:
            versions = used[min(able, key=lambda x: (used[x] not in others, _rank(s, g, x)))]
        else:
            continue
        if index in lists and not _leave(s, g, index, versions):
            break
        lists[index], s.unblocked[g.id] = versions, g
    _find_apart(g, used)


def _is_ordinary(need: dict[str, float]) -> bool:
    return need.keys() <= {SLOTS}


def _find_apart(g: Graph, used: dict[int, dict[str, str]]) -> None:
    g.queues.apart = {
        index: tuple(x for x in used if used[x] == versions)
        for index, versions in g.queues.versions_for.items()
        if versions is not g.queues.versions and versions != g.queues.versions
    }


def _end_if_split(s: Cluster, g: Graph) -> None:
    """It waits for a resource that nobody has. But where others have it, nobody will add one."""
    offers = [w.resources for w in s.pool.equipped]
    split = [x for x in resources.unmet(s, g) if any(resources.covers(y, x) for y in offers)]
    g.queues.split_ticks = g.queues.split_ticks + 1 if split else 0
    if g.queues.split_ticks >= PATIENT_TICKS:
        tasks = [x for x in suiting.particular(g) if x in g.needs]
        if task := [x for x in tasks if g.submit.needs[g.needs[x]] in split]:
            s.fail(g, Ending.SPLIT_RESOURCES, task[0])


def _must_wait_anyway(s: Cluster, g: Graph) -> bool:
    """Whether a resource has gone with its workers. They will probably return as they were."""
    gone = {x for x in g.queues.versions_for if not _having(s, g.submit.needs[x])}
    lately = s.now - RETURN_LEASES * s.settings.lease
    return bool(gone) and (
        any(death.time > lately for death in s.deaths.values())
        or any(x in gone and g.state[task] < DONE for task, x in g.needs.items())
    )


def reconsider(s: Cluster, g: Graph) -> None:
    queues = g.queues
    _widen(s, g, equipped := pinning.environments(s, g))
    is_idle = not any(load.runs for load in g.loads.values())
    if not is_idle:
        queues.resumed = g.setback.count
    if queues.needy:
        s.unblocked[g.id] = g
        if is_idle and not g.halted and resources.unmet(s, g):
            bind(s, g)  # it can do no more where it is
            _end_if_split(s, g)
        else:
            queues.split_ticks = 0
    is_served = any(x in queues.environments for x in s.pool.environments)
    if is_served or not (g.has_work and s.accepting) or _must_wait_anyway(s, g):
        queues.unsuited_ticks = 0
    elif is_idle and not any(w.environment in queues.environments for w in s.workers.values()):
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
    staying = [w for w in working if not w.noticed]
    kinds = {w.environment for w in staying}
    bound = [
        (g, index)
        for g in s.awake.values()
        if g.has_work and not (commands.is_confirmed(g) or g.failure)
        if (own := [i for i, x in _lists(g).items() if any(_used(s, g, y) != x for y in kinds)])
        if commands.unrepeatable(g) >= 0
        for index in own
    ]
    for w in working:
        served = [x for x in bound if resources.meets(w, *x)]
        commands.set_needed(w, bool(served))
        if w.noticed and all(any(resources.meets(y, *x) for y in staying) for x in served):
            commands.drain(s, w)
