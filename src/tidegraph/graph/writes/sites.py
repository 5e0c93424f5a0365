"""Tell whether a worker's path leads to the folder that the client saw, with no name left in it.

The worker may lack the mount, or have a ``/tmp`` of its own. Or the folder may have been replaced.
"""

import contextlib
import ctypes
import functools
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

import psutil
import xxhash

from tidegraph.graph.writes import addresses

LOCAL: Final = {"ext3", "ext4", "xfs", "btrfs", "zfs", "tmpfs", "overlay"}
_RENUMBERING: Final = ("fuse", "cifs", "smb", "9p", "virtiofs")  # a mount may have its own inodes
_LONGEST_HANDLE: Final = 128


class Site(NamedTuple):
    kind: str
    host: str
    boot: str
    device: int
    inode: int
    lineage: list[int]  # its identity, and those of the folders above it on that mount

    def is_at(self, folder: str, since: int) -> bool:
        """``since`` is when the client saw it, by its file system's clock."""
        try:
            return self._has_disk_of(folder) and not self._is_replaced(folder, since)
        except FileNotFoundError:
            return False

    def _has_disk_of(self, folder: str) -> bool:
        kind = _kind_on(folder, (own := os.stat(folder)).st_dev)
        if kind in LOCAL and self.kind in LOCAL:
            is_same = own.st_dev == self.device if _boot() == self.boot else _host() == self.host
            return is_same and own.st_ino == self.inode
        cannot_tell = kind not in LOCAL and any(
            x.startswith(_RENUMBERING) for x in (kind, self.kind)
        )
        return cannot_tell or own.st_ino == self.inode

    def _is_replaced(self, folder: str, since: int) -> bool:
        """Mounts may differ in their handles. Those that agree on a folder above do not."""
        for path, identity in zip(_lineage(folder), self.lineage, strict=False):
            if _identity(path) == identity:
                return path != folder and os.stat(path).st_ctime_ns > since
        return False


def of(folder: str) -> Site:
    own, lineage = os.stat(folder), list(map(_identity, _lineage(folder)))
    return Site(kind_of(folder), _host(), _boot(), own.st_dev, own.st_ino, lineage)


def kind_of(path: str) -> str:
    """Of the file system at this real path."""
    kinds = {mount.mountpoint: mount.fstype for mount in psutil.disk_partitions(all=True)}
    return next((kinds[x] for x in (path, *addresses.above(path)) if x in kinds), "")


@functools.lru_cache(256)
def _kind_on(folder: str, _device: int) -> str:
    return kind_of(folder)


def _host() -> str:
    return os.uname().nodename


@functools.cache
def _boot() -> str:
    with contextlib.suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text()
    return ""


def _lineage(folder: str) -> Iterator[str]:
    for path in (folder, *addresses.above(folder)):
        yield path
        if os.path.ismount(path):
            return


def _identity(folder: str) -> int:
    """A new folder often gets the inode of one that has just gone, but never its handle."""
    handle = (ctypes.c_uint * (2 + _LONGEST_HANDLE // 4))(_LONGEST_HANDLE)
    with contextlib.suppress(AttributeError):  # not every system has them
        mount = ctypes.byref(ctypes.c_int())
        ctypes.CDLL(None).name_to_handle_at(0, os.fsencode(folder), handle, mount, 0)
    with contextlib.suppress(OSError):
        return xxhash.xxh3_64_intdigest(bytes(handle), os.stat(folder).st_ino)
    return 0
