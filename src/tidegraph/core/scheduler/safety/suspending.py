"""Keeping a failed graph, so that its user can have it go on.

    running --a task fails, and with ``keep_going`` nothing else can run--> suspended
    suspended --``Retry``--> running
    suspended --it expires, is closed, is in the way, or fails in another way--> removed

One that is closed stays while its importers are at work, since they may read what it has finished.
One that kept data rests on is not removed: see ``salvaging``.

To its client a *suspended* graph has failed, once its runs have ended as ``stopping`` says. To
everything else here it is only halted: lost values are noticed, drains move them, and a restart
finds it. So after a retry nothing is different from a graph whose task had ``retries`` left.

A task that has failed is ``PARKED`` and on no list, which keeps its inputs and stops its readers.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from msgspec.structs import replace

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import (
    AHEAD,
    ASSIGNED,
    DONE,
    PARKED,
    READY,
    RESTORING,
    ROOT,
    UNCHECKED,
    WAITING,
)
from tidegraph.core.scheduler.safety import imports, keeping, repair, salvaging, stopping
from tidegraph.core.scheduler.safety.moves import TO_PARKED
from tidegraph.protocol.control import Manner
from tidegraph.protocol.jobs import MOST_FAILURES, Ending, GraphFailed, Marks, Retry
from tidegraph.protocol.names import NO_WORKER

_MOST_SUSPENDED: Final = 256  # of one client; each is looked at every tick
_UNDER_WAY: Final = (ROOT, READY, UNCHECKED, AHEAD, ASSIGNED, RESTORING)


def may_be_kept(g: Graph) -> bool:
    return bool(g.submit.retry_seconds) and not (g.submit.separate or g.reported or g.closed)


def on_failure(s: Cluster, g: Graph, task: int, failure: GraphFailed) -> None:
    """The task is not to run again unasked."""
    setback = g.setback
    if setback.is_suspended:
        return
    if not may_be_kept(g):
        s.fail(g, failure.ending, failure.task, failure.assignment, failure.amount)
    else:
        setback.is_final |= task in g.attempts.granted
        g.attempts.granted.discard(task)
        setback.failures[task] = failure
        setback.is_suspended = not g.submit.keep_going or len(setback.failures) >= MOST_FAILURES
        s.changed[g.id] = g


def settle(s: Cluster, g: Graph) -> None:
    """For a graph that has failures."""
    setback = g.setback
    if setback.report is None and (setback.is_suspended or _is_at_rest(s, g)):
        setback.is_suspended = True
        if not stopping.has_effects_under_way(g):
            _suspend(s, g)
        elif not setback.is_halted:
            setback.is_halted = True
            stopping.halt(s, g)
            if setback.lacks_room:
                free_room(s, g)
    if salvaging.is_possible(g) and salvaging.is_awaited(g):
        salvaging.salvage(s, g)
    if g.setback.report is not None and g.failure is None:
        for importer in g.lending.importers.values():
            fail_readers(s, importer, g, partial(_is_unfinished, g), Ending.SOURCE_LOST)


def _is_at_rest(s: Cluster, g: Graph) -> bool:
    """Whether all that is left waits for a failed task."""
    if g.repairs.pending or any(load.runs for load in g.loads.values()):
        return False
    parked = g.state.count(PARKED) - len(g.setback.failures)
    return not (parked or any(state in g.state for state in _UNDER_WAY))


def _suspend(s: Cluster, g: Graph) -> None:
    setback = g.setback
    if setback.is_final or g.attempts.granted:  # an ``at_most_once`` task has begun in vain
        s.fail(g, Ending.NOT_REPEATABLE)
        return
    s.counters["graphs suspended"] += 1
    s.must_sync = s.admission_due = True
    setback.count += 1
    setback.report = replace(setback.summary(), suspension=setback.count)
    setback.expires = s.now + g.submit.retry_seconds
    s.tell_client(g.client, setback.report)
    stopping.cancel_runs(s, g, Manner.KILL)
    if setback.lacks_room:
        setback.lacks_room = False
        free_room(s, g)
    imports.wake_watchers(s, g, list(g.lending.watchers))
    own = [x for x in suspended(s) if x.client == g.client and not x.submit.keep_seconds]
    for oldest in own[:-_MOST_SUSPENDED]:
        give_up(s, oldest)


def fail_readers(
    s: Cluster, g: Graph, source: Graph, is_lacking: Callable[[int], bool], ending: Ending
) -> None:
    """Fail this importer's tasks that wait for outputs which the source lacks."""
    for x in sorted(g.lending.claiming) if g.running and g.failure is None else ():
        owner, output = g.lending.imports[x]
        if owner is source and is_lacking(output):
            for task in g.readers_of(x) if x in g.lending.links else [x]:
                if g.state[task] in (WAITING, PARKED) and task not in g.setback.failures:
                    on_failure(s, g, task, GraphFailed(g.id, ending, x))
                if g.state[task] == WAITING and task in g.setback.failures:
                    g.state[task] = TO_PARKED[WAITING]


