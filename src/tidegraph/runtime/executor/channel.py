"""The executor's end of the socket to its worker. When the worker has gone, so does the process."""

import io
import os
import signal
import socket
import threading
from array import array
from collections import deque
from typing import Any, Final, NoReturn

import msgspec

from tidegraph.protocol.begun import FileNews, FileNewsHeard
from tidegraph.runtime.executor.messages import (
    LENGTH,
    MARK,
    MOST_ATTACHED,
    Attached,
    Blob,
    FromExecutor,
    Granted,
    Request,
    ToExecutor,
    pack,
)

_RING: Final = LENGTH.pack(0)
_ROOM_FOR_DESCRIPTORS: Final = socket.CMSG_SPACE(4 * MOST_ATTACHED)
_CLOSE_ON_EXEC: Final = int(socket.MSG_CMSG_CLOEXEC)
_SOME_WERE_LOST: Final = int(socket.MSG_CTRUNC)
_decode: Final = msgspec.msgpack.Decoder(ToExecutor).decode

Received = tuple[ToExecutor, dict[int, int]]
"""A message, and the descriptors that came with it, by the worker's number for each segment."""


class _Incoming(io.RawIOBase):
    """A socket's bytes. The descriptors among them, which a plain read would drop, are queued."""

    def __init__(self, sock: socket.socket) -> None:
        self.descriptors: deque[int] = deque()
        self._receive = sock.recvmsg_into

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        count, extras, flags, _ = self._receive([buffer], _ROOM_FOR_DESCRIPTORS, _CLOSE_ON_EXEC)
        if flags & _SOME_WERE_LOST:
            raise OSError("this process has too many open files to be sent its inputs")
        for _, _, numbers in extras:
            self.descriptors.extend(array("i", numbers))
        return count


class Channel:
    """A task's threads may print and pull blobs, so sending and receiving each have a lock."""

    def __init__(self, fd: int) -> None:
        self._socket = socket.socket(fileno=fd)
        self._socket.setblocking(True)
        self._socket.set_inheritable(False)
        self._incoming = _Incoming(self._socket)
        self._file = io.BufferedReader(self._incoming, 1 << 16)
        self._encoder = msgspec.msgpack.Encoder()
        self._sending = threading.RLock()  # a finaliser may print in the middle of a send
        self._receiving = threading.Lock()
        self._early: deque[Received] = deque()
        self._asker = 0  # the thread that awaits an answer

    def receive(self) -> Received:
        with self._receiving:
            return self._early.popleft() if self._early else self._read()

    def ask(self, request: Request | FileNews) -> Received:
        with self._receiving:
            try:
                self._asker = threading.get_ident()
                self.send(request)
                while not isinstance((received := self._read())[0], Blob | Granted | FileNewsHeard):
                    self._early.append(received)
                return received
            finally:
                self._asker = 0

    def is_asking(self) -> bool:
        """Whether this very thread is, and so cannot ask again."""
        return self._asker == threading.get_ident()

    def send(self, message: FromExecutor) -> None:
        self._write(pack(self._encoder, message))

    def ring(self) -> None:
        self._write(_RING)

    def close(self) -> None:
        self._socket.close()

    def _write(self, data: bytes | bytearray) -> None:
        with self._sending:
            try:
                self._socket.sendall(MARK + data)
            except OSError:
                _end_group()

    def _read(self) -> Received:
        try:
            (length,) = LENGTH.unpack(self._file.read(LENGTH.size))
            message: ToExecutor = _decode(self._file.read(length))
        except Exception:
            _end_group()
        if type(message) is not Attached:
            return message, {}
        attached = {segment: self._incoming.descriptors.popleft() for segment in message.segments}
        return self._read()[0], attached


def _end_group() -> NoReturn:
    """Merely exiting would close the lifeline, perhaps before it had killed our descendants."""
    if os.getpgrp() == os.getpid():
        os.killpg(0, signal.SIGKILL)
    os._exit(0)
