"""A second copy of the state, on other storage, from which a lost or old one catches up.

::

    in-use                    see ``identities``
    mark                      as in ``marks``
    epoch-<epoch>/            the state's files, as that epoch's scheduler has them
    epoch-<epoch>-<claimer>/  the same, once a successor has taken it
    set-aside/                the last whole copy of an earlier state
    users-known.json          see ``roster``

Each step is synced here too before anything that waited for it happens. Each scheduler fills a
folder of its own, and removes its predecessor's only when that one is whole.

A mirror that fails stops nothing. If it misses a step it loses its ``about.json``, so that it
cannot pass for current, and the next snapshot that reaches it makes it whole again.

If it is the state's own disk that is full or fails, the mirror *stands in*: the writer puts the
state straight into its folder, and nothing is copied.
"""

import contextlib
import logging
import os
import re
import secrets
import shutil
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Final

from tidegraph.eventlog import frames
from tidegraph.net.auth.clusterfile import ClusterFile, make_folders, write_private
from tidegraph.runtime.scheduler.state import files
from tidegraph.runtime.scheduler.state.folder import (
    SET_ASIDE,
    Superseded,
    overwrite,
    require_own,
    sync_path,
)
from tidegraph.runtime.scheduler.state.identities import Site, stamp
from tidegraph.runtime.scheduler.state.ledger import GraphEntry, Ledger

logger = logging.getLogger(__name__)

_FOLDER: Final = re.compile(r"epoch-(\d+)(?:-(\d+))?")
_CORE: Final = re.compile(r"(log|snapshot|spare|user-data-\d+)-\d+")
_MARK: Final = "mark"
_DRAFT: Final = "snapshot.draft"


class NoMirror:
    """Only ``log`` and ``begin_log`` are for the event loop. The rest wait for the disk."""

    may_stand_in = False
    stands_in = False
    root: Path | None = None
    path: Path | None = None  # of this scheduler's copy

    @property
    def problem(self) -> str:
        return ""

    def claim(self) -> None:
        """From now on no predecessor changes what ``earlier`` gives."""

    def earlier(self) -> Path | None:
        """The last whole copy. Raises ``OSError`` if there is no telling."""
        return None

    def predecessors(self) -> list[Path]:
        """Their copies, whole or not, the latest first. Raises ``OSError`` as ``earlier`` does."""
        return []

    def adopt(self, state: Path, ledger: Ledger) -> None:
        """Begin with a copy of a state that has been resumed."""

    def take(self, copy: Path) -> None:
        """Begin with a predecessor's copy itself."""

    def stand_in(self, why: str) -> None:
        """Leave the folder to the writer."""

    def stand_down(self) -> None:
        """It is whole again after the next snapshot, and keeps what it has until then."""

    def last_mark(self) -> bytes:
        """Raises ``OSError`` as ``earlier`` does."""
        return b""

    def leave_mark(self, mark: bytes) -> None:
        pass

    def begin_log(self, number: int) -> None:
        pass

    def log(self, data: bytes) -> None:
        pass

    def sync(self) -> None:
        """Raises ``Superseded`` if a successor may not have seen these steps."""

    def prepare(self, draft: Path, needed: Iterable[Path], new: Iterable[Path]) -> None:
        """Copy a snapshot, and what it needs. The ``new`` files may have old ones' names."""

    def publish(self, number: int) -> None:
        pass

    def tidy(self, graphs: Mapping[int, GraphEntry], is_living: Callable[[int], bool]) -> None:
        pass

    def keep(self, kept: Sequence[Path]) -> None:
        pass

    def remove(self, name: str) -> None:
        pass

    def disown(self) -> None:
        pass

    def close(self) -> None:
        pass


