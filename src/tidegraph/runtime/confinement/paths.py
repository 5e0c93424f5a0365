"""What a path leads through, and whether it still leads to the same thing."""

import contextlib
import ctypes
import functools
import os
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Final

from tidegraph.filesystem.mounts import Mount, mount_table
from tidegraph.kernel import call

_MOST_LINKS: Final = 40  # as many as the kernel follows
_AT_CWD, _BIRTH_TIME = -100, 0x800  # of statx
_BIRTH_AT: Final = 80  # in its answer

_KERNELS: Final = "/proc/", "/sys/"

Identity = tuple[int, int, bytes] | None


def is_within(path: str, folders: Iterable[str]) -> bool:
    """By their names alone."""
    return any(x and path.startswith(x) and _below(path, x) is not None for x in folders)


def real_path(path: str) -> str:
    """As ``os.path.realpath``, but it does not wait at the top of a mount that hangs."""
    return _kernels_name(path) or os.path.realpath(path)


def is_real(path: str) -> bool:
    """Whether it is there, with no link on the way. A task may have made one since it was named."""
    return _kernels_name(path) == path


def is_folder(path: str) -> bool:
    """Even the top of a mount that hangs, or has failed."""
    return bool(_kernels_name(f"{path}/"))


def _kernels_name(path: str) -> str:
    try:
        place = os.open(path, os.O_PATH)
    except OSError:
        return ""
    try:
        return os.readlink(f"/proc/self/fd/{place}")
    finally:
        os.close(place)


def all_but(top: str, left_out: Iterable[str]) -> Iterator[str]:
    """The fewest files and folders that cover everything else in it."""
    if not (inside := [path for path in left_out if is_within(path, [top])]):
        yield top
    elif top not in inside:
        by_entry = defaultdict[str, list[str]](list)  # there may be thousands
        for path in inside:
            by_entry[str(_below(path, top)).partition("/")[0]].append(path)
        with contextlib.suppress(OSError):
            for name in os.listdir(top):
                yield from all_but(os.path.join(top, name), by_entry[name])


def outermost(paths: Iterable[str]) -> list[str]:
    named = set(paths)
    return sorted(path for path in named if named.isdisjoint(folders_above(path)))


def folders_above(path: str) -> Iterator[str]:
    while path != "/":
        yield (path := path.rpartition("/")[0] or "/")


def other_names(real: Iterable[str], matters: Callable[[str], bool] = bool) -> set[str]:
    """Where other mounts show these paths, or parts of them. It looks at those that have any."""
    found = set()
    for part, name, is_layer in seeming_names(real):
        with contextlib.suppress(OSError):  # another mount may be in the way
            if matters(name) and (os.stat(name).st_ino == os.stat(part).st_ino or is_layer):
                found.add(name)
    return found


def seeming_names(
    real: Iterable[str], table: tuple[Mount, ...] = ()
) -> Iterator[tuple[str, str, bool]]:
    """By the table of mounts alone: a part of one, its other name, and if that is a layer's."""
    table = table or mount_table()
    for top in real:
        yield from _seeming_names(top, table)


@functools.lru_cache(1 << 12)  # a worker asks about every hidden path twice a second
def _seeming_names(top: str, table: tuple[Mount, ...]) -> list[tuple[str, str, bool]]:
    at, found = {mount.point: mount for mount in table}, []
    layers = [(mount.point, layer) for mount in table for layer in mount.layers]
    layers = [pair for pair in layers if pair[0] != "/"]  # a container's are named from outside
    for path in {top, *(point for point in at if is_within(point, [top]))}:
        own = next((at[x] for x in (path, *folders_above(path)) if x in at), None)
        if own is None or own.root == "/null" or f"{path}/".startswith(_KERNELS):
            continue  # a container may have covered it with ``/dev/null``
        for part, name in _overlaps(path, own, table):
            if name != path and not name.startswith(_KERNELS):
                found.append((part, name, False))
        for one, other in (*layers, *(pair[::-1] for pair in layers)):
            if (rest := _below(path, one)) is not None:
                found.append((path, os.path.normpath(os.path.join(other, rest)), True))
    return found


def _overlaps(path: str, own: Mount, table: Iterable[Mount]) -> Iterator[tuple[str, str]]:
    """The path or a part of it, and the name that another mount seems to give that."""
    within = _below(path, own.point) or ""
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
