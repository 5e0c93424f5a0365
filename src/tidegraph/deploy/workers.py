"""Batch jobs for a scheduler that is already running."""

import os
import weakref
from pathlib import Path
from typing import Self

from tidegraph.client.cluster import Cluster
from tidegraph.deploy.batch import BatchJobs
from tidegraph.deploy.slurm import SlurmJob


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
        max_jobs: the most to have waiting, running or suspended, besides any on their way out.
        target_seconds: ask for enough jobs to finish the queued work in about this long.
        idle_seconds: how long a job must have been surplus before it is given back.
        poll_seconds: how often to look at the two queues.
    """

    def __init__(
        self,
        cluster_file: Cluster | str | os.PathLike[str],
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
        if isinstance(cluster_file, Cluster):
            cluster_file = cluster_file.cluster_file
        jobs = BatchJobs(Path(cluster_file).expanduser().resolve(), job or SlurmJob())
        self._fleet = jobs.fleet(target_seconds, idle_seconds, poll_seconds)
        self._close = weakref.finalize(self, jobs.end, self._fleet)
        self._fleet.resize(min_jobs, max_jobs)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def job_ids(self) -> list[str]:
        """Slurm's ids of the jobs that have not ended."""
        return [queued.id for queued in self._fleet.jobs.queued()]

    def wait(self, workers: int = 1, timeout: float | None = None) -> None:
        """Return once this many of these workers have joined.

        Raises ``SlurmError`` if Slurm keeps refusing the jobs, or they keep failing to start.
        """
        self._fleet.wait(workers, timeout)

    def close(self) -> None:
        self._close()
