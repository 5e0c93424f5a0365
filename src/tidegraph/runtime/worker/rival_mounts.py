"""Tell whether another worker's network mount, which has another source, is the same storage.

The *sign* of a mount is the time at which its top folder last changed. No copy can be given that,
and reading it needs no right to write. A change between two looks only calls for another try.
Storage may hang, so a thread looks.
"""

import asyncio
import contextlib
import os
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.wire import Look
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.worker.looks import Looks

_FIRST_PAUSE, _LONGEST_PAUSE = 1.0, 30.0
_MICROS: Final = 1_000_000

Rival = tuple[str, str]  # a mount point, and the other's storage there

_threads: Final[dict[bytes, DaemonPool]] = {}  # by mount point, so that one cannot hold up another


class Rivals:
    def __init__(self, looks: Looks, changed: Callable[[], None]) -> None:
        self.alike: set[Rival] = set()
        self.unlike: set[Rival] = set()  # neither top has changed between two tries
        self._looks, self._changed = looks, changed
        self._tasks: dict[Rival, asyncio.Task[None]] = {}

    def compare(self, rivals: set[Rival]) -> None:
        """These and no others."""
        for rival in self._tasks.keys() - rivals:
            self._tasks.pop(rival).cancel()
        self.alike &= rivals
        self.unlike &= rivals
        for rival in rivals - self._tasks.keys():
            self._tasks[rival] = asyncio.create_task(self._keep_comparing(rival))

    async def _keep_comparing(self, rival: Rival) -> None:
        look, pause, last = Look(os.fsencode(rival[0]), storage=rival[1]), _FIRST_PAUSE, (b"", b"")
        while True:
            answers = asyncio.Queue[bytes]()
            self._looks.ask(look, answers.put_nowait)
            signs = await sign_of(look.path), await answers.get()
            if all(signs) and _agree(*map(int, signs)):
                break
            if all(signs) and signs == last and rival not in self.unlike:
                self.unlike.add(rival)
                self._changed()
            await asyncio.sleep(pause)
            pause, last = min(2 * pause, _LONGEST_PAUSE) if signs == last else _FIRST_PAUSE, signs
        self.alike.add(rival)
        self.unlike.discard(rival)
        self._changed()


def sign_of(point: bytes) -> asyncio.Future[bytes]:
    """It is blank if that cannot be read."""

    def look() -> bytes:
        with contextlib.suppress(OSError):  # NFS asks its server again as a folder is opened
            os.close(os.open(point, os.O_RDONLY | os.O_DIRECTORY))
        with contextlib.suppress(OSError):
            return b"%d" % (os.stat(point).st_ctime_ns // 1000)
        return b""

    return _threads.setdefault(point, DaemonPool(1, "tidegraph-rival")).run(look)


def _agree(one: int, other: int) -> bool:
    """Some protocols give only whole seconds."""
    step = 1 if one % _MICROS and other % _MICROS else _MICROS
    return one // step == other // step
