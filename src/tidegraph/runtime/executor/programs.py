"""Look at the processes that a run has started, from its executor or its worker."""

import contextlib
import functools
import os
import stat
from collections.abc import Iterable
from pathlib import Path
from typing import Final

_KILLED_BY_A_SIGNAL: Final = 0x400  # PF_SIGNALED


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


class Outputs:
    """The files that these processes have open for writing, as far as that is asked."""

    def __init__(self, pids: Iterable[int]) -> None:
        self._folders = [b"/proc/%d" % pid for pid in pids]

    def has(self, path: bytes, *, may_be_mapped: bool) -> bool:
        """Yes, if that cannot be told."""
        if (links := self._links) is None or (
            path in links and any(map(_is_for_writing, links[path]))
        ):
            return True
        return may_be_mapped and b" %s\n" % path in self._maps

    def is_locked(self, path: bytes) -> bool:
        links = (self._links or {}).get(path, ())
        return any(b"\nlock:" in _read(link.replace(b"/fd/", b"/fdinfo/")) for link in links)

    def locked(self) -> set[bytes]:
        return set(filter(self.is_locked, self._links or ()))

    @functools.cached_property
    def _links(self) -> dict[bytes, list[bytes]] | None:
        """None if one keeps them secret, or is being killed, which closes files too."""
        links: dict[bytes, list[bytes]] = {}
        for folder in self._folders:
            try:
                numbers = os.listdir(folder + b"/fd")
            except PermissionError:
                if b") Z " in _read(folder + b"/stat"):
                    continue
                return None
            except OSError:
                continue
            for link in (b"%s/fd/%s" % (folder, number) for number in numbers):
                with contextlib.suppress(OSError):
                    links.setdefault(os.readlink(link), []).append(link)
        return None if any(map(_is_being_killed, self._folders)) else links

    @functools.cached_property
    def _maps(self) -> bytes:
        return b"".join(_read(folder + b"/maps") for folder in self._folders)


def _is_being_killed(folder: bytes) -> bool:
    fields = _read(folder + b"/stat").rpartition(b") ")[2].split()
    return bool(fields and int(fields[6]) & _KILLED_BY_A_SIGNAL)


def _is_for_writing(link: bytes) -> bool:
    with contextlib.suppress(OSError):
        return bool(os.lstat(link).st_mode & stat.S_IWUSR)
    return True


def _read(path: bytes) -> bytes:
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.readall()
    return b""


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
