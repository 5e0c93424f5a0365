"""Divide the stages into jobs: a command, a long test, or a batch of one file's short tests."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from tests.runner.costs import Cost, unrecorded
from tests.runner.stages import QUIET, STAGES, Command

LONG_SECONDS = 15
BATCH_SECONDS = 40
UNRECORDED_COMMAND_SECONDS = 300


class Job(NamedTuple):
    stage: str
    name: str  # its line in the record
    cost: Cost
    own_cores: int = 0
    needs_packages: bool = True
    fills_slack: bool = False
    tests: tuple[str, ...] = ()


def command_jobs(stages: list[str], record: dict[str, Cost]) -> Iterator[Job]:
    for name in stages:
        if isinstance(stage := STAGES[name], Command):
            cost = record.get(name, unrecorded(UNRECORDED_COMMAND_SECONDS))
            yield Job(name, name, cost, stage.own_cores, stage.needs_packages, stage.fills_slack)


def pytest_jobs(listed: Iterable[tuple[str, str, int]], record: dict[str, Cost]) -> Iterator[Job]:
    groups = defaultdict(list)
    for test, stage, own_cores in listed:
        name = test if test in record else _batch_name(test, stage, own_cores)
        groups[stage, name, own_cores].append(test)
    for (stage, name, own_cores), tests in groups.items():
        cost = record.get(name, Cost(0, 0, 0, 0))
        if (new := len(tests) - cost.tests) > 0:
            cost = cost.plus(unrecorded(STAGES[stage].unrecorded_seconds, new))
        seconds = cost.seconds * len(tests) / cost.tests
        count = min(len(tests), math.ceil(seconds / BATCH_SECONDS) or 1)
        for batch in (tuple(tests[first::count]) for first in range(count)):
            part = cost.part(len(batch) / cost.tests, len(batch))
            yield Job(stage, name, part, own_cores, tests=batch)


def rounds(jobs: list[Job]) -> list[list[Job]]:
    """Each begins once the one before has ended."""
    wanting = [job.name for job in jobs if not job.tests and STAGES[job.stage].own_disk]
    last = [job for job in jobs if wanting and job.name.startswith((*wanting, *QUIET))]
    return [[job for job in jobs if job not in last], last]


def record_lines(job: Job, spent: Cost, seconds: dict[str, float]) -> Iterator[tuple[str, Cost]]:
    """Share what a job spent among its tests, by the seconds that each took."""
    if not job.tests:
        yield job.name, spent
    total = sum(seconds.values())
    for test, took in seconds.items():
        name = test if took >= LONG_SECONDS else _batch_name(test, job.stage, job.own_cores)
        yield name, spent.part(took / total, 1)


def _batch_name(test: str, stage: str, own_cores: int) -> str:
    return f"{test.partition('::')[0]} {stage}" + f" on {own_cores} cores" * bool(own_cores)
