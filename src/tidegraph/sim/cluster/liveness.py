"""The quiet phase: promise 4 in both its forms, and then empty tables.

The promise allows a minute after the last fault, and most graphs are over by then. So idle slots
are judged as soon as the cluster is *calm*: the dead are dismissed, and no fetch is timing out.

This only watches. Nothing here nudges a core, so a run that is stuck stays stuck and fails.
"""

from collections import Counter
from typing import Final

from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE, ROOT
from tidegraph.core.scheduler.tuning import ROOT_BYTES_PER_SLOT
from tidegraph.sim.cluster.worker import Worker
from tidegraph.sim.cluster.world import World
from tidegraph.sim.model.plans import Job, Plan
from tidegraph.sim.model.timeline import NEVER, Violation, check

GRACE: Final = 60.0
_IDLE_SECONDS: Final = 3.0  # moving a task takes round trips, and retractions back off by 1 s
_SETTLING_SECONDS: Final = 3.0  # for a heartbeat, a retry of the disk, or a slow client
_MOST_REPEATS: Final = 64  # starts of one task with no fault to explain them
# A cut that lasts is a failure that has not stopped, so slots may idle: the direct path is tried
# again now and then, and times out. But the graph must still end.
_SECONDS_PER_CUT: Final = 30.0  # for each living holder that somebody cannot reach
_HOPS_PER_TASK: Final = 8
_SLOWEST_RATE: Final = 1e8


def settle(world: World, last_fault: float | None = None) -> None:
    """Run until every job has ended, let the clients go, and see that nothing is left."""
    await_jobs(world, world.now if last_fault is None else last_fault)
    for client in world.clients:
        client.leave()
    deadline = world.now + GRACE + max([j.plan.keep_seconds for j in world.jobs.values()] or [0])
    pause = 0.05
    while leftovers := _leftovers(world):
        busy = any(e.running() for worker in _working(world) for e in worker.executors)
        if busy and world.scheduler.core.graphs:  # a detached graph runs on without its client
            deadline += pause
        check(world.now < deadline, "left over after every graph had ended:", leftovers)
        world.run_for(pause)
        pause = min(1.0, 2 * pause)
    for job in world.jobs.values():
        if job.answer is not None:
            world.oracle.check_run(job, job.answer)  # no late write may have spoilt it


def _working(world: World) -> list[Worker]:
    return [w for w in world.living_workers() if not (w.frozen or w.up.holds or w.down.holds)]


def _idle(worker: Worker) -> list[float]:
    """Since when its own slots have idled, less one for each extra slot that is busy."""
    own, extra = worker.executors[: worker.machine.slots], worker.executors[worker.machine.slots :]
    idle = [x for x in own if x.batch is None][sum([x.batch is not None for x in extra]) :]
    since = max([x.idle_since for x in extra], default=-NEVER)
    return [max(x.idle_since, since) for x in idle]


def await_calm(world: World, last_fault: float) -> None:
    calm = _Calm(world, last_fault)
    while not calm.has_come() and not _cut_off(world):
        world.run_for(0.5)


class _Calm:
    def __init__(self, world: World, last_fault: float) -> None:
        self._world = world
        self._deadline = last_fault + GRACE
        self._troubled_at = last_fault

    def has_come(self) -> bool:
        world = self._world
        if not set(world.scheduler.members()) <= set(_working(world)):
            self._troubled_at = max(self._troubled_at, world.now)
        troubled_at = max(self._troubled_at, world.network.timing_out_until)
        return world.now >= min(self._deadline, troubled_at + _SETTLING_SECONDS)


def _cut_off(world: World) -> int:
    """How many living holders somebody cannot reach."""
    living = {worker.name for worker in world.living_workers()}
    return len(living & {holder for _, holder in world.network.cuts})


def await_jobs(world: World, last_fault: float) -> None:
    start, work_before = world.now, world.work
    jobs = [job for job in world.jobs.values() if not job.removed]
    starts_before = [list(job.starts) for job in jobs]
    calm, cut_off = _Calm(world, last_fault), _cut_off(world)
    watched_since = NEVER
    deadline = start + GRACE
    waiting: dict[tuple[int, int], float] = {}
    pause, excused = 0.05, 0.0
    while any(not job.outcome for job in world.jobs.values()):
        world.run_for(pause)
        unused = pause * _slots_idle_for_memory(world)
        excused += max(unused, pause * _slots_kept_from_writes(world))
        world.tally["slot seconds excused for want of memory"] += int(unused)
        pause = min(1.0, 2 * pause)
        if watched_since == NEVER and not cut_off and calm.has_come():
            watched_since = world.now
        if watched_since != NEVER:
            waiting = _check_no_slot_idles(world, waiting, watched_since)
        if world.now < deadline:
            continue
        # A greedy schedule takes at most the work over the slots, plus the critical path.
        work = world.work - work_before + excused
        allowed = GRACE + cut_off * _SECONDS_PER_CUT + work / _usable_slots(world)
        for job, before in zip(jobs, starts_before, strict=True):
            repeats = max(map(int.__sub__, job.starts, before))
            check(repeats <= _MOST_REPEATS, "a task runs again and again in", job.plan)
            allowed += _critical_path(world, job, before) + sum(job.plan.retry_pauses)
        if world.now - start > allowed:
            stuck = [job.plan for job in world.jobs.values() if not job.outcome]
            raise Violation(f"{stuck} did not end within {allowed:.0f} s of the last fault")
        deadline = start + allowed


