"""How many workers a machine runs, and of how many slots."""

import contextlib
import math
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

MOST_SLOTS: Final = 16
"""For one worker, whose one event loop must keep them all fed."""


class Shape(NamedTuple):
    workers: int
    slots: int


def whole_machine(cores: int, workers: int | None = None, *, alone: bool = False) -> Shape:
    """A slot for each core, by default in as few workers as will do.

    A machine that is ``alone`` in its cluster has two, so that values can have second copies.
    """
    workers = workers or max(math.ceil(cores / MOST_SLOTS), min(cores, 1 + alone))
    return Shape(workers, math.ceil(cores / workers))


def local_cluster(workers: int | None, slots: int | None, is_sized: bool) -> Shape:
    """``is_sized`` if each worker is given a memory limit or resources, as for one slot."""
    if workers is None and slots is None and not is_sized:
        return whole_machine(usable_cores(), alone=True)
    slots = slots or 1
    return Shape(max(1, usable_cores() // slots) if workers is None else workers, slots)


def usable_cores() -> int:
    """Those that we may run on, or the tightest quota of the control groups that we are in."""
    limits = [len(os.sched_getaffinity(0))]
    with contextlib.suppress(OSError):
        limits += cgroup_quotas(Path("/proc/self/cgroup").read_text(), Path("/sys/fs/cgroup"))
    return min(limits)


def cgroup_quotas(membership: str, root: Path) -> Iterator[int]:
    for folder, is_unified in cgroup_folders(membership, root, "cpu"):
        names = ["cpu.max"] if is_unified else ["cpu.cfs_quota_us", "cpu.cfs_period_us"]
        with contextlib.suppress(OSError, ValueError):  # absent, or "max"
            text = " ".join((folder / name).read_text() for name in names)
            quota, period = map(int, text.split())
            if quota > 0:
                yield math.ceil(quota / period)


def cgroup_folders(membership: str, root: Path, controller: str) -> Iterator[tuple[Path, bool]]:
    """Each group that may limit us, with whether it is in the unified hierarchy."""
    for line in membership.splitlines():
        _, controllers, group = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            top, own = root / controller if controllers else root, Path(group.lstrip("/"))
            yield from ((top / folder, not controllers) for folder in (own, *own.parents))
