"""The quiet phase: promise 4 in both its forms, and then empty tables.

This only watches. Nothing here nudges a core, so a run that is stuck stays stuck and fails.
"""

from typing import Final

from tidegraph.core.scheduler.graph import DONE, ROOT, Graph
from tidegraph.core.scheduler.roots import ROOT_BYTES_PER_SLOT
from tidegraph.sim.plans import Job, Plan
from tidegraph.sim.timeline import NEVER, Violation, check
from tidegraph.sim.worker import Worker
from tidegraph.sim.world import World

GRACE: Final = 60.0
_IDLE_SECONDS: Final = 3.0  # moving a task takes round trips, and retractions back off by 1 s
_MOST_REPEATS: Final = 64  # starts of one task with no fault to explain them
# A cut that lasts is a failure that has not stopped, so slots may idle: the direct path is tried
# again now and then, and times out. But the graph must still end.
_SECONDS_PER_CUT: Final = 30.0  # for each living holder that somebody cannot reach
_HOPS_PER_TASK: Final = 8
_SLOWEST_RATE: Final = 1e8


def settle(world: World, last_fault: float | None = None) -> None:
    """Run until every job has ended, let the clients go, and see that nothing is left."""
    _await_jobs(world, world.now if last_fault is None else last_fault)
    for client in world.scheduler.clients.values():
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


def _await_jobs(world: World, last_fault: float) -> None:
    start, work_before = world.now, world.work
    jobs = [job for job in world.jobs.values() if not job.removed]
    starts_before = [list(job.starts) for job in jobs]
    living = {worker.name for worker in world.living_workers()}
    cut_off = len(living & {holder for _, holder in world.network.cuts})
    deadline = start + GRACE
    waiting: dict[tuple[int, int], float] = {}
    pause, excused = 0.05, 0.0
    while any(not job.outcome for job in world.jobs.values()):
        world.run_for(pause)
        unused = pause * _slots_idle_for_memory(world)
        excused += unused
        world.tally["slot seconds excused for want of memory"] += int(unused)
        pause = min(1.0, 2 * pause)
        if world.now >= last_fault + GRACE and not cut_off:
            waiting = _check_no_slot_idles(world, waiting)
        if world.now < deadline:
            continue
        # A greedy schedule takes at most the work over the slots, plus the critical path.
        slots = sum([worker.machine.slots for worker in _working(world)])
        work = world.work - work_before + excused
        allowed = GRACE + cut_off * _SECONDS_PER_CUT + work / max(1, slots)
        for job, before in zip(jobs, starts_before, strict=True):
            repeats = max(map(int.__sub__, job.starts, before))
            check(repeats <= _MOST_REPEATS, "a task runs again and again in", job.plan)
            allowed += _critical_path(world, job, before)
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
    return sum(executor.batch is None for worker in workers for executor in worker.executors)


def _critical_path(world: World, job: Job, starts_before: list[int]) -> float:
    """Through the runs of the quiet phase, and any that was under way when it began."""
    plan, conditions = job.plan, world.conditions
    hops = _HOPS_PER_TASK * (conditions.latency + conditions.turn) * (1 + conditions.jitter)
    ends: list[float] = []
    for task, inputs in enumerate(plan.inputs):
        runs = job.starts[task] - starts_before[task] + bool(starts_before[task])
        seconds = plan.seconds[task] + hops + sum([plan.sizes[x] for x in inputs]) / _SLOWEST_RATE
        ends.append(max([ends[x] for x in inputs], default=0.0) + (runs and runs * seconds))
    return max(ends)


def _check_no_slot_idles(
    world: World, waited: dict[tuple[int, int], float]
) -> dict[tuple[int, int], float]:
    """Returns since when each task has been runnable and not running, while some slot idled.

    A worker that is saving up memory for a large run could not run another task: letting small
    ones past would starve the large one. The large one counts against every other idle worker.
    """
    workers = _working(world)
    idle = [
        (max(executor.idle_since, worker.saved_at), worker)
        for worker in workers
        for executor in worker.executors
        if executor.batch is None and not worker.draining
    ]
    if not idle:
        return {}
    world.tally["looks for idle slots"] += 1
    running = {run for w in workers for e in w.executors if (run := e.running())}
    waiting = {}
    for g in world.scheduler.core.graphs.values():
        job = world.scheduler.jobs[g.id]
        for task in _runnable(world, g, job.plan):
            if (job, task) in running:
                continue
            since = waiting[g.id, task] = waited.get((g.id, task), world.now)
            size = sum([job.plan.sizes[x] for x in job.plan.inputs[task] or [task]])
            patience = _IDLE_SECONDS + size / _SLOWEST_RATE
            for idle_since, worker in idle:
                if world.now - max(since, idle_since) > patience and _has_memory(worker, size):
                    raise Violation(f"{worker.name} idles while {job.plan} task {task} waits")
    return waiting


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
    return held > min(ROOT_BYTES_PER_SLOT * s.slots, s.memory_limit // 4)


def _runnable(world: World, g: Graph, plan: Plan) -> list[int]:
    if not g.running:
        return []
    roots_held = _may_hold_roots(world, g)

    def exists(task: int) -> bool:
        if task in g.links:
            source, output = g.imports[task]
            return source.running and source.state[output] == DONE and not source.doubted
        return g.state[task] == DONE

    return [
        task
        for task in range(g.spooled)
        if g.state[task] < DONE
        and task not in g.imports
        and not (roots_held and g.state[task] == ROOT)
        and all(map(exists, plan.inputs[task]))
    ]


def _leftovers(world: World) -> list[str]:
    scheduler, s = world.scheduler, world.scheduler.core
    tables = "graphs detached clients admitting building repairing runnable changed silent"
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
        "to_load spills loads stored incoming pinned spilled status"
    )
    for worker in workers:
        w = worker.core
        found += [f"{worker.name}.{name}" for name in tables.split() if getattr(w, name)]
        if not all(slot.free and slot.kill_at == NEVER for slot in w.slots):
            found.append(f"{worker.name}.slots")
        if not {*w.peers, *w.links} <= s.workers.keys():
            found.append(f"{worker.name}.peers")
        if not worker.store.is_empty():
            found.append(f"{worker.name}'s store")
    return found
