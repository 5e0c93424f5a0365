"""How much memory a worker may use, and how much it is using outside its store."""

import contextlib
import mmap
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from tidegraph.net.shape import cgroup_folders
from tidegraph.protocol.worker_io import MemorySampled

_CGROUPS: Final = Path("/sys/fs/cgroup")


def machine_memory() -> int:
    """The machine's memory, or the tightest limit of the control groups that we are in."""
    limits = [os.sysconf("SC_PHYS_PAGES") * mmap.PAGESIZE]
    with contextlib.suppress(OSError):
        limits += cgroup_limits(Path("/proc/self/cgroup").read_text(), _CGROUPS)
    return min(limits)


def cgroup_limits(membership: str, root: Path) -> Iterator[int]:
    for folder, is_unified in cgroup_folders(membership, root, "memory"):
        for name in ["memory.max", "memory.high"] if is_unified else ["memory.limit_in_bytes"]:
            with contextlib.suppress(OSError, ValueError):  # absent, or "max"
                yield int((folder / name).read_text())


def private_bytes(pid: int) -> int:
    """Resident memory that is neither a file's nor a segment's, or 0 if the process has gone."""
    try:
        fd = os.open(f"/proc/{pid}/statm", os.O_RDONLY)
        try:
            _, resident, shared, *_ = os.read(fd, 256).split()
        finally:
            os.close(fd)
    except (OSError, ValueError):
        return 0
    return (int(resident) - int(shared)) * mmap.PAGESIZE


def inherited_bytes(pid: int) -> int:
    """How much of ``private_bytes`` is others' share of pages from a fork. This is slow."""
    sizes = _rollup(pid)
    return sizes["Anonymous:"] - sizes["Pss_Anon:"] if "Pss_Anon:" in sizes else 0


def unshared_bytes(pid: int) -> int:
    """What it has written, and no other process has. This is slow too."""
    return _rollup(pid).get("Private_Dirty:", 0)


def _rollup(pid: int) -> dict[str, int]:
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        return {name: 1024 * int(size) for name, size, _ in map(str.split, lines[1:])}
    except (OSError, ValueError):
        return {}


def differs(new: MemorySampled, old: MemorySampled | None, memory_limit: int) -> bool:
    """Whether a sample is worth a step and a line in the event log."""
    if old is None or new.generations != old.generations or new.stalled != old.stalled:
        return True
    if abs(new.disk - old.disk) > max(new.disk, old.disk) // 16:
        return True
    pairs = zip([new.overhead, *new.executors], [old.overhead, *old.executors], strict=True)
    return sum(abs(now - then) for now, then in pairs) > min(memory_limit // 100, 32 << 20)
