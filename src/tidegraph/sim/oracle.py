"""Promises 1 and 2: an answer equals some serial run, and an error has a true cause."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Final

from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import NONE_SIZE
from tidegraph.sim.plans import Datum, Job, Plan
from tidegraph.sim.timeline import check

if TYPE_CHECKING:
    from tidegraph.sim.world import World

Choices = dict[tuple[Plan, int], int]

_CRASHES_FORGIVEN: Final = 2
_MISMATCHES_FORGIVEN: Final = 8


class Oracle:
    def __init__(self, world: "World") -> None:
        self._world = world
        self._settled: Choices = {}  # of persisted graphs, once an importer's answer showed them
        self._serial: dict[Plan, list[int]] = {}  # of plans that have no randomness

    def check_run(self, job: Job, outputs: list[Datum | None], final: bool = False) -> None:
        """These outputs and the last writes must fit one choice of value for each random task."""
        plan = job.plan
        tasks = sorted(plan.outputs)
        check(len(outputs) == len(tasks), "the wrong number of outputs for", plan)
        check(job.written.keys() == plan.writes, "an answer before every write of", plan)
        seen = [*filter(None, outputs), *job.written.values()]
        choices = self._choices(seen) if plan.is_random() else {}
        serial = self._run_serially(plan, choices)
        for task, output in zip(tasks, outputs, strict=True):
            expected = None if plan.sizes[task] == NONE_SIZE else serial[task]
            found = output.content if output else None
            check(found == expected, "a wrong answer for task", task, plan)
        for task, write in job.written.items():
            check(write.content == serial[task], "a wrong last write by task", task, plan)
        if final:
            self._settled.update({k: v for k, v in choices.items() if k[0] is not plan})

    def _choices(self, seen: Iterable[Datum]) -> Choices:
        choices = dict(self._settled)
        pending, visited = list(seen), set()
        while pending:
            datum = pending.pop()
            if datum not in visited:
                visited.add(datum)
                pending += datum.inputs
                if datum.choice:
                    key = datum.plan, datum.task
                    same = choices.setdefault(key, datum.choice) == datum.choice
                    check(same, "an answer mixes two values of the random task", key)
        return choices

    def _run_serially(self, plan: Plan, choices: Choices) -> list[int]:
        if plan in self._serial:
            return self._serial[plan]
        sources = {source: self._run_serially(source, choices) for source in plan.sources()}
        contents: list[int] = []
        sizes = plan.sizes
        for task, inputs in enumerate(plan.inputs):
            if task in plan.imports:
                source, output = plan.imports[task]
                contents.append(sources[source][output])
            else:
                arguments = [contents[x] for x in inputs if sizes[x] != NONE_SIZE]
                contents.append(plan.content(task, choices.get((plan, task), 0), arguments))
        if not plan.is_random():
            self._serial[plan] = contents
        return contents

    def check_failure(self, job: Job, failure: GraphFailed) -> None:
        check(self._is_justified(job, failure), "an unjustified failure of", job.plan, failure)

    def _is_justified(self, job: Job, failure: GraphFailed) -> bool:
        world, plan, task = self._world, job.plan, failure.task
        retries = 0 if task in plan.at_most_once else plan.task_retries.get(task, plan.retries)
        forgiven = 0 if task in plan.at_most_once else max(retries, _CRASHES_FORGIVEN)
        lossy = world.lossy or world.scheduler.losses() > 0
        match failure.ending:
            case Ending.RAISED:
                exception = job.uploads.get(failure.assignment)
                return job.raised[task] > retries and bool(exception and exception.task == task)
            case Ending.CRASHED:
                return job.crashed[task] > 0 and job.interrupted[task] > forgiven
            case Ending.OUT_OF_MEMORY:
                greedy = task in plan.appetite or any(j.plan.leaks for j in world.jobs.values())
                return greedy and job.interrupted[task] > forgiven
            case Ending.TOO_BIG:
                limits = [worker.memory_limit for worker in world.scheduler.members()]
                return _input_bytes(plan, task) >= failure.amount > max(limits, default=0)
            case Ending.NOT_REPEATABLE:
                return task in job.granted and lossy
            case Ending.UNSTABLE:
                made = {name: mark for name, (x, mark) in job.fingerprints.items() if x == task}
                changes = min(len(set(made.values())) - 1, world.scheduler.losses())
                beyond_mending = changes > _MISMATCHES_FORGIVEN or _changed_once_lent(job, made)
                return lossy and _may_differ(plan, task) and beyond_mending
            case Ending.NO_SPACE:
                budget = world.conditions.scheduler.memory_budget
                return job.spool_failed or world.disk_filled or failure.amount > budget
            case Ending.CANCELLED:
                return job.cancelled or (job.closed and job.spooled < len(plan.inputs))
            case Ending.SOURCE_LOST:
                source = world.jobs[plan.imports[task][0].name]
                return source.removed and (source.failure is not None or job.orphan)
        return False


def _input_bytes(plan: Plan, task: int) -> int:
    inputs = [task] if task in plan.imports else plan.inputs[task]
    return sum(plan.sizes[x] for x in inputs)


def _changed_once_lent(job: Job, made: dict[int, int]) -> bool:
    """Whether another graph was given one of these values, and a later run made a different one."""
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
