"""The workers of ``tidegraph up``, whose own process goes on to be the scheduler."""

import contextlib
import os
import signal
from collections.abc import AsyncIterator, Iterator
from typing import TYPE_CHECKING

from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.launcher import fork_child, run_workers

if TYPE_CHECKING:  # the workers are forked before the scheduler is imported
    from tidegraph.runtime.scheduler.driver import Service


@contextlib.contextmanager
def local_workers(config: WorkerConfig, count: int) -> Iterator["Service"]:
    """Give a scheduler's service that starts the workers. They are stopped on leaving.

    They must be forked before there is an event loop. But they must not start before our
    scheduler has taken the cluster file over, which it refuses to do if another is running.
    """
    cue, give_cue = os.pipe()

    def run_on_cue() -> int:
        os.close(give_cue)
        os.setsid()  # Linux shares processors among sessions first, so ours keeps a share
        return run_workers(config, count) if os.read(cue, 1) else 0

    @contextlib.asynccontextmanager
    async def start(driver: object) -> AsyncIterator[None]:
        os.write(give_cue, b"!")
        yield

    launcher = fork_child("launcher of workers", run_on_cue)
    os.close(cue)
    try:
        yield start
    finally:
        os.close(give_cue)
        os.kill(launcher, signal.SIGINT)
        os.waitpid(launcher, 0)
