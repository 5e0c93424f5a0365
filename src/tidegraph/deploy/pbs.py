"""A job of workers on PBS Professional or OpenPBS, and the commands that manage such jobs."""

import getpass
import math
import re
import shlex
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

from tidegraph.client.fleet import Queued
from tidegraph.deploy.batch import EARLY_SIGNAL_SECONDS, LAUNCHER_BYTES, BatchJob

_REPORT_SECONDS: Final = 120  # for which a job's used time may be out of date
_WALLTIME: Final = re.compile(r"\bwalltime=([^\s,]+)")


@dataclass(frozen=True)
class PBSJob(BatchJob):
    """A ``BatchJob`` on PBS. Its ``walltime`` is ``[[HOURS:]MINUTES:]SECONDS``.

    Args:
        resource_spec: what to ask for, as ``qsub -l`` takes it, if not what its workers need.
    """

    resource_spec: str | None = field(default=None, kw_only=True)

    system = "pbs"
    prefix = "#PBS"
    programs = ("qsub", "qselect", "qstat", "qsig", "qdel")

    @property
    def seconds(self) -> int:
        named = _WALLTIME.findall(" ".join([self.resource_spec or "", *self.extra_directives]))
        return parse_duration(named[-1] if named else self.walltime)

    def directives(self, seconds: int) -> list[str]:
        memory = math.ceil((self.memory + LAUNCHER_BYTES) / 2**20)
        chunk = f"select=1:ncpus={self.count * self.slots}:mem={memory}mb"
        return [
            f"-l {self.resource_spec or chunk}",
            f"-l {_walltime(seconds)}",
            "-j oe",
            "-r n",
            *([f"-q {self.partition}"] if self.partition else []),
            *([f"-A {self.account}"] if self.account else []),
        ]

    def head(self, seconds: int) -> list[str]:
        return [_WALLTIME.sub(_walltime(seconds), line) for line in super().head(seconds)]

    def body(self, worker: str, seconds: int) -> list[str]:
        # PBS gives no notice of the walltime, so the job keeps its own time, setup included.
        drain_at = seconds - math.ceil(self.drain_grace) - EARLY_SIGNAL_SECONDS // 2
        timer = f"timeout --foreground $((SECONDS < {drain_at} ? {drain_at} - SECONDS : 1))"
        return [
            'cd "$PBS_O_WORKDIR"',
            *([self.setup] if self.setup else []),
            f'exec {timer} {worker} --label="pbs-${{PBS_JOBID%%.*}}"',
        ]

    def label(self, job_id: str) -> str:
        """Commands may give the server's name in full or in short."""
        return super().label(job_id.partition(".")[0])

    def check(self, script: str) -> None:
        """qsub has no dry run."""
        if self.partition:
            self.run("qstat", "-Q", self.partition)

    def submit(self, script: str, seconds: int, name: str, folder: Path) -> str:
        is_chosen = any(line.startswith("-o") for line in self.extra_directives)
        output = () if is_chosen else ("-o", f"{folder}/")
        return self.run("qsub", "-N", name, *output, stdin=script).split()[-1]

    def output(self, folder: Path, job_id: str) -> Path:
        return folder / f"{job_id}.OU"

    def queued(self, name: str) -> list[Queued]:
        ids, jobs = self.run("qselect", *self._selection(name)).split(), []
        listing = self.run("qstat", "-f", *ids) if ids else ""
        for record in re.split(r"^Job Id: *", listing, flags=re.MULTILINE)[1:]:
            job_id = record.split()[0]
            facts = dict(re.findall(r"^ +([\w.]+) = (\S+)$", record, re.MULTILINE))
            if (state := facts["job_state"]) == "R":
                elapsed = parse_duration(facts.get("resources_used.walltime", "0"))
                limit = facts.get("Resource_List.walltime")
                left = parse_duration(limit) - elapsed - _REPORT_SECONDS if limit else math.inf
                jobs.append(Queued(job_id, True, elapsed, left))
            elif state in "QHWTSU":
                jobs.append(Queued(job_id, suspended=state in "SU"))
        return jobs

    def drain(self, job_id: str) -> None:
        self.run("qsig", "-s", "SIGTERM", job_id)

    def cancel(self, job_id: str) -> None:
        self.run("qdel", job_id)

    def cancelling_all(self, name: str) -> str:
        select = shlex.join([*self.command("qselect"), "-s", "QHWTRSU", *self._selection(name)])
        return (
            f'ids=$({select}) && if [ -n "$ids" ]; then {shlex.join(self.command("qdel"))} $ids; fi'
        )

    def _selection(self, name: str) -> list[str]:
        """Not by queue, since one may route its jobs to another."""
        _, at, server = (self.partition or "").partition("@")
        return ["-N", name, "-u", getpass.getuser(), *(["-q", f"@{server}"] if at else [])]


def parse_duration(text: str) -> int:
    fields = text.split(":")
    if len(fields) > 3 or not all(map(str.isdecimal, fields)):
        raise ValueError(f"{text!r} is not a walltime such as 4:00:00")
    return sum(int(part) * unit for part, unit in zip(fields[::-1], (1, 60, 3600), strict=False))


def _walltime(seconds: int) -> str:
    return f"walltime={seconds // 3600:02}:{seconds // 60 % 60:02}:{seconds % 60:02}"
