"""Calls that Python's ``os`` module lacks, if only in a build for old systems, as conda's is."""

import ctypes
import fcntl
import os
import sys
from typing import Final

NO_WAIT: Final = 8  # RWF_NOWAIT

_CLOSE_ON_EXEC, _ALLOW_SEALING = 1, 2
_ADD_SEALS, _SEAL_SEALS, _SEAL_SHRINK = 1033, 1, 2
_PIDFD_SEND_SIGNAL, _PIDFD_OPEN = 424, 434

_libc: Final = ctypes.CDLL(None, use_errno=True)


def call(function: str, *arguments: int | bytes | None) -> int:
    """Call a function of the C library that sets ``errno``. Bytes are passed by their address."""
    words = [ctypes.c_long(word) if isinstance(word, int) else word for word in arguments]
    result: int = getattr(_libc, function)(*words)
    if result == -1:
        number = ctypes.get_errno()
        raise OSError(number, f"{function}: {os.strerror(number)}")
    return result


def path_of(descriptor: int) -> str:
    """Where an open file is now. Linux adds " (deleted)" if it has been removed."""
    if sys.platform == "darwin":  # a client's
        return os.fsdecode(fcntl.fcntl(descriptor, fcntl.F_GETPATH, bytes(1024)).rstrip(b"\0"))
    return os.readlink(f"/proc/self/fd/{descriptor}")


def path_mapped_at(address: int) -> str:
    """Likewise of the file that is mapped there."""
    if sys.platform == "darwin":
        found = ctypes.create_string_buffer(1024)
        ctypes.CDLL(None).proc_regionfilename(os.getpid(), ctypes.c_uint64(address), found, 1024)
        return os.fsdecode(found.value)
    with open("/proc/self/maps", "rb") as maps:
        for line in maps:
            span, *fields = line.rstrip(b"\n").split(None, 5)
            start, end = (int(x, 16) for x in span.split(b"-"))
            if start <= address < end:
                return os.fsdecode(fields[4]) if fields[4:] else ""
    return ""


def memfd_create(name: str) -> int:
    return call("memfd_create", name.encode(), _CLOSE_ON_EXEC)


def unshrinkable_memory(name: str) -> int:
    """An empty memfd that nobody can shorten, or seal any further."""
    fd = call("memfd_create", name.encode(), _CLOSE_ON_EXEC | _ALLOW_SEALING)
    fcntl.fcntl(fd, _ADD_SEALS, _SEAL_SHRINK | _SEAL_SEALS)
    return fd


def pidfd_open(pid: int) -> int:
    return call("syscall", _PIDFD_OPEN, pid, 0)


def pidfd_send_signal(process: int, number: int) -> None:
    call("syscall", _PIDFD_SEND_SIGNAL, process, number, None, 0)