class Mirror(NoMirror):
    may_stand_in = True

    def __init__(
        self, root: Path, cluster: ClusterFile, site: Site, makes_parent: bool = True
    ) -> None:
        """``root`` is the real path of the cluster's own part."""
        self._site, self._makes_parent = site, makes_parent
        self._about, self._epoch = files.About.of(cluster), cluster.epoch
        self._root = self.root = root
        self._origin = cluster.epoch  # of the state that goes on
        self._path = self.path = self._root / f"epoch-{cluster.epoch}"
        self._pending: deque[int | bytes] = deque()  # a number begins a log
        self._file: int | None = None  # of the latest log, unless some of it is missing
        self._number = self._length = 0
        self._has: set[str] = set()
        self._failures = 0
        self._prepared: int | None = None  # how many there had been, as a whole draft was begun
        self._published = 0
        self._problem = ""

    @property
    def problem(self) -> str:
        return self._problem

    @contextlib.contextmanager
    def _trying(self, vital: bool = False) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._failures += 1
            if not self.problem:
                logger.error("cannot keep the state's mirror in %s: %s", self._root.parent, error)
            self._problem = f"cannot keep its mirror in {self._root.parent}: {error}"
            if vital:
                self.close()
                self.disown()

    def _make_folder(self) -> None:
        if not self._path.is_dir():
            self._has.clear()
            self._require_mounted()
            if self._makes_parent:
                make_folders(self._root.parent, 0o700)
            require_own(self._root.parent)
            make_folders(self._root, 0o700)
            require_own(self._root)
            stamp(self._site, self._epoch)
            make_folders(self._path, 0o700)

    def _require_mounted(self) -> None:
        if not self._site.is_mounted():
            raise OSError(f"it was on {self._site.mount}, which is not mounted")

    def _ours_and_older(self) -> list[tuple[int, Path]]:
        found = _folders(self._root)
        return [(writer, path) for writer, claimer, path in found if claimer <= self._epoch]

    # At the start.

    def claim(self) -> None:
        with self._trying():
            self._make_folder()
            for writer, path in self._ours_and_older():
                if path != self._path:
                    path.rename(self._root / f"epoch-{writer}-{self._epoch}")

    def earlier(self) -> Path | None:
        for _, path in reversed(self._ours_and_older()):
            if files.ABOUT in os.listdir(path):
                require_own(self._root)
                return path
        return None

    def predecessors(self) -> list[Path]:
        self._require_mounted()
        found = [path for _, path in reversed(self._ours_and_older()) if path != self._path]
        if found:
            require_own(self._root)
        return found

    def adopt(self, state: Path, ledger: Ledger) -> None:
        self._origin = ledger.origin
        if self.stands_in:
            with contextlib.suppress(OSError):
                self._remove_older()
            return
        with self._trying(vital=True):
            self._make_folder()
            for writer, path in reversed(self._ours_and_older()):
                if writer >= ledger.origin and path != self._path:
                    self._inherit(path, ledger)
            for name in set(os.listdir(state)) - self._has:
                if _is_mirrored(name):
                    self._copy(state / name)
            self._declare_whole()
            self._remove_older()

    def _inherit(self, copy: Path, ledger: Ledger) -> None:
        """``kept_files`` take too long to check now, and this may be their sound copy."""
        counts = files.filed_data(ledger)
        kept = (x.name for x in copy.glob("*") if files.kept_graph(x.name) in ledger.graphs)
        for name in {*counts, *kept} - self._has:
            with contextlib.suppress(OSError):  # then the state's is copied
                if name not in counts or files.is_intact(copy / name, counts[name], ledger):
                    link_or_copy(copy / name, self._path / name)
                    self._has.add(name)

    # Standing in.

    def take(self, copy: Path) -> None:
        copy.rename(self._path)  # which is empty, if it is there
        sync_path(self._root)

    def stand_in(self, why: str) -> None:
        self.close()
        self._pending.clear()  # none of which has been synced
        self.stands_in, self._published = True, 0
        self._problem = f"{why}, so it is only in its mirror in {self._root.parent}"

    def stand_down(self) -> None:
        self.stands_in = False
        with contextlib.suppress(OSError):
            self._has = set(os.listdir(self._path))

    # Steps.

    def begin_log(self, number: int) -> None:
        if not self.stands_in:
            self._pending.append(number)

    def log(self, data: bytes) -> None:
        if not self.stands_in:
            self._pending.append(data)

    def sync(self) -> None:
        for _ in range(count := len(self._pending)):
            item = self._pending.popleft()
            with self._trying(vital=True):
                if isinstance(item, int):
                    self._open_log(item)
                elif self._file is not None:
                    data, self._length = memoryview(item), self._length + len(item)
                    while data:
                        data = data[os.write(self._file, data) :]
        if count and self._file is not None:
            with self._trying(vital=True):
                os.fdatasync(self._file)
                log = files.log_path(self._path, self._number)
                files.require_unreplaced(self._file, log, self._length)
        claims = [0]
        with contextlib.suppress(OSError):
            claims += [claimer for _, claimer, _ in _folders(self._root)]
        if max(claims) > self._epoch:
            raise Superseded(f"the scheduler of epoch {max(claims)} has taken over")
        if self.stands_in:
            self._path.stat()  # or the steps have gone to a file that has no name

    def last_mark(self) -> bytes:
        return (self._root / _MARK).read_bytes()

    def leave_mark(self, mark: bytes) -> None:
        with contextlib.suppress(OSError):
            overwrite(self._root / _MARK, mark)

    def miss_steps(self, error: OSError) -> None:
        self._pending.clear()
        self._prepared = None
        with self._trying(vital=True):
            raise error

    def _open_log(self, number: int) -> None:
        if self._file is not None:
            os.fdatasync(self._file)
        self.close()
        self._make_folder()
        self._file, self._number = frames.create(files.log_path(self._path, number)), number
        self._length = 0
        sync_path(self._path)

    def close(self) -> None:
        file, self._file = self._file, None
        if file is not None:
            with contextlib.suppress(OSError):
                os.close(file)

    def disown(self) -> None:
        with contextlib.suppress(OSError):
            for _, path in self._ours_and_older():
                (path / files.ABOUT).unlink(missing_ok=True)
                sync_path(path)

    # Snapshots.

    def prepare(self, draft: Path, needed: Iterable[Path], new: Iterable[Path]) -> None:
        self._prepared, failures = None, self._failures
        if self.stands_in:
            return
        with self._trying():
            for file in new:
                self._forget(file.name)
            self._make_folder()
            self._has.intersection_update(os.listdir(self._path))
            self._rescue_kept()
            kept = [file for file in draft.parent.iterdir() if files.is_kept(file.name)]
            for file in (*needed, *kept):
                if file.name not in self._has:
                    self._copy(file)
            copy_file(draft, self._path / _DRAFT)
            self._prepared = failures

    def publish(self, number: int) -> None:
        self._published = 0
        self.sync()
        if self._prepared is None or self._file is None or self._number != number:
            return
        with self._trying():
            sync_path(self._path)
            (self._path / _DRAFT).rename(files.snapshot_path(self._path, number))
            self._declare_whole()
            self._published = number
            if self.problem and self._prepared == self._failures:
                logger.info("keeping the state's mirror in %s again", self._root.parent)
                self._problem = ""

    def tidy(self, graphs: Mapping[int, GraphEntry], is_living: Callable[[int], bool]) -> None:
        with contextlib.suppress(OSError):
            if self._published:
                files.remove_unneeded(self._path, self._published, graphs)
                self._remove_older()
            elif not (self._path / files.ABOUT).exists():  # it may be these that fill the disk
                files.remove_unneeded(self._path, self._number, graphs)
                self._remove_older()
            for name in os.listdir(self._path):
                if (graph := files.kept_graph(name)) is not None and not is_living(graph):
                    self._forget(name)

    def _declare_whole(self) -> None:
        sync_path(self._path)
        if not (self._path / files.ABOUT).exists():
            write_private(self._path / files.ABOUT, self._about, make_folder=False)

    def _remove_older(self) -> None:
        self._rescue_kept()
        for writer, path in self._ours_and_older():
            if writer < self._origin and (path / files.ABOUT).exists():  # it may be the last copy
                shutil.rmtree(aside := self._root / SET_ASIDE, ignore_errors=True)
                path.rename(aside)
                logger.warning("the mirror of an earlier state is now in %s", aside)
            elif path != self._path:
                shutil.rmtree(path, ignore_errors=True)

    def _rescue_kept(self) -> None:
        """Those that were not inherited, as when it was away, may be the only sound ones."""
        for writer, copy in reversed(self._ours_and_older()):
            if writer >= self._origin and copy != self._path:
                for file in lacking(copy, self._path):
                    if files.is_kept(file.name):
                        file.rename(self._path / file.name)
                        self._has.add(file.name)
                sync_path(self._path)

    # Single files.

    def keep(self, kept: Sequence[Path]) -> None:
        with self._trying():
            for file in kept:
                self._forget(file.name)
            for file in kept:
                self._copy(file)
            sync_path(self._path)

    def remove(self, name: str) -> None:
        with contextlib.suppress(OSError):
            self._forget(name)

    def _forget(self, name: str) -> None:
        self._has.discard(name)
        (self._path / name).unlink(missing_ok=True)

    def _copy(self, file: Path) -> None:
        try:
            copy_file(file, self._path / file.name)
        except FileNotFoundError:
            if file.exists():  # or else its graph has just ended
                raise
        else:
            self._has.add(file.name)


