"""A job of workers on Slurm, and the commands that manage such jobs."""

import math
import os
import re
import shlex
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

from tidegraph.client.fleet import BatchError, Queued
from tidegraph.deploy.batch import LAUNCHER_BYTES, BatchJob

_RUNNING: Final = frozenset({"RUNNING", "SIGNALING", "RESIZING"})
_SUSPENDED: Final = frozenset({"SUSPENDED", "STOPPED"})
_WAITING: Final = frozenset({"PENDING", "CONFIGURING", "REQUEUED"})
# These would filter what we see of the queue, pass on the shape of a job that we are inside, or
# make sbatch do something else than queue one job.
_MEDDLING: Final = re.compile(
    r"SQUEUE_|SCANCEL_|SRUN_|SLURM_(?!CONF|CLUSTERS|JWT)|SBATCH_(ARRAY_INX|WAIT|ERROR)$"
)
# sbatch refuses a directive of ours beside one of these, which a user may give in its place.
_RIVALS: Final = {
    "--mem": ("--mem-per-cpu", "--mem-per-gpu"),
    "--cpus-per-task": ("--cpus-per-gpu",),
}


class SlurmError(BatchError):
    """Slurm refused a command, or jobs keep ending before their workers join."""


@dataclass(frozen=True)
class SlurmJob(BatchJob):
    """A ``BatchJob`` on Slurm. Its ``walltime`` has any form that ``sbatch --time`` takes.

    Args:
        sbatch_options: more arguments for ``sbatch``, such as ``["--qos=preemptible"]``.
        job_cpu: the CPUs to ask for, if not one for every slot.
        job_mem: the memory to ask for, as ``sbatch --mem`` takes it, if not the workers'.
    """

    sbatch_options: Sequence[str] = ()
    job_cpu: int | None = field(default=None, kw_only=True)
    job_mem: str | None = field(default=None, kw_only=True)

    system = "slurm"
    prefix = "#SBATCH"
    programs = ("sbatch", "squeue", "scancel", "srun")
    error = SlurmError

    def __post_init__(self) -> None:
        if isinstance(self.sbatch_options, str):
            raise TypeError("sbatch_options is a list, and not one string")
        super().__post_init__()

    @property
    def seconds(self) -> int:
        return 60 * math.ceil(parse_duration(self.walltime) / 60)

    def directives(self, seconds: int) -> list[str]:
        memory = f"{math.ceil((self.memory + LAUNCHER_BYTES) / 2**20)}M"
        own = [
            "--nodes=1",
            "--ntasks=1",
            self._cpus(),
            f"--mem={memory if self.job_mem is None else self.job_mem}",
            f"--time={self.walltime if seconds == self.seconds else seconds // 60}",
            f"--signal=TERM@{math.ceil(self.drain_grace)}",
            "--no-requeue",
            *([f"--partition={self.partition}"] if self.partition else []),
            *([f"--account={self.account}"] if self.account else []),
        ]
        given = [*_words(self.extra_directives), *self.sbatch_options]
        names = {word.partition("=")[0] for word in given}
        return [x for x in own if names.isdisjoint(_RIVALS.get(x.partition("=")[0], ()))]

    def body(self, worker: str, seconds: int) -> list[str]:
        # Notice of preemption goes to a job's steps and not to its script, hence srun.
        # A step takes from its job whatever it does not say itself.
        shape = "--nodes=1", "--ntasks=1", self._cpus(), "--export=ALL"
        step = shlex.join([*self.command("srun"), *shape])
        start = f'exec {step} {worker} --label="{self.label("$SLURM_JOB_ID")}"'
        return [self.setup, start] if self.setup else [start]

    def environment(self) -> dict[str, str]:
        return {name: value for name, value in os.environ.items() if not _MEDDLING.match(name)}

    def check(self, script: str) -> None:
        self.run("sbatch", "--test-only", *self._arguments(self.seconds), stdin=script)

    def submit(self, script: str, seconds: int, name: str, folder: Path) -> str:
        output = str(folder).replace("%", "%%") + "/%j.out"
        words = "--parsable", f"--output={output}", *self._arguments(seconds), f"--job-name={name}"
        return self.run("sbatch", *words, stdin=script).split()[-1].partition(";")[0]

    def output(self, folder: Path, job_id: str) -> Path:
        return folder / f"{job_id}.out"

    def queued(self, name: str) -> list[Queued]:
        jobs = []
        columns = "--format=%i %T %M %L"
        listing = self.run("squeue", "--all", "--me", f"--name={name}", "--noheader", columns)
        for job_id, state, elapsed, left in map(str.split, listing.splitlines()):
            if state in _RUNNING:
                jobs.append(Queued(job_id, True, _listed_time(elapsed), _listed_time(left)))
            elif state in _WAITING or state in _SUSPENDED:
                jobs.append(Queued(job_id, suspended=state in _SUSPENDED))
        return jobs

    def drain(self, job_id: str) -> None:
        self.run("scancel", "--quiet", "--signal=TERM", job_id)

    def cancel(self, job_id: str) -> None:
        self.run("scancel", "--quiet", job_id)

    def cancelling_all(self, name: str) -> str:
        return shlex.join([*self.command("scancel"), "--me", f"--name={name}"])

    def stopping_all(self, name: str) -> str:
        cancel = self.cancelling_all(name)
        return f"{cancel} --quiet --state=RUNNING --signal=INT; {cancel}"

    def _cpus(self) -> str:
        return f"--cpus-per-task={self.job_cpu or self.count * self.slots}"

    def _arguments(self, seconds: int) -> list[str]:
        """The directives again, since SBATCH_ variables override a script's but not these."""
        return [*_words(self.head(seconds)), *self.sbatch_options]


def parse_duration(text: str) -> int:
    """The seconds in MINUTES, MINUTES:SECONDS, H:M:S or DAYS-H[:M[:S]]."""
    days, dash, clock = text.rpartition("-")
    fields = clock.split(":")
    if len(fields) > 3 or not all(map(str.isdecimal, [*fields, days] if dash else fields)):
        raise ValueError(f"{text!r} is not a walltime such as 90, 4:00:00 or 1-12")
    units = (3600, 60, 1) if dash or len(fields) == 3 else (60, 1)
    seconds = sum(int(field) * unit for field, unit in zip(fields, units, strict=False))
    return 86400 * int(days or 0) + seconds


def _words(directives: Sequence[str]) -> list[str]:
    return [word for line in directives for word in shlex.split(line, comments=True)]


def _listed_time(text: str) -> float:
    return parse_duration(text) if text[0].isdecimal() else math.inf  # such as UNLIMITED
