"""Keep the right number of jobs of workers, whoever runs them.

Each round starts from what the jobs' queue and the scheduler say, and not from a memory of what
was submitted. So a submission that timed out, or a restart of this process, leaves no stray job.
"""

import abc
import logging
import math
import os
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Final, NamedTuple

from tidegraph.client.connection import Connection
from tidegraph.errors import ClusterError
from tidegraph.protocol.demand import Demand
from tidegraph.protocol.views import WorkerView
from tidegraph.protocol.wire import StatusReport

logger = logging.getLogger(__name__)

_JOIN_SECONDS: Final = 300.0
_LONGEST_PAUSE: Final = 300.0
_FAILURES_RAISED: Final = 3


class BatchError(ClusterError):
    """A batch system refused a command, or jobs keep ending before their workers join."""


class Queued(NamedTuple):
    """A job that has not ended. Its times are in seconds."""

    id: str
    running: bool = False
    elapsed: float = 0.0
    left: float = math.inf
    suspended: bool = False


class Jobs(abc.ABC):
    """Where a fleet's workers come from."""

    error: type[BatchError] = BatchError
    notice = 0.0  # a job with fewer seconds left needs a successor

    @abc.abstractmethod
    def queued(self) -> list[Queued]: ...

    @abc.abstractmethod
    def submit(self) -> str: ...

    @abc.abstractmethod
    def drain(self, job_id: str) -> None: ...

    @abc.abstractmethod
    def cancel(self, job_id: str) -> None: ...

    @abc.abstractmethod
    def job_of(self, report: StatusReport, job_ids: list[str]) -> dict[int, str]:
        """By worker, for those that these jobs run."""

    @abc.abstractmethod
    def last_words(self, job_id: str) -> str:
        """What a job that has ended said, or where to read that."""


