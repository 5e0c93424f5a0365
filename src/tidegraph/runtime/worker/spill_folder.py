"""Where values spill to. A folder on tmpfs is memory, so to spill there would free nothing.

It is used only if the whole of it would fit easily in memory that no worker's limit includes.
Otherwise it has no room, like a full disk. If nobody chose it, ``/var/tmp`` is taken instead.
"""

import errno
import functools
import os
import shutil
import tempfile
from pathlib import Path
from typing import Final

import psutil

_ON_DISK: Final = Path("/var/tmp")
_SPARE_SHARE: Final = 1 / 8  # other commands' workers may count on the same memory


class SpillFolder:
    """Its methods may block."""

    def __init__(self, given: Path | None, spare_memory: int) -> None:
        self._given = given
        self._most_in_memory = _SPARE_SHARE * spare_memory

    def path(self) -> Path:
        folder = self._given or Path(tempfile.gettempdir())
        if not self._is_memory(folder):
            return folder
        if not self._given and os.access(_ON_DISK, os.W_OK) and not self._is_memory(_ON_DISK):
            return _ON_DISK
        raise OSError(errno.ENOSPC, f"{folder} is in memory: give a --spill-dir on a disk")

    def free_bytes(self) -> int:
        try:
            return shutil.disk_usage(_nearest(self.path())).free
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return 0

    def _is_memory(self, folder: Path) -> bool:
        folder = _nearest(folder)
        if _kind_of(folder, folder.stat().st_dev) not in ("tmpfs", "ramfs"):
            return False
        return not 0 < shutil.disk_usage(folder).total <= self._most_in_memory


def _nearest(folder: Path) -> Path:
    return next(filter(Path.exists, (folder.absolute(), *folder.absolute().parents)))


@functools.cache
def _kind_of(folder: Path, _device: int) -> str:
    kinds = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    folder = folder.resolve()
    return next((kinds[x] for x in (folder, *folder.parents) if x in kinds), "")
