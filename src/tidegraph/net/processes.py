"""Name a process, so that others on its machine can tell whether it has ended."""

import contextlib
import os

import psutil


def own_name() -> str:
    return f"{_pid_space()} {os.getpid()}"


def has_ended(name: str) -> bool | None:
    """None if that process could not be seen from here."""
    space, _, pid = name.partition(" ")
    if not (space == _pid_space() != "" and pid.isdecimal() and len(pid) < 10):
        return None
    try:
        with contextlib.suppress(PermissionError):
            os.kill(int(pid), 0)  # since /proc may hide other users' processes
        return bool(psutil.Process(int(pid)).status() == psutil.STATUS_ZOMBIE)
    except ProcessLookupError:
        return True
    except psutil.Error:
        return False


def _pid_space() -> str:
    """The same for processes that can see each other, or empty if that cannot be told."""
    with contextlib.suppress(OSError), open("/proc/sys/kernel/random/boot_id") as boot:
        return f"{boot.read().strip()}-{os.stat('/proc/self/ns/pid').st_ino}"
    return ""
