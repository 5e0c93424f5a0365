"""The state folder, and who may write to it.

::

    lock                held by the scheduler that is running
    in-use              see ``identities``
    epoch-<epoch>/      the state: see ``files``
    set-aside/          the last state that could not be resumed, for an operator to look at
      cluster-<name>/   one that was another cluster file's, in case that file comes back

The lock is only a courtesy, since a frozen process keeps it and a network file system may ignore
it. What counts is that a scheduler *claims* the state, by renaming it after its own epoch, before
it reads anything. From then on every path that its predecessor knows leads nowhere. A step is
durable only if the path was still there after the sync, so the successor has read all such steps.
"""

import contextlib
import errno
import fcntl
import itertools
import math
import os
import re
import shutil
import threading
import time
from pathlib import Path
from typing import Final

from tidegraph.net.auth.clusterfile import make_folders

PULSE_SECONDS: Final = 0.25
SET_ASIDE: Final = "set-aside"

_CLAIM: Final = re.compile(r"epoch-(\d+)")
_FOREIGN: Final = "cluster-"
_PULSE: Final = "pulse"


class StateError(OSError):
    """The state folder cannot be used."""


class Superseded(StateError):
    """Another scheduler has taken over."""


class Forestalled(Superseded):
    """Another scheduler has claimed the state first."""


class StateFolder:
    def __init__(self, root: Path) -> None:
        make_folders(root, 0o700)
        require_own(root)
        self.root = root.absolute()
        self.path = self.root  # of the state, once it has been claimed
        self.awake_until = math.inf  # after which the pulse stops, since the scheduler has hung
        self.news = b""  # for standbys: the pulse's second line
        self._expected: int | None = None
        self._lock: int | None = None
        self._closed = threading.Event()

    def close(self) -> None:
        self._closed.set()
        self.unlock()

    def try_lock(self) -> bool:
        if self._lock is None:
            make_folders(self.root, 0o700)  # it may have gone while a standby waited
            require_own(self.root)
            self._lock = os.open(self.root / "lock", os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.unlock()
            return False
        except OSError:
            pass  # this file system has no locks
        return True

    def unlock(self) -> None:
        if self._lock is not None:
            os.close(self._lock)
            self._lock = None

    def break_lock(self) -> None:
        """Leave a frozen scheduler holding the lock of a file that has no name."""
        (self.root / "lock").unlink(missing_ok=True)

    def latest(self) -> tuple[int, Path] | None:
        """The state, and the epoch that last claimed it."""
        return max(self._claims(), default=None)

    def pulse(self) -> bytes:
        """Something that keeps changing for as long as a scheduler has the state and is awake."""
        name = b""
        with contextlib.suppress(OSError):
            if latest := self.latest():
                name = latest[1].name.encode()
                return name + (latest[1] / _PULSE).read_bytes()
        return name

    def expect_claim(self) -> int:
        """Gives the epoch of the latest, or 0. From now on ``claim`` will take no later one."""
        self._expected = 0
        with contextlib.suppress(OSError):
            self._expected = latest[0] if (latest := self.latest()) else 0
        return self._expected

    def claim(self, epoch: int) -> None:
        self.path = self.root / f"epoch-{epoch}"
        latest = self.latest()
        late = Forestalled(f"another scheduler is starting on {self.root}")
        if latest and (latest[0] >= epoch or self._expected not in (None, latest[0])):
            raise late
        try:
            if latest is None:
                self.path.mkdir(0o700)
            else:
                latest[1].rename(self.path)  # of several who try, only one can succeed
        except (FileNotFoundError, FileExistsError):
            raise late from None
        if self.latest() != (epoch, self.path):
            raise late
        for _, rival in self._claims():
            if rival != self.path:
                shutil.rmtree(rival)
        sync_path(self.root)
        threading.Thread(target=self._beat, name="state-pulse", daemon=True).start()

    def check(self) -> None:
        try:
            os.close(os.open(self.path, os.O_RDONLY))  # over NFS, ``stat`` may use a cache
        except OSError as error:
            if error.errno in (errno.EMFILE, errno.ENFILE) and os.path.isdir(self.path):
                return
            reason = f"another scheduler has taken over {self.root}, or it is gone: {error}"
            raise Superseded(reason) from None

    def foreign(self, cluster: str) -> Path:
        return self.root / SET_ASIDE / f"{_FOREIGN}{cluster}"

    def set_aside(self, foreign: str = "") -> Path:
        """Empty the state, and say where its files have gone."""
        self.check()
        aside = self.foreign(foreign) if foreign else self.root / SET_ASIDE
        make_folders(aside, 0o700)
        for earlier in aside.iterdir():
            if not earlier.name.startswith(_FOREIGN):
                shutil.rmtree(earlier) if earlier.is_dir() else earlier.unlink()
        for file in sorted(self.path.iterdir()):  # ``about.json`` first
            file.rename(aside / file.name)
        sync_path(aside)
        sync_path(self.path)
        return aside

    def _claims(self) -> list[tuple[int, Path]]:
        found = filter(None, map(_CLAIM.fullmatch, os.listdir(self.root)))
        return [(int(name[1]), self.root / name[0]) for name in found]

    def _beat(self) -> None:
        for count in itertools.count():
            with contextlib.suppress(OSError):
                if time.monotonic() < self.awake_until:
                    beat = f"{self.path.name} {count:20}\n".encode()
                    overwrite(self.path / _PULSE, beat + self.news + b"\n")
            if self._closed.wait(PULSE_SECONDS):
                return


def parts_of(root: Path) -> list[Path]:
    """A former state's two folders. Any later ones, or links, may be a task's."""
    named = [root / x for x in os.listdir(root) if x == SET_ASIDE or _CLAIM.fullmatch(x)]
    return sorted((x for x in named if not x.is_symlink()), key=os.path.getctime)[:2]


def require_own(folder: Path) -> None:
    if folder.stat().st_uid not in (0, os.getuid()):
        raise StateError(f"{folder} belongs to another user, who could change the state")


def overwrite(path: Path, data: bytes) -> None:
    """In place, which needs no more room on the disk after the first time."""
    with contextlib.suppress(FileNotFoundError):
        if path.stat().st_nlink > 1:  # so a backup shares it, or this is in one
            path.unlink()
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(data)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
