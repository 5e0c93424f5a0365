"""The worker's end of the socket to an executor's ``recorder``."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Callable

from tidegraph.runtime.worker.child import next_message

logger = logging.getLogger(__name__)


class RecorderLink:
    """A task can make it say anything. Whatever makes ``received`` raise ends the executor."""

    def __init__(self, received: Callable[[bytes], None], broken: Callable[[], None]) -> None:
        self._socket, self.far_end = socket.socketpair()
        self._received, self._broken = received, broken
        self._loop = asyncio.get_running_loop()
        self._unread, self._unsent = bytearray(), memoryview(b"")
        self._socket.setblocking(False)
        self._loop.add_reader(self._socket, self.read)

    def send(self, data: bytes | bytearray) -> None:
        """It has one question at a time."""
        self._unsent = memoryview(data)
        self._write()

    def read(self) -> None:
        """All that there is, which comes before whatever its executor says next."""
        try:
            while self._socket.fileno() >= 0:
                if not (data := self._socket.recv(1 << 16)):
                    self.close()
                self._unread += data
                while (message := next_message(self._unread)) is not None:
                    self._received(message)
        except BlockingIOError:
            pass
        except ConnectionError:
            self.close()
        except Exception as error:
            logger.warning("An executor is ended for what its recorder sent: %.200r", error)
            self.close()
            self._broken()

    def close(self) -> None:
        self.far_end.close()
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket)
            self._loop.remove_writer(self._socket)
            self._socket.close()

    def _write(self) -> None:
        if self._socket.fileno() < 0:
            return
        try:
            with contextlib.suppress(BlockingIOError):
                self._unsent = self._unsent[self._socket.send(self._unsent) :]
        except OSError:  # it has died
            self._unsent = self._unsent[:0]
        if self._unsent:
            self._loop.add_writer(self._socket, self._write)
        else:
            self._loop.remove_writer(self._socket)
