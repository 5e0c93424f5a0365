"""Divide the stages into jobs: a command, a long test, or a batch of one file's short tests."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tests.runner.costs import Cost, unrecorded
from tests.runner.stages import QUIET, STAGES, Command

LONG_SECONDS = 40
SHORTEST_BATCH, LONGEST_BATCH = 40, 200  # in seconds. Each imports anew, and may start a cluster
BATCHES_PER_CORE = 8
UNRECORDED_COMMAND_SECONDS = 300


class Job(NamedTuple):
    stage: str
    name: str  # its line in the record
    cost: Cost
    own_cores: int = 0
    needs_packages: bool = True
    fills_slack: bool = False
    tests: tuple[str, ...] = ()
    own_disk: bool = False
    is_guessed: bool = False  # some of its cost is not from the record

    @property
    def is_quiet(self) -> bool:
        """Whether it may run beside a job that wants the disk and some cores to itself."""
        return self.own_disk or (self.name.startswith(QUIET) and not self.own_cores)


def command_jobs(stages: list[str], record: dict[str, Cost]) -> Iterator[Job]:
    for name in stages:
        if isinstance(stage := STAGES[name], Command):
            cost = record.get(name, unrecorded(UNRECORDED_COMMAND_SECONDS))
            job = Job(name, name, cost, stage.own_cores, stage.needs_packages)
            yield job._replace(own_disk=stage.own_disk, is_guessed=name not in record)


def pytest_jobs(
    listed: Iterable[tuple[str, str, int]], record: dict[str, Cost], cores: int = 1
) -> Iterator[Job]:
    groups = defaultdict(list)
    for test, stage, own_cores in listed:
        name = test if test in record else _batch_name(test, stage, own_cores)
        groups[stage, name, own_cores].append(test)
    wholes = [_whole(*key, tuple(tests), record) for key, tests in groups.items()]
    even = sum(job.cost.seconds for job in wholes) / cores / BATCHES_PER_CORE
    length = min(max(even, SHORTEST_BATCH), LONGEST_BATCH)
    for job in wholes:
        # A guess may be far too low, and what runs beside chaos has only a few minutes.
        seconds = SHORTEST_BATCH if job.is_quiet or job.name not in record else length
        count = min(len(job.tests), math.ceil(job.cost.seconds / seconds) or 1)
        for batch in (job.tests[first::count] for first in range(count)):
            cost = job.cost.part(len(batch) / len(job.tests), len(batch))
            yield job._replace(cost=cost, tests=batch)


def _whole(
    stage: str, name: str, own_cores: int, tests: tuple[str, ...], record: dict[str, Cost]
) -> Job:
    cost = record.get(name, Cost(0, 0, 0, 0))
    if (new := len(tests) - cost.tests) > 0:
        cost = cost.plus(unrecorded(STAGES[stage].unrecorded_seconds, new))
    cost = cost.part(len(tests) / cost.tests, len(tests))
    job = Job(stage, name, cost, own_cores, tests=tests, is_guessed=new > 0)
    return job._replace(fills_slack=STAGES[stage].fills_slack)


def record_lines(
    job: Job, spent: Cost, seconds: dict[str, float], mean_megabytes: float
) -> Iterator[tuple[str, Cost]]:
    """Share what a job spent among its tests, by the seconds that each took."""
    if not job.tests:
        yield job.name, spent
    total = sum(seconds.values())
    for test, took in seconds.items():
        cost = spent.part(took / total, 1)
        if took >= LONG_SECONDS:
            yield test, cost
        else:
            name = _batch_name(test, job.stage, job.own_cores)
            yield name, cost._replace(megabytes=mean_megabytes)


def _batch_name(test: str, stage: str, own_cores: int) -> str:
    return f"{test.partition('::')[0]} {stage}" + f" on {own_cores} cores" * bool(own_cores)
