"""Cluster objects whose workers are batch jobs, as people know them from dask-jobqueue."""

import os
from functools import partial
from typing import Any, ClassVar, Final

from dask.utils import parse_timedelta

from tidegraph.client.cluster import Cluster, JobSize
from tidegraph.client.fleet import Fleet
from tidegraph.deploy.batch import LAUNCHER_BYTES, BatchJob, BatchJobs
from tidegraph.deploy.options import absolute, gathered, job_for, scheduler_settings
from tidegraph.deploy.pbs import PBSJob
from tidegraph.deploy.slurm import SlurmJob
from tidegraph.protocol.demand import TARGET_SECONDS

_IDLE_SECONDS: Final = 120.0
_POLL_SECONDS: Final = 10.0


class BatchCluster(Cluster):
    """Workers as batch jobs, for a scheduler that runs on this machine for as long as this does.

    A job that is preempted, cancelled or near its walltime is drained and replaced. Closing this,
    or the end of this process by any means, cancels them all. Options that are not given come from
    Dask's ``jobqueue.yaml``. For another batch system, subclass this and set ``job_cls``.

    Args:
        n_workers: how many to ask for at once.
        cluster_file: a running scheduler's own file, to give that the workers. They are then
            confined, and outlive this process if it is killed.
        options: those below. Any other is refused before a job is submitted.

    - As in dask-jobqueue, and by their former names: ``cores``, ``memory``, ``processes``,
      ``queue``, ``account``, ``walltime``, ``interface``, ``local_directory``, ``log_directory``,
      ``job_name``, ``job_script_prologue``, ``job_extra_directives``, ``job_directives_skip``,
      ``shebang``, ``python`` and ``config_name``.
    - ``worker_extra_args``: those of ``tidegraph worker``. Leave out ``--lifetime``, since jobs
      drain before their walltime by themselves.
    - ``shared_temp_directory``: where the scheduler keeps its files until it closes, by default
      the working folder. The nodes must see it.
    - ``scheduler_options``: ``host``, ``interface``, ``port``, ``dashboard_address``,
      ``checkpoint_dir``, ``shared`` and ``compare_mounts``.
    - ``drain_grace``: seconds for a job to hand over its data, by default 30.
    - ``commands``: a site's own, such as ``{"qsub": "site-qsub --fast"}``.
    - ``name``, ``nanny``, ``death_timeout``, ``silence_logs``, ``security`` and ``protocol`` are
      ignored. Links are always authenticated, and encrypted off loopback.
    """

    job_cls: ClassVar[type[BatchJob]]
    _most_jobs = 10

    def __init__(
        self,
        n_workers: int = 0,
        *,
        cluster_file: str | os.PathLike[str] | None = None,
        **options: Any,
    ) -> None:
        if options.pop("asynchronous", False):
            raise TypeError("there is no asyncio cluster: use asyncio.to_thread")
        if cluster_file is not None and options.get("scheduler_options"):
            raise TypeError("scheduler_options are not for the running scheduler of a cluster_file")
        options = gathered(self.job_cls, options)
        self._job = job = job_for(self.job_cls, options, confine=cluster_file is not None)
        self._size = JobSize(job.count, job.count * job.slots, job.memory + LAUNCHER_BYTES)
        super().__init__()
        supervisor = self._supervisor
        try:
            if cluster_file is None:
                self._start_scheduler(options)
            else:
                self.cluster_file = absolute(cluster_file).resolve()
            logs = absolute(options["log_directory"]) if "log_directory" in options else None
            jobs = BatchJobs(self.cluster_file, job, options.get("job_name", "tidegraph"), logs)
            self._fleet = jobs.fleet(TARGET_SECONDS, _IDLE_SECONDS, _POLL_SECONDS)
            supervisor.end_workers = partial(jobs.end, self._fleet, drain=cluster_file is not None)
            if cluster_file is None:
                supervisor.ask("run_at_the_end", job.stopping_all(jobs.name), job.environment())
            if n_workers:
                self.scale(n_workers)
        except BaseException:
            self.close()
            raise

    def __repr__(self) -> str:
        return f"<{type(self).__name__} at {self.cluster_file}>"

    @property
    def job_ids(self) -> list[str]:
        """The batch system's ids of the jobs that have not ended."""
        return [queued.id for queued in self._fleet.jobs.queued()]

    def job_script(self) -> str:
        """What each job runs. Some are given a shorter walltime."""
        return self._job.script(self.cluster_file)

    def wait_for_workers(self, n_workers: int, timeout: float | str | None = None) -> None:
        """Return once so many have joined. Raises ``BatchError`` if jobs keep failing to start."""
        self._fleet.wait(n_workers, parse_timedelta(timeout))

    def _facts(self) -> dict[str, str]:
        queue = self._fleet.queue
        running = sum(job.running for job in queue)
        return {"Batch jobs": f"{running} running, {len(queue) - running} waiting"}

    def _start_scheduler(self, options: dict[str, Any]) -> None:
        settings, own = scheduler_settings(options), options.get("scheduler_options", {})
        packs = absolute(own["checkpoint_dir"]) if own.get("checkpoint_dir") else None
        self._supervisor.start(absolute(options.get("shared_temp_directory", ".")))
        self.cluster_file = self._supervisor.ask("set_up_for_jobs", packs, settings)
        self._supervisor.cluster_file = self.cluster_file
        self._supervisor.start_scheduler(own.get("dashboard_address", ":0"))

    def _scale(self, jobs: int) -> None:
        self._fleet.resize(jobs, jobs, at_once=True)

    def _fleet_to_adapt(self) -> Fleet:
        return self._fleet


class SLURMCluster(BatchCluster):
    """A ``BatchCluster`` on Slurm. It also takes ``job_cpu`` and ``job_mem``."""

    job_cls = SlurmJob


class PBSCluster(BatchCluster):
    """A ``BatchCluster`` on PBS Professional or OpenPBS. It also takes ``resource_spec``."""

    job_cls = PBSJob
