"""Put this process in a Landlock domain of its own.

From inside one, no process outside can be traced or signalled, nor its memory or descriptors
opened through ``/proc``, and no mount can be changed.

A path that is not allowed is still there, and opening or listing it is an error. So it is never
taken for one that is missing or empty.

Rules can only allow, and cover all that is below a folder. So to leave a path out without
``mounts``, we allow each of its neighbours, and each neighbour of the folders above it. Nothing can
then be added to those folders or removed from them.
"""

import os
import struct
from collections.abc import Sequence
from typing import Final

from tidegraph.kernel import call
from tidegraph.runtime.confinement.paths import all_but, is_real

PATHS_FROM: Final = 3
"""The first version that can keep a file from being truncated."""

SCOPES_FROM: Final = 6
"""The first version that can keep signals inside a domain."""

_RENAMES_FROM: Final = 2  # the first version forbids moving a file to another folder

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446  # the same on all architectures
_ASK_VERSION: Final = 1
_PATH_BENEATH: Final = 1
_WRITE, _READ, _LIST, _MOVE, _TRUNCATE = 1 << 1, 1 << 2, 1 << 3, 1 << 13, 1 << 14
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


def enter(ruleset: int) -> None:
    """Closes it."""
    try:
        call("syscall", _RESTRICT_SELF, ruleset, 0)
    finally:
        os.close(ruleset)


def rules(
    version: int,
    writable: Sequence[str],
    readable: Sequence[str] = (),
    hidden: Sequence[str] = (),
    frozen: Sequence[str] = (),
) -> int:
    """A descriptor. The last two are left out of the first two. No path may have a link in it."""
    rights = _MOVE | _LIST | _OVER_A_FILE | _ADD_AND_REMOVE
    if version < PATHS_FROM:
        rights &= ~_TRUNCATE
    scopes = _ABSTRACT_SOCKETS_AND_SIGNALS if version >= SCOPES_FROM else 0
    governed = struct.pack("QQQ", rights | _MAKE_DEVICES, 0, scopes)
    ruleset = call("syscall", _CREATE_RULESET, governed, len(governed), 0)
    try:
        for top in filter(is_real, {*writable, *readable}):
            _allow(ruleset, top, _LIST)
            for path in all_but(top, hidden):
                _allow(ruleset, path, _READ)
            for path in all_but(top, [*hidden, *frozen]) if top in writable else ():
                _allow(ruleset, path, rights)
    except BaseException:
        os.close(ruleset)
        raise
    return ruleset


def _allow(ruleset: int, path: str, rights: int, kind: int = os.O_DIRECTORY) -> None:
    """Asking for its status would wait for storage that hangs."""
    try:
        fd = os.open(path, os.O_PATH | os.O_NOFOLLOW | kind)
    except OSError:  # it is a file, or has gone, or was never within our reach
        if kind and rights & _OVER_A_FILE:
            _allow(ruleset, path, rights & _OVER_A_FILE, 0)
        return
    try:
        call("syscall", _ADD_RULE, ruleset, _PATH_BENEATH, struct.pack("=Qi", rights, fd), 0)
    finally:
        os.close(fd)
