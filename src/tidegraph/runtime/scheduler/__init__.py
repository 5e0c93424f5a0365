"""The scheduler's process, which drives the scheduler's core and decides nothing.

* ``process`` starts it: credentials, epoch, port, signals.
* ``driver`` steps the core once a turn, and carries out the instructions.
* ``sessions`` turns workers' and clients' messages into stimuli, and sends orders and data back.
* ``storage`` keeps user data, which the core never sees.
* ``state`` keeps all that on disk for a successor, and ``standby`` waits to be one.
* ``jobs`` follows each job for its page and its report, and keeps their history.
* ``inbox`` bounds the work of a turn.
* ``stalls`` times the event loop, and ``heap`` keeps allocation and collection out of its way.

Importing this package is cheap. The core and numpy load only when a scheduler is run.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from tidegraph.runtime.scheduler.config import SchedulerConfig

if TYPE_CHECKING:
    from tidegraph.runtime.scheduler.driver import Service

__all__ = ["SchedulerConfig", "run_scheduler"]


def run_scheduler(config: SchedulerConfig, services: Sequence["Service"] = ()) -> None:
    """Be a scheduler until SIGTERM, SIGINT or ``Driver.stop``. Call it on the main thread.

    Services are entered before the cluster file is written, so the file means "ready". Trouble
    with the port or the files raises ``OSError``, and a malformed address ``ValueError``.
    """
    from tidegraph.runtime.scheduler.process import run

    run(config, services)
