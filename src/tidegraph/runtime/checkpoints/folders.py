"""The scheduler's part: a folder on shared storage for each graph, for as long as it lives.

Workers make no folders, and a folder is renamed before it is emptied. So a worker that writes
late, or was frozen in the middle of a write, fails and leaves nothing behind. Only for
``drain_packs`` do they make one, and their note then leads to it.
"""

import asyncio
import contextlib
import logging
import os
import re
import shutil
import stat
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import Final

from tidegraph.net.auth.seals import Seals
from tidegraph.runtime.checkpoints.packs import PackName, graph_folder
from tidegraph.runtime.checkpoints.threads import BRIEFLY, DaemonPool

logger = logging.getLogger(__name__)

_START_SECONDS: Final = 10.0
_CLOSE_SECONDS: Final = 5.0
_RETRY_SECONDS: Final = 2.0
_MARK_SECONDS: Final = 60.0
MARKER: Final = "in-use"  # which is also the folder's identity file
_REMOVED: Final = ".removed"
_GRAPH_FOLDER: Final = re.compile(r"(\d+)-(\d+)")


def root_of(storage: Path, seals: Seals) -> Path:
    """Clusters may share storage. Each has its own part, whose name lasts across restarts."""
    return storage.absolute() / f"tidegraph-{seals.storage_name}"


async def make_root(root: Path, with_results: Collection[Path] = ()) -> Path:
    """Make a cluster's own folder, and give its real path. Raises ``OSError``.

    It must exist before any worker joins, because only what exists can be hidden from tasks.
    """

    def make() -> Path:
        if not root.exists() and root.resolve() in with_results:
            raise OSError(
                f"{root} has detached jobs' results or kept data, but is not there. If it is gone "
                f"for good, run `tidegraph give-up {root.parent}`"
            )
        root.parent.mkdir(parents=True, exist_ok=True)
        make_private(root)
        return root.resolve()

    try:
        return await asyncio.wait_for(DaemonPool(1, "tidegraph-folders").run(make), _START_SECONDS)
    except TimeoutError:
        raise OSError(f"{root} did not answer in {_START_SECONDS:g} s") from None


