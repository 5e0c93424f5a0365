"""Threads that borrow a connection's socket to move one large value, so the event loop need not.

The loop must neither read nor write a connection that is on loan. A porter blocks, and so takes the
interpreter's lock only a few times a megabyte. Nothing ever queues for one, since a stuck peer can
keep its porter for a minute: when all are out, the loop moves the bytes itself.
"""

import asyncio
import contextlib
import mmap
import os
import socket
import struct
import threading
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Any, Final, Generic, TypeVar

from tidegraph.net.sockets import duplicate
from tidegraph.protocol.wire import PIECE_BYTES

T = TypeVar("T")

HEAVY: Final = 512 << 10
"""Fewer bytes are moved by the loop, in little more time than lending would take it."""

_MOST_PORTERS: Final = 64
_IDLE_SECONDS: Final = 2.0
_PROGRESS_INTERVAL: Final = struct.pack("ll", 0, 100_000)  # a ``timeval``

_everyone: Final[set["Porter"]] = set()
_idle: Final[list["Porter"]] = []
os.register_at_fork(after_in_child=_everyone.clear)
os.register_at_fork(after_in_child=_idle.clear)


class Porter:
    """What a loan's work is given. It may use the two buffers, each of which holds a piece."""

    def __init__(self) -> None:
        self.loans: SimpleQueue[Loan[Any]] = SimpleQueue()
        memory = memoryview(mmap.mmap(-1, 2 * PIECE_BYTES + mmap.PAGESIZE, mmap.MAP_PRIVATE))
        self.plain, self.wire = memory[:PIECE_BYTES], memory[PIECE_BYTES:]
        threading.Thread(target=self._serve, name="tidegraph-porter", daemon=True).start()
        _everyone.add(self)

    def send(self, head: bytes, body: bytes | memoryview) -> None:
        sent = self.sock.sendmsg([head, body], [], socket.MSG_NOSIGNAL)
        for rest in (head[sent:], body[max(sent - len(head), 0) :]):  # after a signal
            if rest:
                self.sock.sendall(rest, socket.MSG_NOSIGNAL)

    def receive(self, room: memoryview, progressed: Callable[[int], None]) -> memoryview:
        rest = room
        while rest:
            try:
                count = self.sock.recv_into(rest, 0, socket.MSG_WAITALL)
            except BlockingIOError:
                continue
            if not count:
                raise ConnectionError("the connection closed in the middle of a value")
            rest = rest[count:]
            progressed(count)
        return room

    def _serve(self) -> None:
        while True:
            try:
                self._carry(self.loans.get(timeout=_IDLE_SECONDS))
            except Empty:
                with contextlib.suppress(ValueError):  # it has just been hired
                    _idle.remove(self)
                    _everyone.remove(self)
                    return

    def _carry(self, loan: "Loan[Any]") -> None:
        self.sock, result, failure = loan.sock, None, None
        try:
            loan.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, _PROGRESS_INTERVAL)
            loan.sock.setblocking(True)
            try:
                result = loan.work(self)
            finally:
                loan.sock.setblocking(False)  # which the loop's descriptor shares
        except Exception as error:
            failure = error.with_traceback(None)  # its frames hold values
        del loan.work
        _idle.append(self)
        with contextlib.suppress(RuntimeError):  # the loop has closed
            loan.returned.get_loop().call_soon_threadsafe(loan.end, result, failure)


class Loan(Generic[T]):
    def __init__(self, sock: socket.socket, work: Callable[[Porter], T]) -> None:
        self.sock = sock
        self.work = work
        self.returned: asyncio.Future[T] = asyncio.get_running_loop().create_future()

    def break_off(self) -> None:
        """End the connection, which wakes the porter. Its outcome is dropped."""
        self.returned.cancel()
        with contextlib.suppress(OSError):
            self.sock.shutdown(socket.SHUT_RDWR)

    def end(self, result: Any, failure: Exception | None) -> None:
        self.sock.close()
        if self.returned.done():
            return
        if failure is None:
            self.returned.set_result(result)
        else:
            self.returned.set_exception(failure)


def lend(transport: asyncio.Transport, work: Callable[[Porter], T]) -> Loan[T] | None:
    """Pause the transport's reading and start the work, or give None if no porter can be had."""
    if transport.is_closing() or (not _idle and len(_everyone) >= _MOST_PORTERS):
        return None
    try:
        sock = duplicate(transport)
    except OSError:
        return None
    try:
        porter = _hire()
    except (OSError, RuntimeError):  # Python starts no thread while it exits, for one
        sock.close()
        return None
    transport.pause_reading()
    porter.loans.put(loan := Loan(sock, work))
    return loan


def _hire() -> Porter:
    try:
        return _idle.pop()
    except IndexError:
        return Porter()
