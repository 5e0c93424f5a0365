"""The clean process from which executors are forked: ``python -c 'main()' SOCKET``.

It is a new Python rather than a fork of the worker, so it has never held credentials or anyone's
data. It runs no user code, and has one thread.
"""

import contextlib
import ctypes
import gc
import os
import signal
import socket
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from tidegraph.library_hooks import Hooks
from tidegraph.runtime import confinement
from tidegraph.runtime.confinement.shelter import Shelter
from tidegraph.runtime.executor import libraries
from tidegraph.runtime.executor import main as executor
from tidegraph.runtime.executor.messages import Descriptors, Start
from tidegraph.runtime.executor.own_modules.edits import edits

SET_PARENT_DEATH_SIGNAL: Final = 1
_COLLAPSE: Final = 25  # for ``madvise``, from Linux 6.1
_SHARE_MEMORY_AND_WAIT: Final = 0x4100  # CLONE_VM | CLONE_VFORK
_NEAR_TOP_OF_STACK: Final = 25  # AT_RANDOM
_OWN_STACK_BYTES: Final = 256 << 10  # several times what ``serve`` uses, below the environment

_Entry: Final = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
_libc: Final = ctypes.PyDLL(None)  # which keeps the interpreter's lock
_libc.getauxval.restype = ctypes.c_size_t


def preload(names: frozenset[str], policy: confinement.Policy | None = None) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # an import may run a program
    if policy is None:
        libraries.preload(names)
    else:  # libraries read their settings from files that tasks can write
        confinement.apart(policy, lambda: libraries.preload(names))
        if tempfile := sys.modules.get("tempfile"):  # which may have found /tmp closed to it
            vars(tempfile)["tempdir"] = None
    if names and len(os.listdir("/proc/self/task")) > 1:  # one might hold a lock as we fork
        os._exit(1)
    edits.look()
    libraries.bequeath()
    gc.freeze()  # or each executor's first collection would copy every page that they share
    if names:
        _gather_into_huge_pages()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)


def _gather_into_huge_pages() -> None:
    """Each fork and exit then has half as much of the page tables to go through."""
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, _, _, inode, *_ = line.split()
        if rights == b"rw-p" and inode == b"0":
            start, end = (int(address, 16) for address in span.split(b"-"))
            _libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _COLLAPSE)


def main() -> NoReturn:
    serve(socket.socket(fileno=int(sys.argv.pop())))


def serve(requests: socket.socket) -> NoReturn:
    _libc.prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    executor.outlive_workers_signals()
    Hooks.withdraw_all()  # which importing ``tidegraph`` set for a client
    loaded: frozenset[str] = frozenset()
    preload(loaded)
    shelter = Shelter()
    while True:
        request, fds, _, _ = socket.recv_fds(requests, 1, len(Descriptors._fields) + 1)
        if not request:
            os._exit(0)
        with open(fds.pop(), "rb") as order:
            start, wanted = msgspec.msgpack.decode(order.read(), type=tuple[Start, frozenset[str]])
        policy = shelter.prepare(start.policy, os.fsdecode(start.folder))
        start = msgspec.structs.replace(start, policy=policy)
        if wanted != loaded and not shelter.is_hung:
            preload(loaded := wanted, start.policy)
        _fork_orphan(requests, partial(executor.run, start, Descriptors(*fds), shelter))
        for fd in fds:
            os.close(fd)


def _fork_orphan(requests: socket.socket, run: Callable[[], NoReturn]) -> None:
    """An intermediate process forks it and ends, so that the worker adopts it as its child.

    Copying our page tables and freeing them is a fifth of what an executor's start costs. So the
    intermediate borrows our memory while we wait, as after ``vfork``, and works further down our
    stack. Its fork is an ordinary one, which every library hears of.
    """
    is_sound = True

    def intermediate(_: object) -> int:
        nonlocal is_sound
        is_sound, parent = False, os.getpid()
        with contextlib.suppress(OSError):
            if not os.fork():
                try:
                    requests.close()
                    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                    while os.getppid() == parent:  # a task's parent is always the worker
                        time.sleep(0.0001)
                    run()
                finally:
                    os._exit(0)
        is_sound = True
        return 0

    stack = (_libc.getauxval(_NEAR_TOP_OF_STACK) - _OWN_STACK_BYTES) & -64
    flags = _SHARE_MEMORY_AND_WAIT | signal.SIGCHLD
    failed = _libc.clone(_Entry(intermediate), ctypes.c_void_p(stack), flags, None) == -1
    if failed or not is_sound:  # it was killed, perhaps in the middle of changing our memory
        os._exit(1)
