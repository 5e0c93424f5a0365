"""Everything that must be true of the scheduler's core between steps, recounted from scratch.

The second half of each audit is that every wait has an owner: for each task that is not
finished, something that is bound to happen will move it on.
"""

from itertools import chain

from tidegraph.core.scheduler.graph import (
    ABSENT,
    AHEAD,
    ASSIGNED,
    DONE,
    PARKED,
    READY,
    ROOT,
    UNCHECKED,
    WAITING,
    Graph,
    Load,
)
from tidegraph.core.scheduler.state import SchedulerState
from tidegraph.protocol.control import Status
from tidegraph.protocol.names import NO_WORKER
from tidegraph.sim.ledger import Ledger
from tidegraph.sim.timeline import Violation, check

Holdings = dict[int, dict[int, int]]  # by worker: assignments, with their graphs


def audit_scheduler(s: SchedulerState, ledgers: dict[int, Ledger], wake_at: float) -> None:
    check(s.workers.keys() == ledgers.keys(), "the core and its driver disagree on who is alive")
    runs: Holdings = {worker: {} for worker in s.workers}
    values: Holdings = {worker: {} for worker in s.workers}
    for g in s.graphs.values():
        check(g.failure is None or g.id in s.changed, "a failed graph lingers:", g.id)
        if g.failure is not None:
            return  # its columns are no longer kept up, and it goes in the next step
        if g.running:
            _audit_graph(s, g, runs, values)
        elif not g.admitted:
            check(g.id in s.admitting, "a graph waits outside the queue:", g.id)
    for worker, ledger in ledgers.items():
        if runs[worker] != ledger.runs or values[worker] != ledger.values:
            names = runs[worker].keys() ^ ledger.runs.keys(), values[worker].keys() ^ ledger.values
            raise Violation(f"worker {worker} was told otherwise about runs and values {names}")
    _audit_workers(s)
    check(s.footprint == sum([g.footprint for g in s.graphs.values() if g.admitted]), "footprint")
    if s.repairing or s.building or s.changed:
        check(wake_at <= s.now, "work is left over, and no step is due")
    elif s.workers or s.graphs or s.detached:
        check(wake_at <= min(s.tick_at, s.balance_at) <= s.now + s.settings.lease, "no timer")


def _audit_workers(s: SchedulerState) -> None:
    slots = 0
    for name, w in s.workers.items():
        total = Load()
        for g in s.graphs.values():
            if load := g.loads.get(name):
                total.add(load.runs, load.ahead, load.micros)
        accepting = w.status == Status.ACTIVE and bool(s.responsive[name])
        spare = w.load.runs - w.load.ahead - w.slots
        slots += accepting * w.slots
        if vars(total) != vars(w.load):
            raise Violation(f"the load of worker {name} is {vars(w.load)}, not {vars(total)}")
        if (name in s.accepting, name in s.idle, name in s.loaded, name in s.silent) != (
            accepting,
            accepting and spare < 0 and w.lag <= s.bearable_lag,
            accepting and spare > 0,
            not s.responsive[name],
        ):
            raise Violation(f"worker {name} is classified wrongly")
    check(slots == s.slots, "the count of slots is wrong")
    listed = {*s.accepting, *s.idle, *s.roomy, *s.loaded, *s.touched, *s.silent}
    check(listed <= s.workers.keys(), "a dead worker is still listed")


