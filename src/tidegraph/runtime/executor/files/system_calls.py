"""The system calls that name a path or reach a peer, and the filters that stop at them.

A filter needs no privileges, binds every thread and descendant, and cannot be taken off. It gives
``SECCOMP_RET_TRACE`` and not a notification, since a signal makes a call that awaits a listener
fail with ``EINTR``, which programs swallow.
"""

import enum
import errno
import functools
import os
from typing import Final, NamedTuple

from tidegraph.runtime.confinement import privileges

WRITING: Final = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
JUDGED: Final = 0x20  # a flag that the kernel keeps for itself, and clears if ``open`` is given it
NO_DESCRIPTOR: Final = -0x7467
JUDGED_FROM: Final = -0x7468  # a folder's descriptor, which a look at an absolute path ignores
NO_FOLLOW: Final = 0x100  # of a look's flags
OTHER_MACHINE: Final = 1  # what the filter says of a call by a convention that we do not know

_LOAD, _IF_EQUAL, _IF_AT_LEAST, _IF_SET, _RETURN = 0x20, 0x15, 0x35, 0x45, 0x06  # instructions
_CALL_AT, _MACHINE_AT, _ARGUMENTS_AT = 0, 4, 16  # in what a filter is given
_ALLOW, _TRACE, _ABSENT = 0x7FFF0000, 0x7FF00000, 0x50000 | errno.ENOSYS
_OTHER_CONVENTION: Final = 0x40000000  # x32
_ALL_THREADS: Final = 1
_EMPTY_PATH: Final = 0x1000  # a look at a descriptor
_UNSEEN: Final = 425, 437  # io_uring_setup and openat2. Programs do without them on older kernels


class Kind(enum.Enum):
    OPEN = enum.auto()
    CREAT = enum.auto()
    TRUNCATE = enum.auto()
    MKNOD = enum.auto()
    MKDIR = enum.auto()
    SYMLINK = enum.auto()
    LINK = enum.auto()
    UNLINK = enum.auto()
    RENAME = enum.auto()
    NEW_ROOT = enum.auto()  # after which its paths are not ours
    LOOK = enum.auto()
    TOUCH = enum.auto()  # any other use of a path. Only ``stop_at_kinds`` stops these three
    LIST = enum.auto()
    WHERE = enum.auto()  # is the working folder
    SOCKET = enum.auto()
    CONNECT = enum.auto()
    LISTEN = enum.auto()


class Shape(NamedTuple):
    """Which arguments are what. A path has one for its folder, or else -1, and one for its name."""

    kind: Kind
    path: tuple[int, int] = (-1, 0)
    source: tuple[int, int] | None = None
    flags: int = -1  # or the length that is left by truncating
    mode: int = -1
    follows: bool = True  # a link at the end of the path, unless its kind or its flags forbid


