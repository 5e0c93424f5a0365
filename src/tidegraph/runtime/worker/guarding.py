"""Keep tasks confined as things change: hide what is new, and end what is left behind."""

import asyncio
import contextlib
import logging
import os
import subprocess
from collections.abc import Callable, Iterable
from typing import Final

import msgspec
import psutil

from tidegraph.filesystem.mounts import mount_table
from tidegraph.net.spawn import NOWHERE, python_command
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.confinement import Policy, paths, privileges

logger = logging.getLogger(__name__)

_PROGRAM: Final = "tidegraph.runtime.confinement.later"
_LOOK_SECONDS: Final = 0.5
_HIDING_SECONDS: Final = 60.0
_SWEEPS: Final = 60  # a second apart, since a revoked analyst's executors take a while to end


async def watch(look: Callable[[], set[object]], changed: Callable[[], None]) -> None:
    """Calls back when there is something new. It looks in a thread, since storage may hang."""
    pool, seen = DaemonPool(1, "tidegraph-guard"), None
    while True:
        with contextlib.suppress(RuntimeError):  # there is no thread to be had just now
            before, seen = seen, await pool.run(look)
            if before is not None and seen - before:
                changed()
        await asyncio.sleep(_LOOK_SECONDS)


def identities(names: Iterable[str]) -> set[object]:
    """A mount or a rule lasts only as long as what it is on, and none is on what is not there."""
    tops = {mount.point: mount for mount in mount_table()}  # which may hang
    return {(name, found) for name in names if (found := tops.get(name) or paths.identity(name))}


async def hide_from_running(policy: Policy) -> None:
    """New executors have the new policy, but tasks that are running may have hours to go."""

    def run() -> None:
        request = msgspec.msgpack.encode(policy)
        subprocess.run(
            python_command(_PROGRAM), input=request, cwd=NOWHERE, timeout=_HIDING_SECONDS
        )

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
