"""Hide more paths from processes that are already confined: ``python -c 'main()'``.

A worker runs this, with its policy on standard input. It enters the mount namespace of each of the
worker's other children, which are its executors and whatever their tasks have left behind.
"""

import contextlib
import os
import signal
import sys
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from tidegraph.runtime.confinement import Policy, mounts, privileges


def main() -> None:
    if not (encoded := sys.stdin.buffer.read()):
        return  # the worker has been killed
    policy = msgspec.msgpack.decode(encoded, type=Policy)
    slow = list(filter(None, (policy.storage, *policy.former_storage)))
    _hide_from_all(replace(policy, hidden=tuple(set(policy.hidden) - set(slow))))
    for folder in slow:  # last, since storage may hang
        _hide_from_all(replace(policy, hidden=(folder,), lists=(), placeholders=()))


def _hide_from_all(policy: Policy) -> None:
    found = {}
    for path in policy.to_hide():
        with contextlib.suppress(OSError):
            found[path] = path.stat()
    for child in psutil.Process(os.getppid()).children():
        if not (helper := os.fork()):
            try:
                _hide_from(child.pid, found, policy.placeholders)
            finally:
                os._exit(0)
        os.waitpid(helper, 0)


def _hide_from(pid: int, found: dict[Path, os.stat_result], placeholders: tuple[str, ...]) -> None:
    process = os.open(f"/proc/{pid}", os.O_RDONLY)  # which goes on meaning this one
    if not privileges.are_dropped(process):  # if it is about to be, it will look for itself
        return
    try:
        users, space, root = (os.open(name, os.O_RDONLY, dir_fd=process) for name in mounts.PARTS)
    except PermissionError:  # it has made itself undumpable, so it cannot be left to run
        signal.pidfd_send_signal(process, signal.SIGKILL)
        return
    # One that has its namespace and can still mount has not yet parted that from the machine's.
    if mounts.is_ours(space, "mnt") or not privileges.are_dropped(process):
        return
    mounts.join(users, space, root)
    for path, status in found.items():
        with contextlib.suppress(OSError):
            if os.path.samestat(path.stat(), status):
                mounts.cover(path)
    for name in placeholders:  # one that was tidied away and made again has lost its mount
        with contextlib.suppress(OSError):
            mounts.freeze(Path(name))