def _is_mirrored(name: str) -> bool:
    return bool(_CORE.fullmatch(name)) or files.is_kept(name)


def lacking(copy: Path, state: Path) -> list[Path]:
    names = set(os.listdir(copy)).difference(os.listdir(state))
    return [copy / name for name in names if _is_mirrored(name)]


def size_of(found: Iterable[Path]) -> int:
    total = 0
    for file in found:
        with contextlib.suppress(OSError):
            total += file.stat().st_size
    return total


def restore(copy: Path, state: Path, bring: Callable[[Path, Path], None]) -> None:
    """Into a folder with at most some ``kept_files``, which is no state until all is there."""
    for file in lacking(copy, state):
        bring(file, state / file.name)
    sync_path(state)
    copy_file(copy / files.ABOUT, state / files.ABOUT)
    sync_path(state)


def copy_file(source: Path, target: Path) -> None:
    draft = target.with_name(f"{target.name}.{secrets.token_hex(4)}.part")
    try:
        shutil.copy(source, draft)
        sync_path(draft)
        draft.rename(target)
    finally:
        draft.unlink(missing_ok=True)


def link_or_copy(source: Path, target: Path) -> None:
    try:
        os.link(source, target)
    except OSError:
        copy_file(source, target)


def part_of(root: Path, cluster: ClusterFile) -> Path:
    """Clusters may share a folder."""
    return root.absolute() / f"state-{files.About.of(cluster).cluster}"


def _folders(root: Path) -> list[tuple[int, int, Path]]:
    """Each with the epochs that wrote it and that last claimed it, the oldest first."""
    try:
        names = filter(None, map(_FOLDER.fullmatch, os.listdir(root)))
    except FileNotFoundError:
        return []
    return sorted((int(name[1]), int(name[2] or name[1]), root / name[0]) for name in names)
