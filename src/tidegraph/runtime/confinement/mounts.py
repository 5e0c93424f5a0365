"""Give this process a view of the files in which only data can be changed, and secrets are hidden.

A path is hidden by mounting something over it, in a mount namespace of our own. That mount lasts
only while the name is kept, so whoever updates a hidden file must write it in place.
"""

import contextlib
import os
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from tidegraph.kernel import call
from tidegraph.runtime.confinement.paths import folders_above, is_folder, is_real, is_within

_NEW_MOUNTS, _NEW_USERS = 0x20000, 0x10000000  # flags of unshare
_READ_ONLY, _NO_DEVICES, _BIND, _RECURSIVE, _SLAVE = 1, 4, 0x1000, 0x4000, 0x80000  # of mount
_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442
_CLONE, _FROM_DESCRIPTOR = 1, 4  # flags of the first two
_DETACH: Final = 2  # of umount2
_AT_CWD, _NO_FOLLOW, _AT_RECURSIVE = -100, 0x100, 0x8000
_MOST_COPIES: Final = 32
_STAGE: Final = b"/proc"  # any folder would do that holds nothing to be protected
_CLOSED_TO_ROOT: Final = "/proc/1/fdinfo"  # once it cannot trace that process

PARTS: Final = "ns/user", "ns/mnt", "root"
"""What ``join`` needs of a process, in ``/proc``."""


def enter(
    writable: Sequence[str],
    read_only: Sequence[str],
    covered: dict[str, bool],
    links: Sequence[str],
) -> None:
    """Of the first two, the innermost prevails. No folder above any of these can be renamed."""
    start = os.getcwd()
    _unshare()
    # The machine's later mounts, such as an automounter's, come in, and ours do not go out.
    _mount(None, b"/", _SLAVE | _RECURSIVE)
    is_open = {"/": "/" in writable}  # at each path where that changes
    for path in sorted({*writable, *(x for x in read_only if is_within(x, writable))}):
        around = next((is_open[x] for x in folders_above(path) if x in is_open), False)
        if path != "/" and (path in writable) != around and is_real(path):
            is_open[path] = not around
    _set_access(is_open)
    for path, is_withheld in covered.items():
        with _unless_gone(path):
            cover(path, is_withheld)
    for link in filter(os.path.islink, links):
        pin(link)

    # A task that could rename a folder above one of these could put its own in that place, and
    # the next executor would protect the wrong one. A folder cannot be renamed while anything
    # in this namespace is mounted on it, but files could not be moved across that mount either.
    # So tasks live in a copy of the tree, and those mounts are made in the original.
    above = {folder for path in (*is_open, *covered, *links) for folder in folders_above(path)}
    movable = [x for x in above if is_within(os.path.dirname(x), writable) and is_real(x)]
    _mount(b"/", _STAGE, _BIND | _RECURSIVE)
    os.chdir(_STAGE)
    for folder in sorted(set(movable) - {"/", os.fsdecode(_STAGE)}, reverse=True):
        with _unless_gone(folder):
            _cover_folder(folder)
    os.chroot(".")  # after which the kernel also refuses us any new user namespace
    os.chdir(start)


def _set_access(is_open: dict[str, bool]) -> None:
    """Put on each path a copy of itself from before the root was made read-only."""
    paths, copies = list(is_open)[1:], {}
    # Each copy holds a descriptor. So many are taken from one of everything, which costs 2 ms.
    whole = _copy("/") if len(paths) > _MOST_COPIES else None
    for path in paths if whole is None else ():
        with _unless_gone(path):
            copies[path] = _copy(path)
    if not is_open["/"]:
        _restrict(b"/", _READ_ONLY)
    if whole is not None:  # only what is attached can be copied, and no path leads to this place
        _attach(os.dup(whole), "/")
    for path in copies if whole is None else paths:
        with _unless_gone(path):
            copy = copies[path] if whole is None else _copy(path, whole)
            _attach(copy, path, 0 if is_open[path] else _READ_ONLY)
    if whole is not None:
        os.fchdir(whole)
        call("umount2", b".", _DETACH)
        os.chdir("/")
        os.close(whole)


