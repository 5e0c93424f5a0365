"""Keep the right number of batch jobs in Slurm's queue.

Each round starts from what Slurm and the scheduler say, and not from a memory of what was
submitted. So a submission that timed out, or a restart of this process, leaves no stray job.
"""

import hashlib
import logging
import os
import threading
import time
import weakref
from collections import defaultdict
from pathlib import Path
from typing import Final, Self

from tidegraph.client.connection import Connection
from tidegraph.client.local import LocalCluster
from tidegraph.deploy import slurm
from tidegraph.deploy.demand import Demand
from tidegraph.deploy.slurm import Queued, SlurmError, SlurmJob
from tidegraph.errors import ClusterError
from tidegraph.net.auth.clusterfile import ClusterFile, make_folders, private_folder
from tidegraph.protocol.views import WorkerView
from tidegraph.protocol.wire import StatusReport

logger = logging.getLogger(__name__)

_SUCCESSOR_SECONDS: Final = 120.0  # for a job's successor to start before it drains
_JOIN_SECONDS: Final = 300.0
_LONGEST_PAUSE: Final = 300.0
_FAILURES_RAISED: Final = 3


class SlurmWorkers:
    """Workers for a running scheduler, as Slurm jobs whose number follows its queue.

    A job that is preempted, cancelled or near its walltime is drained and replaced. Closing this,
    or leaving its ``with`` block, cancels them all. If this process is killed instead they carry
    on, and the next one with the same cluster file and partition takes them over.

    Args:
        cluster_file: the scheduler's own file. Jobs use the worker's file that it keeps
            beside that one, so the nodes must be able to read the folder.
        job: what each job asks for and runs.
        min_jobs: how many to keep even when there is nothing to do.
        max_jobs: the most to have waiting or running, not counting any that are on their way out.
        target_seconds: ask for enough jobs to finish the queued work in about this long.
        idle_seconds: how long a job must have been surplus before it is given back.
        poll_seconds: how often to look at the two queues.
    """

    def __init__(
        self,
        cluster_file: LocalCluster | str | os.PathLike[str],
        job: SlurmJob | None = None,
        *,
        min_jobs: int = 0,
        max_jobs: int = 10,
        target_seconds: float = 60.0,
        idle_seconds: float = 120.0,
        poll_seconds: float = 10.0,
    ) -> None:
        if not 0 <= min_jobs <= max_jobs:
            raise ValueError(f"there cannot be between {min_jobs} and {max_jobs} jobs")
        if min(target_seconds, poll_seconds) <= 0 or idle_seconds < 0:
            raise ValueError("target_seconds, idle_seconds and poll_seconds must be positive")
        if isinstance(cluster_file, LocalCluster):
            cluster_file = cluster_file.cluster_file
        job = job or SlurmJob()
        demand = Demand(job.count * job.slots, job.memory, target_seconds, idle_seconds)
        path = Path(cluster_file).expanduser().resolve()
        self._fleet = _Fleet(path, job, demand, range(min_jobs, max_jobs + 1), poll_seconds)
        self._close = weakref.finalize(self, self._fleet.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def job_ids(self) -> list[str]:
        """Slurm's ids of the jobs that are waiting or running."""
        return [queued.id for queued in slurm.queued(self._fleet.name)]

    def wait(self, workers: int = 1, timeout: float | None = None) -> None:
        """Return once this many of these workers have joined.

        Raises ``SlurmError`` if Slurm keeps refusing the jobs, or they keep failing to start.
        """
        began, fleet = time.monotonic(), self._fleet
        while (joined := sum(map(len, fleet.workers_by_job().values()))) < workers:
            if fleet.failures >= _FAILURES_RAISED:
                raise SlurmError(fleet.trouble)
            if timeout is not None and time.monotonic() - began > timeout:
                raise TimeoutError(f"{joined} of {workers} workers joined in {timeout:g} s")
            time.sleep(0.2)

    def close(self) -> None:
        self._close()


class _Fleet:
    """The thread that does the work. It holds no reference to the handle, which may be dropped."""

    def __init__(
        self, cluster_file: Path, job: SlurmJob, demand: Demand, sizes: range, poll_seconds: float
    ) -> None:
        identity = hashlib.sha256(f"{cluster_file} {job.partition}".encode()).hexdigest()
        self.name = f"tidegraph-{identity[:8]}"
        self.failures = 0  # rounds that had one, since things last went well
        self.trouble = ""
        self._job, self._demand, self._sizes, self._poll_seconds = job, demand, sizes, poll_seconds
        self._script = job.script(cluster_file)
        # Slurm opens a job's output unconfined, and would follow a link that a task had left.
        self._folder = private_folder(cluster_file) / "slurm-jobs"
        self._queue = slurm.queued(self.name)
        self._unproven: set[str] = set()  # jobs of ours that no worker has joined from yet
        self._false_starts = 0  # jobs that have ended so, since one last joined
        self._retired: set[str] = set()
        self._empty_since: dict[str, float] = {}  # running jobs that have no workers
        self._submit_after = 0.0
        self._unheard = 0  # of the failures, the rounds in which Slurm did not answer at all
        self._pid = os.getpid()

        ClusterFile.read(cluster_file)
        slurm.check(self._script, job.sbatch_options)
        make_folders(self._folder, 0o700)
        self._connection = Connection(cluster_file)
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._run, name="tidegraph-slurm", daemon=True)
        self._thread.start()

    def close(self) -> None:
        if os.getpid() != self._pid:  # a forked child's exit is not ours
            return
        self._stop.set()
        if threading.current_thread() is not self._thread:  # as it can be in a finalizer
            self._thread.join()
        self._connection.close()
        slurm.cancel_all(self.name)

    def workers_by_job(self, report: StatusReport | None = None) -> dict[str, list[WorkerView]]:
        """The workers of each job that has any."""
        report = report or self._connection.status()
        labelled = defaultdict(list)
        for worker in report.cluster.workers:
            labelled[report.driver.worker_labels.get(worker.worker)].append(worker)
        return {q.id: workers for q in self._queue if (workers := labelled[slurm.label(q.id)])}

    def _run(self) -> None:
        while not self._stop.is_set():
            try:
                self._adjust(time.monotonic())
            except SlurmError as error:
                self._failed(str(error))
            except ClusterError as error:  # workers wait for a scheduler that is away; so do we
                self._empty_since.clear()
                logger.warning("Leaving the jobs as they are: %s", error)
            except Exception:  # or the jobs would run out, with nothing to replace them
                logger.exception("Could not adjust the jobs, and will try again")
            self._stop.wait(self._poll_seconds)

    def _adjust(self, now: float) -> None:
        try:
            self._queue = slurm.queued(self.name)
        except SlurmError:
            self._unheard += 1
            raise
        if self._unheard:  # that says nothing about our jobs, and some may be ending
            self.failures = max(0, self.failures - self._unheard)
            self._unheard, self._submit_after = 0, 0.0
        report = self._connection.status()
        workers_by_job = self.workers_by_job(report)
        self._review_starts(now, workers_by_job)
        wanted = self._demand.jobs(now, report.cluster)
        wanted = max(self._sizes[0], min(self._sizes[-1], wanted))
        staying = [q for q in self._queue if not self._is_leaving(q, workers_by_job.get(q.id, []))]
        if len(staying) >= wanted and not self._unproven:
            self.failures = 0
        if len(staying) > wanted:
            self._give_back(len(staying) - wanted, staying, workers_by_job)
        elif now >= self._submit_after:
            for _ in range(wanted - len(staying)):
                if self._stop.is_set():
                    break
                job_id = slurm.submit(
                    self._script, self.name, self._folder, self._job.sbatch_options
                )
                self._unproven.add(job_id)
                logger.info("Submitted job %s, to have %d", job_id, wanted)

    def _is_leaving(self, job: Queued, workers: list[WorkerView]) -> bool:
        notice = self._job.drain_grace + slurm.EARLY_SIGNAL_SECONDS + _SUCCESSOR_SECONDS
        # Never in its first half, or each short job would need a successor as soon as it began.
        expiring = job.left < min(notice, job.elapsed)
        draining = bool(workers) and all(worker.state == "draining" for worker in workers)
        return expiring or draining or job.id in self._retired

    def _give_back(
        self, surplus: int, staying: list[Queued], workers_by_job: dict[str, list[WorkerView]]
    ) -> None:
        """End those that cost least to lose. One with tasks stays: they may outlast a drain."""

        def cost(job: Queued) -> tuple[bool, int]:
            return job.running, sum(w.memory + w.spilled for w in workers_by_job.get(job.id, []))

        idle = [q for q in staying if not any(w.assigned for w in workers_by_job.get(q.id, []))]
        for job in sorted(idle, key=cost)[:surplus]:
            (slurm.drain if job.id in workers_by_job else slurm.cancel)(job.id)
            self._retired.add(job.id)
            self._unproven.discard(job.id)
            logger.info("Gave back job %s", job.id)

    def _review_starts(self, now: float, workers_by_job: dict[str, list[WorkerView]]) -> None:
        """Notice jobs that end, or hold a node, without giving us a worker."""
        present = {q.id for q in self._queue}
        self._retired &= present
        if has_joined := not self._unproven.isdisjoint(workers_by_job):
            self.failures, self._submit_after, self._false_starts = 0, 0.0, 0
        self._unproven -= workers_by_job.keys()
        if ended := self._unproven - present:
            self._unproven -= ended
            job_id = max(ended)
            trouble = f"job {job_id} ended before it joined; see {self._folder}/{job_id}.out"
            self._false_starts += 0 if has_joined else len(ended)
            if self._false_starts > 1:
                self._failed(trouble)
            else:  # most likely it was preempted, which says nothing about the next
                logger.warning("Replacing a job: %s", trouble)
        empty = [q.id for q in self._queue if q.running and q.id not in workers_by_job]
        self._empty_since = {job_id: self._empty_since.get(job_id, now) for job_id in empty}
        for job_id, since in self._empty_since.items():
            if now - since > _JOIN_SECONDS:
                logger.warning("Job %s has had no workers for %g s", job_id, _JOIN_SECONDS)
                slurm.cancel(job_id)

    def _failed(self, trouble: str) -> None:
        self.trouble = trouble
        self.failures += 1
        pause = min(_LONGEST_PAUSE, self._poll_seconds * 2 ** min(self.failures, 20))
        self._submit_after = time.monotonic() + pause
        logger.warning("Submitting no job for %g s: %s", pause, trouble)
