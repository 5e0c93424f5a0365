"""An executor's process and the socket to it."""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import sys
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import Final

from tidegraph.runtime.executor.messages import LENGTH

_PACKAGE_ROOT: Final = str(Path(__file__).parents[3])
_PROGRAM: Final = f"""import sys
if {_PACKAGE_ROOT!r} not in sys.path: sys.path.insert(0, {_PACKAGE_ROOT!r})
from tidegraph.runtime.executor.main import main; main()"""

_THREAD_LIMITS: Final = (
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "BLIS_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "NUMBA_NUM_THREADS",
    "BLOSC_NTHREADS",
)


def executor_environment() -> dict[str, str]:
    """One thread for a slot unless the operator says otherwise, and one hash seed everywhere.

    With the seed pinned, a recomputed set of strings is in the same order as the lost one.
    """
    return dict.fromkeys(_THREAD_LIMITS, "1") | dict(os.environ) | {"PYTHONHASHSEED": "0"}


class Child:
    """Calls ``received`` with each message, and ``gone`` with the exit status, once and last.

    It leads a process group, and holds the read end of a pipe whose write end only the worker
    has. The kernel is asked to send the group SIGKILL when that closes. So however the worker
    ends, the executor and its descendants end too, even if they are stopped or hold the GIL.
    """

    def __init__(
        self,
        journal: int,
        epoch: int,
        received: Callable[[bytes], None],
        gone: Callable[[int], None],
    ) -> None:
        self._received = received
        self._gone = gone
        self._loop = asyncio.get_running_loop()
        self._unread = bytearray()
        self._unsent: deque[memoryview] = deque()
        self.dying = False
        with contextlib.ExitStack() as theirs, contextlib.ExitStack() as ours:
            self._socket, far_end = socket.socketpair()
            ours.callback(self._socket.close)
            theirs.callback(far_end.close)
            lifeline, self._lifeline = os.pipe()
            ours.callback(os.close, self._lifeline)
            theirs.callback(os.close, lifeline)
            fds = far_end.fileno(), journal, lifeline
            arguments = map(str, (*fds, os.getpid(), epoch))
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", _PROGRAM, *arguments],
                stdin=subprocess.DEVNULL,
                pass_fds=fds,
                env=executor_environment(),
                process_group=0,
            )
            fcntl.fcntl(lifeline, fcntl.F_SETOWN, -self._process.pid)
            fcntl.fcntl(lifeline, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(lifeline, fcntl.F_SETFL, os.O_ASYNC)
            ours.pop_all()
        self.pid = self._process.pid
        self._socket.setblocking(False)
        self._loop.add_reader(self._socket.fileno(), self._readable)

    def send(self, data: bytes | bytearray) -> None:
        if self.dying:
            return
        if self._unsent:
            self._unsent.append(memoryview(data))
        elif (sent := self._try_send(data)) < len(data):
            self._unsent.append(memoryview(data)[sent:])
            self._loop.add_writer(self._socket.fileno(), self._writable)

    def check(self) -> None:
        """Notice a death that the socket does not show, because a descendant holds it open."""
        if not self.dying and os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            self.kill()

    def kill(self) -> None:
        if self.dying:
            return
        self.dying = True
        # It has not been waited for yet, so its number cannot be anyone else's.
        for kill in (os.killpg, os.kill):
            with contextlib.suppress(ProcessLookupError, PermissionError):
                kill(self.pid, signal.SIGKILL)
        os.close(self._lifeline)
        self._loop.remove_reader(self._socket.fileno())
        self._loop.remove_writer(self._socket.fileno())
        self._unsent.clear()
        self._loop.call_soon(self._await_exit, 0.001)

    def _await_exit(self, pause: float) -> None:
        if (status := self._process.poll()) is None:
            self._loop.call_later(pause, self._await_exit, min(2 * pause, 0.05))
            return
        while self._read():
            pass
        self._socket.close()
        self._gone(status)

    def _try_send(self, data: bytes | bytearray | memoryview) -> int:
        try:
            return self._socket.send(data)
        except BlockingIOError:
            return 0
        except OSError:
            return len(data)  # it has died, which reading will show

    def _writable(self) -> None:
        while self._unsent:
            data = self._unsent.popleft()
            if (sent := self._try_send(data)) < len(data):
                self._unsent.appendleft(data[sent:])
                return
        self._loop.remove_writer(self._socket.fileno())

    def _readable(self) -> None:
        if self._read() is False:
            self.kill()

    def _read(self) -> bool | None:
        """True if something was read, None if there is nothing yet, and False at the end."""
        try:
            data = self._socket.recv(1 << 16)
        except BlockingIOError:
            return None
        except OSError:
            return False
        unread = self._unread
        unread += data
        while len(unread) >= LENGTH.size:
            end = LENGTH.size + LENGTH.unpack_from(unread)[0]
            if len(unread) < end:
                break
            message = bytes(unread[LENGTH.size : end])
            del unread[:end]
            self._received(message)
        return bool(data)
