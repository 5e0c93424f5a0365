"""Keeping the recipes of a failed graph, for the sake of data that was made from its outputs.

A suspended graph runs nothing, and goes once it expires. If kept data rests on it, it is *salvaged*
instead: as it expires, or as soon as that data needs an output which has been lost. It can then no
longer be retried. Its unfinished outputs are dropped, and it is closed, so it runs only what it had
finished before and an importer needs again.
"""

from msgspec.structs import replace

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph, Setback
from tidegraph.core.scheduler.model.tasks import DONE, PARKED, WAITING
from tidegraph.core.scheduler.safety import imports, keeping, pruning
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import WRITES


def is_possible(g: Graph) -> bool:
    """Not for Dask's writers, whose turn has ended with the failure."""
    is_whole = g.setback.report is not None and g.fully_arrived and g.failure is None
    return is_whole and not (g.any_flags & WRITES or g.submit.keep_seconds)


def is_relied_on(g: Graph) -> bool:
    """Whether some user has been told that its values, or ones made from them, are kept."""
    found, pending = {g.id}, [g]
    while pending:
        if keeping.is_confirmed(own := pending.pop()) and own.failure is None:
            return True
        fresh = [x for x in own.lending.importers.values() if x.id not in found]
        found.update(x.id for x in fresh)
        pending += fresh
    return False


def is_awaited(g: Graph) -> bool:
    """Whether kept data cannot be made again without an output that this has lost."""
    return any(
        _has_to_read_again(x, g) and is_relied_on(x)
        for x in g.lending.importers.values()
        if x.running and x.has_work
    )


def _has_to_read_again(g: Graph, source: Graph) -> bool:
    for x in g.lending.claiming:
        owner, output = g.lending.imports[x]
        if owner is source and source.state[output] < DONE and source.fingerprint[output]:
            readers = g.readers_of(x) if x in g.lending.links else [x]
            if any(g.state[task] in (WAITING, PARKED) and g.fingerprint[task] for task in readers):
                return True
    return False


def salvage(s: Cluster, g: Graph) -> None:
    s.counters["graphs salvaged"] += 1
    s.must_sync = s.admission_due = True
    old, failure = g.setback, g.setback.summary()
    g.setback = Setback(mix_libraries=old.mix_libraries, count=old.count - 1, given_up=failure)
    if not g.closed:
        s.tell_client(g.client, failure)
    for task in sorted(old.failures):
        s.schedule_review(g, task)
    cause = replace(failure.origin, others=[])
    for task in g.outputs:
        if not (g.fingerprint[task] or task in g.lending.doubted):
            g.lending.dropped[task] = GraphFailed(g.id, Ending.SOURCE_LOST, task, cause=cause)
    pruning.begin(s, g)
    g.closed = g.lending.pruned = True
    imports.retire(s, g)
