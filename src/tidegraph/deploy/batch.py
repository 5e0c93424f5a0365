"""What a batch job of workers looks like on any system, and a fleet of such jobs."""

import abc
import contextlib
import hashlib
import itertools
import os
import shlex
import subprocess
import sys
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from pathlib import Path
from typing import ClassVar, Final

from dask.utils import parse_bytes

from tidegraph.client.fleet import BatchError, Fleet, Jobs, Queued
from tidegraph.net.auth.clusterfile import ClusterFile, make_folders, private_folder, workers_file
from tidegraph.protocol.demand import Demand
from tidegraph.protocol.wire import StatusReport

LAUNCHER_BYTES: Final = 100 << 20  # for the processes that start a job's workers
EARLY_SIGNAL_SECONDS: Final = 60  # how much sooner than its grace a job may be told to drain
_SUCCESSOR_SECONDS: Final = 120.0  # for a job's successor to start before it drains
_COMMAND_SECONDS: Final = 60.0
_SHIFTS: Final = 4  # different walltimes, so that the others can hold what one shift hands over
_LAST_BYTES: Final = 300


@dataclass(frozen=True)
class BatchJob(abc.ABC):
    """One batch job, which runs workers on one node. Each batch system has a subclass.

    Args:
        count: how many workers it runs.
        slots: how many tasks each runs at once. The job asks for a CPU for every slot.
        memory_limit: for each worker, as bytes or like ``"4GB"``. The job asks for the sum.
        walltime: the longest, as the system writes it, such as ``"4:00:00"``.
        drain_grace: seconds that workers have to hand over, before the walltime or after SIGTERM.
        partition: or queue; by default, the site's.
        account: by default, the user's.
        worker_options: more arguments for ``tidegraph worker``.
        setup: shell commands to run first, such as ``"module load netcdf"``.
        python: the interpreter on the nodes.
        extra_directives: more lines for the script's head, without their prefix.
        skip_directives: our own lines are left out if they contain one of these.
        shebang: the script's first line.
        commands: what to run in place of the system's own, such as ``{"qsub": "site-qsub -x"}``.
    """

    count: int = 1
    slots: int = 1
    memory_limit: int | str = "4GB"
    walltime: str = "4:00:00"
    drain_grace: float = 30.0
    partition: str | None = None
    account: str | None = None
    _: KW_ONLY
    worker_options: Sequence[str] = ()
    setup: str = ""
    python: str = sys.executable
    extra_directives: Sequence[str] = ()
    skip_directives: Sequence[str] = ()
    shebang: str = "#!/bin/bash"
    commands: Mapping[str, str] = field(default_factory=dict, hash=False)

    system: ClassVar[str]  # in lower case, for labels and folders
    prefix: ClassVar[str]  # of a directive
    programs: ClassVar[tuple[str, ...]]
    error: ClassVar[type[BatchError]] = BatchError

    def __post_init__(self) -> None:
        if min(self.count, self.slots, self.memory) < 1 or self.drain_grace < 0:
            raise ValueError("count, slots, memory_limit and drain_grace must be positive")
        for name in ("worker_options", "extra_directives", "skip_directives"):
            if isinstance(getattr(self, name), str):
                raise TypeError(f"{name} is a list, and not one string")
        if unknown := sorted(self.commands.keys() - set(self.programs)):
            raise ValueError(f"commands can replace {', '.join(self.programs)}, not {unknown[0]}")
        if not self._leaves_time(self.seconds):
            raise ValueError(
                f"a walltime of {self.walltime} leaves no time to work: draining takes "
                f"{self.drain_grace:g} s, and may begin {EARLY_SIGNAL_SECONDS} s early"
            )

    @property
    def memory(self) -> int:
        """The bytes that its workers may use between them."""
        return self.count * parse_bytes(self.memory_limit)

    def walltimes(self) -> list[int]:
        """In seconds. Jobs take these in turn, or those that began together would end together."""
        handover = self.drain_grace + EARLY_SIGNAL_SECONDS + _SUCCESSOR_SECONDS
        step = 60 * max(1, int(min(handover, self.seconds / 12) // 60))
        times = (self.seconds - shift * step for shift in range(_SHIFTS))
        return [x for x in times if 2 * x >= self.seconds and self._leaves_time(x)]

    def script(self, cluster_file: Path, seconds: int | None = None) -> str:
        """The text that is submitted. The job is given only a worker's credentials."""
        worker = [
            *(self.python, "-P", "-m", "tidegraph", "worker"),
            f"--cluster-file={workers_file(cluster_file).absolute()}",
            f"--count={self.count}",
            f"--slots={self.slots}",
            f"--memory-limit={self.memory // self.count}",
            f"--drain-grace={self.drain_grace:g}",
            *self.worker_options,
        ]
        seconds = seconds or self.seconds
        head = [f"{self.prefix} {directive}" for directive in self.head(seconds)]
        return "\n".join([self.shebang, *head, *self.body(shlex.join(worker), seconds), ""])

    def head(self, seconds: int) -> list[str]:
        own = (x for x in self.directives(seconds) if not self._skips(f"{self.prefix} {x}"))
        return [*own, *self.extra_directives]

    def label(self, job_id: str) -> str:
        """What that job's workers are given as ``--label``."""
        return f"{self.system}-{job_id}"

    def command(self, program: str) -> list[str]:
        return shlex.split(self.commands.get(program, program))

    def environment(self) -> dict[str, str]:
        """For the system's commands."""
        return dict(os.environ)

    def run(self, program: str, *arguments: str, stdin: str = "") -> str:
        """What one of the system's commands prints. Raises if it fails."""
        command = self.command(program)
        try:
            done = subprocess.run(
                [*command, *arguments],
                env=self.environment(),
                input=stdin,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=_COMMAND_SECONDS,
                start_new_session=True,  # out of reach of the terminal's Ctrl-C
            )
        except FileNotFoundError:
            raise self.error(f"there is no {command[0]} here: run this on a login node") from None
        except subprocess.TimeoutExpired:
            raise self.error(f"{program} did not answer in {_COMMAND_SECONDS:g} s") from None
        if done.returncode:
            raise self.error(" ".join(done.stderr.split()) or f"{program} failed")
        return done.stdout

    def _skips(self, line: str) -> bool:
        return any(text in line for text in self.skip_directives)

    def _leaves_time(self, seconds: int) -> bool:
        return seconds > self.drain_grace + EARLY_SIGNAL_SECONDS

    @property
    @abc.abstractmethod
    def seconds(self) -> int:
        """The walltime, as the system will count it."""

    @abc.abstractmethod
    def directives(self, seconds: int) -> list[str]:
        """What the job asks for, with this walltime."""

    @abc.abstractmethod
    def body(self, worker: str, seconds: int) -> list[str]:
        """The lines that run ``setup``, and then this command with its label, until it drains."""

    @abc.abstractmethod
    def check(self, script: str) -> None:
        """Raise if the system can tell that it would refuse the job."""

    @abc.abstractmethod
    def submit(self, script: str, seconds: int, name: str, folder: Path) -> str:
        """Queue a job whose messages go to that folder, and return its id."""

    @abc.abstractmethod
    def output(self, folder: Path, job_id: str) -> Path:
        """The file of those messages."""

    @abc.abstractmethod
    def queued(self, name: str) -> list[Queued]:
        """This user's jobs of that name."""

    @abc.abstractmethod
    def drain(self, job_id: str) -> None:
        """Send SIGTERM, and let the workers take their whole grace."""

    @abc.abstractmethod
    def cancel(self, job_id: str) -> None:
        """End a job, in whatever state it is."""

    @abc.abstractmethod
    def cancelling_all(self, name: str) -> str:
        """A line for ``sh`` that cancels those jobs, which can be run once we are gone."""

    def stopping_all(self, name: str) -> str:
        """The same, for when their scheduler ends too, so that a drain would only hold nodes."""
        return self.cancelling_all(name)


class BatchJobs(Jobs):
    """The jobs of one cluster in one queue. They are known by their name, which says both."""

    def __init__(
        self, cluster_file: Path, job: BatchJob, name: str = "tidegraph", folder: Path | None = None
    ) -> None:
        identity = hashlib.sha256(f"{cluster_file} {job.partition}".encode()).hexdigest()
        self.name, self.job, self.error = f"{name}-{identity[:8]}", job, job.error
        self.notice = job.drain_grace + EARLY_SIGNAL_SECONDS + _SUCCESSOR_SECONDS
        self._cluster_file = cluster_file
        self._walltimes = itertools.cycle(job.walltimes())
        self._pid = os.getpid()
        # A job's output is opened unconfined, and that would follow a link that a task had left.
        self._folder = folder or private_folder(cluster_file) / f"{job.system}-jobs"
        ClusterFile.read(cluster_file)
        _check_worker_options(job.worker_options)
        job.check(job.script(cluster_file))
        make_folders(self._folder, 0o700)

    def fleet(self, target_seconds: float, idle_seconds: float, poll_seconds: float) -> Fleet:
        job = self.job
        demand = Demand(job.slots, job.memory // job.count, target_seconds, idle_seconds, job.count)
        return Fleet(self._cluster_file, self, demand, poll_seconds)

    def queued(self) -> list[Queued]:
        return self.job.queued(self.name)

    def submit(self) -> str:
        script = self.job.script(self._cluster_file, seconds := next(self._walltimes))
        return self.job.submit(script, seconds, self.name, self._folder)

    def drain(self, job_id: str) -> None:
        self.job.drain(job_id)

    def cancel(self, job_id: str) -> None:
        self.job.cancel(job_id)

    def end(self, fleet: Fleet, *, drain: bool = True) -> None:
        """Stop their fleet, and cancel them all."""
        if os.getpid() == self._pid:  # a forked child's exit is not ours
            fleet.stop()
            line = self.job.cancelling_all if drain else self.job.stopping_all
            self.job.run("sh", "-c", line(self.name))

    def job_of(self, report: StatusReport, job_ids: list[str]) -> dict[int, str]:
        ids = {self.job.label(job_id): job_id for job_id in job_ids}
        labels = report.driver.worker_labels
        return {worker: ids[label] for worker, label in labels.items() if label in ids}

    def last_words(self, job_id: str) -> str:
        """With the words themselves, since the file may go with its cluster."""
        path, said = self.job.output(self._folder, job_id), ""
        with contextlib.suppress(OSError):
            said = " ".join(path.read_bytes()[-_LAST_BYTES:].decode(errors="replace").split())
        return f"it said {said!r}; see {path}" if said else f"see {path}"


def _check_worker_options(options: Sequence[str]) -> None:
    """Only their names: a value may be a path or a variable that only the nodes have."""
    command = [sys.executable, "-P", "-m", "tidegraph", "worker", "--help", *options]
    if options and (done := subprocess.run(command, capture_output=True, text=True)).returncode:
        reason = done.stderr.removeprefix("tidegraph:").strip()
        raise ValueError(f"tidegraph worker would refuse its options: {reason}")
