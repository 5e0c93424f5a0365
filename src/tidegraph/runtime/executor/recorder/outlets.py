"""The ways in which a run could act outside its process by calls that its recorder is not told of.

An *outlet* is a connection, a file that is open for writing, or another process. Opening one is
seen, and so needs leave (see ``WantsLeave``). Using one is not, so while an executor has one from
earlier, each of its batches asks for leave before it starts. What is sent cannot be told from what
is asked for, so a run that only reads from a server counts as acting too.
"""

import contextlib
import os
import socket
import stat
import struct
from pathlib import Path
from typing import Final

from tidegraph.filesystem.anchors import HOME
from tidegraph.runtime.executor.files.system_calls import Kind
from tidegraph.runtime.executor.recorder.tracing import Stop, Tracer

NETWORK: Final = Kind.SOCKET, Kind.CONNECT, Kind.LISTEN

_TYPE: Final = 0xF  # of a socket, without its flags
_LONGEST_ADDRESS: Final = 128
_MOST_EXCUSED: Final = 4096


class Outlets:
    def __init__(self, executor: int, tracer: Tracer) -> None:
        self._folder, self._tracer = Path(f"/proc/{executor}"), tracer
        self.may_have_mapped = False  # a file has been opened both to read and to write
        self._connected: set[int] = set()  # the inodes of sockets
        self._excused: dict[bytes, None] = {}  # paths

    def reaches_out(self, stop: Stop, kind: Kind) -> bool:
        """Only a stream needs a further call before it can send."""
        first, second, third = stop.arguments[:3]
        if kind is Kind.SOCKET:
            return first != socket.AF_NETLINK and second & _TYPE != socket.SOCK_STREAM
        with contextlib.suppress(OSError, struct.error):
            size = min(third % (1 << 32), _LONGEST_ADDRESS)
            if kind is Kind.CONNECT and _is_absent(self._tracer.read(stop.thread, second, size)):
                return False
            self._connected.add(os.stat(f"/proc/{stop.thread}/fd/{first}").st_ino)
        return True

    def excuse(self, path: bytes | None) -> None:
        """Tidegraph or ``logging`` has opened it, so no run answers for it."""
        self._excused[os.path.realpath(path or b"/")] = None
        if len(self._excused) > _MOST_EXCUSED:
            del self._excused[next(iter(self._excused))]

    def are_open(self) -> bool:
        """Yes, if that cannot be told."""
        try:
            if len(self._tracer.processes) > 1 or any(map(self._leads_out, self._descriptors())):
                return True
            maps = (self._folder / "maps").read_bytes() if self.may_have_mapped else b""
        except OSError:
            return True
        self._connected.clear()
        shared = (line.split(None, 5)[-1] for line in maps.splitlines() if b" rw-s " in line)
        self.may_have_mapped = any(map(self._is_a_result, shared))
        return self.may_have_mapped

    def _descriptors(self) -> list[str]:
        folder = self._folder / "fd"
        return [f"{folder}/{name}" for name in os.listdir(folder)]

    def _leads_out(self, descriptor: str) -> bool:
        with contextlib.suppress(FileNotFoundError):  # it has been closed
            found = os.stat(descriptor)
            if stat.S_ISSOCK(found.st_mode):
                protocol = os.getxattr(descriptor, "system.sockprotoname")
                is_local = protocol.startswith((b"UNIX", b"NETLINK"))
                return found.st_ino in self._connected or not is_local
            if os.lstat(descriptor).st_mode & stat.S_IWUSR:
                path = os.readlink(os.fsencode(descriptor))
                return self._is_a_result(path) or is_a_named_pipe(path)
        return False

    def _is_a_result(self, path: bytes) -> bool:
        return os.path.isfile(path) and path not in self._excused and HOME.encode() not in path


def is_a_named_pipe(path: bytes) -> bool:
    """Its reader is a program that some other process has started."""
    with contextlib.suppress(OSError):
        return stat.S_ISFIFO(os.stat(path).st_mode) and not path.startswith(b"/proc/")
    return False


def _is_absent(address: bytes) -> bool:
    """The C library tries the socket of a daemon that few machines run, to look up any user."""
    path = address[2:].partition(b"\0")[0]
    is_local = struct.unpack_from("H", address)[0] == socket.AF_UNIX
    return is_local and path.startswith(b"/") and not os.path.lexists(path)
