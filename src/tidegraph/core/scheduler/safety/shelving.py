"""Putting a finished detached job's results on disk, before it is called done.

The driver writes them to one file, the job's *shelf*. Workers keep their copies, which are quicker
to collect. But an output that loses the last of those stays ``DONE``, with no holder, so nothing of
the job ever runs again. Only damage to the shelf undoes that.

If no disk will take them, the job is announced with a warning, and we try again now and then.
"""

import numpy as np

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import repair
from tidegraph.core.scheduler.tuning import PATIENT_TICKS
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import NO_WORKER, SHELF
from tidegraph.protocol.scheduler_io import ShelfDamaged, Shelve, Shelved


def is_wanted(s: Cluster, g: Graph) -> bool:
    detached = g.submit.keep_seconds and not (g.submit.persist or g.closed)
    return bool(detached and s.settings.shelves and not g.shelf.saved)


def begin(s: Cluster, g: Graph) -> None:
    """Have the results written, if it is time to."""
    shelf = g.shelf
    if shelf.writing or s.now < shelf.retry_at or not (is_wanted(s, g) and _is_at_rest(s, g)):
        return
    outputs, holders = view(g.outputs), view(g.holder)
    tasks = outputs[holders.take(outputs) != NO_WORKER]
    if not len(tasks):  # the driver has them all already
        shelf.saved, shelf.problem = True, ""
        return
    tasks = tasks[holders.take(tasks).argsort(kind="stable")]
    shelf.ticket, shelf.writing, shelf.assignments = s.next_ticket(), True, _assignments(g)
    names, sizes = (view(column).take(tasks).tobytes() for column in (g.assignment, g.size))
    s.instructions.append(Shelve(g.id, shelf.ticket, tasks.tobytes(), names, sizes))


def _is_at_rest(s: Cluster, g: Graph) -> bool:
    """Every output exists, and no run is left that could come out differently or fail."""
    idle = g.running and not g.tally.outputs_left and g.tally.done == len(g.state)
    return idle and not g.repairs.undoing


def _assignments(g: Graph) -> bytes:
    return view(g.assignment).take(view(g.outputs)).tobytes()


def on_shelved(s: Cluster, g: Graph, report: Shelved) -> None:
    shelf = g.shelf
    if not shelf.writing or report.ticket != shelf.ticket:
        return
    shelf.writing = False
    if report.problem:
        s.counters["results that could not be saved"] += 1
        shelf.problem, shelf.retry_at = report.problem, s.now + PATIENT_TICKS * s.tick_seconds
    elif report.place and _is_at_rest(s, g) and shelf.assignments == _assignments(g):
        s.counters["results saved"] += 1
        shelf.saved, shelf.place, shelf.problem = True, report.place, ""
        s.must_sync = True
    shelf.assignments = b""
    s.changed[g.id] = g


def on_damaged(s: Cluster, g: Graph, report: ShelfDamaged) -> None:
    """What no worker has is made again, and must come out the same."""
    shelf = g.shelf
    if not shelf.saved or report.ticket != shelf.ticket:
        return
    s.counters["saved results damaged"] += 1
    if report.on_storage:
        g.copies.mounted_at = s.restart_ticket
    if shelf.is_inherited:
        s.fail(g, Ending.RESULTS_DAMAGED)
        return
    shelf.saved, shelf.place = False, ""
    lost, shelf.alone = sorted(shelf.alone), set()
    for task in lost:
        repair.lose(s, g, task)
    s.changed[g.id] = g


def free_workers(s: Cluster, g: Graph) -> None:
    """Make room, by leaving a job's results to its shelf."""
    assert g.shelf.saved
    s.counters["saved results taken off workers"] += 1
    held = (view(g.state) == DONE) & (view(g.holder) != NO_WORKER)
    for task in held.nonzero()[0].tolist():
        if g.state[task] == DONE and g.holder[task] != NO_WORKER:
            repair.do_without(s, g, task)


def holders(s: Cluster, g: Graph, tasks: Ints) -> Ints:
    """Where to collect these outputs. A client that has to ask again tries the other way."""
    found: Ints = view(g.holder).take(tasks)
    if g.shelf.saved:
        doubtful = (view(s.responsive).take(found) == 0) | bool(g.request % 2)
        found[(found != NO_WORKER) & doubtful] = SHELF
        if g.shelf.alone:
            found[np.fromiter(map(g.shelf.alone.__contains__, tasks.tolist()), bool)] = SHELF
    return found
