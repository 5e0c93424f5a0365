"""Keep tasks confined as things change: hide what is new, and end what is left behind."""

import asyncio
import contextlib
import logging
import os
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Final

import msgspec
import psutil

from tidegraph.net.spawn import NOWHERE, python_command
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.confinement import Policy, paths, privileges
from tidegraph.runtime.confinement.shelter import FORMER_SECONDS

logger = logging.getLogger(__name__)

PYTHON_HOME: Final[dict[str, str]] = {"PYTHONHOME": f"{sys.base_prefix}:{sys.base_exec_prefix}"}
"""With this, a starting Python does not search the folders above it for its library."""

_PROGRAM: Final = "tidegraph.runtime.confinement.later"
_LOOK_SECONDS: Final = 0.5
_HIDING_SECONDS: Final = 60.0
_SWEEPS: Final = 60  # a second apart, since a revoked analyst's executors take a while to end


async def watch(has_changed: Callable[[], bool], changed: Callable[[], None]) -> None:
    """The question is asked in a thread, since storage may hang."""
    pool = DaemonPool(1, "tidegraph-guard")
    while True:
        await asyncio.sleep(_LOOK_SECONDS)
        with contextlib.suppress(RuntimeError):  # there is no thread to be had just now
            if await pool.run(has_changed):
                changed()


class Folder:
    """Tells when a folder is made or mounted again, or executors may have started with it open."""

    def __init__(self, path: str) -> None:
        self.is_former = False
        self._path = path
        self._seen: list[paths.Identity] = []
        self._mounted: tuple[paths.Mount, ...] = ()
        self._others: set[str] = set()  # the names that other mounts give it

    def is_new(self) -> bool:
        began = time.monotonic()
        now = paths.identity(self._path)
        is_shown_again = now is not None and self._has_new_name()
        was_silent = self.is_former and time.monotonic() > began + FORMER_SECONDS / 2
        before, self._seen = self._seen or [now], [now]
        return now is not None and (was_silent or is_shown_again or [now] != before)

    def _has_new_name(self) -> bool:
        if (mounted := paths.mount_table()) == self._mounted:
            return False
        before, self._others = self._others, paths.other_names([self._path])
        self._mounted = mounted
        return bool(self._others - before)


def wary_command(module: str, policy: Policy) -> list[str]:
    """For a Python that is not confined, and so must not look where a task could leave settings."""
    *_, program = python_command(module)
    places = [path for path in sys.path if os.path.isabs(path) and policy.can_protect(path)]
    python = os.path.realpath(getattr(sys, "_base_executable", sys.executable))
    return [python, "-S", "-P", "-c", f"import sys; sys.path[:] = {places!r}\n{program}"]


async def hide_from_running(policy: Policy) -> None:
    """New executors have the new policy, but tasks that are running may have hours to go."""

    def run() -> None:
        request = msgspec.msgpack.encode(policy)
        command, env = wary_command(_PROGRAM, policy), os.environ | PYTHON_HOME
        subprocess.run(command, input=request, cwd=NOWHERE, env=env, timeout=_HIDING_SECONDS)

    try:
        await DaemonPool(1, "tidegraph-guard").run(run)
    except (OSError, RuntimeError, subprocess.TimeoutExpired) as error:
        logger.warning("Cannot hide new paths from the tasks that are running: %s", error)


async def sweep(known: Callable[[], list[int]]) -> None:
    for _ in range(_SWEEPS):
        end_strays(known())
        await asyncio.sleep(1)


def end_strays(known: list[int]) -> None:
    """Kill the confined processes that have outlived their executors. The worker adopted them."""
    if not all(known):  # one that is starting cannot be told from them
        return
    with contextlib.suppress(OSError, psutil.Error):
        living = {_family(pid) for pid in (os.getpid(), *known)} - {None}
        for child in psutil.Process().children():
            if child.pid not in known and _family(child.pid) not in living:
                _end_family(child)


def _end_family(child: psutil.Process) -> None:
    with contextlib.suppress(psutil.Error):
        child.suspend()
        for process in (*child.children(recursive=True), child):
            with contextlib.suppress(psutil.Error):
                process.kill()


def _family(pid: int) -> object:
    """What an executor has in common with its descendants alone."""
    try:
        return os.readlink(f"/proc/{pid}/ns/mnt"), privileges.brand_of(pid)
    except (FileNotFoundError, ProcessLookupError, PermissionError):
        return None
