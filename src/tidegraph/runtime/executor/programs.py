"""Look at the processes that a run has started, from its executor or its worker."""

import contextlib
import os
import stat
from collections.abc import Iterator
from pathlib import Path


def of(executor: int) -> set[int]:
    found = set()
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            if pid != executor and os.getpgid(pid) == executor:
                found.add(pid)
    return found


def is_fork(pid: int, executor: int) -> bool:
    with contextlib.suppress(OSError):
        return len({Path(f"/proc/{x}/cmdline").read_bytes() for x in (pid, executor)}) == 1
    return False


def writes_a_file(pid: int) -> bool:
    return _has_a_file(pid, stat.S_IWUSR)


def updates_a_file(pid: int) -> bool:
    return _has_a_file(pid, stat.S_IRUSR | stat.S_IWUSR)


def _has_a_file(pid: int, access: int) -> bool:
    for descriptor in descriptors_of(pid):
        with contextlib.suppress(OSError):
            is_so_open = descriptor.lstat().st_mode & access == access
            if is_so_open and descriptor.is_file() and descriptor.stat().st_nlink:
                return True
    return False


def outputs_of(pid: int) -> Iterator[str]:
    """The files that it has open for writing, other than to append."""
    for descriptor in descriptors_of(pid):
        with contextlib.suppress(OSError):
            if (
                descriptor.lstat().st_mode & stat.S_IWUSR
                and (path := os.readlink(descriptor))[0] == "/"
            ):
                details = Path(f"/proc/{pid}/fdinfo/{descriptor.name}").read_bytes().split()
                if not int(details[3], 8) & os.O_APPEND and not path.endswith(" (deleted)"):
                    yield path


def descriptors_of(pid: int) -> list[Path]:
    """Apart from those that a fork only shares with its executor."""
    with contextlib.suppress(OSError):  # it has ended, or runs as another user
        found = [x for x in Path(f"/proc/{pid}/fd").iterdir() if int(x.name) > 2]
        if pid == (executor := os.getpgid(pid)) or not is_fork(pid, executor):
            return found
        return [x for x in found if _link(x) != _link(Path(f"/proc/{executor}/fd", x.name))]
    return []


def _link(descriptor: Path) -> str:
    with contextlib.suppress(OSError):
        return os.readlink(descriptor)
    return ""


def send(pids: set[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, number)
