"""What a batch job of workers looks like, and the Slurm commands that manage such jobs."""

import math
import os
import re
import shlex
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Final, NamedTuple

from dask.utils import parse_bytes

from tidegraph.errors import ClusterError
from tidegraph.net.auth.clusterfile import workers_file

EARLY_SIGNAL_SECONDS: Final = 60  # how much sooner than asked Slurm may give notice of the walltime
_COMMAND_SECONDS: Final = 60.0
_LAUNCHER_MEBIBYTES: Final = 100  # for srun, and the process that forks the workers
_WAITING: Final = frozenset({"PENDING", "CONFIGURING"})
# These would filter what we see of the queue, or pass on the shape of a job that we are inside.
_MEDDLING: Final = re.compile(r"SQUEUE_|SCANCEL_|SRUN_|SLURM_(?!CONF|CLUSTERS|JWT)")


class SlurmError(ClusterError):
    """Slurm refused a command, or jobs keep ending before their workers join."""


@dataclass(frozen=True)
class SlurmJob:
    """One batch job, which runs workers on one node.

    Args:
        count: how many workers it runs.
        slots: how many tasks each runs at once. The job asks for a CPU for every slot.
        memory_limit: for each worker, as bytes or like ``"4GB"``. The job asks for the sum.
        walltime: in any form that ``sbatch --time`` takes, such as ``"90"`` or ``"1-12:00:00"``.
        drain_grace: seconds that workers have to hand over, before the walltime or after SIGTERM.
        partition: by default, the site's.
        account: by default, the user's.
        sbatch_options: more arguments for ``sbatch``, such as ``["--qos=preemptible"]``.
        worker_options: more arguments for ``tidegraph worker``.
        setup: shell commands to run first, such as ``"module load netcdf"``.
        python: the interpreter on the nodes.
    """

    count: int = 1
    slots: int = 1
    memory_limit: int | str = "4GB"
    walltime: str = "4:00:00"
    drain_grace: float = 30.0
    partition: str | None = None
    account: str | None = None
    sbatch_options: Sequence[str] = ()
    worker_options: Sequence[str] = ()
    setup: str = ""
    python: str = sys.executable

    def __post_init__(self) -> None:
        if min(self.count, self.slots, self.memory) < 1 or self.drain_grace < 0:
            raise ValueError("count, slots, memory_limit and drain_grace must be positive")
        if isinstance(self.sbatch_options, str) or isinstance(self.worker_options, str):
            raise TypeError("sbatch_options and worker_options are lists of arguments")
        # Slurm rounds a walltime up to whole minutes.
        minutes = math.ceil(parse_duration(self.walltime) / 60)
        if 60 * minutes <= self.drain_grace + EARLY_SIGNAL_SECONDS:
            raise ValueError(
                f"a walltime of {self.walltime} leaves no time to work: draining takes "
                f"{self.drain_grace:g} s, and may begin {EARLY_SIGNAL_SECONDS} s early"
            )

    @property
    def memory(self) -> int:
        """The bytes that its workers may use between them."""
        return self.count * parse_bytes(self.memory_limit)

    def script(self, cluster_file: Path) -> str:
        """The text that is given to ``sbatch``. The job is given only a worker's credentials."""
        cpus = f"--cpus-per-task={self.count * self.slots}"
        directives = [
            "--nodes=1",
            "--ntasks=1",
            cpus,
            f"--mem={math.ceil(self.memory / 2**20) + _LAUNCHER_MEBIBYTES}M",
            f"--time={self.walltime}",
            f"--signal=TERM@{math.ceil(self.drain_grace)}",
            "--no-requeue",
            *([f"--partition={self.partition}"] if self.partition else []),
            *([f"--account={self.account}"] if self.account else []),
        ]
        worker = [
            *(self.python, "-P", "-m", "tidegraph", "worker"),
            f"--cluster-file={workers_file(cluster_file).absolute()}",
            f"--count={self.count}",
            f"--slots={self.slots}",
            f"--memory-limit={self.memory // self.count}",
            f"--drain-grace={self.drain_grace:g}",
            *self.worker_options,
        ]
        # Notice of preemption goes to a job's steps and not to its script, hence srun.
        lines = [
            "#!/bin/bash",
            *(f"#SBATCH {directive}" for directive in directives),
            *([self.setup] if self.setup else []),
            f'exec srun {cpus} {shlex.join(worker)} --label="{label("$SLURM_JOB_ID")}"',
        ]
        return "\n".join(lines) + "\n"


class Queued(NamedTuple):
    """A job that is waiting or running."""

    id: str
    running: bool
    elapsed: float
    left: float


def label(job_id: str) -> str:
    return f"slurm-{job_id}"


def parse_duration(text: str) -> int:
    """The seconds in MINUTES, MINUTES:SECONDS, H:M:S or DAYS-H[:M[:S]]."""
    days, dash, clock = text.rpartition("-")
    fields = clock.split(":")
    if len(fields) > 3 or not all(map(str.isdecimal, [*fields, days] if dash else fields)):
        raise ValueError(f"{text!r} is not a walltime such as 90, 4:00:00 or 1-12")
    units = (3600, 60, 1) if dash or len(fields) == 3 else (60, 1)
    seconds = sum(int(field) * unit for field, unit in zip(fields, units, strict=False))
    return 86400 * int(days or 0) + seconds


def check(script: str, options: Sequence[str]) -> None:
    """Raise if Slurm would refuse the job."""
    _run("sbatch", "--test-only", *options, stdin=script)


def submit(script: str, name: str, folder: Path, options: Sequence[str]) -> str:
    """Queue a job whose messages go to ``folder/ID.out``, and return its id."""
    output = str(folder).replace("%", "%%") + "/%j.out"
    arguments = ["--parsable", f"--output={output}", *options, f"--job-name={name}"]
    return _run("sbatch", *arguments, stdin=script).split()[-1].partition(";")[0]


def queued(name: str) -> list[Queued]:
    jobs = []
    columns = "--format=%i %T %M %L"
    listing = _run("squeue", "--all", "--me", f"--name={name}", "--noheader", columns)
    for job_id, state, elapsed, left in map(str.split, listing.splitlines()):
        if state == "RUNNING":
            jobs.append(Queued(job_id, True, _listed_time(elapsed), _listed_time(left)))
        elif state in _WAITING:
            jobs.append(Queued(job_id, False, 0, math.inf))
    return jobs


def drain(job_id: str) -> None:
    """Let a job's workers take their whole grace, which ``cancel`` may cut short."""
    _run("scancel", "--quiet", "--signal=TERM", job_id)


def cancel(job_id: str) -> None:
    _run("scancel", "--quiet", job_id)


def cancel_all(name: str) -> None:
    _run("scancel", "--me", f"--name={name}")


def _listed_time(text: str) -> float:
    return parse_duration(text) if text[0].isdecimal() else math.inf  # such as UNLIMITED


def _run(*command: str, stdin: str = "") -> str:
    try:
        done = subprocess.run(
            command,
            env={name: value for name, value in os.environ.items() if not _MEDDLING.match(name)},
            input=stdin,
            capture_output=True,
            text=True,
            timeout=_COMMAND_SECONDS,
            start_new_session=True,  # out of reach of the terminal's Ctrl-C
        )
    except FileNotFoundError:
        raise SlurmError(f"there is no {command[0]} here: run this on a Slurm login node") from None
    except subprocess.TimeoutExpired:
        raise SlurmError(f"{command[0]} did not answer in {_COMMAND_SECONDS:g} s") from None
    if done.returncode:
        raise SlurmError(" ".join(done.stderr.split()) or f"{command[0]} failed")
    return done.stdout
