"""A graph of *separate* calls, each behind one of a client's futures.

It is a persisted graph in which every task is an import, or else a call: an output that no task of
this graph reads. Each call is reported, fails, is cancelled and is released by itself.

A call keeps its ``INLINE`` flag until it has made a value too large to upload. Only from then can
it be imported or fetched. One that fails or is cancelled is *dropped*: see ``repair.review``.
"""

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import AHEAD, DONE, RESTORING
from tidegraph.core.scheduler.safety import imports, keeping, repair, stopping
from tidegraph.core.scheduler.safety.ingest import require
from tidegraph.protocol.control import Halt
from tidegraph.protocol.jobs import KEPT, Ending, Find, Forget, Found, Made, Withdraw
from tidegraph.protocol.names import CHUNK_ITEMS, INLINE, MOST_CALLS, NO_WORKER


def check_shape(g: Graph) -> None:
    flags = view(g.flags)
    is_call = flags & INLINE != 0
    require(set((~is_call).nonzero()[0].tolist()) == g.lending.imports.keys(), "calls that mix")
    require(g.lending.links == g.lending.imports.keys() and not g.barriers, "calls that mix")


def on_finished(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """The client hears of a call once, however often it is recomputed."""
    flags, holder = g.flags, g.holder
    first = [task for task in tasks if flags[task] & INLINE and task not in g.lending.dropped]
    first = [task for task in first if task not in g.copies.awaited]
    if keeping.is_stuck_over_cap(s, g):  # a large value could not be given up, once it is reported
        for task in filter(holder.__getitem__, first):
            s.fail(g, Ending.OVER_CAP, task, amount=g.user.memory_cap)
        first = [task for task in first if not holder[task]]
    for task in first:
        if holder[task] != NO_WORKER:
            flags[task] &= ~INLINE
    _report(s, g, first)


def report_again(s: Cluster, g: Graph) -> None:
    """For a client that may have missed some of it."""
    dropped, outputs = g.lending.dropped, g.outputs if g.running else ()
    ended = [task for task in outputs if g.fingerprint[task] and task not in dropped]
    _report(s, g, [task for task in ended if not g.flags[task] & INLINE or _is_uploaded(g, task)])


def _is_uploaded(g: Graph, task: int) -> bool:
    """Otherwise a call with the ``INLINE`` flag has yet to be reported: see ``doubling``."""
    return g.state[task] == DONE and g.holder[task] == NO_WORKER


def _report(s: Cluster, g: Graph, finished: list[int]) -> None:
    for start in range(0, len(finished), CHUNK_ITEMS):
        tasks = finished[start : start + CHUNK_ITEMS]
        sizes = [g.size[task] if g.flags[task] & INLINE else KEPT for task in tasks]
        # A value that the client has is safe with it, unless it rests on an import's seal.
        s.must_sync |= KEPT in sizes or bool(g.lending.imports)
        s.tell_client(g.client, Made(g.id, tasks, [g.assignment[task] for task in tasks], sizes))


def on_find(s: Cluster, g: Graph, find: Find) -> None:
    _check(g, find.tasks)
    require(g.running and len(find.tasks) == len(find.fetched), "a search out of turn")
    found = Found(g.id, find.request, [], [], [], [])
    for task, fetched in zip(find.tasks, find.fetched, strict=True):
        if g.state[task] == DONE and task not in g.lending.dropped:
            if g.assignment[task] == fetched:
                g.lending.sealed.add(task)
                s.must_sync = True
            holder = next(iter(s.sources(g, task)), NO_WORKER)
            found.tasks.append(task)
            found.assignments.append(g.assignment[task])
            found.sizes.append(g.size[task])
            found.holders.append(s.workers[holder].peer if holder else None)
        elif g.state[task] == RESTORING:
            g.copies.sought[task] = s.now
    s.tell_client(g.client, found)


def on_forget(s: Cluster, g: Graph, forget: Forget) -> None:
    _check(g, forget.tasks)
    stopping.stop_replaced_calls(s, g, forget.tasks)
    for task in forget.tasks:
        if g.running and not g.flags[task] & INLINE:
            g.lending.unwanted.add(task)  # an importer may need it, now or after a death
        else:
            g.lending.dropped.setdefault(task)
            if g.running:
                repair.review(s, g, task)  # now, or it could still be assigned
    imports.release_unclaimed(s, g, forget.tasks)
    imports.review_holds(s, g)
    imports.release_unrepeatable(s, g)


def on_withdraw(s: Cluster, g: Graph, withdraw: Withdraw) -> None:
    _check(g, withdraw.tasks)
    g.lending.withdrawn.update(withdraw.tasks)
    for task in withdraw.tasks if g.running else ():
        if g.state[task] < AHEAD and g.flags[task] & INLINE:
            s.fail(g, Ending.CANCELLED, task)
        elif g.state[task] < DONE and g.holder[task] in s.workers:
            s.outbox(g.holder[task]).append(Halt(g.id))  # the others are simply assigned again


def _check(g: Graph, tasks: list[int]) -> None:
    require(g.submit.separate and 0 < len(tasks) <= MOST_CALLS, "a request that is not about calls")
    known = min(tasks) >= 0 and max(tasks) < g.submit.tasks
    require(known and g.lending.imports.keys().isdisjoint(tasks), "a call that does not exist")
