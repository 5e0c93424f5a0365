"""Tell whether a path still leads to the folder that it led to at an earlier start.

Each folder has an identity file, with a drawn name and the last epoch that used it. So a folder is
known wherever it is moved or mounted, and neither an empty one nor an old copy passes for it.
Where that file is missing, only the table of mounts tells an emptied disk from one that is away.
"""

import asyncio
import contextlib
import os
import re
import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.filesystem.mounts import mount_table
from tidegraph.runtime.checkpoints.folders import MARKER
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.state.files import ABOUT
from tidegraph.runtime.scheduler.state.folder import overwrite, sync_path

_LOOK_SECONDS: Final = 10.0
_FILE_BYTES: Final = 128
_WRITE_SECONDS: Final = 1.0
_DRAWN_NAME: Final = re.compile(r"[^/]*[0-9A-Z][^/]*")  # as of a volume that each run has anew


class Identity(msgspec.Struct):
    name: str
    epoch: int
    inode: int = 0  # of the folder, which every machine sees and no copy shares
    written: float = 0.0  # by the clock of its file system


class Site(msgspec.Struct):
    """A folder as a start left it."""

    given: str  # the option's value
    path: str  # the real one, of the cluster's own part of that
    mount: str
    shown: str  # which part of its file system, since a container's volume is always mounted
    identity: Identity | None = None  # earlier releases wrote none

    def is_mounted(self) -> bool:
        shown = _mounts().get(self.mount)
        return shown is not None and _DRAWN_NAME.sub("*", shown) == _DRAWN_NAME.sub("*", self.shown)

    def was_scratch(self) -> bool:
        return self.is_mounted() and _mounts()[self.mount] != self.shown


@dataclass
class Look:
    """What is at a path now."""

    given: Path
    path: Path
    identity: Identity | None = None
    is_original: bool = False  # and not a copy
    has_state: bool = False
    last_claim: int = 0  # the latest epoch in the names of its folders
    error: str = ""

    def shows(self, site: Site | None) -> bool:
        if site is None or site.identity is None:
            return site is not None and self.has_state
        found, wanted = self.identity, site.identity
        return found is not None and found.name == wanted.name and found.epoch >= wanted.epoch

    def site(self) -> Site:
        mounts = _mounts()
        mount = max(filter(self.path.is_relative_to, mounts), key=len)
        identity = self.identity or Identity(secrets.token_hex(8), 0)
        return Site(str(self.given), str(self.path), mount, mounts[mount], identity)


async def look_at(given: Path, part: Path) -> Look:
    """That also wakes an automounter, so consult the mounts only afterwards."""

    def look() -> Look:
        found = Look(given, Path(os.path.realpath(part)))
        with contextlib.suppress(FileNotFoundError, ValueError):
            found.has_state = any(part.glob(f"epoch-*/{ABOUT}"))
            claims = (x.name.rpartition("-")[2] for x in part.glob("epoch-*"))
            found.last_claim = max(map(int, filter(str.isdecimal, claims)), default=0)
            found.identity = msgspec.json.decode((part / MARKER).read_bytes(), type=Identity)
            found.is_original = found.identity.inode == part.stat().st_ino
        return found

    try:
        return await asyncio.wait_for(DaemonPool(1, "state-look").run(look), _LOOK_SECONDS)
    except OSError as error:
        return Look(given, part, error=str(error) or f"no answer in {_LOOK_SECONDS:g} s")


def drawn_name(folder: Path) -> str | None:
    with contextlib.suppress(OSError, ValueError):
        return msgspec.json.decode((folder / MARKER).read_bytes(), type=Identity).name
    return None


def was_restored(state: Look) -> bool:
    """Whether files have been put back into a state's folder. No copy can keep a file's ctime."""
    with contextlib.suppress(OSError):
        written = state.identity.written if state.identity else 0.0
        if written and (state.path / MARKER).stat().st_ctime > written + _WRITE_SECONDS:
            return True
        logs = map(os.stat, state.path.glob("epoch-*/log-*"))
        return any(log.st_ctime > log.st_mtime + _WRITE_SECONDS for log in logs)
    return False


def stamp(site: Site, epoch: int) -> None:
    """This blocks. If it fails, the site keeps the identity that its folder has."""
    assert site.identity is not None
    folder = Path(site.path)
    with contextlib.suppress(OSError):
        (folder / MARKER).touch(0o600)
        now = round((folder / MARKER).stat().st_ctime, 2)
        identity = Identity(site.identity.name, epoch, folder.stat().st_ino, now)
        overwrite(folder / MARKER, msgspec.json.encode(identity).ljust(_FILE_BYTES))
        sync_path(folder / MARKER)
        sync_path(folder)
        site.identity = identity


def _mounts() -> dict[str, str]:
    return {mount.point: mount.root for mount in mount_table()} | {"/": ""}
