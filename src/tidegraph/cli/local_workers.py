"""The workers of ``tidegraph up``, whose own process goes on to be the scheduler."""

import asyncio
import contextlib
import logging
import os
import signal
import time
from collections.abc import AsyncIterator, Iterator
from typing import TYPE_CHECKING, Final

from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.launcher import fork_child, run_workers

if TYPE_CHECKING:  # the workers are forked before the scheduler is imported
    from tidegraph.runtime.scheduler.driver import Driver, Service

logger = logging.getLogger(__name__)

_STOP_SIGNALS: Final = signal.SIGTERM, signal.SIGINT
_EXIT_SECONDS: Final = 5.0
_STOP_SECONDS: Final = 20.0
_PEEK: Final = os.WEXITED | os.WNOHANG | os.WNOWAIT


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
    async def start(driver: "Driver") -> AsyncIterator[None]:
        os.write(give_cue, b"!")
        with contextlib.ExitStack() as stack:
            if driver.config.state_dir:  # or nothing would know of what is saved
                draining = _drain_when_asked(driver, launcher, config.drain_grace)
                stack.callback(asyncio.create_task(draining).cancel)
            yield

    launcher = fork_child("launcher of workers", run_on_cue)
    os.close(cue)
    try:
        yield start
    finally:
        os.close(give_cue)
        os.kill(launcher, signal.SIGINT)
        deadline = time.monotonic() + _STOP_SECONDS
        while not os.waitid(os.P_PID, launcher, _PEEK) and time.monotonic() < deadline:
            time.sleep(0.01)
        os.kill(launcher, signal.SIGKILL)  # a worker may be frozen, and all of them die with this
        os.waitpid(launcher, 0)


async def _drain_when_asked(driver: "Driver", launcher: int, grace: float) -> None:
    """So that what the workers hold is saved. A second signal stops the scheduler at once."""
    from tidegraph.core.scheduler import views

    loop, asked = asyncio.get_running_loop(), asyncio.Event()
    for number in _STOP_SIGNALS:
        loop.add_signal_handler(number, asked.set)
    await asked.wait()
    for number in _STOP_SIGNALS:
        loop.add_signal_handler(number, driver.stop)
    logger.info("draining the workers; a second signal stops them at once, and may lose data")
    os.kill(launcher, signal.SIGTERM)
    deadline = loop.time() + grace + _EXIT_SECONDS
    while loop.time() < deadline and not os.waitid(os.P_PID, launcher, _PEEK):
        if driver.core.workers and views.is_drained(driver.core):
            break
        await asyncio.sleep(0.05)
    driver.stop()