def _slots_idle_for_memory(world: World) -> int:
    """How many slots are rightly kept from tasks, while other tasks run, for lack of memory."""
    workers = _working(world)
    if not any(executor.running() for worker in workers for executor in worker.executors):
        return 0
    if not any(_may_hold_roots(world, g) for g in world.scheduler.core.graphs.values()):
        workers = [worker for worker in workers if worker.is_saving_memory()]
    return sum([len(_idle(worker)) for worker in workers])


def _slots_kept_from_writes(world: World) -> int:
    """How many slots idle only because a runnable task with side effects may not have them."""
    workers = [worker for worker in _working(world) if not worker.draining]
    running = {run for w in workers for e in w.executors for run in e.under_way()}
    idle = sum([len(_idle(worker)) for worker in workers])
    for g in world.scheduler.core.graphs.values() if idle and running else ():
        job = world.scheduler.jobs[g.id]
        if fragile := job.plan.writes | job.plan.at_most_once:
            waiting = fragile.intersection(_runnable(world, g, job.plan))
            if any((job, task) not in running for task in waiting) and _is_at_cap(world, g):
                return min(idle, max(1, sum([w.machine.slots for w in workers]) // 10))
    return 0


def _critical_path(world: World, job: Job, starts_before: list[int]) -> float:
    """Through the runs of the quiet phase, and any that was under way when it began."""
    plan, conditions = job.plan, world.conditions
    if plan.malformed:
        return 0.0
    hops = _HOPS_PER_TASK * (conditions.latency + conditions.turn) * (1 + conditions.jitter)
    ends: list[float] = []
    for task, inputs in enumerate(plan.inputs):
        runs = job.starts[task] - starts_before[task] + bool(starts_before[task])
        seconds = plan.seconds[task] + hops + plan.input_bytes(task) / _SLOWEST_RATE
        ends.append(max([ends[x] for x in inputs], default=0.0) + (runs and runs * seconds))
    return max(ends)


def _check_no_slot_idles(
    world: World, waited: dict[tuple[int, int], float], watched_since: float
) -> dict[tuple[int, int], float]:
    """Returns since when each task has been runnable and not running, while some slot idled.

    A worker that is saving up memory for a large run could not run another task: letting small
    ones past would starve the large one. The large one counts against every other idle worker.
    """
    workers = _working(world)
    idle = [
        (max(since, worker.saved_at), worker)
        for worker in workers
        for since in _idle(worker)
        if not worker.draining
        if not world.scheduler.witness.may_be_isolated(worker.id)
    ]
    if not idle:
        return {}
    world.tally["looks for idle slots"] += 1
    if world.now - max(watched_since, min([since for since, _ in idle])) > _IDLE_SECONDS:
        world.idle_slot_judged |= any(not job.outcome for job in world.jobs.values())
    running = {run for w in workers for e in w.executors for run in e.under_way()}
    waiting, largest = {}, max([worker.memory_limit for worker in workers])
    for g in world.scheduler.core.graphs.values():
        job = world.scheduler.jobs[g.id]
        if _has_no_slot_left(world, job):
            continue
        if not any(_suits(world, job, worker) for worker in workers if not worker.draining):
            continue  # its tasks begin to wait only once there is a worker that they may have
        tasks = [task for task in _runnable(world, g, job.plan) if (job, task) not in running]
        fragile = (job.plan.writes | job.plan.at_most_once).intersection(tasks)
        if fragile and _is_at_cap(world, g):  # the others may be queued behind these
            continue
        for task in tasks:
            since = waiting[g.id, task] = waited.get((g.id, task), world.now)
            size = job.plan.input_bytes(task) if job.plan.inputs[task] else job.plan.sizes[task]
            patience = _IDLE_SECONDS + size / _SLOWEST_RATE
            for idle_since, worker in idle:
                outgrown = worker.memory_limit <= job.outgrew[task] < largest
                if outgrown or not _suits(world, job, worker):
                    continue
                if world.now - max(since, idle_since) > patience and _has_memory(worker, size):
                    raise Violation(f"{worker.name} idles while {job.plan} task {task} waits")
    return waiting


def _has_no_slot_left(world: World, job: Job) -> bool:
    witness, cap = world.scheduler.witness, world.conditions.slot_cap
    user = witness.user(witness.histories[job.graph])
    return 0 < cap <= witness.slots_of(user, world.scheduler.ledgers, at_once=False)


def _suits(world: World, job: Job, worker: Worker) -> bool:
    """Whether the worker has the environment that the graph keeps to."""
    scheduler = world.scheduler
    history = scheduler.witness.histories[job.graph]
    python = dict(worker.machine.versions).get("python")
    if history.versions is None:  # it may have chosen any, so only a uniform cluster is judged
        uniform = len({other.machine.versions for other in scheduler.members()}) == 1
        return uniform and job.plan.versions.get("python", python) == python
    return history.versions == worker.machine.versions


def _usable_slots(world: World) -> int:
    """The fewest that any graph can be confined to."""
    slots: Counter[object] = Counter()
    for worker in _working(world):
        slots[worker.machine.versions] += worker.machine.slots
    fewest = min(slots.values(), default=1)
    return min(fewest, world.conditions.slot_cap or fewest)


def _is_at_cap(world: World, g: Graph) -> bool:
    """Tasks with side effects cannot be stopped, so they must leave slots for other users."""
    scheduler = world.scheduler
    users = {scheduler.clients[client].user for client in scheduler.clients}
    slots = sum([worker.machine.slots for worker in _working(world) if not worker.draining])
    runs = [scheduler.witness.runs[x] for ledger in scheduler.ledgers.values() for x in ledger.runs]
    owners = [
        scheduler.core.graphs[history.job.graph].user
        for history, task, _ in runs
        if task in history.job.plan.writes | history.job.plan.at_most_once
    ]
    most = slots - (max(1, slots // 10) if g.user in owners else 1)
    return bool(users - {g.user.name}) and len(owners) >= most > 0


def _has_memory(worker: Worker, size: int) -> bool:
    """Room for these inputs beside those of the runs that it already has."""
    pinned = worker.core.pinned
    return size + pinned <= worker.memory_limit * (0.4 if pinned else 1.0)


def _may_hold_roots(world: World, g: Graph) -> bool:
    """Memory is bounded by loading no more while much data waits behind an unfinished task."""
    s = world.scheduler.core
    if not g.running or ROOT not in g.state:
        return False
    oldest = next(task for task, state in enumerate(g.state) if state < DONE)
    beyond = range(oldest, g.state.index(ROOT))
    held = sum([g.size[task] for task in beyond if g.state[task] == DONE and g.holder[task]])
    cap = world.conditions.memory_cap // 2 or NEVER
    return held > min(ROOT_BYTES_PER_SLOT * s.slots, s.memory_limit // 4, cap)


def _runnable(world: World, g: Graph, plan: Plan) -> list[int]:
    job = world.scheduler.jobs[g.id]
    if not g.running or job.tentative or job.is_suspended:
        return []
    if g.is_failing or g.behind():  # ``deadlines`` sees that neither lasts needlessly
        return []
    finishing = {task for w in _working(world) for task in w.conduct.tasks_finishing(g.id)}
    for task in reversed(range(max(finishing, default=-1) + 1)):
        finishing.update(plan.inputs[task] * (task in finishing))
    roots_held = _may_hold_roots(world, g)

    def exists(task: int) -> bool:
        if task in g.lending.links:
            source, output = g.lending.imports[task]
            held_up = source.is_in_doubt or output in source.copies.awaited
            held_up = held_up or (source.lending.withheld and not source.reported)
            return source.running and source.state[output] == DONE and not held_up
        return g.state[task] == DONE

    return [
        task
        for task in range(g.spooled)
        if g.state[task] < DONE
        and task not in g.lending.imports
        and task not in g.setback.failures
        and task not in finishing
        and not (roots_held and g.state[task] == ROOT)
        and all(map(exists, plan.inputs[task]))
    ]


def _leftovers(world: World) -> list[str]:
    scheduler, s = world.scheduler, world.scheduler.core
    tables = "graphs detached clients admitting building repairing runnable changed silent"
    tables += " awake dormant"
    found = [f"scheduler.{name}" for name in tables.split() if getattr(s, name)]
    if scheduler.spools or s.footprint:
        found.append("scheduler's spools")
    workers = [worker for worker in _working(world) if not worker.draining]
    if scheduler.members() != sorted(workers, key=lambda worker: worker.id):
        found.append("scheduler.workers")
    if found:
        return found
    tables = (
        "runs deferred lanes turns stopping values backlogged transfers spillable surplus "
        "oversized to_load spills loads stored incoming pinned spilled status"
    )
    for worker in workers:
        w = worker.core
        found += [f"{worker.name}.{name}" for name in tables.split() if getattr(w, name)]
        if not all(slot.unused and slot.kill_at == NEVER for slot in w.slots):
            found.append(f"{worker.name}.slots")
        if not {*w.peers, *w.links} <= s.workers.keys():
            found.append(f"{worker.name}.peers")
        if not worker.store.is_empty():
            found.append(f"{worker.name}'s store")
    return found
