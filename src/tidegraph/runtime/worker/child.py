"""An executor's process and the socket to it."""

import asyncio
import contextlib
import ctypes
import logging
import os
import signal
import socket
from array import array
from collections import deque
from collections.abc import Callable, Iterable
from typing import Final

from tidegraph.runtime.executor.messages import (
    LENGTH,
    LONGEST_MESSAGE,
    MARK,
    MOST_ATTACHED,
    PID,
    Descriptors,
)
from tidegraph.runtime.worker.output import Output

logger = logging.getLogger(__name__)

_SET_CHILD_SUBREAPER: Final = 36
_HEAD_BYTES: Final = len(MARK) + LENGTH.size
_PEEK: Final = os.WEXITED | os.WNOHANG | os.WNOWAIT
_MOST_UNSENT_DESCRIPTORS: Final = 4 * MOST_ATTACHED  # an executor asks for more only as it reads

_awaited: Final[set[int]] = set()  # the pids whose exit statuses a ``Child`` wants


def adopt_orphans(adopt: bool = True) -> None:
    """Needed before any ``Child``: executors become this process's children by being orphaned."""
    ctypes.CDLL(None).prctl(_SET_CHILD_SUBREAPER, ctypes.c_ulong(adopt))


def reap_orphans() -> None:
    """The processes that tasks leave behind are adopted too, and would stay as zombies."""
    with contextlib.suppress(ChildProcessError):
        while (ended := os.waitid(os.P_ALL, 0, _PEEK)) and ended.si_pid not in _awaited:
            os.waitpid(ended.si_pid, 0)


