"""Hide more paths from processes that are already confined: ``python -c 'main()'``.

A worker runs this, with its policy on standard input. It enters the mount namespace of each of the
worker's other children, which are its executors and whatever their tasks have left behind.
"""

import contextlib
import os
import signal
import sys

import msgspec
import psutil
from msgspec.structs import replace

from tidegraph import kernel
from tidegraph.filesystem.mounts import mount_table
from tidegraph.runtime.confinement import Policy, mounts, privileges
from tidegraph.runtime.confinement.paths import Identity, identity


def main() -> None:
    if not (encoded := sys.stdin.buffer.read()):
        return  # the worker has been killed
    policy = msgspec.msgpack.decode(encoded, type=Policy)
    _hide_from_all(policy)
    for folder in filter(policy.may_show, policy.storage):  # last, since it may hang
        _hide_from_all(replace(policy, hidden=(), sockets=()).with_storage([folder]))


def _hide_from_all(policy: Policy) -> None:
    found = {path: identity(path) for path in policy.covers()}
    for child in psutil.Process(os.getppid()).children():
        if not (helper := os.fork()):
            try:
                _hide_from(child.pid, found, policy)
            finally:
                os._exit(0)
        os.waitpid(helper, 0)


def _hide_from(pid: int, found: dict[str, Identity], policy: Policy) -> None:
    process = os.open(f"/proc/{pid}", os.O_RDONLY)  # which goes on meaning this one
    if not privileges.are_dropped(process):  # if it is about to be, it will look for itself
        return
    try:
        users, space, root = (os.open(name, os.O_RDONLY, dir_fd=process) for name in mounts.PARTS)
    except PermissionError:  # it has made itself undumpable, so it cannot be left to run
        kernel.pidfd_send_signal(process, signal.SIGKILL)
        return
    # One that has its namespace and can still mount has not yet parted that from the machine's.
    if mounts.is_ours(space, "mnt") or not privileges.are_dropped(process):
        return
    mounts.join(users, space, root)
    for path, secret in found.items():
        with contextlib.suppress(OSError):
            if identity(path) == secret:
                mounts.cover(path, path in policy.withheld)
    for link in set(policy.links) - {mount.point for mount in mount_table()}:
        with contextlib.suppress(OSError):
            mounts.pin(link)
