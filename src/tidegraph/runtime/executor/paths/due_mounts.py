"""Tell which shared storage this machine is set up to mount, and has not. That needs no witness."""

import contextlib
import functools
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from tidegraph.filesystem.mounts import is_remote_kind, mount_table
from tidegraph.runtime.executor.journal import clock

_ENTRY: Final = re.compile(r"^[ \t]*[^#\s]\S*[ \t]+(/\S+)[ \t]+(\S+)[ \t]*(\S*)", re.MULTILINE)
_SETTING: Final = re.compile(r"^(Where|Type) *= *(.*\S)", re.MULTILINE)


def lacking() -> list[str]:
    return _lacking(int(clock())) if _due() else []


@functools.lru_cache(1)
def _lacking(_second: int) -> list[str]:
    with contextlib.suppress(OSError):
        return sorted(_due().difference(mount.point for mount in mount_table()))
    return []


@functools.cache
def _due() -> frozenset[str]:
    entries = *_in_table(), *_in_units()
    return frozenset(os.path.normpath(point) for point, kind in entries if is_remote_kind(kind))


def _in_table() -> Iterator[tuple[str, str]]:
    with contextlib.suppress(OSError):
        for point, kind, options in _ENTRY.findall(os.fsdecode(Path("/etc/fstab").read_bytes())):
            if "noauto" not in options.split(","):
                yield point.replace(r"\040", " "), kind


def _in_units() -> Iterator[tuple[str, str]]:
    """Those of systemd that are enabled."""
    with contextlib.suppress(OSError):
        for unit in Path("/etc/systemd/system").glob("*.target.*/*.mount"):
            with contextlib.suppress(OSError, KeyError):
                settings = dict(_SETTING.findall(os.fsdecode(unit.read_bytes())))
                yield settings["Where"], settings["Type"]
