"""Things that a core must do soon, though the answer would be right if it never did.

A graph that is freed only when its client leaves, a drain that copies nothing, a worker that never
spills: all end with the right answer and empty tables. So about once a second we list what each
core owes, from its messages and its store, and object to whatever stays on the list too long.

Time is counted in these *rounds*, which happen only when the core steps. A stall costs it one.
"""

from collections.abc import Hashable, Iterable, Iterator
from itertools import chain, filterfalse
from typing import Final

from tidegraph.protocol.control import Status
from tidegraph.protocol.names import split_graph_id
from tidegraph.sim.checks.history import History
from tidegraph.sim.checks.judged import JudgedScheduler, JudgedWorker
from tidegraph.sim.model.timeline import NEVER, check

# The rounds allowed, what is owed, and to what. A last part that changes restarts the count.
Duty = tuple[int, str, Hashable]

ROUNDS_PER_LEASE: Final = 15
_AT_ONCE: Final = 2
_SOON: Final = 5
_OVER_CAP: Final = 12
_SILENCE: Final = ROUNDS_PER_LEASE + 3  # rounds run a little fast; the witness counts pings exactly
_MOST_IDLE_MEMORY: Final = 0.65  # of a worker's limit, for values that no run there will read
_SPILLABLE_BYTES: Final = 1000


class Deadlines:
    def __init__(self, seconds_per_round: float) -> None:
        self._seconds = seconds_per_round
        self._next_round = -NEVER
        self._ages: dict[Duty, int] = {}

    def is_due(self, now: float) -> bool:
        return now >= self._next_round

    def judge(self, now: float, duties: Iterable[Duty]) -> None:
        self._next_round = now + 0.99 * self._seconds
        self._ages = {duty: self._ages.get(duty, 0) + 1 for duty in duties}
        for (allowed, what, subject), age in self._ages.items():
            check(age <= allowed, f"overdue: {what}", subject)


def scheduler_duties(scheduler: JudgedScheduler) -> Iterator[Duty]:
    witness = scheduler.witness
    for worker in scheduler.members():
        signs = witness.pongs[worker.id], scheduler.restarts
        yield _SILENCE, "dismissing a silent worker", (worker.id, signs)
        if worker.id in witness.unlinked and not (worker.alive or worker.up.holds):
            yield _SOON, "dismissing a worker whose process is gone", worker.id
    if witness.returning:
        return
    histories = [witness.histories[graph] for graph in sorted(scheduler.spools)]
    histories = [history for history in histories if not history.job.removed]
    for history in histories:
        job = history.job
        unread = all(importer.job.removed for importer in history.importers)
        is_over = job.has_failed and not witness.has_runs(job.graph)
        has_effects = not job.plan.harmless or job.plan.writes or job.plan.at_most_once
        must_stay = has_effects and witness.has_runs(job.graph)
        has_ended = job.cancelled or (job.spool_failed and not job.has_failed)
        if is_over or (has_ended and not must_stay):
            yield _AT_ONCE, "removing a graph that has failed", job.plan
        is_gone = not witness.has_runs(job.graph) if job.retired else job.closed and not must_stay
        if unread and is_gone:
            yield _AT_ONCE, "removing a graph that has ended", job.plan
        g = scheduler.core.graphs.get(job.graph)
        is_assigned = any(job.graph in x.runs.values() for x in scheduler.ledgers.values())
        if g and g.is_failing and not (has_effects and (is_assigned or witness.has_runs(g.id))):
            yield _AT_ONCE, "reporting a failure", job.plan
        is_owed = any(x.tickets for x in scheduler.ledgers.values())
        if g and g.behind() and not is_owed:
            yield _AT_ONCE, "going on after a cancelled run has ended", job.plan
        attended = split_graph_id(job.graph)[0] in scheduler.sessions
        if job.plan.is_small and attended and not history.admitted:
            yield _AT_ONCE, "admitting a small graph", job.plan
    yield from _copies_owed(scheduler, [x for x in histories if not x.job.has_failed])
    cap = scheduler.world.conditions.memory_cap
    for user in sorted(set(map(witness.user, histories))) if cap else ():
        own = [history for history in histories if witness.user(history) == user]
        # What has been confirmed stays, unless it is on disk too.
        spare = [h for h in own if h.secure or h.outputs_left or not _keeps_results(h)]
        if witness.bytes_of(own, living=True) > cap and witness.bytes_of(spare, living=True):
            respites = witness.respites[user]
            yield _OVER_CAP, "ending a graph of a user over the cap", (user, respites)


