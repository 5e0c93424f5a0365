"""Import libraries once for several workers of one machine, whose executors then share the pages.

Pages are shared only with an ancestor, and a fork server must be its own worker's child. So this
program imports the libraries, and forks once for each worker. Each copy forks again to make a fork
server, and then turns into a new Python that is the worker, and has none of this one's memory.
"""

import ctypes
import os
import pickle
import signal
import socket
import sys
import time
from typing import NamedTuple, NoReturn

from tidegraph.runtime.executor import fork_server


class Order(NamedTuple):
    """Pickled on standard input. The workers' pids are written to the descriptor in ``argv``."""

    workers: int
    libraries: frozenset[str]
    command: list[str]  # of a worker, to which its fork server's pid and socket are added
    environment: dict[str, str]


def main() -> NoReturn:
    answer, guardian = int(sys.argv.pop()), os.getppid()
    order: Order = pickle.load(sys.stdin.buffer)
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), 0)
    fork_server.preload(order.libraries)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    starter = os.getpid()
    for _ in range(order.workers):
        if pid := os.fork():
            os.write(answer, b"%d " % pid)
            continue
        try:
            os.close(answer)
            while os.getppid() == starter:
                time.sleep(0.001)
            ctypes.CDLL(None).prctl(fork_server.SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
            if os.getppid() == guardian:  # which has adopted us
                _become_worker(order)
        finally:
            os._exit(1)
    os._exit(0)


def _become_worker(order: Order) -> NoReturn:
    near_end, far_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    if not (server := os.fork()):
        near_end.close()
        os.setpgid(0, 0)
        fork_server.serve(far_end)
    near_end.set_inheritable(True)
    command = [*order.command, str(server), str(near_end.fileno())]
    os.execve(command[0], command, order.environment)
