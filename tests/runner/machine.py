"""Decide which job starts next, and on which cores.

Jobs that judge a deadline have cores of their own. Those are set aside at the start, when all are
free, and join the shared cores once no such job needs them. So a running job is never moved.

The other jobs share cores, longest first, while their recorded use leaves some slack. Most of them
mostly wait, so there are several to a core.
"""

from collections.abc import Sequence
from typing import NamedTuple

from tests.runner.plan import Job
from tests.runner.stages import PACKAGES

FULL = 0.85  # the part of the shared cores that jobs may be expected to use
CROWDED = 0.92  # nothing starts while they are seen to be this busy, whoever is the cause
ALWAYS_JOBS = 2  # unless fewer than this are running
STARTING_SECONDS = 3  # a job uses a whole core at first, for imports
WIDTH = 6  # a job sees only so many cores, since libraries start a thread for each in every process


class Placed(NamedTuple):
    job: Job
    cores: list[int]
    seconds: float  # since it started

    @property
    def load(self) -> float:
        """How many cores it is expected to be using."""
        if self.job.fills_slack:
            return 0
        return max(self.job.cost.cores, self.seconds < STARTING_SECONDS)


class Machine:
    def __init__(self, cores: list[int], megabytes: float, jobs: Sequence[Job]) -> None:
        self._cores, self._megabytes = cores, megabytes
        self._aside = cores[: self._wanted_aside(jobs)]

    def choose(
        self, waiting: Sequence[Job], running: Sequence[Placed], busy: Sequence[float]
    ) -> Placed | None:
        """``busy`` is the part of each core that was lately in use."""
        taken = {core for each in running if each.job.own_cores for core in each.cores}
        free = [core for core in self._aside if core not in taken]
        unfinished = [*waiting, *(each.job for each in running)]
        while free and len(self._aside) > self._wanted_aside(unfinished):
            self._aside.remove(free.pop())

        installing = any(job.stage == PACKAGES for job in unfinished)
        ready = [job for job in waiting if not (installing and job.needs_packages)]
        ready.sort(key=lambda job: (job.stage != PACKAGES, -job.own_cores, -job.cost.seconds))
        room = self._megabytes - sum(each.job.cost.megabytes for each in running)
        fitting = [job for job in ready if job.cost.megabytes <= room or not running]
        for job in fitting:
            if 0 < (count := min(job.own_cores, len(self._cores))) <= len(free):
                return Placed(job, free[:count], 0)
        # Only the first may start, or one that needs much memory would be left until the end.
        first = next((job for job in ready if not job.own_cores), None)
        shared = [core for core in self._cores if core not in self._aside]
        if first in fitting and shared and _has_slack(shared, running, busy):
            cores = shared if first.fills_slack else _least_used(shared, running, busy)
            return Placed(first, cores, 0)
        return None

    def _wanted_aside(self, waiting: Sequence[Job]) -> int:
        counts = [job.own_cores for job in waiting]
        if sum(counts) <= len(self._cores) // 2:
            return sum(counts)
        return max(*counts, len(self._cores) // 3)


def _has_slack(shared: list[int], running: Sequence[Placed], busy: Sequence[float]) -> bool:
    loads = [each.load for each in running if not each.job.own_cores]
    crowded = sum(busy[core] for core in shared) >= CROWDED * len(shared)
    return len(loads) < ALWAYS_JOBS or (sum(loads) < FULL * len(shared) and not crowded)


def _least_used(shared: list[int], running: Sequence[Placed], busy: Sequence[float]) -> list[int]:
    def load(core: int) -> float:
        expected = sum(each.load / len(each.cores) for each in running if core in each.cores)
        return expected + busy[core]

    return sorted(sorted(shared, key=load)[:WIDTH])