class Folders:
    """A graph gets its folder after ``delay`` seconds, so that quick ones never touch storage."""

    def __init__(self, root: Path, epoch: int, delay: float, resumed: Iterable[int] = ()) -> None:
        """``epoch`` is the state's origin, and the ``resumed`` graphs keep their packs."""
        self.root = root
        self.problem = ""  # why the latest folder could not be made
        self._epoch = epoch
        self._delay = delay
        self._loop = asyncio.get_running_loop()
        self._due: dict[int, asyncio.TimerHandle] = {}
        self._begun: set[int] = set(resumed)  # graphs that may have a folder
        self._making: set[int] = set()
        self._marking: asyncio.Task[None] | None = None
        self._namer = DaemonPool(1, "tidegraph-folders", BRIEFLY)  # one, which keeps the order
        self._deleter = DaemonPool(1, "tidegraph-delete", BRIEFLY)  # slow, and must not delay that
        self._unwanted: set[Path] = set()
        self._cleaning: asyncio.Task[None] | None = None
        self._start = self._loop.create_task(self._remove_leftovers())

    def mark_root(self) -> None:
        """Keep a fresh file in it, against purges of what is empty or old.

        It cannot safely be made again, since a running task could open the new one.
        """

        async def mark() -> None:
            while True:
                with contextlib.suppress(OSError):
                    await self._namer.run((self.root / MARKER).touch)
                    await self._namer.run(lambda: os.utime(self.root))
                await asyncio.sleep(_MARK_SECONDS)

        self._marking = self._loop.create_task(mark())

    def expect(self, graph: int) -> None:
        self._due[graph] = self._loop.call_later(self._delay, self._make, graph)

    def hurry(self, graph: int) -> None:
        """A worker is about to write there. If it is too early, it is asked again.

        A folder that was made before may have gone since, in a purge of old or empty ones.
        """
        if (timer := self._due.get(graph)) is not None:
            timer.cancel()
            self._make(graph)
        elif graph in self._begun and graph not in self._making:
            self._make(graph)

    def make_now(self, graph: int) -> asyncio.Future[Path]:
        """Give a graph's folder once it exists, and would outlast a power cut."""
        self._begun.add(graph)

        def make() -> Path:
            make_private(folder := graph_folder(self.root, self._epoch, graph))
            for above in (self.root, self.root.parent):
                descriptor = os.open(above, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)
            return folder

        return self._namer.run(make)

    def adopt(self, graph: int) -> None:
        """A worker may have made its folder."""
        self._begun.add(graph)

    def delete_packs(self, graph: int, packs: list[int]) -> None:
        def delete() -> None:
            for pack in packs:
                name = PackName(self._epoch, graph, pack)
                for path in name.unfinished_path(self.root), name.path(self.root):
                    with contextlib.suppress(OSError):  # then it goes with its folder
                        path.unlink()

        self._deleter.run(delete)

    def remove(self, graph: int) -> None:
        if (timer := self._due.pop(graph, None)) is not None:
            timer.cancel()
        if graph in self._begun:
            self._begun.remove(graph)
            self._discard([graph_folder(self.root, self._epoch, graph)])

    async def close(self, is_last: Callable[[], bool] = bool) -> None:
        """What storage is too slow for, a successor does.

        The root goes only if it is empty, and no other scheduler carries on with these workers.
        Their tasks would see a new root, since only this one is hidden from them.
        """
        if self._marking is not None:
            self._marking.cancel()
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_CLOSE_SECONDS):
                await self._start
                if self._cleaning is not None:
                    await self._cleaning
                if await self._namer.run(is_last):
                    await self._namer.run(lambda: (self.root / MARKER).unlink(missing_ok=True))
                    await self._namer.run(self.root.rmdir)

    def _make(self, graph: int) -> None:
        def made(making: asyncio.Future[None]) -> None:
            self._making.discard(graph)
            error = making.exception()
            if error and not self.problem:
                logger.warning("cannot make a folder for checkpoints: %s", error)
            self.problem = str(error or "")
            if error and graph in self._begun:
                self._due[graph] = self._loop.call_later(_RETRY_SECONDS, self._make, graph)

        self._due.pop(graph, None)
        self._begun.add(graph)
        self._making.add(graph)
        folder = graph_folder(self.root, self._epoch, graph)
        self._namer.run(lambda: make_private(folder)).add_done_callback(made)

    async def _remove_leftovers(self) -> None:
        try:
            names = await self._namer.run(lambda: os.listdir(self.root))
        except OSError as error:
            logger.warning("cannot look for old checkpoints: %s", error)
            return
        unwanted = [
            self.root / name[0]
            for name in filter(None, map(_GRAPH_FOLDER.match, names))
            if int(name[1]) < self._epoch
            or (int(name[1]) == self._epoch and int(name[2]) not in self._begun)
        ]
        self._discard(unwanted)

    def _discard(self, folders: list[Path]) -> None:
        self._unwanted.update(folders)
        if self._cleaning is None:
            self._cleaning = self._loop.create_task(self._clean())

    async def _clean(self) -> None:
        """NFS will not remove a folder while a file in it is open, so failures are tried again."""
        while folders := list(self._unwanted):
            await self._namer.run(lambda: _each(_rename, folders))
            done = await self._deleter.run(lambda: _each(_delete, folders))
            self._unwanted.difference_update(done)
            if len(done) < len(folders):
                await asyncio.sleep(_RETRY_SECONDS)
        self._cleaning = None


def make_private(folder: Path) -> None:
    """Except to the group of a set-group-ID parent, for workers that run as another user."""
    folder.mkdir(mode=0o700, exist_ok=True)
    if (above := folder.parent.stat().st_mode) & stat.S_ISGID:
        folder.chmod(stat.S_IRWXU | stat.S_ISGID | (above & stat.S_IRWXG))


def _each(act: Callable[[Path], None], folders: list[Path]) -> list[Path]:
    """Gives those for which it worked."""
    done = []
    for folder in folders:
        with contextlib.suppress(OSError):
            act(folder)
            done.append(folder)
    return done


def _rename(folder: Path) -> None:
    folder.rename(folder.with_suffix(_REMOVED))


def _delete(folder: Path) -> None:
    for path in folder.with_suffix(_REMOVED), folder:  # a full store can refuse even a rename
        if path.exists():
            shutil.rmtree(path)
