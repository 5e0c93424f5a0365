"""Reading a persisted graph's outputs from another graph.

An importer *claims* each output that its unfinished tasks read. While the client has handles on a
persisted graph, all its outputs are kept. Once it has none the graph is *retired*: its recipes stay
for as long as it has importers, but an output that nobody claims is released. Such an output loses
its ``OUTPUT`` flag, and so is a task like any other, until ``repair`` finds it claimed again.

A claim that ends becomes a *hold*, which keeps the output until the importer's results are safe.
Otherwise one death could call for it again, and it may not come out the same.

A source that fails takes with it only what claims its outputs, then or later.
"""

from array import array
from collections.abc import Iterable
from typing import Final

import numpy as np

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import copies
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import AT_MOST_ONCE, OUTPUT

_EDGES_PER_OUTPUT: Final = 1000


def importable(source: Graph, task: int) -> bool:
    return (
        source.running
        and source.state[task] == DONE
        and bool(source.flags[task] & OUTPUT)
        and task not in source.lending.dropped
        and task not in source.copies.awaited
        and (
            not source.lending.withheld
            or task in source.lending.sealed
            or source.setback.is_suspended
        )
        and not (source.repairs.fenced or source.is_in_doubt or source.failure)
        and not source.trial.failure
    )


def withhold(s: Cluster, source: Graph, withheld: bool) -> None:
    """Have importers wait for the outputs that none has read yet, or stop that."""
    if source.lending.withheld and not withheld:
        wake_watchers(s, source, list(source.lending.watchers))
    source.lending.withheld = withheld


def wake_watchers(s: Cluster, source: Graph, outputs: list[int]) -> None:
    for output in outputs:
        for g, task in source.lending.watchers.pop(output, ()):
            if g.id in s.graphs:
                s.schedule_review(g, task)


def fail_if_orphaned(s: Cluster, g: Graph, task: int) -> bool:
    """Fail a task that reads from a source which has gone. True if it did."""
    for x in g.imports_read_by(task):
        if g.lending.imports[x][0].id not in g.lending.sources:
            s.fail(g, Ending.SOURCE_LOST, task if g.submit.separate else x)
            return True
    return False


def on_source_removed(s: Cluster, g: Graph, source: Graph) -> None:
    del g.lending.sources[source.id]
    lost = [x for x in sorted(g.lending.claiming) if g.lending.imports[x][0] is source]
    if g.submit.separate and g.running:
        for call in [call for x in lost for call in g.readers_of(x) if g.state[call] < DONE]:
            if not g.may_be_having_effects(call):  # it finishes, or comes back and fails then
                s.fail(g, Ending.SOURCE_LOST, call)
    elif lost:
        for x in lost:
            s.fail(g, Ending.SOURCE_LOST, x)
    elif g.submit.publication:
        s.fail(g, Ending.SOURCE_LOST)


def claim(g: Graph, tasks: Iterable[int]) -> None:
    """Keep the outputs that these imports stand for."""
    for task in tasks:
        if task not in g.lending.claiming:
            g.lending.claiming.add(task)
            source, output = g.lending.imports[task]
            source.lending.claims[output] = source.lending.claims.get(output, 0) + 1


def unclaim(s: Cluster, g: Graph, tasks: Iterable[int]) -> None:
    for task in tasks:
        if task in g.lending.claiming:
            g.lending.claiming.remove(task)
            end_claim(s, *g.lending.imports[task])


def end_claim(s: Cluster, source: Graph, output: int) -> None:
    source.lending.claims[output] -= 1
    if source.id in s.graphs:
        release_unclaimed(s, source, [output])
        if source.closed and source.running and source.state[output] < DONE:
            source.repairs.pruning = True
            s.schedule_review(source, output)


def on_finished(s: Cluster, g: Graph, tasks: list[int]) -> None:
    if g.lending.imports:
        read = [x for task in tasks for x in g.imports_read_by(task)]
        read = [x for x in read if x not in g.lending.links or not g.needed[x]]
        _hold(g, [x for x in read if not g.lending.unsafe or g.lending.unsafe[x]])
        unclaim(s, g, read)
        on_safe(s, g, [task for task in tasks if task not in g.copies.awaited])
    release_unclaimed(s, g, tasks)


