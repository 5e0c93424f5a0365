"""The scheduler's process, which drives the scheduler's core and decides nothing.

* ``process`` starts it: credentials, epoch, port, signals.
* ``driver`` steps the core once a turn, and carries out the instructions.
* ``workers`` and ``clients`` turn each session's messages into stimuli.
* ``graphs``, ``spools`` and ``disk`` keep user data, which the core never sees.
* ``inbox`` bounds the work of a turn; ``outbox`` and ``relay`` send user data on in pieces.
* ``postponing`` and ``detour`` hold orders back: to save a system call, or to wait for the disk.
* ``probe`` looks for proof that a worker has exited, and ``queries`` answers questions.
* ``stalls`` times the event loop, and ``heap`` keeps allocation and collection out of its way.

Importing this package is cheap. The core and numpy load only when a scheduler is run.
"""

from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import TYPE_CHECKING

from tidegraph.runtime.scheduler.config import SchedulerConfig

if TYPE_CHECKING:
    from tidegraph.runtime.scheduler.driver import Driver

__all__ = ["SchedulerConfig", "Service", "run_scheduler"]

Service = Callable[["Driver"], AbstractAsyncContextManager[object]]
"""Something that shares the scheduler's event loop while it runs, such as a dashboard."""


def run_scheduler(config: SchedulerConfig, services: Sequence[Service] = ()) -> None:
    """Be a scheduler until SIGTERM, SIGINT or ``Driver.stop``. Call it on the main thread.

    Services are entered before the cluster file is written, so the file means "ready". Trouble
    with the port or the files raises ``OSError``, and a malformed address ``ValueError``.
    """
    from tidegraph.runtime.scheduler.process import run

    run(config, services)
