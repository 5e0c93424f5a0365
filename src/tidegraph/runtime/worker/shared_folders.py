"""Tell whether this worker has the folders that its cluster declares as shared.

Storage may hang, so a thread looks at them. The kernel says when mounts change, and asking it costs
so little that it is done before each batch starts, and before any result is believed.
"""

import asyncio
import contextlib
import errno
import logging
import os
import select
from collections.abc import Callable, Iterable
from typing import Final

from tidegraph.filesystem import homes
from tidegraph.filesystem.anchors import HOME
from tidegraph.filesystem.mounts import mount_table
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.confinement.paths import is_within
from tidegraph.runtime.worker import own_mounts

logger = logging.getLogger(__name__)

_AGAIN_SECONDS: Final = 2.0
_SILENT: Final = "it does not answer"
_OF_THIS_PROCESS: Final = errno.EMFILE, errno.ENFILE, errno.ENOMEM

_Found = tuple[dict[str, str], list[str], list[bytes]]  # why each is lacking, real paths, mounts


class SharedFolders:
    def __init__(self, changed: Callable[[], None]) -> None:
        """That is called when these are lost or found, or there is more to say of those lacking."""
        self.lacking: dict[str, str] = {}  # with why. It is empty during the first look too
        self.are_there = True
        self._changed = changed
        self._declared: list[str] = []
        self._paths: list[str] = []  # with their real ones
        self._mounts: list[bytes] = []
        self._looker: asyncio.Task[None] | None = None
        self._loop = asyncio.get_running_loop()
        self._changes, self._opened = select.poll(), contextlib.ExitStack()

    def declare(self, folders: list[str]) -> None:
        if folders != self._declared:
            self.close()
            self._declared = folders
            if folders:
                self._changes = own_mounts.watch(self._opened, self.check)
                self._doubt()
            else:
                self._conclude({})

    def check(self) -> bool:
        """Whether they are all there, and have been since they were looked at."""
        if self._declared and self.are_there and self._changes.poll(0):
            try:
                is_same = _mounts_over(self._paths, _read_table()) == self._mounts
            except OSError:
                is_same = False
            if not is_same:
                self._doubt()
        return self.are_there

    def close(self) -> None:
        self._declared = []
        self._opened.close()
        if self._looker is not None:
            self._looker.cancel()

    def _doubt(self) -> None:
        """Take them for absent until they have been looked at."""
        if self._looker is not None:
            self._looker.cancel()
        self._looker = self._loop.create_task(self._keep_looking(self._declared))
        self.are_there = False
        self._changed()

    async def _keep_looking(self, folders: list[str]) -> None:
        """A server can also withdraw a folder, or bring it back, with no change of mounts."""
        while True:
            with contextlib.suppress(OSError, RuntimeError):  # short of descriptors or threads
                if (found := await self._look(folders)) is None:
                    continue
                lacking, self._paths, self._mounts = found
                self._conclude(lacking)
            await asyncio.sleep(_AGAIN_SECONDS)

    async def _look(self, folders: list[str]) -> _Found | None:
        """``None`` if mounts have changed meanwhile, which also frees it from one that hangs."""
        before, waiting_for = _read_table(), list[str]()
        look = DaemonPool(1, "tidegraph-shared").run(lambda: _look(folders, waiting_for))
        while not (await asyncio.wait([look], timeout=_AGAIN_SECONDS))[0]:
            if _mounts_over(folders, _read_table()) != _mounts_over(folders, before):
                return None
            if not self.are_there:
                self._conclude(dict.fromkeys(waiting_for[-1:] or folders, _SILENT))
        lacking, paths = look.result()
        self.check()  # whose news is not to be lost by what follows
        mounts = _mounts_over(paths, before)
        return (lacking, paths, mounts) if mounts == _mounts_over(paths, _read_table()) else None

    def _conclude(self, lacking: dict[str, str]) -> None:
        if lacking != self.lacking or self.are_there == bool(lacking):
            for folder, why in lacking.items():
                logger.warning("Taking no task, for want of the shared folder %s: %s", folder, why)
            if self.lacking and not lacking:
                logger.info("The shared folders are there, so this worker takes tasks")
            self.lacking, self.are_there = lacking, not lacking
            self._changed()


def _look(folders: list[str], begun: list[str]) -> tuple[dict[str, str], list[str]]:
    lacking, paths = {}, list(folders)
    for folder in folders:
        begun.append(folder)
        paths.append(real := os.path.realpath(folder))
        try:
            if why := _why_lacking(real):
                lacking[folder] = why
        except OSError as error:
            if error.errno in _OF_THIS_PROCESS:
                raise
            lacking[folder] = (error.strerror or "it cannot be read").lower()
    return lacking, paths


def _why_lacking(folder: str) -> str:
    if homes.is_shared(folder):  # which makes an automounter mount it
        return ""
    with os.scandir(folder) as entries:
        is_empty = all(entry.name == HOME for entry in entries)
    on_top = {mount.point: mount for mount in mount_table()}.get(folder)
    if on_top is not None and on_top.is_remote and not is_empty:
        return ""
    return "it is not mounted, or `tidegraph share` has not marked it"


def _read_table() -> list[bytes]:
    with open(own_mounts.TABLE, "rb") as file:
        return file.read().splitlines()


def _mounts_over(paths: Iterable[str], table: list[bytes]) -> list[bytes]:
    """What an automounter has mounted does not count, since it comes back when it is wanted."""
    points = [(os.fsdecode(line.split()[4]).replace(r"\040", " "), line) for line in table]
    over = [(point, line) for point, line in points if any(is_within(x, [point]) for x in paths)]
    automatic = [point for point, line in over if b" - autofs " in line]
    return [b" ".join(line.split()[:5]) for point, line in over if not is_within(point, automatic)]
