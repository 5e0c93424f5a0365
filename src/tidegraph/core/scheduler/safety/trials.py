"""Making confirmed values again while their packs, which nobody could read, may still be sound.

Storage that is not mounted looks like a pack that has gone, and so does one whose value fits no
worker. A reader cannot wait for ever, so the value is computed again. But that is only a *trial*,
and the pack is kept. If a task fails or a value comes out differently, the trial is undone: those
who were waiting fail, and the values are once more to be restored.
"""

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import ABSENT, DONE
from tidegraph.core.scheduler.safety import repair, rollback, stopping, suspending
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import OUTPUT


def begin(g: Graph, task: int) -> None:
    """This value's pack is about to be done without."""
    if g.submit.persist and g.reported and not g.submit.separate:
        g.trial.unread[task] = g.as_unread(task)


def settle(s: Cluster, g: Graph) -> None:
    """For a graph that is on trial."""
    trial = g.trial
    if trial.failure is not None:
        _undo(s, g, trial.failure)
    elif not g.tally.outputs_left:
        trial.unread.clear()


def _undo(s: Cluster, g: Graph, cause: GraphFailed) -> None:
    trial, state = g.trial, view(g.state)
    unmade = [*trial.changed, *(state < DONE).nonzero()[0].tolist()]
    unread, changed, trial.unread, trial.changed = trial.unread, trial.changed, {}, []
    trial.failure, g.lending.changed, g.lending.remade = None, [], []
    for task in unmade:
        if g.flags[task] & OUTPUT and task not in unread:  # it has no pack to go back to
            s.drop(g, GraphFailed(g.id, Ending.SOURCE_LOST, task, cause=cause.origin))
    s.counters["trials undone"] += 1
    stopping.cancel_runs(s, g, g.manner_of_undoing)
    for task in reversed((state < DONE).nonzero()[0].tolist()):
        repair.abandon(s, g, task)
        g.tally.outputs_left += bool(g.flags[task] & OUTPUT)
    differing = [task for task, old in unread.items() if g.fingerprint[task] != old.fingerprint]
    for task in changed + differing:
        repair.unsave(s, g, task)
        if state[task] == DONE:
            repair.forget(s, g, task)
    for task, old in unread.items():
        if state[task] == ABSENT:
            g.copies.saved[task], g.assignment[task] = old.pack, old.assignment
            g.size[task], g.fingerprint[task] = old.size, old.fingerprint
            if g.flags[task] & OUTPUT:
                repair.activate(s, g, task)
    lacking = {task for task in unread if state[task] != DONE}
    for importer in g.lending.importers.values():
        suspending.fail_readers(s, importer, g, lacking.__contains__, Ending.UNREADABLE)
        publication = None if importer.reported else importer.submit.publication
        if publication and not lacking.isdisjoint(publication.outputs[g.id]):
            s.fail(importer, Ending.SOURCE_LOST)
    s.repairing[g.id] = g
    rollback.reconsider_fence(s, g)