_UNFOLLOWED: Final = Shape(Kind.TOUCH, follows=False)
_SHAPES: Final = {
    "open": Shape(Kind.OPEN, flags=1, mode=2),
    "openat": Shape(Kind.OPEN, (0, 1), flags=2, mode=3),
    "creat": Shape(Kind.CREAT, mode=1),
    "truncate": Shape(Kind.TRUNCATE, flags=1),
    "mknod": Shape(Kind.MKNOD, mode=1),
    "mknodat": Shape(Kind.MKNOD, (0, 1), mode=2),
    "mkdir": Shape(Kind.MKDIR, mode=1),
    "mkdirat": Shape(Kind.MKDIR, (0, 1), mode=2),
    "symlink": Shape(Kind.SYMLINK, (-1, 1)),
    "symlinkat": Shape(Kind.SYMLINK, (1, 2)),
    "link": Shape(Kind.LINK, (-1, 1), (-1, 0)),
    "linkat": Shape(Kind.LINK, (2, 3), (0, 1)),
    "unlink": Shape(Kind.UNLINK),
    "rmdir": Shape(Kind.UNLINK),
    "unlinkat": Shape(Kind.UNLINK, (0, 1)),
    "rename": Shape(Kind.RENAME, (-1, 1), (-1, 0)),
    "renameat": Shape(Kind.RENAME, (2, 3), (0, 1)),
    "renameat2": Shape(Kind.RENAME, (2, 3), (0, 1), flags=4),
    "chroot": Shape(Kind.NEW_ROOT),
    "pivot_root": Shape(Kind.NEW_ROOT),
    "socket": Shape(Kind.SOCKET),
    "connect": Shape(Kind.CONNECT),
    "listen": Shape(Kind.LISTEN),
    "stat": Shape(Kind.LOOK),
    "lstat": Shape(Kind.LOOK, follows=False),
    "newfstatat": Shape(Kind.LOOK, (0, 1), flags=3),
    "statx": Shape(Kind.LOOK, (0, 1), flags=2),
    "access": Shape(Kind.LOOK),
    "faccessat": Shape(Kind.LOOK, (0, 1)),
    "faccessat2": Shape(Kind.LOOK, (0, 1)),
    "getdents64": Shape(Kind.LIST),
    "getcwd": Shape(Kind.WHERE),
    **dict.fromkeys(["execve", "chdir", "chmod", "chown", "utime", "utimes"], Shape(Kind.TOUCH)),
    **dict.fromkeys(["setxattr", "getxattr", "listxattr", "statfs"], Shape(Kind.TOUCH)),
    **dict.fromkeys(["lchown", "readlink", "lsetxattr", "lgetxattr", "llistxattr"], _UNFOLLOWED),
    **dict.fromkeys(["fchownat", "readlinkat"], _UNFOLLOWED._replace(path=(0, 1))),
    "fchmodat": Shape(Kind.TOUCH, (0, 1)),
    "utimensat": Shape(Kind.TOUCH, (0, 1), flags=3),
}


class Machine(NamedTuple):
    architecture: int  # as a filter knows it
    registers: int  # how many words ``PTRACE_GETREGSET`` gives
    number: int  # which of those has the call's number
    arguments: tuple[int, ...]
    result: int
    stack: int
    calls: dict[str, int]


def _numbers(text: str) -> dict[str, int]:
    return {name: int(number) for name, number in (x.split("=") for x in text.split())}


MACHINES: Final = {
    "x86_64": Machine(0xC000003E, 27, 15, (14, 13, 12, 7, 9, 8), 10, 19, _numbers(
        """open=2 openat=257 creat=85 truncate=76 mknod=133 mknodat=259 mkdir=83 mkdirat=258
        symlink=88 symlinkat=266 link=86 linkat=265 unlink=87 rmdir=84 unlinkat=263 rename=82
        renameat=264 renameat2=316 chroot=161 pivot_root=155 stat=4 lstat=6 newfstatat=262
        statx=332 access=21 faccessat=269 faccessat2=439 close=3 write=1 writev=20 clone=56
        socket=41 connect=42 listen=50 getdents64=217 chdir=80 chmod=90 fchmodat=268 chown=92
        lchown=94 fchownat=260 utime=132 utimes=235 utimensat=280 readlink=89 readlinkat=267
        setxattr=188 lsetxattr=189 getxattr=191 lgetxattr=192 listxattr=194 llistxattr=195
        execve=59 getcwd=79 statfs=137"""
    )),
    "aarch64": Machine(0xC00000B7, 34, 8, (0, 1, 2, 3, 4, 5), 0, 31, _numbers(
        """openat=56 truncate=45 mknodat=33 mkdirat=34 symlinkat=36 linkat=37 unlinkat=35
        renameat=38 renameat2=276 chroot=51 pivot_root=41 newfstatat=79 statx=291 faccessat=48
        faccessat2=439 close=57 write=64 writev=66 clone=220 socket=198 connect=203 listen=201
        getdents64=61 chdir=49 fchmodat=53 fchownat=54 utimensat=88 readlinkat=78 setxattr=5
        lsetxattr=6 getxattr=8 lgetxattr=9 listxattr=11 llistxattr=12 execve=221
        getcwd=17 statfs=43"""
    )),
}  # fmt: skip


def machine() -> Machine:
    if (known := MACHINES.get(os.uname().machine)) is None:
        raise OSError(f"there is no filter for {os.uname().machine}")
    return known


def shapes(machine: Machine) -> dict[int, Shape]:
    return {machine.calls[name]: x for name, x in _SHAPES.items() if name in machine.calls}


