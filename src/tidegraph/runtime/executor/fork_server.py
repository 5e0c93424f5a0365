"""The clean process from which executors are forked: ``python -c 'main()' SOCKET``.

It is a new Python rather than a fork of the worker, so it has never held credentials or anyone's
data. It runs no user code, and has one thread.
"""

import ctypes
import gc
import os
import signal
import socket
import sys
import time
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from tidegraph.graph.recipes.library_hooks import Hooks
from tidegraph.runtime import confinement
from tidegraph.runtime.confinement.shelter import Shelter
from tidegraph.runtime.executor import libraries
from tidegraph.runtime.executor import main as executor
from tidegraph.runtime.executor.edits import edits
from tidegraph.runtime.executor.messages import Descriptors, Start

SET_PARENT_DEATH_SIGNAL: Final = 1
_COLLAPSE: Final = 25  # for ``madvise``, from Linux 6.1
_MOST_REQUEST_BYTES: Final = 1 << 17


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
    gc.freeze()  # or each executor's first collection would copy every page that they share
    if names:
        _gather_into_huge_pages()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)


def _gather_into_huge_pages() -> None:
    """Each fork and exit then has half as much of the page tables to go through."""
    advise = ctypes.CDLL(None).madvise
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        span, rights, _, _, inode, *_ = line.split()
        if rights == b"rw-p" and inode == b"0":
            start, end = (int(address, 16) for address in span.split(b"-"))
            advise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), _COLLAPSE)


def main() -> NoReturn:
    serve(socket.socket(fileno=int(sys.argv.pop())))


def serve(requests: socket.socket) -> NoReturn:
    ctypes.CDLL(None).prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
    executor.outlive_workers_signals()
    Hooks.withdraw_all()  # which importing ``tidegraph`` set for a client
    loaded: frozenset[str] = frozenset()
    preload(loaded)
    shelter = Shelter()
    while True:
        request, fds, _, _ = socket.recv_fds(
            requests, _MOST_REQUEST_BYTES, len(Descriptors._fields)
        )
        if not request:
            os._exit(0)
        start, wanted = msgspec.msgpack.decode(request, type=tuple[Start, frozenset[str]])
        start = msgspec.structs.replace(start, policy=shelter.prepare(start.policy))
        if wanted != loaded and not shelter.is_hung:
            preload(loaded := wanted, start.policy)
        # Forking twice makes the executor an orphan, which the worker then adopts as its child.
        if not os.fork():
            try:
                requests.close()
                signal.signal(signal.SIGCHLD, signal.SIG_DFL)
                intermediate = os.getpid()
                if not os.fork():
                    while os.getppid() == intermediate:  # a task's parent is always the worker
                        time.sleep(0.0001)
                    executor.run(start, Descriptors(*fds), shelter)
            finally:
                os._exit(0)
        for fd in fds:
            os.close(fd)
