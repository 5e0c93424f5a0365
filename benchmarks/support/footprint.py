"""The memory of one tree of processes, measured from outside and in the same way for any engine.

Shared memory needs care. A segment that is open but not mapped is in no process's resident set,
and the machine's total includes other people's. So segments are found through the descriptors and
mappings of the tree, and each is counted once.
"""

import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from benchmarks.support.processes import process_tree

Inode = tuple[int, int]


def footprints(root: int, *observers: int) -> Iterator[float]:
    """Bytes in use by ``root`` and its descendants, but for the caller and observers, for ever."""
    devices = _memory_devices()
    while True:
        total = 0
        held: dict[Inode, int] = {}
        mapped: dict[Inode, int] = {}
        for process in process_tree(root):
            with suppress(OSError, KeyError):  # it has just ended
                if process.pid not in (os.getpid(), *observers):
                    total += unshared(process.pid)
                    held.update(_open_segments(process.pid, devices))
                    mapped.update(_mapped_segments(process.pid, devices))
        yield total + sum((mapped | held).values())


def _memory_devices() -> list[int]:
    anonymous = os.memfd_create("probe")
    try:
        return [os.fstat(anonymous).st_dev, os.stat("/dev/shm").st_dev]
    finally:
        os.close(anonymous)


def unshared(pid: int) -> int:
    """The proportional set size, less shared memory."""
    lines = (line.split() for line in Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines())
    sizes = {words[0]: 1024 * int(words[1]) for words in lines if words[-1] == "kB"}
    return sizes["Pss:"] - sizes["Pss_Shmem:"]


def _open_segments(pid: int, devices: list[int]) -> Iterator[tuple[Inode, int]]:
    with os.scandir(f"/proc/{pid}/fd") as descriptors:
        for descriptor in descriptors:
            with suppress(OSError):
                file = descriptor.stat()
                if file.st_dev in devices:
                    yield (file.st_dev, file.st_ino), 512 * file.st_blocks


def _mapped_segments(pid: int, devices: list[int]) -> Iterator[tuple[Inode, int]]:
    """A mapping outlives its descriptor. Such a segment counts in full, touched or not."""
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        if "/memfd:" in line or "/dev/" in line:
            span, _, _, numbers, inode, _ = line.split(maxsplit=5)
            device = os.makedev(*(int(number, 16) for number in numbers.split(":")))
            if device in devices:
                start, end = (int(address, 16) for address in span.split("-"))
                yield (device, int(inode)), end - start