def program(machine: Machine, *, for_looks: bool) -> list[tuple[int, ...]]:
    """It stops the calls that change a path or reach a peer, or else those that look at a path."""
    other = _RETURN, _TRACE | OTHER_MACHINE
    lines: list[tuple[int, ...]] = [(_LOAD, _MACHINE_AT), (_IF_EQUAL, machine.architecture, 3, 2)]
    lines += [other, (_LOAD, _CALL_AT), (_IF_AT_LEAST, _OTHER_CONVENTION, 5, 6), other]
    for number in _UNSEEN:
        lines += [(_IF_EQUAL, number, len(lines) + 1, len(lines) + 2), (_RETURN, _ABSENT)]
    for number, shape in shapes(machine).items():
        if shape.kind in (Kind.TOUCH, Kind.LIST, Kind.WHERE):
            continue
        if shape.kind is not Kind.OPEN and (shape.kind is Kind.LOOK) != for_looks:
            continue
        at = len(lines)
        if shape.flags < 0 or shape.kind not in (Kind.OPEN, Kind.LOOK):
            lines += [(_IF_EQUAL, number, at + 1, at + 2), (_RETURN, _TRACE)]
            continue
        flags = (_EMPTY_PATH if shape.kind is Kind.LOOK else os.O_PATH) if for_looks else WRITING
        verdicts = (_ALLOW, _TRACE) if for_looks else (_TRACE, _ALLOW)
        lines += [(_IF_EQUAL, number, at + 1, at + 5), (_LOAD, _ARGUMENTS_AT + 8 * shape.flags)]
        lines += [(_IF_SET, flags, at + 3, at + 4), *((_RETURN, x) for x in verdicts)]
    return [*lines, (_RETURN, _ALLOW)]


def stop_at_requests() -> None:
    """See ``recording``. Only once a tracer is attached, or every such call would fail."""
    lines: list[tuple[int, ...]] = [
        (_LOAD, _CALL_AT),
        (_IF_EQUAL, machine().calls["unlinkat"], 2, 5),
    ]
    lines += [(_LOAD, _ARGUMENTS_AT), (_IF_EQUAL, NO_DESCRIPTOR % (1 << 32), 4, 5)]
    privileges.install([*lines, (_RETURN, _TRACE), (_RETURN, _ALLOW)])


@functools.cache
def stop_at(*, looks: bool) -> None:
    privileges.install(program(machine(), for_looks=looks), _ALL_THREADS)


def stop_at_unjudged_looks() -> None:
    """As ``stop_at`` does, but not at those from ``JUDGED_FROM``."""
    lines = [(_LOAD, _ARGUMENTS_AT), (_IF_EQUAL, JUDGED_FROM % (1 << 32), 2, 3), (_RETURN, _ALLOW)]
    rest = program(machine(), for_looks=True)
    lines += [(*line[:2], *(target + 3 for target in line[2:])) for line in rest]
    privileges.install(lines, _ALL_THREADS)


def stop_at_all() -> None:
    """The uses of paths that neither of those filters stops, and listings."""
    stop_at_kinds(Kind.TOUCH, Kind.LIST, Kind.WHERE, Kind.OPEN)


@functools.cache
def stop_at_kinds(*kinds: Kind) -> None:
    lines: list[tuple[int, ...]] = [(_LOAD, _CALL_AT)]
    for number, shape in shapes(machine()).items():
        if shape.kind in kinds:
            lines += [(_IF_EQUAL, number, len(lines) + 1, len(lines) + 2), (_RETURN, _TRACE)]
    privileges.install([*lines, (_RETURN, _ALLOW)], _ALL_THREADS)


def stop_at_reads() -> None:
    """Each ``open`` but those that a hook has marked as ``JUDGED``."""
    lines: list[tuple[int, ...]] = [(_LOAD, _CALL_AT)]
    for number, shape in shapes(machine()).items():
        if shape.kind is Kind.OPEN:
            at = len(lines)
            lines += [(_IF_EQUAL, number, at + 1, at + 5), (_LOAD, _ARGUMENTS_AT + 8 * shape.flags)]
            lines += [(_IF_SET, os.O_PATH | JUDGED, at + 4, at + 3)]
            lines += [(_RETURN, _TRACE), (_RETURN, _ALLOW)]
    privileges.install([*lines, (_RETURN, _ALLOW)], _ALL_THREADS)
