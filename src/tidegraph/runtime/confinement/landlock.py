"""Put this process in a Landlock domain of its own.

From inside one, no process outside can be traced or signalled, nor its memory or descriptors
opened through ``/proc``, and no mount can be changed.

Landlock can also protect paths, which is second best to ``mounts``. Its rules can only allow, and
cover all that is below a folder. So to leave a path out, we allow each of its neighbours, and each
neighbour of the folders above it. Nothing can then be added to those folders or removed from them.
"""

import contextlib
import math
import os
import stat
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from tidegraph.runtime.confinement.kernel import call

PATHS_FROM: Final = 3
"""The first version that can keep a file from being truncated."""

SCOPES_FROM: Final = 6
"""The first version that can keep signals inside a domain."""

_RENAMES_FROM: Final = 2  # the first version forbids moving a file to another folder

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446  # the same on all architectures
_ASK_VERSION: Final = 1
_PATH_BENEATH: Final = 1
_WRITE, _READ, _MOVE, _TRUNCATE = 1 << 1, 1 << 2, 1 << 13, 1 << 14
_MAKE_DEVICES: Final = 1 << 6 | 1 << 11
_ADD_AND_REMOVE: Final = 0b1_0111_1011_0000  # every other kind of entry in a folder
_OVER_A_FILE: Final = _READ | _WRITE | _TRUNCATE
_ABSTRACT_SOCKETS_AND_SIGNALS: Final = 1 | 2


def version() -> int:
    """0 if this kernel has no Landlock that we can use."""
    try:
        found = call("syscall", _CREATE_RULESET, None, 0, _ASK_VERSION)
    except OSError:
        return 0
    return found if found >= _RENAMES_FROM else 0


def enter(
    version: int,
    hidden: Sequence[Path] = (),
    read_only: Sequence[Path] = (),
    largest: float = math.inf,
) -> None:
    """The paths must have no symbolic links in them.

    A rule keeps its file from being freed. So a neighbour over ``largest`` bytes gets none.
    """
    rights = _MOVE | (_OVER_A_FILE | _ADD_AND_REMOVE if hidden or read_only else 0)
    scopes = _ABSTRACT_SOCKETS_AND_SIGNALS if version >= SCOPES_FROM else 0
    governed = struct.pack("QQQ", rights | _MAKE_DEVICES, 0, scopes)
    ruleset = call("syscall", _CREATE_RULESET, governed, len(governed), 0)
    try:
        for path in _all_but(hidden):
            _allow(ruleset, path, rights & _READ, largest)
        for path in _all_but([*hidden, *read_only]):
            _allow(ruleset, path, rights & ~_READ, largest)
        call("syscall", _RESTRICT_SELF, ruleset, 0)
    finally:
        os.close(ruleset)


def _all_but(paths: Sequence[Path]) -> Iterator[Path]:
    """The fewest files and folders that cover everything else."""
    left_out = set(paths)
    above = {folder for path in paths for folder in path.parents}
    pending = [Path("/")]
    while pending:
        if (path := pending.pop()) in left_out:
            continue
        if path not in above:
            yield path
            continue
        with contextlib.suppress(PermissionError):
            pending += path.iterdir()


def _allow(ruleset: int, path: Path, rights: int, largest: float) -> None:
    try:
        fd = os.open(path, os.O_PATH | os.O_NOFOLLOW)
    except OSError:  # it has gone, or was never within our reach
        return
    try:
        if not stat.S_ISDIR((status := os.fstat(fd)).st_mode):
            rights &= _OVER_A_FILE if status.st_size <= largest else 0
        if rights:
            call("syscall", _ADD_RULE, ruleset, _PATH_BENEATH, struct.pack("=Qi", rights, fd), 0)
    finally:
        os.close(fd)
