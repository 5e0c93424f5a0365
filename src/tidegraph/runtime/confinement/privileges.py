"""Give up capabilities, and the system calls that reach other processes in spite of Landlock."""

import ctypes
import errno
import os
import struct
import termios
from typing import Final

from tidegraph.runtime.confinement.kernel import call

_SET_NO_NEW_PRIVILEGES: Final = 38
_CAPABILITIES_V3: Final = 0x20080522
_OVER_FILES: Final = 0b11011  # CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_FOWNER and CAP_FSETID

# By machine: its number in a filter, and those of the calls seccomp, prlimit64 and ioctl.
_MACHINES: Final = {
    "x86_64": (0xC000003E, 317, 302, 16),
    "aarch64": (0xC00000B7, 277, 261, 29),
}
_LOAD, _IF_EQUAL, _IF_AT_LEAST, _RETURN = 0x20, 0x15, 0x35, 0x06  # instructions
_CALL_AT, _MACHINE_AT, _FIRST_AT, _SECOND_AT = 0, 4, 16, 24  # in what a filter is given
_ALLOW, _REFUSE = 0x7FFF0000, 0x50000 | errno.EPERM
_OTHER_CONVENTION: Final = 0x40000000  # x32, whose calls have numbers of their own
_SET_FILTER, _KEEP_SPECULATING = 1, 4


def drop() -> None:
    """For good. Root's tasks keep its power over files, so that their data is as open as before."""
    call("prctl", _SET_NO_NEW_PRIVILEGES, 1, 0, 0, 0)
    with open("/proc/self/status") as status:
        held = next(int(line.split()[1], 16) for line in status if line.startswith("CapEff:"))
    kept = held & _OVER_FILES if os.geteuid() == 0 else 0
    header = struct.pack("Ii", _CAPABILITIES_V3, 0)
    call("capset", header, struct.pack("6I", kept, kept, 0, 0, 0, 0))


def filter_calls() -> None:
    """Refuse to touch another process's limits, which can kill it, or to type into a terminal."""
    if (known := _MACHINES.get(os.uname().machine)) is None:
        raise OSError(f"there is no filter for {os.uname().machine}")
    machine, seccomp, prlimit, ioctl = known
    allow, refuse = 11, 12
    # Each is an instruction, its operand, and for a test, the lines to go to if true and false.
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
    code = b""
    for line, (instruction, operand, *targets) in enumerate(program):
        skips = [target - line - 1 for target in targets] or [0, 0]
        code += struct.pack("HBBI", instruction, *skips, operand)
    buffer = ctypes.create_string_buffer(code)
    described = struct.pack("HP", len(program), ctypes.addressof(buffer))
    call("syscall", seccomp, _SET_FILTER, _KEEP_SPECULATING, described)