def _audit_graph(s: SchedulerState, g: Graph, runs: Holdings, values: Holdings) -> None:
    state, holder, assignment = bytes(g.state), g.holder, g.assignment
    inputs, input_start, missing = g.inputs.tolist(), g.input_start.tolist(), g.missing
    reviews = set(g.reviews)
    needed = [0] * len(state)
    for task in chain(g.outputs, g.pinned, g.checkpoints):
        needed[task] += 1
    loads = {worker: Load() for worker in g.loads}
    ready, held = [], 0

    for task, now in enumerate(state):
        if now in (ABSENT, ROOT):
            continue
        worker = holder[task]
        if worker and worker not in s.workers:
            seen_to = task in reviews or 0 <= g.sweep_cursor <= task
            check(seen_to, "nobody will notice the death of the worker of task", task)
        if now == DONE:
            if worker:
                held += g.size[task]
                if not g.needed[task]:
                    raise Violation(f"task {task} is held, but nothing needs it")
                if worker in values:
                    values[worker][assignment[task]] = g.id
            continue
        coming = 0
        for x in inputs[input_start[task] : input_start[task + 1]]:
            needed[x] += 1
            if state[x] < DONE:
                coming += 1
        if now == WAITING:
            if not 0 < missing[task] <= coming and task not in reviews:
                raise Violation(f"task {task} waits for {missing[task]} inputs; {coming} will come")
        elif now == READY:
            ready.append(task)
        elif now in (ASSIGNED, AHEAD):
            if worker in runs:
                runs[worker][assignment[task]] = g.id
                loads[worker].add(1, now == AHEAD, g.charged[task])
        elif now == UNCHECKED:
            check(task in reviews, "nobody will check task", task)
        elif now == PARKED and task not in reviews:
            _audit_parked(s, g, task)

    if needed != g.needed.tolist():
        raise Violation(f"needed is {g.needed.tolist()}, not {needed}")
    for worker, load in loads.items():
        if vars(load) != vars(g.loads[worker]):
            raise Violation(f"load on {worker} is {vars(g.loads[worker])}, not {vars(load)}")
    check(held == g.held_bytes, "held bytes:", g.held_bytes, held)
    check(g.done == state.count(DONE) + state.count(ABSENT), "the count of finished tasks")
    left = [state[task] for task in g.outputs if state[task] != DONE]
    check(len(left) == g.outputs_left and ABSENT not in left, "outputs left:", g.outputs_left, left)
    _audit_queues(s, g, ready, state.count(ROOT))
    for task in g.mismatches:
        safe = state[task] != DONE or not holder[task] or task in g.protected
        check(needed[task] and safe, "a value that has changed is not kept and copied:", task)
    if g.copies or g.protected or g.spreading:
        _audit_copies(s, g, values, reviews)
    if any(g.backup):
        _audit_backups(s, g, values, reviews)


def _audit_parked(s: SchedulerState, g: Graph, task: int) -> None:
    if task in g.parked:
        check(s.silent or s.reachability_changed, "nobody is silent, yet this is parked:", task)
        return
    for source in g.sources.values():
        for output, watchers in source.watchers.items():
            if (g, task) in watchers:
                coming = not source.running or source.state[output] != DONE
                check(coming or source.fenced or source.doubted, "an import is there for", task)
                return
    raise Violation(f"task {task} is parked, and on no list")


def _audit_queues(s: SchedulerState, g: Graph, ready: list[int], roots: int) -> None:
    queued = sorted(chain(g.shared, g.oversized, *g.local.values()))
    check(queued == ready and g.queued == len(ready), "queued and ready differ:", queued, ready)
    check(all(g.local.values()), "an empty local queue lingers")
    check(roots == len(g.roots) - g.next_root, "the roots left are miscounted")
    if (ready or roots) and not g.halted:
        check(g.id in s.runnable, "a graph with ready tasks is not offered:", g.id)
    if g.reviews or g.rollback or g.exposed or g.sweep_cursor >= 0:
        check(g.id in s.repairing, "nobody will repair graph", g.id)
    for ticket, worker in g.stopping.items():
        check(worker in s.workers, "a dead worker owes an answer to ticket", ticket)
    check(g.checkpoint_bytes == sum(g.checkpoints.values()), "checkpoint bytes")


def _audit_copies(s: SchedulerState, g: Graph, values: Holdings, reviews: set[int]) -> None:
    check(g.spreading | g.protected <= g.copies.keys(), "a value has no list of copies")
    for task, copies in g.copies.items():
        if g.state[task] != DONE or g.holder[task] == NO_WORKER or g.holder[task] in copies:
            raise Violation(f"task {task} cannot have these copies: {copies}")
        for worker in copies:
            if worker in values:
                values[worker][g.assignment[task]] = g.id
        if not copies and task in g.protected:
            seen_to = task in reviews or task in g.unprotected or g.sweep_cursor >= 0
            check(seen_to, "nobody will copy the protected task", task)


def _audit_backups(s: SchedulerState, g: Graph, values: Holdings, reviews: set[int]) -> None:
    check(g.backed_up, "nobody will release the backups of graph", g.id)
    for task, worker in enumerate(map(abs, g.backup)):
        if not worker:
            continue
        if g.state[task] != DONE or g.holder[task] in (NO_WORKER, worker) or task in g.copies:
            raise Violation(f"task {task} cannot have a backup on worker {worker}")
        if worker in values:
            values[worker][g.assignment[task]] = g.id
        if s.leaving[worker]:
            reviewed = task in reviews and s.leaving[g.holder[task]]
            check(reviewed or 0 <= g.sweep_cursor <= task, "a backup is left behind:", task)