@contextlib.contextmanager
def _unless_gone(path: str) -> Iterator[None]:
    """What is removed just after we have looked is treated as if it had been just before."""
    try:
        yield
    except FileNotFoundError:
        if os.path.lexists(path):
            raise


def view() -> list[int]:
    """This process's, for ``join``."""
    return [os.open(Path("/proc/self", name), os.O_RDONLY) for name in PARTS]


def part() -> None:
    """Go on in a copy of this view."""
    call("unshare", _NEW_MOUNTS)


def carry_over(paths: Sequence[str], other: Sequence[int]) -> None:
    """Join another view, and make these paths show there what they do here."""
    copies = [_copy(path) for path in paths]
    join(*other)
    for copy, path in zip(copies, paths, strict=True):
        _attach(copy, path)


def join(users: int, space: int, root: int) -> None:
    """Take another process's view of the files."""
    if not is_ours(users, "user"):
        call("setns", users, 0)
    call("setns", space, 0)
    os.fchdir(root)
    os.chroot(".")


def narrow_to(pid: int) -> None:
    """Make every file read-only, and leave only that process and this one in ``/proc``."""
    own = os.getpid()
    part()
    _mount(None, b"/", _SLAVE | _RECURSIVE)
    kept = {n: _copy(f"/proc/{n}") for n in (pid, own)}
    call("mount", b"narrow", b"/proc", b"tmpfs", 0, b"mode=755")
    os.symlink(str(own), "/proc/self")
    for number, copy in kept.items():
        os.mkdir(place := f"/proc/{number}")
        _attach(copy, place)
    _restrict(b"/", _READ_ONLY)


def is_ours(namespace: int, kind: str) -> bool:
    return os.path.samestat(os.fstat(namespace), os.stat(f"/proc/self/ns/{kind}"))


def make_private(path: str) -> None:
    """An empty folder that only this namespace has."""
    with contextlib.suppress(FileExistsError):
        os.mkdir(path)
    if is_real(path):
        call("mount", b"private", os.fsencode(path), b"tmpfs", _NO_DEVICES, b"mode=700")


def pin(link: str) -> None:
    """It can then be neither removed nor replaced."""
    _attach(_copy(link), link)


def cover(path: str, is_withheld: bool) -> None:
    """To root an ordinary cover is an empty folder, which must not be taken for its data."""
    if not is_folder(path):
        _attach(_copy(os.devnull), path, _READ_ONLY | _NO_DEVICES)  # which nobody can open
    elif is_withheld and not os.geteuid():
        _attach(_copy(_CLOSED_TO_ROOT), path, _READ_ONLY)
    else:
        _cover_folder(path)


def _copy(path: str, root: int = _AT_CWD) -> int:
    name = os.fsencode(path if root == _AT_CWD else f".{path}")
    return call("syscall", _OPEN_TREE, root, name, _CLONE | _NO_FOLLOW | _AT_RECURSIVE)


def _attach(copy: int, path: str, restrictions: int = 0) -> None:
    try:
        call("syscall", _MOVE_MOUNT, copy, b"", _AT_CWD, os.fsencode(path), _FROM_DESCRIPTOR)
    finally:
        os.close(copy)
    if restrictions:
        _restrict(os.fsencode(path), restrictions)


def _unshare() -> None:
    user, group = os.geteuid(), os.getegid()
    try:
        call("unshare", _NEW_MOUNTS)
    except PermissionError:
        # Anyone may mount in a user namespace of their own. We keep our ids and groups in it.
        call("unshare", _NEW_USERS | _NEW_MOUNTS)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
        Path("/proc/self/gid_map").write_text(f"{group} {group} 1")


def _cover_folder(path: str) -> None:
    call("mount", b"hidden", os.fsencode(path), b"tmpfs", _READ_ONLY, b"mode=0")


def _restrict(target: bytes, restrictions: int) -> None:
    change = struct.pack("4Q", restrictions, 0, 0, 0)
    call("syscall", _MOUNT_SETATTR, _AT_CWD, target, _AT_RECURSIVE, change, len(change))


def _mount(source: bytes | None, target: bytes, flags: int) -> None:
    call("mount", source, target, None, flags, None)
