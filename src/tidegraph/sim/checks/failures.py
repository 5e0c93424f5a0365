"""Promise 2: an error has a true cause."""

from typing import Final

from msgspec.structs import replace

from tidegraph.protocol.control import Status
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.sim.checks.history import History
from tidegraph.sim.checks.judged import JudgedScheduler
from tidegraph.sim.model.plans import Job, Plan
from tidegraph.sim.model.timeline import check

_CRASHES_FORGIVEN: Final = 2
_MISMATCHES_FORGIVEN: Final = 8
_MOST_BLIND: Final = 3
_TIMES_FULL: Final = 10


def check_failure(scheduler: JudgedScheduler, job: Job, failure: GraphFailed) -> None:
    for one in (failure, *failure.others):
        check(_is_justified(scheduler, job, one), "an unjustified failure of", job.plan, one)


def check_drops(scheduler: JudgedScheduler, job: Job, failures: list[GraphFailed]) -> None:
    """A persisted task is lost for good by its own failure, or for want of such an input."""
    witness = scheduler.witness
    witness.irrevocable = "a loss for good"
    for failure in failures:
        if job.dropped.keys().isdisjoint(job.plan.inputs[failure.task]):
            origin, inputs = failure.origin, job.plan.inputs[failure.task]
            is_near = origin.task in inputs or witness.has_unread_packs(job)  # or ended a trial
            is_own = failure.ending is Ending.SOURCE_LOST and origin.graph == job.graph
            cause = origin if is_own and is_near else failure
            check(_is_justified(scheduler, job, cause), "an unjustified loss in", job.plan, failure)


def check_lack_of_room(scheduler: JudgedScheduler, job: Job) -> None:
    """A graph that has failures is being cut short, and is to give up what it can make again."""
    wants = (GraphFailed(job.graph, ending) for ending in (Ending.OVER_CAP, Ending.NO_SPACE))
    check(any(_is_justified(scheduler, job, x) for x in wants), "there is room for", job.plan)
    job.lacks_room, witness = True, scheduler.witness
    witness.respites[witness.user(witness.histories[job.graph])] += 1


def check_salvage(scheduler: JudgedScheduler, job: Job, failure: GraphFailed) -> None:
    """A failed graph is closed only for its importers, and keeps the failure that it had."""
    check(scheduler.witness.histories[job.graph].importers, "nobody needs", job.plan)
    if job.is_suspended:
        told = replace(job.suspensions[-1], suspension=0)
        check(failure == told, "a salvaged graph has another failure:", failure)
    else:
        check_failure(scheduler, job, failure)
        job.suspensions.append(replace(failure, suspension=len(job.suspensions) + 1))


def check_suspension(scheduler: JudgedScheduler, job: Job, failure: GraphFailed) -> None:
    """With ``keep_going``, each task that depends on none of the failures must have finished."""
    plan, history = job.plan, scheduler.witness.histories[job.graph]
    check(plan.retry_seconds and not history.announced, "a graph should have ended:", plan)
    check_failure(scheduler, job, failure)
    job.unseen_by_many.clear()
    stopped = {one.task for one in (failure, *failure.others)}
    is_deprived = not stopped.isdisjoint(plan.imports)
    goes_on, job.lacks_room = plan.keep_going and not (job.lacks_room or job.closed), False
    for task, inputs in enumerate(plan.inputs) if goes_on else ():
        if not stopped.isdisjoint(inputs) or (task in plan.imports and is_deprived):
            stopped.add(task)
        ran = task in history.fingerprints or task in stopped or task in plan.exchanges
        ran |= task in plan.imports and task not in plan.outputs
        check(ran, "a graph has stopped with this left to do:", plan, task)


