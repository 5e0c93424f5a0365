"""Ask the system whether this process may still be writing a file."""

import contextlib
import os
import weakref
from typing import Any, Final

programs: Final = weakref.WeakSet[Any]()  # each ``Popen``
_descriptors: Final[dict[str, int]] = {}  # by real path, when we last looked at them all


def path_of(descriptor: int) -> str:
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/self/fd/{descriptor}")
    return ""


def paths() -> set[str]:
    found = {path_of(number): number for number in map(int, os.listdir("/proc/self/fd"))}
    _descriptors.clear()
    _descriptors.update(found)
    return set(found)


def is_open(path: str) -> bool:
    return path_of(_descriptors.get(path, -1)) == path or path in paths()


def has_children() -> bool:
    """Any of which may be writing anything."""
    with contextlib.suppress(ChildProcessError):
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return True
    return False


def has_programs() -> bool:
    """Children that have a command, unlike an idle pool's."""
    return any(program.returncode is None for program in list(programs))


def is_at_rest(path: str, *, is_a_programs: bool = False) -> bool:
    return not ((has_programs() if is_a_programs else has_children()) or is_open(path))
