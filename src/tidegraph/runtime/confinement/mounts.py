"""Give this process a view of the files in which some are hidden and some are read-only.

A path is hidden by mounting something over it, in a mount namespace of our own. That mount lasts
only while the name is kept, so whoever updates a hidden file must write it in place.
"""

import os
import struct
from pathlib import Path
from typing import Final

from tidegraph.runtime.confinement.kernel import call

_NEW_MOUNTS, _NEW_USERS = 0x20000, 0x10000000  # flags of unshare
_READ_ONLY, _NO_DEVICES, _BIND, _RECURSIVE, _SLAVE = 1, 4, 0x1000, 0x4000, 0x80000  # of mount
_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442
_CLONE, _FROM_DESCRIPTOR = 1, 4  # flags of the first two
_AT_CWD, _NO_FOLLOW, _AT_RECURSIVE = -100, 0x100, 0x8000
_STAGE: Final = b"/proc"  # any folder would do that holds nothing to be protected

PARTS: Final = "ns/user", "ns/mnt", "root"
"""What ``join`` needs of a process, in ``/proc``."""


def enter(covered: list[Path], frozen: list[Path], links: list[Path]) -> None:
    """Hide the first, and make the second read-only. No path may be below another in its list.

    The ``links`` can then be neither removed nor replaced.
    """
    start = os.getcwd()
    _unshare()
    # The machine's later mounts, such as an automounter's, come in, and ours do not go out.
    _mount(None, b"/", _SLAVE | _RECURSIVE)
    for path in frozen:
        _bind(path, path, _READ_ONLY)
    for path in covered:
        cover(path)
    links = [link for link in links if os.path.islink(link)]  # and not hidden

    # A task that could rename a folder above one of these could put its own in that place, and
    # the next executor would protect the wrong one. A folder cannot be renamed while anything
    # in this namespace is mounted on it, but files could not be moved across that mount either.
    # So tasks live in a copy of the tree, and those mounts are made in the original.
    _mount(b"/", _STAGE, _BIND | _RECURSIVE)
    os.chdir(_STAGE)
    for link in sorted(links, reverse=True):
        if not link.is_relative_to(os.fsdecode(_STAGE)):
            _cover_link(link, Path(os.devnull))
    above = {folder for path in frozen + covered + links for folder in path.parents[:-1]}
    for folder in sorted(above, reverse=True):
        if not folder.is_relative_to(os.fsdecode(_STAGE)):
            _cover_folder(folder)
    os.chroot(".")  # after which the kernel also refuses us any new user namespace
    os.chdir(start)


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
    call("unshare", _NEW_MOUNTS)
    _mount(None, b"/", _SLAVE | _RECURSIVE)
    kept = {n: call("syscall", _OPEN_TREE, _AT_CWD, b"/proc/%d" % n, _CLONE) for n in (pid, own)}
    call("mount", b"narrow", b"/proc", b"tmpfs", 0, b"mode=755")
    os.symlink(str(own), "/proc/self")
    for number, copy in kept.items():
        os.mkdir(place := b"/proc/%d" % number)
        call("syscall", _MOVE_MOUNT, copy, b"", _AT_CWD, place, _FROM_DESCRIPTOR)
        os.close(copy)
    _restrict(b"/", _READ_ONLY)


def is_ours(namespace: int, kind: str) -> bool:
    return os.path.samestat(os.fstat(namespace), os.stat(f"/proc/self/ns/{kind}"))


def freeze(path: Path) -> None:
    """Unless it is so already. A link is kept as it is, and not followed."""
    if path.is_symlink():
        _cover_link(path, path)
    elif not os.statvfs(path).f_flag & os.ST_RDONLY:
        _bind(path, path, _READ_ONLY)


def cover(path: Path) -> None:
    if path.is_dir():
        _cover_folder(path)
    else:
        _bind(Path(os.devnull), path, _READ_ONLY | _NO_DEVICES)  # which nobody can open


def _cover_link(link: Path, source: Path) -> None:
    """``mount`` would follow it."""
    copy = call("syscall", _OPEN_TREE, _AT_CWD, bytes(source), _CLONE | _NO_FOLLOW)
    try:
        call("syscall", _MOVE_MOUNT, copy, b"", _AT_CWD, bytes(link), _FROM_DESCRIPTOR)
    finally:
        os.close(copy)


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


def _cover_folder(path: Path) -> None:
    call("mount", b"hidden", bytes(path), b"tmpfs", _READ_ONLY, b"mode=0")


def _bind(source: Path, target: Path, restrictions: int) -> None:
    _mount(bytes(source), bytes(target), _BIND | _RECURSIVE)
    _restrict(bytes(target), restrictions)


def _restrict(target: bytes, restrictions: int) -> None:
    change = struct.pack("4Q", restrictions, 0, 0, 0)
    call("syscall", _MOUNT_SETATTR, _AT_CWD, target, _AT_RECURSIVE, change, len(change))


def _mount(source: bytes | None, target: bytes, flags: int) -> None:
    call("mount", source, target, None, flags, None)
