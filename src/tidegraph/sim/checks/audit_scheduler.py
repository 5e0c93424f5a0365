"""Everything that must be true of the scheduler's core between steps, recounted from scratch.

The second half of each audit is that every wait has an owner: for each task that is not
finished, something that is bound to happen will move it on.
"""

from collections import Counter
from itertools import chain

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Load
from tidegraph.core.scheduler.model.tasks import (
    ABSENT,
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
from tidegraph.core.scheduler.safety import resting
from tidegraph.protocol.control import Status
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER, OUTPUT
from tidegraph.protocol.resources import cores_in
from tidegraph.sim.model.ledger import Ledger
from tidegraph.sim.model.timeline import Violation, check

Holdings = dict[int, dict[int, int]]  # by worker: assignments, with their graphs


def audit_scheduler(s: Cluster, ledgers: dict[int, Ledger], wake_at: float) -> None:
    check(s.workers.keys() == ledgers.keys(), "the core and its driver disagree on who is alive")
    runs: Holdings = {worker: {} for worker in s.workers}
    values: Holdings = {worker: {} for worker in s.workers}
    for g in s.graphs.values():
        if g.failure is not None and g.id in s.changed:
            return  # its columns are no longer kept up, and it lets go in the next step
        if g.failure is not None:
            owing = {*g.repairs.stopping.values(), *g.repairs.stops, *g.repairs.replaced}
            owing |= s.returning.keys() if g.unaccounted else set()
            check(owing and s.workers.keys() >= owing, "a failed graph lingers:", g.id)
        elif g.running:
            _audit_graph(s, g, runs, values)
        elif not g.admitted:
            check(g.id in s.admitting, "a graph waits outside the queue:", g.id)
    for worker, ledger in ledgers.items():
        if runs[worker] != ledger.runs or values[worker] != ledger.values:
            names = runs[worker].keys() ^ ledger.runs.keys(), values[worker].keys() ^ ledger.values
            raise Violation(f"worker {worker} was told otherwise about runs and values {names}")
    _audit_workers(s)
    _audit_users(s)
    _audit_dormant(s)
    sheltered = sum([sum(g.copies.sheltered.values()) for g in s.graphs.values()])
    check(s.sheltered_bytes == sheltered, "the bytes in the refuge are miscounted")
    check(s.footprint == sum([g.footprint for g in s.graphs.values() if g.admitted]), "footprint")
    is_midway = s.pool.exposed or s.pool.handing or s.pool.chores
    if s.repairing or s.building or s.changed or s.stirred or s.unblocked or is_midway:
        check(wake_at <= s.now, "work is left over, and no step is due")
    elif s.workers or s.graphs or s.detached:
        check(wake_at <= min(s.tick_at, s.pool.balance_at) <= s.now + s.settings.lease, "no timer")


def _audit_workers(s: Cluster) -> None:
    slots, pool = 0, s.pool
    for name, w in s.workers.items():
        total = Load()
        for g in s.graphs.values():
            if load := g.loads.get(name):
                total.add(load.runs, load.ahead, load.micros)
        accepting = w.status == Status.ACTIVE and bool(s.responsive[name]) and not w.isolated
        accepting &= not w.blind_ticks
        spare = w.load.runs - w.load.ahead - w.slots
        for user in s.users.values():
            if user.runs.get(name, 0) > (most := user.allotted.get(name, 1 << 30)):
                own = [x for g in s.graphs.values() if g.user is user and (x := g.loads.get(name))]
                spare += most - sum([load.runs - load.ahead for load in own])
        for g in s.graphs.values():
            own_needs = (
                x for x in g.needs if g.holder[x] == name and AHEAD <= g.state[x] <= ASSIGNED
            )
            spare += sum([cores_in(g.submit.needs[g.needs[task]]) - 1 for task in own_needs])
        unreported = pool.unreported.get(name, 0)
        if w.running:  # a restart empties that, until the next pong
            most = sum([len(run.batch[1:]) for run in w.running])
            check(unreported <= most, "more runs count as done than a pong has listed:", name)
        spare -= min(unreported, total.runs - total.ahead)
        slots += accepting * w.slots
        check(total == w.load, "the load of a worker is wrong:", name, w.load, total)
        if (name in s.accepting, name in pool.idle, name in pool.loaded, name in s.silent) != (
            accepting,
            accepting and spare < 0 and w.lag <= pool.bearable_lag,
            accepting and spare > 0,
            not s.responsive[name],
        ):
            raise Violation(f"worker {name} is classified wrongly")
    check(slots == s.slots, "the count of slots is wrong")
    listed = {*s.accepting, *pool.idle, *pool.roomy, *pool.loaded, *pool.positions, *s.silent}
    check(listed <= s.workers.keys(), "a dead worker is still listed")


def _audit_dormant(s: Cluster) -> None:
    check(sorted([*s.awake, *s.dormant]) == sorted(s.graphs), "a graph is not listed once")
    check(s.dormant_bytes == sum(s.dormant.values()), "the dormant graphs' bytes are miscounted")
    check(all(s.first_expiry <= x.expires for x in s.detached.values()), "an expiry is overlooked")
    lines = s.pool.lines.values()
    check(sorted(chain(*lines)) == sorted(s.pool.in_line.values()), "the lines are out of step")
    check(s.graphs.keys() >= s.pool.in_line.keys(), "a graph that has gone is in line")
    news = s.changed | s.repairing | s.stirred | s.unblocked | s.pool.chores
    for graph in s.dormant.keys() - news.keys():
        g = s.graphs[graph]
        awaits_chores = g.copies.short and s.pool.tended_at != s.roster
        check(awaits_chores or resting.is_at_rest(s, g), "nobody will rouse graph", graph)


def _audit_users(s: Cluster) -> None:
    for user in s.users.values():
        runs: Counter[int] = Counter()
        for g in s.graphs.values():
            if g.user is user:
                runs += {worker: load.runs for worker, load in g.loads.items()}
        slots = sum([min(n, user.allotted.get(x, s.workers[x].slots)) for x, n in runs.items()])
        check((user.runs, user.slots) == (runs, slots), "the runs of a user:", user, runs)


def _audit_graph(s: Cluster, g: Graph, runs: Holdings, values: Holdings) -> None:
    state, holder, assignment, repairs = bytes(g.state), g.holder, g.assignment, g.repairs
    inputs, input_start, missing = g.inputs.tolist(), g.input_start.tolist(), g.missing
    reviews = set(repairs.reviews)
    if g.copies.awaited and not s.returning and s.tick_at > s.now:
        ticked_at = s.tick_at - s.tick_seconds
        due = g.copies.awaited_since + s.settings.lease + s.tick_seconds
        check(ticked_at <= due, "a second copy is awaited for over a lease:", g.id)
    kept = Counter(task for cut in g.cuts.held if cut.kept for task in cut.tasks)
    kept.update(g.queues.retained.keys())
    kept.update(g.cuts.storing)
    kept.update(g.cuts.summaries.keys())
    needed = [kept[task] for task in range(len(state))]
    check(needed == list(g.copies.kept), "the cuts that keep each value are miscounted")
    outputs = [task for task in g.outputs if g.flags[task] & OUTPUT]
    spent = g.lending.released | g.lending.dropped.keys()
    check(spent.issuperset(set(g.outputs) - set(outputs)), "an output has lost its flag")
    check(g.lending.released.isdisjoint(outputs), "a released output has its flag")
    check(reviews >= g.lending.dropped.keys() & outputs, "nobody will drop a call")
    for task in chain(outputs, g.copies.pinned):
        needed[task] += 1
    for task, barrier in g.barriers.items():
        check(barrier.holding or state[task] != DONE, "a barrier has let go of its splits:", task)
        wanted = g.needed[task] or task in repairs.unneeded
        check(wanted or not barrier.holding, "a barrier holds its splits for nothing:", task)
        for x in g.inputs_of(task):
            needed[x] += barrier.holding
            check(state[x] == DONE or state[task] != DONE, "a barrier lacks a split:", task, x)
    loads = {worker: Load() for worker in g.loads}
    ready, held = [], 0

    for task, now in enumerate(state):
        abandoned = g.closed and not g.fingerprint[task]
        ran = now >= DONE and not (abandoned or task in g.lending.dropped)
        if ran and g.flags[task] & AT_MOST_ONCE:
            check(task in g.copies.pinned, "an at_most_once result is not kept:", task)
        if now in (ABSENT, ROOT, RESTORING):
            continue
        worker = holder[task]
        if worker and worker not in s.workers:
            seen_to = task in reviews or 0 <= repairs.sweep_cursor <= task
            check(seen_to, "nobody will notice the death of the worker of task", task)
        if now == DONE:
            if worker:
                held += g.size[task]
                if not g.needed[task] and task not in repairs.unneeded:
                    raise Violation(f"task {task} is held, but nothing needs it")
                if worker in values:
                    values[worker][assignment[task]] = g.id
            continue
        unmade = absent = 0
        for x in inputs[input_start[task] : input_start[task + 1]]:
            needed[x] += 1
            unmade += state[x] != DONE
            absent += state[x] == ABSENT
        if now == WAITING:
            if (absent or not 0 < missing[task] == unmade) and task not in reviews:
                raise Violation(f"task {task} waits for {missing[task]} of {unmade}, {absent} gone")
        elif now == READY:
            check(not (unmade or missing[task]), "a ready task lacks an input:", task)
            ready.append(task)
        elif now in (ASSIGNED, AHEAD):
            if worker in runs:
                runs[worker][assignment[task]] = g.id
                loads[worker].add(1, now == AHEAD, g.charged[task])
        elif now == UNCHECKED:
            check(task in reviews, "nobody will check task", task)
        elif now == PARKED and task not in reviews and task not in g.setback.failures:
            _audit_parked(s, g, task)

    if needed != g.needed.tolist():
        raise Violation(f"needed is {g.needed.tolist()}, not {needed}")
    check(loads == g.loads, "the loads of a graph:", g.loads, loads)
    check(held == g.tally.held_bytes, "held bytes:", g.tally.held_bytes, held)
    done = sum(map(state.count, (DONE, ABSENT, RESTORING)))
    check(g.tally.done == done, "the count of finished tasks")
    left = [state[task] for task in outputs if state[task] != DONE]
    check(len(left) == g.tally.outputs_left and ABSENT not in left, "outputs left:", g.tally, left)
    _audit_claims(g)
    _audit_queues(s, g, ready, [index for index, x in enumerate(g.roots) if state[x] == ROOT])
    check(g.attempts.mismatches.keys() <= g.copies.pinned, "a value that has changed is not kept")
    if g.copies.caches or g.copies.spreading or any(map(any, g.copies.backups)):
        _audit_copies(s, g, values, reviews)
    check({0, *g.copies.packs} >= set(g.copies.saved), "a value is saved in a deleted pack")


def _audit_claims(g: Graph) -> None:
    """A retired graph keeps just what its importers' unfinished tasks read, or may again."""
    lending = g.lending
    ties = [importer.lending for importer in lending.importers.values()]
    claimed = [tie.imports[task] for tie in ties for task in tie.claiming]
    claims = Counter([output for source, output in claimed if source is g])
    for dataset in filter(None, (x.submit.publication for x in lending.importers.values())):
        claims.update(dataset.outputs[g.id])
    check(claims == Counter(lending.claims), "claims on outputs:", lending.claims, claims)
    check(
        lending.retired or lending.released <= lending.unwanted,
        "an output with a handle was released",
    )
    for task in lending.claiming:
        wanted = g.needed[task] if task in lending.links else g.state[task] < DONE
        check(wanted, "an import is claimed, but nothing reads it:", task)
    safe = g.reported and not (g.tally.outputs_left or g.announce)
    done = safe and (g.submit.persist or g.submit.keep_seconds)
    check(not (done and lending.holding), "a graph whose results are safe holds its inputs")
    held = [tie.imports[task] for tie in ties for task in tie.holding]
    holds = Counter([output for source, output in held if source is g])
    check(holds == Counter(lending.holds), "holds on outputs:", lending.holds, holds)
    for task in g.outputs if lending.retired and lending.importers else lending.unwanted:
        kept = g.flags[task] & OUTPUT and g.state[task] == DONE
        check(
            claims[task] or holds[task] or not kept,
            "a retired graph keeps an unclaimed output:",
            task,
        )


def _audit_parked(s: Cluster, g: Graph, task: int) -> None:
    if g.repairs.is_finishing(task):
        return
    if task in g.repairs.parked:
        check(s.silent or s.reachability_changed, "nobody is silent, yet this is parked:", task)
        return
    for source in g.lending.sources.values():
        for output, watchers in source.lending.watchers.items():
            if (g, task) in watchers:
                coming = not source.running or source.state[output] != DONE
                awaited = output in source.copies.awaited or source.lending.withheld
                held_up = source.repairs.fenced or source.is_in_doubt or awaited
                doomed = output in source.lending.dropped and output in source.repairs.reviews
                check(coming or held_up or doomed, "an import is there for", task)
                return
    raise Violation(f"task {task} is parked, and on no list")


def _audit_queues(s: Cluster, g: Graph, ready: list[int], roots: list[int]) -> None:
    queues = g.queues
    queued = [*queues.shared, *queues.oversized, *chain(*queues.homes.values())]
    queued += chain(*queues.needy.values())
    check({*queued, *g.fresh} >= set(ready), "a ready task is in no queue:", queued, ready)
    check(queues.count == len(queued), "the queued tasks are miscounted")
    check(all(queues.homes.values()) and all(queues.stretches.values()), "an empty queue lingers")
    listed = sorted(chain(*queues.stretches.values(), range(queues.dealt, len(g.roots))))
    check(roots == listed, "the roots left and the stretches differ:", roots, listed)
    check(len(roots) == len(g.roots) - queues.roots_taken, "the roots left are miscounted")
    if (ready or roots) and not g.halted:
        offered = g.id in s.runnable or g.id in s.stirred or g.id in s.unblocked
        offered |= g.id in s.pool.in_line
        check(offered, "a graph with ready tasks is not offered:", g.id)
    if g.repairs.pending or g.repairs.unneeded:
        check(g.id in s.repairing, "nobody will repair graph", g.id)
    check(g.id in s.stirred or not (g.fresh or g.copies.exposed), "policy has not been told")
    owing = [*g.repairs.stopping.values(), *(order[0] for order in g.copies.saving.values())]
    check(s.workers.keys() >= set(owing), "a dead worker owes an answer:", owing)


def _audit_copies(s: Cluster, g: Graph, values: Holdings, reviews: set[int]) -> None:
    copies = g.copies
    check(copies.spreading <= copies.caches.keys(), "a value has no list of caches")
    check(copies.backed_up or not any(map(any, copies.backups)), "nobody will release the backups")
    for task, (first, second) in enumerate(zip(*copies.backups, strict=True)):
        if not (first or second or task in copies.caches):
            continue
        workers = [*filter(None, (abs(first), abs(second))), *copies.caches.get(task, ())]
        if g.state[task] == RESTORING:
            right = first < 0 and len(workers) == 1 and (g.pack_of(task) or task in copies.missing)
        else:
            distinct = len({g.holder[task], *workers}) == 1 + len(workers)
            right = distinct and g.state[task] == DONE and g.holder[task] != NO_WORKER
        check(right, "a task cannot have these copies:", task, workers)
        for worker in workers:
            if worker in values:
                values[worker][g.assignment[task]] = g.id
            if s.leaving[worker]:
                seen_to = task in reviews or g.repairs.sweep_cursor >= 0
                is_spare = worker in s.workers and worker in (first, second)
                is_spare &= bool(s.leaving[g.holder[task]] and g.wants_backup(task))
                is_spare &= sum([s.leaving[x] for x in workers]) == 1
                check(seen_to or is_spare, "a copy is left behind:", task)