def _is_unfinished(g: Graph, output: int) -> bool:
    """What a suspended graph has finished can be read. Nobody must wait for the rest."""
    return g.state[output] not in (DONE, RESTORING) or bool(g.lending.doubted)


def on_retry(s: Cluster, g: Graph, retry: Retry) -> None:
    setback = g.setback
    if setback.given_up:  # its client may have missed that in a restart
        s.tell_client(g.client, setback.given_up)
    if setback.report is None or retry.suspension != setback.count or g.closed:
        return
    s.counters["graphs retried"] += 1
    s.must_sync = True
    s.await_sync(g)
    for task in sorted(setback.failures, reverse=True):
        s.schedule_review(g, task)
    g.attempts.failures.clear()
    g.attempts.crashes.clear()
    setback.failures, setback.report, setback.is_suspended = {}, None, False
    setback.is_halted, setback.mix_libraries = False, retry.mix_libraries
    s.unblocked[g.id] = g


def refuse_retry(s: Cluster, g: Graph, task: int) -> None:
    """This task ran with fewer libraries than the workers now have. Its user may accept that."""
    on_failure(s, g, task, GraphFailed(g.id, Ending.OTHER_LIBRARIES, task))
    g.setback.is_suspended = True


def on_marks(s: Cluster, g: Graph, marks: Marks) -> None:
    if (report := g.setback.report) is not None and marks.suspension == g.setback.count:
        g.setback.report = replace(report, marks=marks.marks | report.marks)
        s.must_sync = True


def tick(s: Cluster, g: Graph) -> None:
    """For a graph that has failures."""
    s.changed[g.id] = g
    is_read = g.closed and any(x.has_work for x in g.lending.importers.values())
    if g.setback.report is not None and s.now >= g.setback.expires and not is_read:
        give_up(s, g)


def suspended(s: Cluster) -> list[Graph]:
    return [g for g in s.awake.values() if g.setback.report and g.failure is None]


def give_up(s: Cluster, g: Graph) -> None:
    """It ends with the failure that its client has been told of."""
    assert g.setback.is_suspended
    if salvaging.is_possible(g) and salvaging.is_relied_on(g):
        salvaging.salvage(s, g)
    else:
        s.fail(g, Ending.CANCELLED)


def make_way_for(s: Cluster, g: Graph) -> None:
    """It does not fit in the scheduler's memory. Each removal brings us back here."""
    if kept := [x for x in suspended(s) if x.id not in g.lending.sources]:
        give_up(s, max(kept, key=lambda x: x.footprint))


def free_room(s: Cluster, g: Graph) -> bool:
    """Do without those of its values that a retry can make again. False if it has none."""
    assert g.setback.is_suspended
    values = ((view(g.state) == DONE) & (view(g.holder) != NO_WORKER)).nonzero()[0].tolist()
    held = [task for task in values if not keeping.is_irreplaceable(g, task)]
    sources = [source for source in g.lending.sources.values() if source.lending.retired]
    if any(source.tally.held_bytes for source in sources) and g.lending.claiming and held == values:
        give_up(s, g)  # only it may be keeping those
        return True
    s.counters["suspended graphs that made way"] += bool(held)
    for task in held:
        if g.state[task] == DONE:
            repair.do_without(s, g, task)
    return bool(held)
