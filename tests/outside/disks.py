"""Small disks that can be filled, slowed, hung and broken: ext4 in a file, mounted for us alone."""

import contextlib
import fcntl
import os
import subprocess
import sys
import threading
from pathlib import Path

_FREEZE, _THAW = 0xC0045877, 0xC0045878  # FIFREEZE and FITHAW
_SHUTDOWN, _WITHOUT_FLUSH = 0x8004587D, (2).to_bytes(4, sys.byteorder)  # EXT4_IOC_SHUTDOWN


class Disk:
    """Faults take it for a machine."""

    lives = 1

    def __init__(self, folder: Path, name: str, megabytes: int):
        self.name, self.path = f"disk-{name}", folder / "disks" / name
        self.busy = threading.Lock()
        self.path.mkdir(parents=True)
        self._image = self.path.with_suffix(".image")
        make = ["mkfs.ext4", "-q", "-m", "0", "-b", "4096", self._image, f"{megabytes}M"]
        subprocess.run(make, check=True, capture_output=True)
        self._mount()
        self.folder = self.path / "own"
        self.folder.mkdir()
        os.fsync(self._root)

    def _mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image, self.path], check=True)
        assert self.path.is_mount()  # or we would freeze the machine's own disk
        self._root = os.open(self.path, os.O_RDONLY)

    def close(self) -> None:
        self.thaw()
        self._image.unlink()

    def fail(self) -> None:
        """Calls raise EIO until ``lose_power``, and those on open files for good."""
        fcntl.ioctl(self._root, _SHUTDOWN, _WITHOUT_FLUSH)

    def lose_power(self) -> None:
        """What was not synced is lost. We mount a copy on top, so the folder is never missing."""
        self.fail()
        subprocess.run(["cp", self._image, copy := self.path.with_suffix(".copy")], check=True)
        os.close(self._root)
        copy.replace(self._image)
        self._mount()
        self.empty()  # the filler's removal may have been lost too

    def has_ended(self) -> bool:
        return False

    def free_bytes(self) -> int:
        return (found := os.fstatvfs(self._root)).f_bavail * found.f_frsize

    def fill(self) -> None:
        """Take what room there is now."""
        with contextlib.suppress(OSError), open(self.path / "filler", "ab") as file:
            os.posix_fallocate(file.fileno(), file.tell(), self.free_bytes() + (1 << 20))

    def empty(self) -> None:
        (self.path / "filler").unlink(missing_ok=True)

    def freeze(self) -> None:
        """Every write waits, and its process cannot end meanwhile. Reads go on."""
        fcntl.ioctl(self._root, _FREEZE)

    def thaw(self) -> None:
        with contextlib.suppress(OSError):
            fcntl.ioctl(self._root, _THAW)
