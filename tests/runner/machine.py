"""Decide which job starts next, and on which cores.

Jobs that judge a deadline have cores of their own. Those are set aside at the start, when all are
free, and join the shared cores once no such job needs them. So a running job is never moved.

The other jobs share cores, longest first, while those are seen to have some slack. Most of them
mostly wait, so there are several to a core. Their recorded use is only a second, looser limit.

A job that wants the disk to itself starts once all but the quiet jobs have ended. Those are kept
until then, and fill the cores that the last of the others leave.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple

from tests.runner.plan import Job
from tests.runner.stages import PACKAGES

FULL = 1.05  # the part of the shared cores that jobs may be expected to use
CROWDED = 0.93  # nothing starts while they are seen to be this busy, whoever is the cause
ALWAYS_JOBS = 2  # unless fewer than this are running
STARTING_SECONDS = 3  # a job uses a whole core at first, for imports
UNSEEN_SECONDS = 1.5  # which takes so long to show in how busy the cores have lately been
DOUBT_SECONDS = 60  # a job whose length is a guess starts as early as one that is so much longer
WIDTH = 6  # a job sees only so many cores, since libraries start a thread for each in every process
NARROWEST = 4  # and waits until so many are shared, since it keeps those that it starts on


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
        self._keeps_quiet_jobs = any(job.own_disk for job in jobs)
        self._is_ending = False
        self._aside = cores[: self._wanted_aside([job for job in jobs if not job.own_disk])]
        self.waiting = sorted(jobs, key=self._order)

    def _is_late(self, job: Job) -> bool:
        return self._keeps_quiet_jobs and job.is_quiet

    def _order(self, job: Job) -> tuple[float, ...]:
        seconds = job.cost.seconds + DOUBT_SECONDS * job.is_guessed
        return job.stage != PACKAGES, self._is_late(job), -job.own_cores, -seconds

    def take(self, running: Sequence[Placed], busy: Sequence[float]) -> Placed | None:
        """A job to start now, which there always is if some wait and none runs.

        ``busy`` is the part of each core that was lately in use.
        """
        if self.waiting and self._is_late(self.waiting[0]) and not self._is_ending:
            self._is_ending = True  # whatever is on these cores ends before they are needed
            self._aside = sorted({*self._aside, *self._cores[: self._wanted_aside(self.waiting)]})
        due = list(takewhile(lambda job: self._is_ending or not self._is_late(job), self.waiting))
        ahead = takewhile(lambda job: job.own_cores or job.stage == PACKAGES, due)
        unfinished = [*ahead, *(each.job for each in running)]
        taken = {core for each in running if each.job.own_cores for core in each.cores}
        free = [core for core in self._aside if core not in taken]
        while free and len(self._aside) > self._wanted_aside(unfinished):
            self._aside.remove(free.pop())

        installing = any(job.stage == PACKAGES for job in unfinished)
        room = self._megabytes - sum(each.job.cost.megabytes for each in running)
        is_noisy = not all(each.job.is_quiet for each in running)
        for job in due:
            count = min(job.own_cores, len(self._cores))
            if (installing and job.needs_packages) or count > len(free):
                continue
            if job.own_disk and is_noisy:
                room -= job.cost.megabytes
                continue
            # None may pass this one, or one that needs much memory would be left until the end.
            if running and job.cost.megabytes > room:
                return None
            if not (cores := free[:count] or self._shared_cores(job, running, busy)):
                return None
            self.waiting.remove(job)
            return Placed(job, cores, 0)
        return None

    def _shared_cores(
        self, job: Job, running: Sequence[Placed], busy: Sequence[float]
    ) -> list[int]:
        shared = [core for core in self._cores if core not in self._aside]
        if len(shared) < min(NARROWEST, len(self._cores)):
            # If nothing runs, the jobs for which the rest are set aside are waiting for this one.
            return [] if running else self._cores
        if not _has_slack(shared, running, busy):
            return []
        return shared if job.fills_slack else _least_used(shared, running, busy)

    def _wanted_aside(self, jobs: Sequence[Job]) -> int:
        counts = [job.own_cores for job in jobs]
        if sum(counts) <= len(self._cores) // 2:
            return sum(counts)
        return max(*counts, len(self._cores) // 3)


def _has_slack(shared: list[int], running: Sequence[Placed], busy: Sequence[float]) -> bool:
    loads = [each.load for each in running if not each.job.own_cores]
    unseen = sum(each.seconds < UNSEEN_SECONDS for each in running if not each.job.own_cores)
    crowded = sum(busy[core] for core in shared) + unseen >= CROWDED * len(shared)
    return len(loads) < ALWAYS_JOBS or (sum(loads) < FULL * len(shared) and not crowded)


def _least_used(shared: list[int], running: Sequence[Placed], busy: Sequence[float]) -> list[int]:
    expected: dict[int, float] = defaultdict(float)
    for each in running:
        part = each.load / len(each.cores)
        for core in each.cores:
            expected[core] += part
    return sorted(sorted(shared, key=lambda core: expected[core] + busy[core])[:WIDTH])
