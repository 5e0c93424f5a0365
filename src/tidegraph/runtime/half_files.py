"""Take a lost run's unfinished file out of sight. See ``protocol.begun``."""

import contextlib
import functools
import os
import shutil
import socket
from pathlib import Path
from typing import Final

from tidegraph.protocol.begun import BegunFile, Place, Start

_LOCAL_DISKS: Final = frozenset(b"btrfs ext2 ext3 ext4 f2fs overlay ramfs tmpfs xfs zfs".split())
_SLACK_SECONDS: Final = 3.0  # for clocks


def set_aside(file: BegunFile) -> bool:
    """Whether its path is now free. What was written after its run was lost is somebody else's."""
    if file.start is not Start.NEW or not is_in_sight(file):
        return False
    path = os.fsdecode(file.path)
    with contextlib.suppress(OSError):
        if os.lstat(path).st_mtime <= file.time + _SLACK_SECONDS:
            discard_aside(path)
            os.rename(path, _aside(path))
    return not os.path.lexists(path)


def discard_aside(path: str) -> None:
    with contextlib.suppress(OSError):
        shutil.rmtree(aside) if os.path.isdir(aside := _aside(path)) else os.unlink(aside)


def is_in_sight(file: BegunFile) -> bool:
    """Not if it is on another machine's own disk, and so is the same path here."""
    here, there = place_of(os.fsdecode(file.path)), file.place
    return Place() in (here, there) or here.host == there.host or here.disk == there.disk


def place_of(path: str) -> Place:
    while (folder := os.path.dirname(path)) != path:
        with contextlib.suppress(OSError):
            return _place_of_device(os.stat(path := folder).st_dev)
    return Place()


@functools.cache
def _place_of_device(device: int) -> Place:
    number = f"{os.major(device)}:{os.minor(device)}"
    for mount in Path("/proc/self/mountinfo").read_bytes().splitlines():
        kind = mount.partition(b" - ")[2].split()[0]
        if mount.split()[2] == number.encode() and kind in _LOCAL_DISKS:
            boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
            return Place(socket.gethostname(), f"{boot} {number}")
    return Place()


def _aside(path: str) -> str:
    folder, name = os.path.split(path)
    return os.path.join(folder, f".{name}.incomplete")