def _hold(g: Graph, tasks: list[int]) -> None:
    for task in tasks:
        if task in g.lending.claiming and task not in g.lending.holding:
            g.lending.holding.add(task)
            source, output = g.lending.imports[task]
            source.lending.holds[output] = source.lending.holds.get(output, 0) + 1


def end_holds(s: Cluster, g: Graph, tasks: Iterable[int] | None = None) -> bool:
    """On these imports, or on all. False if that frees nothing."""
    freed = s.counters["retired outputs released"] if g.lending.holding else 0
    ended = sorted(g.lending.holding if tasks is None else g.lending.holding.intersection(tasks))
    for task in ended:
        g.lending.holding.remove(task)
        source, output = g.lending.imports[task]
        if others := source.lending.holds.pop(output) - 1:
            source.lending.holds[output] = others
        elif source.id in s.graphs:
            release_unclaimed(s, source, [output])
    return bool(ended) and s.counters["retired outputs released"] > freed


def on_safe(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """Outputs among these have their copies. End the holds that were only for their sake."""
    lending = g.lending
    if not (lending.imports and g.submit.persist) or g.submit.separate:
        return
    if len(g.inputs) > _EDGES_PER_OUTPUT * len(g.outputs):
        return  # the walk would be long, and each output is made from most of the imports
    if not lending.unsafe:
        counts = np.diff(view(g.reader_start)).astype("i4")
        counts[view(g.outputs)] += 1
        lending.unsafe = array("i", counts.tobytes())
        counts[ints(lending.imports)] = 0
        # A shared value may come out differently, and undo outputs that have their copies.
        lending.unsafe_outputs = set() if (counts > 1).any() else set(g.outputs)
    pending = [x for x in tasks if x in lending.unsafe_outputs and g.fingerprint[x]]
    lending.unsafe_outputs.difference_update(pending)
    safe = []
    while pending:
        lending.unsafe[task := pending.pop()] -= 1
        if not lending.unsafe[task]:
            safe.append(task)
            pending += g.inputs_of(task)
    end_holds(s, g, safe)


def review_holds(s: Cluster, g: Graph) -> None:
    """Calls are safe one by one. And a graph whose results are safe may have remade some."""
    if g.submit.separate:
        awaited = g.copies.awaited.difference(g.lending.unwanted, g.lending.dropped)
        unsafe = {x for task in awaited for x in g.imports_read_by(task)}
        end_holds(s, g, g.lending.holding - unsafe)
    elif g.reported and not g.tally.outputs_left and (g.submit.persist or g.submit.keep_seconds):
        end_holds(s, g)


def retire(s: Cluster, g: Graph) -> None:
    s.changed[g.id] = s.stirred[g.id] = g
    if not g.lending.retired:
        g.lending.retired = True
        release_unclaimed(s, g, g.outputs)


def release_unclaimed(s: Cluster, g: Graph, tasks: Iterable[int]) -> None:
    """Of these tasks, release the finished outputs that are retired and that nobody will read."""
    if not g.running or g.failure is not None:
        return
    if not (g.lending.retired and g.lending.importers):
        tasks = filter(g.lending.unwanted.__contains__, tasks)
    idle = [
        t
        for t in tasks
        if g.flags[t] & OUTPUT and g.state[t] == DONE and not g.lending.claims.get(t)
        if t not in g.lending.holds
    ]
    for task in idle:
        s.counters["retired outputs released"] += 1
        g.lending.released.add(task)
        g.flags[task] &= ~OUTPUT
        g.needed[task] -= 1
    copies.discard_unneeded(s, g, idle)


def release_unrepeatable(s: Cluster, g: Graph) -> None:
    """Free ``at_most_once`` results of calls that have no future, and that no graph refers to."""
    if not (g.submit.separate and g.any_flags & AT_MOST_ONCE and g.running and g.failure is None):
        return
    idle = g.copies.pinned & g.lending.unwanted
    for importer in g.lending.importers.values() if idle else ():
        idle -= {output for source, output in importer.lending.imports.values() if source is g}
        if not idle:
            return
    if tasks := sorted(x for x in idle if g.flags[x] & AT_MOST_ONCE):
        s.must_sync = True  # or a restart could bring back a reader
        g.copies.pinned.difference_update(tasks)
        view(g.needed)[tasks] -= 1
        copies.discard_unneeded(s, g, tasks)
