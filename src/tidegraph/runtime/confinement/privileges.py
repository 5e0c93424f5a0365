"""Give up capabilities, and the system calls that reach other processes in spite of Landlock."""

import contextlib
import ctypes
import errno
import fcntl
import os
import resource
import struct
import termios
from collections.abc import Sequence
from typing import Final

from tidegraph.kernel import call

_SET_NO_NEW_PRIVILEGES: Final = 38
_CAPABILITIES_V3: Final = 0x20080522
_OVER_FILES: Final = 0b11011  # CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_FOWNER and CAP_FSETID
_MAY_TRACE, _MAY_MOUNT = 19, 21  # CAP_SYS_PTRACE and CAP_SYS_ADMIN
_AMBIENT, _RAISE = 47, 2  # of prctl
_UNUSED_LIMITS: Final = 10, 15  # RLIMIT_LOCKS and RLIMIT_RTTIME
_AS_GOOD_AS_NONE: Final = 1 << 50

# By machine: its number in a filter, and those of the calls seccomp, prlimit64 and ioctl.
_MACHINES: Final = {
    "x86_64": (0xC000003E, 317, 302, 16),
    "aarch64": (0xC00000B7, 277, 261, 29),
}
# By machine: the calls process_vm_readv and fcntl, and those that trace, signal or connect.
_REACHING: Final = {
    "x86_64": (310, 72, (41, 53, 62, 101, 129, 200, 234, 256, 274, 279, 297, 298, 311, 312)),
    "aarch64": (270, 25, (100, 117, 129, 130, 131, 138, 198, 199, 238, 239, 240, 241, 271, 272)),
}
_REACHING_EVERYWHERE: Final = 424, 425, 434, 438, 440  # through a pidfd, or io_uring
_SET_OWNER_EXTENDED: Final = 15  # of fcntl
_LOAD, _IF_EQUAL, _IF_AT_LEAST, _RETURN = 0x20, 0x15, 0x35, 0x06  # instructions
_CALL_AT, _MACHINE_AT, _FIRST_AT, _SECOND_AT = 0, 4, 16, 24  # in what a filter is given
_ALLOW, _REFUSE = 0x7FFF0000, 0x50000 | errno.EPERM
_OTHER_CONVENTION: Final = 0x40000000  # x32, whose calls have numbers of their own
_SET_FILTER, _KEEP_SPECULATING = 1, 4


def drop(keep_tracing: bool = False) -> None:
    """For good. Root's tasks keep its power over files, so that their data is as open as before."""
    call("prctl", _SET_NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    with open("/proc/self/status") as status:
        held = next(int(line.split()[1], 16) for line in status if line.startswith("CapEff:"))
    kept = held & _OVER_FILES if os.geteuid() == 0 else 0
    tracing = held & 1 << _MAY_TRACE if keep_tracing else 0
    kept |= tracing
    header = struct.pack("Ii", _CAPABILITIES_V3, 0)
    call("capset", header, struct.pack("6I", kept, kept, tracing, 0, 0, 0))
    if tracing:  # so that it outlasts ``exec``
        call("prctl", _AMBIENT, _RAISE, _MAY_TRACE, 0, 0)


def are_dropped(process: int) -> bool:
    """``process`` is a descriptor of its folder in ``/proc``."""
    with open(os.open("status", os.O_RDONLY, dir_fd=process), errors="replace") as file:
        status = {name: rest.strip() for name, _, rest in (line.partition(":") for line in file)}
    return status["NoNewPrivs"] == "1" and not int(status["CapPrm"], 16) & 1 << _MAY_MOUNT


def brand() -> None:
    """Mark this process and its descendants, with limits that can only be lowered.

    One grows with its id and the other shrinks, so no descendant can take on another's mark.
    """
    for limit, offset in zip(_UNUSED_LIMITS, (os.getpid(), -os.getpid()), strict=True):
        with contextlib.suppress(ValueError):  # it is lower already
            resource.setrlimit(limit, (_AS_GOOD_AS_NONE + offset,) * 2)


def brand_of(pid: int) -> tuple[int, ...]:
    return tuple(resource.prlimit(pid, limit)[1] for limit in _UNUSED_LIMITS)


def filter_calls() -> None:
    """Refuse to touch another process's limits, which can kill it, or to type into a terminal."""
    if (known := _MACHINES.get(os.uname().machine)) is None:
        raise OSError(f"there is no filter for {os.uname().machine}")
    machine, _, prlimit, ioctl = known
    allow, refuse = 11, 12
    program = [
        (_LOAD, _MACHINE_AT),
        (_IF_EQUAL, machine, 2, refuse),
        (_LOAD, _CALL_AT),
        (_IF_AT_LEAST, _OTHER_CONVENTION, refuse, 4),
        (_IF_EQUAL, prlimit, 5, 8),
        (_LOAD, _FIRST_AT),
        (_IF_EQUAL, 0, allow, 7),
        (_IF_EQUAL, os.getpid(), allow, refuse),
        (_IF_EQUAL, ioctl, 9, allow),
        (_LOAD, _SECOND_AT),
        (_IF_EQUAL, termios.TIOCSTI, refuse, allow),
        (_RETURN, _ALLOW),
        (_RETURN, _REFUSE),
    ]
    install(program)


def filter_reach(pid: int) -> None:
    """Refuse all but reading that process's memory. ``filter_calls`` has checked the convention."""
    read, control, others = _REACHING[os.uname().machine]
    program: list[tuple[int, ...]] = [(_LOAD, _CALL_AT)]
    refused = (*others, *_REACHING_EVERYWHERE)
    rest = len(refused) + 1
    allow, refuse = rest + 7, rest + 8
    program += [(_IF_EQUAL, number, refuse, line + 2) for line, number in enumerate(refused)]
    program += [
        (_IF_EQUAL, read, rest + 1, rest + 3),
        (_LOAD, _FIRST_AT),
        (_IF_EQUAL, pid, allow, refuse),
        (_IF_EQUAL, control, rest + 4, allow),
        (_LOAD, _SECOND_AT),
        (_IF_EQUAL, fcntl.F_SETOWN, refuse, rest + 6),
        (_IF_EQUAL, _SET_OWNER_EXTENDED, refuse, allow),
        (_RETURN, _ALLOW),
        (_RETURN, _REFUSE),
    ]
    install(program)


def install(program: Sequence[tuple[int, ...]], flags: int = 0) -> None:
    """Each line is an instruction and its operand. A test has the lines to go on at, too."""
    call("prctl", _SET_NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    code, seccomp = b"", _MACHINES[os.uname().machine][1]
    for line, (instruction, operand, *targets) in enumerate(program):
        skips = [target - line - 1 for target in targets] or [0, 0]
        code += struct.pack("HBBI", instruction, *skips, operand)
    buffer = ctypes.create_string_buffer(code)
    described = struct.pack("HP", len(program), ctypes.addressof(buffer))
    if call("syscall", seccomp, _SET_FILTER, _KEEP_SPECULATING | flags, described):
        raise OSError("a thread has a filter of its own")
