"""The executor's end of the socket to its worker. When the worker has gone, so does the process."""

import os
import signal
import socket
import threading
from collections import deque
from typing import Final, NoReturn

import msgspec

from tidegraph.runtime.executor.messages import (
    LENGTH,
    Blob,
    FromExecutor,
    ToExecutor,
    WantBlob,
    pack,
)

_RING: Final = LENGTH.pack(0)


class Channel:
    """A task's threads may print and pull blobs, so sending and receiving each have a lock."""

    def __init__(self, fd: int) -> None:
        self._socket = socket.socket(fileno=fd)
        self._socket.setblocking(True)
        self._socket.set_inheritable(False)
        self._file = open(fd, "rb", buffering=1 << 16, closefd=False)  # noqa: SIM115
        self._encoder = msgspec.msgpack.Encoder()
        self._decode = msgspec.msgpack.Decoder(ToExecutor).decode
        self._sending = threading.RLock()  # a finaliser may print in the middle of a send
        self._receiving = threading.Lock()
        self._early: deque[ToExecutor] = deque()

    def receive(self) -> ToExecutor:
        with self._receiving:
            return self._early.popleft() if self._early else self._read()

    def pull(self, graph: int, blob: int) -> Blob:
        with self._receiving:
            self.send(WantBlob(graph, blob))
            while not isinstance(message := self._read(), Blob):
                self._early.append(message)
            return message

    def send(self, message: FromExecutor) -> None:
        self._write(pack(self._encoder, message))

    def ring(self) -> None:
        self._write(_RING)

    def close(self) -> None:
        self._socket.close()

    def _write(self, data: bytes | bytearray) -> None:
        with self._sending:
            try:
                self._socket.sendall(data)
            except OSError:
                _end_group()

    def _read(self) -> ToExecutor:
        try:
            (length,) = LENGTH.unpack(self._file.read(LENGTH.size))
            message: ToExecutor = self._decode(self._file.read(length))
        except Exception:
            _end_group()
        return message


def _end_group() -> NoReturn:
    """Merely exiting would close the lifeline, perhaps before it had killed our descendants."""
    if os.getpgrp() == os.getpid():
        os.killpg(0, signal.SIGKILL)
    os._exit(0)