def _is_justified(scheduler: JudgedScheduler, job: Job, failure: GraphFailed) -> bool:
    world, plan, task = scheduler.world, job.plan, failure.task
    retries = 0 if task in plan.at_most_once else plan.task_retries.get(task, plan.retries)
    forgiven = 0 if task in plan.at_most_once else max(retries, _CRASHES_FORGIVEN)
    losses = scheduler.losses(job.graph)
    lossy = world.lossy or losses > 0
    failures = job.raised[task] + job.overran[task]
    if job.unseen[task]:
        failures += job.unseen[task] * job.unseen_by_many.get(task, many_lack_a_mount(scheduler))
    history = scheduler.witness.histories[job.graph]
    if failure.ending is Ending.SOURCE_LOST and plan.publishes:
        sources = [world.jobs[source.name] for source in plan.publishes]
        is_lost = any(x.dropped.keys() & plan.publishes[x.plan] for x in sources)
        if is_lost and not history.called_done:
            return True
        return any(x.removed and (x.failure is not None or job.orphan) for x in sources)
    if failure.ending is Ending.SOURCE_LOST and plan.lender and job.orphan:
        return True
    if history.secure and not (job.cancelled or job.spool_failed):
        return False
    match failure.ending:
        case Ending.TIMED_OUT:
            return job.overran[task] > 0 and failures > retries
        case Ending.RAISED:
            exception = job.uploads.get(failure.assignment)
            return failures > retries and bool(exception and exception.task == task)
        case Ending.CRASHED:
            return job.crashed[task] > 0 and job.interrupted[task] > forgiven
        case Ending.OUT_OF_MEMORY:
            greedy = task in plan.appetite or any(j.plan.leaks for j in world.jobs.values())
            return greedy and job.interrupted[task] > forgiven
        case Ending.TOO_BIG:
            versions = scheduler.witness.histories[job.graph].versions
            suited = [w for w in scheduler.members() if versions in (None, w.machine.versions)]
            limits = [worker.memory_limit for worker in suited]
            return _input_bytes(plan, task) >= failure.amount > max(limits, default=0)
        case Ending.WRONG_PYTHON:
            witness = scheduler.witness
            able = [w for w in scheduler.members() if witness.is_accepting(w.id)]
            pythons = {
                dict(w.machine.versions)["python"] for w in able if witness.is_answering(w.id)
            }
            return plan.versions["python"] not in pythons
        case Ending.OTHER_LIBRARIES:
            lent = not job.lent.isdisjoint(history.assignments[task])
            return history.versions is None and (lent or history.may_have_had_effect(task))
        case Ending.OVER_CAP:
            witness = scheduler.witness
            user = witness.user(witness.histories[job.graph])
            graphs = [
                h
                for h in witness.histories.values()
                if not (h.job.removed or h.job.has_failed) or _kept(job, h)
            ]
            held = witness.bytes_of([h for h in graphs if witness.user(h) == user], living=False)
            return 0 < world.conditions.memory_cap < held and not history.announced
        case Ending.NOT_REPEATABLE if history.crowded[task]:
            return task in job.granted
        case Ending.NOT_REPEATABLE:
            only_restarts = not world.lossy and losses == scheduler.lost_suffixes
            return task in job.granted and lossy and (_may_differ(plan, task) or not only_restarts)
        case Ending.UNSTABLE:
            made = {name: mark for name, (x, mark) in job.fingerprints.items() if x == task}
            changes = min(len(set(made.values())) - 1, losses)
            lent = (world.lossy or losses > 0) and _changed_once_lent(job, made)
            return _may_differ(plan, task) and (changes > _MISMATCHES_FORGIVEN or lent)
        case Ending.NO_SPACE:
            budget = world.conditions.scheduler.memory_budget
            witness = scheduler.witness
            statuses = {witness.statuses.get(w, Status.ACTIVE) for w in scheduler.ledgers}
            full = world.disk_filled and Status.FULL in statuses and Status.ACTIVE not in statuses
            full = full or (world.disk_filled and _suits_only_full_workers(scheduler, history))
            refused = failure.amount > budget and not witness.histories[job.graph].admitted
            return job.spool_failed or (full and not history.announced) or refused
        case Ending.CANCELLED:
            has_effects = not plan.harmless or plan.writes or plan.at_most_once
            is_let_go = job.retired or (job.closed and has_effects)
            if is_let_go and not any(x.needs_source for x in history.importers):
                return True
            return job.cancelled or (
                job.closed and (job.spooled < len(plan.inputs) or plan.keep_going)
            )
        case Ending.UNREADABLE if task not in plan.imports:
            return task in job.granted and lossy and scheduler.witness.has_unread_packs(job)
        case Ending.UNREADABLE:
            return scheduler.witness.has_unread_packs(world.jobs[plan.imports[task][0].name])
        case Ending.SOURCE_LOST if failure.cause:
            lent_ones = filter(None, map(plan.imports.get, [task, *plan.inputs[task]]))
            return any(output in world.jobs[source.name].dropped for source, output in lent_ones)
        case Ending.SOURCE_LOST:
            source = world.jobs[plan.imports[task][0].name]
            lost = source.removed and (source.failure is not None or job.orphan)
            lost |= bool(source.suspensions)
            read = history.has_yet_to_read(task)
            return (lost and (read or lossy or history.changed)) or plan.trespassing
    return False


def many_lack_a_mount(scheduler: JudgedScheduler) -> bool:
    witness = scheduler.witness
    staying = [x for x in scheduler.ledgers if witness.statuses.get(x) != Status.DRAINING]
    blind = sum(map(witness.may_be_blind, scheduler.workers))
    return 2 * blind > len(staying) or blind > _MOST_BLIND


def _suits_only_full_workers(scheduler: JudgedScheduler, history: History) -> bool:
    """Each that could run some unfinished task is full, or together they have often been."""
    witness, plan = scheduler.witness, history.job.plan
    workers = [w for w in scheduler.members() if history.versions in (None, w.machine.versions)]
    workers = [w for w in workers if witness.statuses.get(w.id) != Status.DRAINING]
    again = scheduler.world.lossy or scheduler.losses(history.job.graph) or history.changed
    tasks = [task for task in range(len(plan.inputs)) if again or task not in history.fingerprints]
    for size in {_input_bytes(plan, task) for task in tasks}:
        able = [w.id for w in workers if size <= w.memory_limit]
        others = [worker for worker in able if witness.statuses.get(worker) != Status.FULL]
        often = sum(history.times_full.values()) >= _TIMES_FULL
        if able and (not others or (often and all(map(history.times_full.get, others)))):
            return True
    return False


def _kept(job: Job, history: History) -> bool:
    """Whether this is that job's own graph, or one that it imports and that went only with it."""
    together = history.job.removed_at == job.removed_at and not history.job.has_failed
    return history.job is job or (together and any(_kept(job, x) for x in history.importers))


def _input_bytes(plan: Plan, task: int) -> int:
    return plan.sizes[task] if task in plan.imports else plan.input_bytes(task)


def _changed_once_lent(job: Job, made: dict[int, int]) -> bool:
    """Whether one of these values was lent, and a later run made a different one."""
    return any(
        name > lent and mark != made[lent]
        for lent in job.lent & made.keys()
        for name, mark in made.items()
    )


def _may_differ(plan: Plan, task: int) -> bool:
    pending, visited = [task], {task}
    while pending:
        x = pending.pop()
        if x in plan.random or (x in plan.imports and _may_differ(*plan.imports[x])):
            return True
        fresh = [y for y in plan.inputs[x] if y not in visited]
        visited.update(fresh)
        pending += fresh
    return task in plan.unstable
