"""Where a log's files are, and what is in them.

Any number of processes may share one log folder::

    scheduler-<epoch>/
        000000.events       the first segment starts from the core's settings
        000001.snapshot     later ones start from the pickled core
        000001.events
        000001.names        key names of the graphs that arrived during the segment
        lock                held for as long as the writer lives
    files-<epoch>/          the scheduler's second core, once a task has written a file
    worker-<origin>-<incarnation>/
        ...

A scheduler that has resumed an earlier one's state starts from a snapshot. Its workers' logs carry
on, so they are named by the *origin*: the epoch in which that state began.

``.events`` and ``.names`` files are sequences of ``frames``. The first frame of a segment is its
:class:`Header`, and each later one is a step: its time, its stimuli, and a digest of its
instructions. The instructions themselves are not kept, because replaying gives them back.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, NamedTuple

import msgspec

from tidegraph.protocol.begun import FileSettings
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.protocol.worker_io import WorkerSettings

CoreSettings = SchedulerSettings | WorkerSettings | FileSettings

FORMAT: Final = 1

EVENTS: Final = ".events"
SNAPSHOT: Final = ".snapshot"
NAMES: Final = ".names"
LOCK: Final = "lock"

SCHEDULER: Final = "scheduler"
WORKER: Final = "worker"
FILES: Final = "files"
DEFAULT_LIMITS: Final = {SCHEDULER: 4 << 30, WORKER: 256 << 20, FILES: 256 << 20}
DEFAULT_BUFFERS: Final = {SCHEDULER: 256 << 20, WORKER: 32 << 20, FILES: 32 << 20}

RAISED: Final = 0
"""Stands for the digest of a step in which the core raised."""


@dataclass(frozen=True)
class LogSettings:
    """Where to log. Without a ``folder`` nothing is written.

    ``limit`` is the bytes that one process's log may fill, or 0 for its kind's default. The logs
    of ended processes of that kind may together fill as much again. ``ship_to`` is a second
    folder, usually on shared storage, that is brought up to date every ``ship_seconds``.
    ``buffer`` is the bytes of steps that may wait in memory for a disk that is full or failing,
    or 0 for the default. Key names may take as much again.
    """

    folder: Path | None = None
    limit: int = 0
    ship_to: Path | None = None
    ship_seconds: float = 1.0
    buffer: int = 0


class Resumed(NamedTuple):
    """A core that an earlier process began."""

    core: Any
    origin: int
    steps: int


class Header(msgspec.Struct):
    format: int
    protocol: int
    version: str
    epoch: int
    settings: CoreSettings
    first_step: int
    unlogged: int  # steps just before this segment that a failing disk did not take
    wall_offset: float  # add it to a step's time to get Unix time
    host: str
    pid: int
    origin: int = 0  # if the core was resumed, the epoch in which it began


def kind_of(settings: CoreSettings) -> str:
    return {WorkerSettings: WORKER, FileSettings: FILES}.get(type(settings), SCHEDULER)


def log_name(epoch: int, settings: CoreSettings) -> str:
    if isinstance(settings, WorkerSettings):
        return f"{WORKER}-{epoch}-{settings.worker}"
    return f"{kind_of(settings)}-{epoch}"


def segment_file(log: Path, number: int, suffix: str) -> Path:
    return log / f"{number:06d}{suffix}"


def segment_numbers(log: Path, suffix: str) -> list[int]:
    return sorted(int(path.stem) for path in log.glob(f"*{suffix}") if path.stem.isdigit())
