"""Tell which shared storage this machine is set up to mount, and has not. That needs no witness."""

import contextlib
import functools
import os
import re
from pathlib import Path
from typing import Final

from tidegraph.runtime.confinement.paths import is_remote_kind, mount_table
from tidegraph.runtime.executor.journal import clock

_ENTRY: Final = re.compile(r"^[ \t]*[^#\s]\S*[ \t]+(/\S+)[ \t]+(\S+)[ \t]*(\S*)", re.MULTILINE)


def lacking() -> list[str]:
    return _lacking(int(clock())) if _due() else []


@functools.lru_cache(1)
def _lacking(_second: int) -> list[str]:
    with contextlib.suppress(OSError):
        return sorted(_due().difference(mount.point for mount in mount_table()))
    return []


@functools.cache
def _due() -> frozenset[str]:
    with contextlib.suppress(OSError):
        return frozenset(
            os.path.normpath(point.replace(r"\040", " "))
            for point, kind, options in _ENTRY.findall(os.fsdecode(Path("/etc/fstab").read_bytes()))
            if is_remote_kind(kind) and "noauto" not in options.split(",")
        )
    return frozenset()