class Child:
    """Calls ``received`` with each message, ``wrote`` with its output, and last of all ``gone``.

    It leads a process group, and holds the read end of a pipe whose write end only the worker
    has. The kernel is asked to send the group SIGKILL when that closes. So however the worker
    ends, the executor and its descendants end too, even if they are stopped or hold the GIL.

    A task can write anything to the socket. Whatever is no message, or makes ``received`` raise,
    ends the executor, and nothing more is believed.
    """

    def __init__(
        self,
        journal: int,
        recorder: int,
        fork: Callable[[Descriptors], None],
        received: Callable[[bytes], None],
        wrote: Callable[[bytes], None],
        gone: Callable[[int], None],
    ) -> None:
        self._received = received
        self._gone = gone
        self._loop = asyncio.get_running_loop()
        self._unread = bytearray()
        self._unsent: deque[tuple[memoryview, list[int]]] = deque()  # with descriptors
        self._output = Output(wrote)
        self.dying = False
        self.garbled = False
        self.queued = self.sent = 0  # bytes, so far
        self.pid = 0  # until it has said
        self.recorder = 0  # likewise
        with contextlib.ExitStack() as theirs, contextlib.ExitStack() as ours:
            self._socket, far_end = socket.socketpair()
            ours.callback(self._socket.close)
            theirs.callback(far_end.close)
            lifeline, self._lifeline = os.pipe()
            ours.callback(os.close, self._lifeline)
            theirs.callback(os.close, lifeline)
            ours.callback(self._output.close)
            theirs.callback(os.close, stdout := self._output.open(1))
            theirs.callback(os.close, stderr := self._output.open(2))
            fork(Descriptors(far_end.fileno(), journal, lifeline, stdout, stderr, recorder))
            ours.pop_all()
        self._socket.setblocking(False)
        self._loop.add_reader(self._socket.fileno(), self._readable)

    def send(self, data: bytes | bytearray, attached: Iterable[int] = ()) -> None:
        """The ``attached`` descriptors go with the first byte, and are then closed here."""
        fds = list(attached)
        self.queued += len(data)
        if self.dying:
            _close(fds)
        elif self._unsent:
            self._unsent.append((memoryview(data), fds))
            if fds and sum(len(fds) for _, fds in self._unsent) > _MOST_UNSENT_DESCRIPTORS:
                self.kill()
        elif (sent := self._try_send(data, fds)) < len(data):
            self._unsent.append((memoryview(data)[sent:], fds))
            self._loop.add_writer(self._socket.fileno(), self._writable)

    def check(self) -> None:
        """Notice a death that the socket does not show, because a descendant holds it open."""
        with contextlib.suppress(ChildProcessError):  # it has not been adopted yet
            if self.pid and not self.dying and os.waitid(os.P_PID, self.pid, _PEEK):
                self.kill()

    def kill(self) -> None:
        if self.dying:
            return
        self.dying = True
        self._signal()
        os.close(self._lifeline)
        self._loop.remove_reader(self._socket.fileno())
        self._loop.remove_writer(self._socket.fileno())
        while self._unsent:
            _close(self._unsent.pop()[1])
        self._loop.call_soon(self._await_exit, 0.001)

    def _signal(self) -> None:
        if self.pid:  # it has not been waited for yet, so its number cannot be anyone else's
            for kill in (os.killpg, os.kill):
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    kill(self.pid, signal.SIGKILL)

    def _await_exit(self, pause: float) -> None:
        if (status := self._exit_status()) is None:
            self._loop.call_later(pause, self._await_exit, min(2 * pause, 0.05))
            return
        _awaited.discard(self.pid)
        with contextlib.suppress(OSError):  # or a descendant could keep us reading for ever
            self._socket.shutdown(socket.SHUT_RD)
        while self._read():
            pass
        self._socket.close()
        self._output.close()
        self._gone(status)

    def _exit_status(self) -> int | None:
        if not self.pid:
            if self._read() is False:
                return os.EX_OSERR  # it was never forked
            self._signal()
            return None
        # Programs that have left the group are killed only as the recorder ends. Until then they
        # may write, and that would pass for somebody else's work.
        with contextlib.suppress(ChildProcessError):
            if self.recorder and not os.waitid(os.P_PID, self.recorder, _PEEK):
                return None
        try:
            pid, status = os.waitpid(self.pid, os.WNOHANG)
        except ChildProcessError:  # not adopted yet, or reaped before we knew that it was ours
            return None if os.path.exists(f"/proc/{self.pid}") else os.EX_OSERR
        return os.waitstatus_to_exitcode(status) if pid else None

    def _try_send(self, data: bytes | bytearray | memoryview, fds: list[int]) -> int:
        """Unless this gives 0, ``fds`` is left empty."""
        try:
            if fds:
                rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, array("i", fds)
                sent = self._socket.sendmsg([data], [rights])
            else:
                sent = self._socket.send(data)
        except BlockingIOError:
            return 0
        except OSError:  # it has died, or else it would wait for this message for ever
            self._loop.call_soon(self.kill)
            sent = len(data)
        _close(fds)
        self.sent += sent
        return sent

    def _writable(self) -> None:
        while self._unsent:
            data, fds = self._unsent.popleft()
            if (sent := self._try_send(data, fds)) < len(data):
                self._unsent.appendleft((data[sent:], fds))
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
        if not self.pid and len(unread) >= PID.size:
            (self.pid,) = PID.unpack_from(unread)
            del unread[: PID.size]
            _awaited.add(self.pid)
        try:
            while self.pid and not self.garbled and (message := next_message(unread)) is not None:
                self._received(message)
        except Exception as error:
            logger.warning("An executor is ended for what it sent: %.200r", error)
            self.garbled = True
            self.kill()
        return bool(data)


def next_message(unread: bytearray) -> bytes | None:
    """Takes it off the front, if it is whole."""
    if not MARK.startswith(unread[: len(MARK)]):
        raise ValueError("a task has written to a descriptor that is not its own")
    if len(unread) < _HEAD_BYTES:
        return None
    (length,) = LENGTH.unpack_from(unread, len(MARK))
    if length > LONGEST_MESSAGE:
        raise ValueError(f"a message of {length} bytes")
    if len(unread) < (end := _HEAD_BYTES + length):
        return None
    message = bytes(unread[_HEAD_BYTES:end])
    del unread[:end]
    return message


def _close(fds: list[int]) -> None:
    while fds:
        os.close(fds.pop())
