"""A second copy of each persisted value, and of each large result of a future.

Such a value is sealed once its user could know of it. If it is then lost and comes out differently,
its graph fails, and nothing tells us beforehand which will: a task may draw unseeded numbers, or
its pickle hold an address. So each is copied, and is *awaited* until the copy is confirmed: it is
not imported, and not reported done. That wait also ends once the value is saved, or if no worker
takes the copy, or is slow to.
"""

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import calls, copies, imports, keeping
from tidegraph.core.scheduler.tuning import MAX_STRIKES, PATIENT_TICKS
from tidegraph.protocol.names import NO_WORKER, OUTPUT


def on_finished(s: Cluster, g: Graph, tasks: list[int]) -> None:
    flags, holder, sealed = g.flags, g.holder, g.lending.sealed
    g.copies.awaited.difference_update(tasks)  # from a run whose value was lost meanwhile
    held = [task for task in tasks if flags[task] & OUTPUT and holder[task] != NO_WORKER]
    if not held:
        return
    g.copies.short = True
    if len(s.workers) > 1:
        copies.expose(s, g, held)
        if not g.copies.awaited:
            g.copies.awaited_since = s.now
        g.copies.awaited.update(task for task in _exposed(s, g, held) if task not in sealed)


def _exposed(s: Cluster, g: Graph, tasks: list[int]) -> list[int]:
    """Those that one death would take, and that some worker may yet take a copy of."""
    index = columns.ints(tasks)
    holders = view(g.holder).take(index)
    lone = (view(g.state).take(index) == DONE) & (view(g.flags).take(index) & OUTPUT != 0)
    lone &= (holders != NO_WORKER) & keeping.have_takers(s, holders, view(g.size).take(index))
    for column in g.copies.backups:
        lone &= view(column).take(index) <= NO_WORKER
    return [x for x in index[lone].tolist() if g.copies.refusals.get(x, 0) < MAX_STRIKES]


def on_copied(s: Cluster, g: Graph, tasks: list[int]) -> None:
    first, second = g.copies.backups
    confirmed = [x for x in tasks if x in g.copies.awaited and max(first[x], second[x]) > 0]
    if confirmed:
        g.copies.awaited_since = s.now
        _end_wait(s, g, confirmed)


def on_saved(s: Cluster, g: Graph, tasks: list[int]) -> None:
    if saved := [x for x in tasks if x in g.copies.awaited and g.state[x] == DONE]:
        _end_wait(s, g, saved)


def tick(s: Cluster, g: Graph) -> None:
    if s.returning:  # no copy is ordered meanwhile
        g.copies.awaited_since = s.now
        return
    awaited = sorted(g.copies.awaited)
    patient = g.copies.doubled and s.now < g.copies.awaited_since + s.settings.lease
    waiting = set(_exposed(s, g, awaited)) if patient else set()
    if over := [task for task in awaited if task not in waiting]:
        s.counters["second copies not waited for"] += len(over)
        _end_wait(s, g, over)


def _end_wait(s: Cluster, g: Graph, tasks: list[int]) -> None:
    g.copies.awaited.difference_update(tasks)
    if g.submit.separate:
        calls.on_finished(s, g, [task for task in tasks if g.state[task] == DONE])
    imports.wake_watchers(s, g, tasks)
    imports.on_safe(s, g, [task for task in tasks if g.state[task] == DONE])
    if not g.copies.awaited:
        s.changed[g.id] = g


def lacking_copies(g: Graph) -> Ints:
    """The outputs whose second copies are unconfirmed, unless workers keep refusing them."""
    tasks = view(g.outputs)
    lone = (view(g.state).take(tasks) == DONE) & (view(g.holder).take(tasks) != NO_WORKER)
    for column in g.copies.backups:
        lone &= view(column).take(tasks) <= NO_WORKER
    hopeless = [task for task, count in g.copies.refusals.items() if count >= PATIENT_TICKS]
    lacking: Ints = tasks[lone & g.want_backups(tasks) & ~np.isin(tasks, hopeless)]
    g.copies.short = bool(len(lacking))
    return lacking


def copy_again(g: Graph) -> None:
    """There is room now for the copies that were refused or given up."""
    g.copies.refusals, g.copies.short = {}, True


def make_room(s: Cluster, graphs: list[Graph], full: list[int]) -> bool:
    """Take second copies off these workers, if ``keeping`` allows it. False if none."""
    spare: dict[tuple[User, int], dict[Graph, list[int]]] = {}
    for g in graphs:
        outputs = view(g.outputs)
        for column in g.copies.backups:
            for task in outputs[np.isin(view(column).take(outputs), full)].tolist():
                if task not in g.copies.pinned and keeping.is_sound(s, g.holder[task]):
                    spare.setdefault((g.user, column[task]), {}).setdefault(g, []).append(task)
    found = False
    for (_, worker), by_graph in spare.items():
        size = sum([g.size[task] for g, tasks in by_graph.items() for task in tasks])
        for g, tasks in by_graph.items():
            may_go = keeping.may_lose_second_copies(s, g, s.workers[worker], size)
            for task in tasks if may_go else ():
                copies.strike_off(s, g, task, worker)
                g.copies.refusals[task], found = PATIENT_TICKS, True
    return found