class Fleet:
    """Its thread holds no reference to the handle that made it, which may be dropped."""

    def __init__(self, cluster_file: Path, jobs: Jobs, demand: Demand, poll_seconds: float) -> None:
        self.jobs, self.demand, self.poll_seconds = jobs, demand, poll_seconds
        self.failures = 0  # rounds that had one, since things last went well
        self.trouble = ""
        self._least = self._most = 0
        self.queue = jobs.queued()  # as of the latest round
        self._unproven: set[str] = set()  # jobs of ours that no worker has joined from yet
        self._proven: set[str] = set()
        self._false_starts = 0  # jobs that have ended unproven, since one last joined
        self._retired: set[str] = set()
        self._empty_since: dict[str, float] = {}  # running jobs that have no workers
        self._submit_after = 0.0
        self._unheard = 0  # of the failures, the rounds in which the queue did not answer at all
        self._pid = os.getpid()
        self._connection = Connection(cluster_file)
        self._stop, self._wake = threading.Event(), threading.Event()
        self._round = threading.Lock()
        self._thread = threading.Thread(target=self._run, name="tidegraph-fleet", daemon=True)

    def resize(self, least: int, most: int, *, at_once: bool = False) -> None:
        """Keep between so many jobs from now on. With ``at_once``, raise what refuses them."""
        if self._stop.is_set():
            raise ClusterError("the cluster is closed")
        with self._round:
            self._least, self._most, self._submit_after = least, most, 0.0
            if self._thread.ident is None:
                self._thread.start()
            if at_once:
                self._adjust(time.monotonic())
        self._wake.set()

    def stop(self) -> None:
        """Leave the jobs as they are."""
        if os.getpid() != self._pid:  # a forked child's exit is not ours
            return
        self._stop.set()
        self._wake.set()
        if self._thread.ident not in (None, threading.get_ident()):  # ours, in a finalizer
            self._thread.join()
        self._connection.close()

    def wait(self, workers: int, timeout: float | None) -> None:
        """Return once so many workers of these jobs have joined."""
        began = time.monotonic()
        while (
            joined := sum(map(len, self._workers(self._connection.status()).values()))
        ) < workers:
            if self.failures >= _FAILURES_RAISED:
                raise self.jobs.error(self.trouble)
            if timeout is not None and time.monotonic() - began > timeout:
                raise TimeoutError(f"{joined} of {workers} workers joined in {timeout:g} s")
            time.sleep(0.2)

    def _workers(self, report: StatusReport) -> dict[str, list[WorkerView]]:
        """Those of each job that has any."""
        job_of = self.jobs.job_of(report, [*{q.id for q in self.queue} | self._unproven])
        by_job = defaultdict(list)
        for worker in report.cluster.workers:
            if worker.worker in job_of:
                by_job[job_of[worker.worker]].append(worker)
        return dict(by_job)

    def _run(self) -> None:
        while True:
            self._wake.clear()
            if self._stop.is_set():
                return
            with self._round:
                try:
                    self._adjust(time.monotonic())
                except BatchError as error:
                    self._failed(str(error))
                except ClusterError as error:  # workers wait for a scheduler that is away; so do we
                    self._empty_since.clear()
                    logger.warning("Leaving the jobs as they are: %s", error)
                except Exception:  # or the jobs would run out, with nothing to replace them
                    logger.exception("Could not adjust the jobs, and will try again")
            self._wake.wait(self.poll_seconds)

    def _adjust(self, now: float) -> None:
        try:
            self.queue = self.jobs.queued()
        except BatchError:
            self._unheard += 1
            raise
        if self._unheard:  # that says nothing about our jobs, and some may be ending
            self.failures = max(0, self.failures - self._unheard)
            self._unheard, self._submit_after = 0, 0.0
        report = self._connection.status()
        workers = self._workers(report)
        self._review_starts(now, workers)
        if workers:
            self.demand.learn(next(iter(workers.values()))[0])
        wanted = max(self._least, min(self._most, self.demand.jobs(now, report.cluster)))
        staying = [q for q in self.queue if not self._is_leaving(q, workers.get(q.id, []))]
        # The others count towards the most, but do no work. They may yet bring values back.
        away = self._proven - workers.keys()
        useful = [q for q in staying if not (q.suspended or q.id in away)]
        if len(staying) >= wanted and not self._unproven:
            self.failures = 0
        if len(staying) > self._most:
            self._give_back(len(staying) - self._most, staying, workers)
        elif len(useful) > wanted:
            # One with tasks stays, since they may outlast a drain.
            idle = [q for q in useful if not any(w.assigned for w in workers.get(q.id, []))]
            self._give_back(len(useful) - wanted, idle, workers)
        elif now >= self._submit_after:
            for _ in range(min(wanted - len(useful), self._most - len(staying))):
                if self._stop.is_set():
                    break
                job_id = self.jobs.submit()
                self._unproven = self._unproven | {job_id}
                logger.info("Submitted job %s, to have %d", job_id, wanted)

    def _is_leaving(self, job: Queued, workers: list[WorkerView]) -> bool:
        # Never in its first half, or each short job would need a successor as soon as it began.
        expiring = job.running and job.left < min(self.jobs.notice, job.elapsed)
        draining = bool(workers) and all(worker.state == "draining" for worker in workers)
        return expiring or draining or job.id in self._retired

    def _give_back(
        self, surplus: int, jobs: list[Queued], workers: dict[str, list[WorkerView]]
    ) -> None:
        """End those that cost least to lose."""

        def cost(job: Queued) -> tuple[bool, bool, int]:
            own = workers.get(job.id, [])
            has_begun, is_busy = job.running or job.suspended, any(w.assigned for w in own)
            return has_begun, is_busy, sum(w.memory + w.spilled for w in own)

        for job in sorted(jobs, key=cost)[:surplus]:
            (self.jobs.drain if job.running and job.id in workers else self.jobs.cancel)(job.id)
            self._retired.add(job.id)
            self._unproven = self._unproven - {job.id}
            logger.info("Gave back job %s", job.id)

    def _review_starts(self, now: float, workers: dict[str, list[WorkerView]]) -> None:
        """Notice jobs that end, or hold a node, without giving us a worker."""
        present = {q.id for q in self.queue}
        self._retired &= present
        self._proven = (self._proven | workers.keys()) & present
        if has_joined := not self._unproven.isdisjoint(workers):
            self.failures, self._submit_after, self._false_starts = 0, 0.0, 0
        ended = self._unproven - workers.keys() - present
        self._unproven = self._unproven - workers.keys() - ended
        if ended:
            job_id = max(ended)
            trouble = f"job {job_id} ended before it joined; {self.jobs.last_words(job_id)}"
            self._false_starts += 0 if has_joined else len(ended)
            if self._false_starts > 1:
                self._failed(trouble)
            else:  # most likely it was preempted, which says nothing about the next
                logger.warning("Replacing a job: %s", trouble)
        empty = [q.id for q in self.queue if q.running and q.id not in workers]
        self._empty_since = {job_id: self._empty_since.get(job_id, now) for job_id in empty}
        for job_id, since in self._empty_since.items():
            if now - since > _JOIN_SECONDS:
                logger.warning("Job %s has had no workers for %g s", job_id, _JOIN_SECONDS)
                self.jobs.cancel(job_id)

    def _failed(self, trouble: str) -> None:
        self.trouble = trouble
        self.failures += 1
        pause = min(_LONGEST_PAUSE, self.poll_seconds * 2 ** min(self.failures, 20))
        self._submit_after = time.monotonic() + pause
        logger.warning("Submitting no job for %g s: %s", pause, trouble)
