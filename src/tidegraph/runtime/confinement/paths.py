"""What a path leads through, and whether it still leads to the same thing."""

import contextlib
import ctypes
import functools
import os
import re
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final, NamedTuple

from tidegraph.runtime.confinement.kernel import call

_MOST_LINKS: Final = 40  # as many as the kernel follows
_AT_CWD, _BIRTH_TIME = -100, 0x800  # of statx
_BIRTH_AT: Final = 80  # in its answer

_KERNELS: Final = "/proc/", "/sys/"

Identity = tuple[int, int, bytes] | None


class Mount(NamedTuple):
    device: str
    root: str  # the part of that file system which it shows
    point: str
    exported: str  # the root again, but for NFS, which always says "/", the server's name for it


def mount_table() -> tuple[Mount, ...]:
    """Bind mounts too, which ``os.path.ismount`` misses."""
    return _parse_mounts(Path("/proc/self/mountinfo").read_bytes())


@functools.lru_cache(1)
def _parse_mounts(table: bytes) -> tuple[Mount, ...]:
    def unescaped(name: bytes) -> str:
        return os.fsdecode(re.sub(rb"\\(\d{3})", lambda code: bytes([int(code[1], 8)]), name))

    def parsed(line: bytes) -> Mount:
        device, root, point = line.split()[2:5]
        nfs = re.search(rb" - nfs4? \S*?:(/\S*)", line)
        return Mount(*map(unescaped, (device, root, point, nfs[1] if nfs else root)))

    return tuple(map(parsed, table.splitlines()))


def other_names(real: Iterable[str]) -> set[str]:
    """Where other mounts show these paths, or parts of them. It looks at those that have any."""
    table, found = mount_table(), set()
    at = {mount.point: mount for mount in table}
    for path in real:
        own = next((at[x] for x in (path, *map(str, Path(path).parents)) if x in at), None)
        if own is None or own.root == "/null" or f"{path}/".startswith(_KERNELS):
            continue  # a container may have covered it with ``/dev/null``
        for same in _overlaps(path, own, table):
            with contextlib.suppress(OSError):  # another mount may be in the way
                if same[1] != path and os.path.samefile(*same):
                    found.add(same[1])
    return {path for path in found if not path.startswith(_KERNELS)}


def _overlaps(path: str, own: Mount, table: Iterable[Mount]) -> Iterator[tuple[str, str]]:
    """The path or a part of it, and the name that another mount seems to give that."""
    within = os.path.relpath(path, own.point)
    for other in table:
        if other.device != own.device or other == own:
            continue
        for ours, theirs in {(own.root, other.root), (own.exported, other.exported)}:
            inner = os.path.normpath(os.path.join(ours, within))
            if (rest := _below(inner, theirs)) is not None:
                yield path, os.path.normpath(os.path.join(other.point, rest))
            elif (rest := _below(theirs, inner)) is not None:
                yield os.path.join(path, rest), other.point


def _below(path: str, folder: str) -> str | None:
    """What is left of a path that is this folder, or is in it."""
    start = folder.rstrip("/") + "/"
    return path[len(start) :] if f"{path}/".startswith(start) else None


def links_in(path: str) -> set[str]:
    """The symbolic links on the way, each by the real path of its folder."""
    links: set[str] = set()
    reached, ahead = "/", list(reversed(Path(path).absolute().parts))
    for _ in range(_MOST_LINKS):
        while ahead:
            step = os.path.normpath(os.path.join(reached, ahead.pop()))
            try:
                ahead += reversed(Path(os.readlink(step)).parts)
            except OSError:
                reached = step
            else:
                links.add(step)
                break
    return links


def identity(path: str) -> Identity:
    """``None`` if there is nothing. A new file often gets an old one's number, but not its age."""
    try:
        status = os.stat(path)
    except OSError:
        return None
    answer = ctypes.create_string_buffer(256)
    try:
        call("statx", _AT_CWD, os.fsencode(path), 0, _BIRTH_TIME, ctypes.addressof(answer))
    except (OSError, AttributeError):
        return status.st_dev, status.st_ino, b""
    is_known = struct.unpack_from("I", answer)[0] & _BIRTH_TIME
    return status.st_dev, status.st_ino, answer.raw[_BIRTH_AT : _BIRTH_AT + 12] if is_known else b""
