"""Start an executor while a mount that has a secret hangs, and make only that mount's users wait.

The secret cannot be hidden until it is looked up. Meanwhile its whole mount is covered by a *gate*:
a FUSE mount that nobody serves, at which a task waits as it would at the storage. A keeper outside
the confinement waits for the storage, hides the secret, and puts the result over the gate. It then
tells the waiting calls that their paths are stale, so the kernel tries them again.
"""

import contextlib
import errno
import os
import select
import signal
import struct
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Final

from tidegraph import kernel
from tidegraph.filesystem.mounts import mount_table
from tidegraph.kernel import call
from tidegraph.runtime.confinement import mounts
from tidegraph.runtime.confinement.paths import is_within, seeming_names

_DEVICE: Final = "/dev/fuse"
_REQUEST, _REPLY = struct.Struct("IIQ"), struct.Struct("IiQ")  # length, operation or error, number
_RETRY_SECONDS: Final = 0.2
_INIT: Final = 26
_VERSION: Final = struct.pack("II16x", 7, 22)  # and no features
_REQUEST_BYTES: Final = 1 << 16


def places_for(folder: str, needed: Iterable[str]) -> set[str]:
    """The mounts that show it, by the table alone. None if a gate would be in the way of those."""
    points = [mount.point for mount in mount_table()]
    names = {folder, *(name for _, name, _ in seeming_names([folder]))}
    found = {max((x for x in points if is_within(n, [x])), key=len, default="/") for n in names}
    return set() if any(is_within(path, found) for path in needed) else found


def try_one() -> None:
    """For a process that is about to end. Raises ``OSError`` if the machine allows none."""
    mounts.enter([], [], {}, [])
    _put_up("/sys")


def _put_up(place: str) -> int:
    device = os.open(_DEVICE, os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id={os.geteuid()},group_id={os.getegid()}"
    call("mount", b"gate", os.fsencode(place), b"fuse", 0, options.encode())
    return device


def close(
    places: Sequence[str], secrets: Sequence[str], covers: Callable[[], dict[str, bool]]
) -> None:
    """After ``mounts.enter``, and before privileges are dropped. ``covers`` may hang."""
    ungated = mounts.view()
    mounts.part()
    devices = [_put_up(place) for place in places]
    gated, executor = mounts.view(), kernel.pidfd_open(os.getpid())
    own = [*ungated, *gated, *devices, executor]

    def open_them() -> None:
        mounts.join(*ungated)
        while not all(map(_answers, secrets)):
            time.sleep(_RETRY_SECONDS)
        for path, is_withheld in covers().items():
            mounts.cover(path, is_withheld)
        mounts.carry_over(places, gated)
        while True:
            for device in select.select(devices, [], [])[0]:
                _turn_back(device)

    if not (child := os.fork()):
        try:
            if not os.fork():  # so that no task finds it among its own children
                _keep(open_them, executor, own)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    for descriptor in own:
        os.close(descriptor)


def _answers(path: str) -> bool:
    """A mount that ends its hang with an error has not said whether the path is there."""
    try:
        os.stat(path)
    except OSError as error:
        return error.errno in (errno.ENOENT, errno.ENOTDIR, errno.EACCES)
    return True


def _keep(work: Callable[[], None], executor: int, needed: list[int]) -> None:
    """The work and the executor end together: without it, tasks would find their data missing."""
    try:
        os.setsid()
        for descriptor in set(map(int, os.listdir("/proc/self/fd"))).difference(needed):
            with contextlib.suppress(OSError):
                os.close(descriptor)
        if not (child := os.fork()):
            work()
        select.select([executor, kernel.pidfd_open(child)], [], [])
        os.kill(child, signal.SIGKILL)
    finally:
        kernel.pidfd_send_signal(executor, signal.SIGKILL)


def _turn_back(device: int) -> None:
    _, operation, number = _REQUEST.unpack_from(os.read(device, _REQUEST_BYTES))
    error, body = (0, _VERSION) if operation == _INIT else (-errno.ESTALE, b"")
    with contextlib.suppress(OSError):  # it has been interrupted, or wants no reply
        os.write(device, _REPLY.pack(_REPLY.size + len(body), error, number) + body)