def _keeps_results(history: History) -> bool:
    return bool(history.job.plan.persist or history.job.plan.keep_seconds)


def _copies_owed(scheduler: JudgedScheduler, histories: list[History]) -> Iterator[Duty]:
    witness, ledgers = scheduler.witness, scheduler.ledgers
    answering = {worker for worker in ledgers if witness.is_answering(worker)}
    takers = {worker for worker in answering if witness.is_accepting(worker)}
    takers = {worker for worker in takers if not witness.may_be_isolated(worker)}
    draining = {worker for worker in ledgers if witness.statuses.get(worker) == Status.DRAINING}

    def lacks_copy(name: int, holder: int) -> bool:
        listed = any(name in ledgers[other].values for other in ledgers if other != holder)
        able = any(witness.could_hold(worker, name) for worker in takers - {holder})
        return holder in answering and able and not listed

    def awaits_second(name: int) -> bool:
        """A pinned value stays until two others have it, if a second has been told to get it."""
        history, task, _ = witness.runs[name]
        g, holders = scheduler.core.graphs.get(history.job.graph), witness.holders(name)
        coming = any(name in ledgers[other].values for other in ledgers.keys() - holders)
        return bool(g and g.wants_backup(task)) and coming and len(takers & holders) < 2

    for worker in sorted(draining):
        for name in ledgers[worker].values:
            handed = not takers.isdisjoint(witness.holders(name)) and not awaits_second(name)
            if lacks_copy(name, worker) or handed:
                yield _SOON, "moving a value off a draining worker", (name, witness.orders[name])
    for history in histories:
        g = scheduler.core.graphs.get(history.job.graph)  # only it knows which values it has pinned
        pinned = history.job.plan.at_most_once.union(g.copies.pinned if g else ())
        for task in pinned & history.assignments.keys():
            name = history.assignments[task][-1]
            if any(lacks_copy(name, holder) for holder in witness.holders(name)):
                yield _SOON, "copying a pinned value", (name, witness.orders[name])


def worker_duties(worker: JudgedWorker) -> Iterator[Duty]:
    conduct, ledger, limit = worker.conduct, worker.ledger, worker.memory_limit
    for ticket in filterfalse(conduct.awaits_a_run, ledger.tickets):
        yield _SOON, "answering a cancellation or retraction", ticket
    if worker.clock() > conduct.exit_at:
        yield _AT_ONCE, "exiting at the end of a drain", worker.name
    for executor in worker.executors:
        if (batch := executor.batch) and batch.running:
            name = batch.order.assignments[batch.next]
            if batch.is_held:
                yield _AT_ONCE, "answering a run that wants leave", name
            if name not in ledger.runs and name not in conduct.spared():
                yield _AT_ONCE, "stopping a cancelled run", name
            elif conduct.has_overrun(name):
                yield _AT_ONCE, "stopping a run that has timed out", name
            if executor.memory() > limit and not conduct.spills:
                yield _SOON, "stopping a run that is over the memory limit", name

    sizes = {name: value.size for name, value in worker.store.memory.items()}
    if sum(sizes.values()) > _MOST_IDLE_MEMORY * limit and not conduct.spills:
        runs = worker.core.runs  # only the core knows the names of bundles
        for name in ledger.runs.keys() & runs.keys():
            for x in chain.from_iterable((runs[name].gathers or {}).values()):
                sizes.pop(x, None)
        for name in ledger.runs.keys() & conduct.inputs.keys():
            for x in conduct.inputs[name]:
                sizes.pop(x, None)
        if sum([size for size in sizes.values() if size >= _SPILLABLE_BYTES]) > (
            _MOST_IDLE_MEMORY * limit
        ):
            yield _SOON, "spilling", (worker.name, conduct.last_spill)
