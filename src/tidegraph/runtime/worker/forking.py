"""The worker's end of the fork server, which starts its executors."""

import asyncio
import logging
import os
import signal
import socket
import subprocess
from collections.abc import Iterable
from typing import Final

import msgspec

from tidegraph import kernel
from tidegraph.net.spawn import folder_to_start_in, python_command, working_folder
from tidegraph.runtime.executor.heap import HUGE_PAGES
from tidegraph.runtime.executor.libraries import (
    PRELOADABLE,
    THREAD_LIMITS,
    XARRAY_IMPORTS,
    expected,
)
from tidegraph.runtime.executor.messages import Descriptors, Start
from tidegraph.runtime.worker.memory import private_bytes

logger = logging.getLogger(__name__)


_PROGRAM: Final = "tidegraph.runtime.executor.fork_server"


def executor_environment() -> dict[str, str]:
    """One thread for a slot unless the operator says otherwise, and one hash seed everywhere.

    With the seed pinned, a recomputed set of strings is in the same order as the lost one.
    """
    defaults = dict.fromkeys(THREAD_LIMITS, "1") | HUGE_PAGES
    return defaults | dict(os.environ) | {"PYTHONHASHSEED": "0"}


class _Inherited:
    """A child that this process had before it became a worker, with ``Popen``'s methods."""

    def __init__(self, pid: int) -> None:
        self.pid = pid

    def poll(self, flags: int = os.WNOHANG) -> int | None:
        try:
            return 0 if os.waitpid(self.pid, flags)[0] else None
        except ChildProcessError:
            return 0

    def wait(self) -> None:
        self.poll(0)

    def kill(self) -> None:
        if self.poll() is None:
            os.kill(self.pid, signal.SIGKILL)


_Server = tuple[subprocess.Popen[bytes] | _Inherited, socket.socket]
_inherited: Final[list[_Server]] = []


def inherit_server(pid: int, fd: int) -> None:
    """Use this one first. See ``executor.common_start``."""
    near_end = socket.socket(fileno=fd)
    near_end.set_inheritable(False)
    near_end.setblocking(False)
    _inherited.append((_Inherited(pid), near_end))


def _start_server() -> _Server:
    if _inherited:
        return _inherited.pop()
    near_end, far_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with far_end:
        try:
            process = subprocess.Popen(
                python_command(_PROGRAM, far_end.fileno()),
                stdin=subprocess.DEVNULL,
                pass_fds=[far_end.fileno()],
                env=executor_environment(),
                cwd=folder_to_start_in(),
                process_group=0,
            )
        except OSError:
            near_end.close()
            raise
    near_end.setblocking(False)
    return process, near_end


def send_order(server: socket.socket, order: object, descriptors: Iterable[int]) -> None:
    """In a file, since a policy may name more folders than a packet can hold."""
    with open(kernel.memfd_create("tidegraph-order"), "wb") as file:
        file.write(msgspec.msgpack.encode(order))
        file.seek(0)
        socket.send_fds(server, [b"!"], [*descriptors, file.fileno()])


class ForkServer:
    """Keeps one running, with the libraries that tasks import, once there is more than one client.

    One client does not pay for a copy of the libraries, unless the worker has very many slots.
    One that joins a busy cluster starts with what the others have found to be ``popular``.

    Importing takes seconds, and new executors wait for it. Otherwise each would import the same
    for itself, which takes as long, and leaves it too large to be kept for its client's next turn.
    A worker that lacks room preloads only what it is told to ``share``.
    """

    def __init__(self, preload: bool, popular: Iterable[str] = (), has_room: bool = True) -> None:
        self._preloadable = frozenset(PRELOADABLE if preload else ())
        self._has_room = has_room
        self._imported = self._preloadable.intersection(popular if has_room else ())
        self.libraries = self._imported  # what an executor that is forked now will have
        self._clients: set[int] = set()  # no more than two
        self._deaths = 0
        self._process, self._socket = _start_server()

    @property
    def pid(self) -> int:
        return self._process.pid

    def fork(self, start: Start, descriptors: Descriptors) -> None:
        """The executor sends its pid over its socket, which is just closed if the fork fails."""
        try:
            self._request(start, descriptors)
        except ConnectionError:
            self._process.kill()
            self._process.wait()
            self._deaths += bool(self.libraries)
            if self._deaths == 2 and self.libraries:  # once, it may just have been killed
                logger.warning("Preloading libraries crashed or started a thread, and is now off")
                self.libraries = self._preloadable = self._imported = frozenset()
            ended = self._socket
            self._process, self._socket = _start_server()
            ended.close()
            self._request(start, descriptors)

    def _request(self, start: Start, descriptors: Descriptors) -> None:
        start = msgspec.structs.replace(start, folder=os.fsencode(working_folder()))
        send_order(self._socket, (start, self.libraries), descriptors)

    def note_imports(self, names: list[str]) -> None:
        if self._has_room:
            self._imported |= self._preloadable.intersection(names)

    def share(self, names: Iterable[str]) -> None:
        """From the next executor on."""
        self.libraries = self._imported = self._imported | self._preloadable.intersection(names)

    def anticipate(self, named: set[str], at_once: bool) -> None:
        """A graph's code names these. If ``at_once``, even one client's executors share them."""
        later = () if at_once else XARRAY_IMPORTS  # which ``expect`` adds if they are worth it
        self.note_imports([*named, *expected(named | self._imported).difference(later)])
        if at_once:
            self.libraries = self._imported

    def expect(self, client: int, crowded: bool) -> None:
        """This client needs a new executor. If ``crowded``, another has a graph under way."""
        if crowded and "xarray" in self._imported:  # or each would soon import them for itself
            self.note_imports(list(XARRAY_IMPORTS))
        if len(self._clients) < 2:
            self._clients.add(client)
        if len(self._clients) > 1:
            self.libraries = self._imported

    def private_bytes(self) -> int:
        """A new executor shares all of these."""
        return private_bytes(self._process.pid)

    def close(self) -> None:
        self._process.kill()
        self._socket.close()

    async def wait_closed(self) -> None:
        while self._process.poll() is None:
            await asyncio.sleep(0.002)
