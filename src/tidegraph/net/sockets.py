"""Addresses, listening sockets and socket options."""

import asyncio
import contextlib
import errno
import ipaddress
import os
import resource
import socket
import struct
import sys
from collections.abc import Iterable
from typing import Protocol

_BACKLOG = 65535  # the kernel lowers it to its own limit
_MOST_FILES = 1 << 20
_LAST_ACK_AT = 56  # in Linux's ``tcp_info``: the time since then
_VANISHED_MILLISECONDS = 40_000  # as for keepalives

_unshared: dict[int, os.stat_result] = {}  # by descriptor, which may since have been closed


class SocketOptions(Protocol):
    """What a socket and the stand-in that a transport gives out have in common."""

    def setsockopt(self, level: int, option: int, value: int, /) -> None: ...

    def getsockopt(self, level: int, option: int, size: int, /) -> bytes: ...


def split_address(address: str) -> tuple[str, int]:
    """Parse ``HOST:PORT``, where an IPv6 host is in brackets."""
    host, colon, port = address.rpartition(":")
    if not (colon and port.isdecimal() and int(port) < 1 << 16):
        raise ValueError(f"{address!r} is not of the form HOST:PORT")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def address_of(interface: str) -> str:
    """This machine's address on a network interface such as ``ib0``. Raises ``ValueError``."""
    import psutil

    addresses = {
        name: x.address
        for name, own in psutil.net_if_addrs().items()
        for x in reversed(own)
        if x.family == socket.AF_INET
    }
    if interface not in addresses:
        others = ", ".join(sorted(addresses))
        raise ValueError(f"no interface named {interface} has an IPv4 address here; {others} do")
    return addresses[interface]


def is_loopback(host: str) -> bool:
    """Whether only this machine can reach a socket that is bound to ``host``."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_wildcard(host: str) -> bool:
    return host in ("", "0.0.0.0", "::")


def is_proxy_for(host: str, bound: str) -> bool:
    """Whether what is sent to this advertised host can reach that socket only through another."""
    return not is_wildcard(bound) and is_loopback(host) and host not in (bound, "localhost")


def listen(host: str, ports: Iterable[int] = (0,)) -> socket.socket:
    """Listen on the first free port of ``ports``. Port 0 lets the kernel choose."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    failure = OSError(errno.EINVAL, "no port to listen on")
    for port in ports:
        try:
            return socket.create_server((host, port), family=family, backlog=_BACKLOG)
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            failure = error
    raise failure


def tune(sock: SocketOptions) -> None:
    """Send small messages at once, and notice within about 40 s that a machine has vanished.

    Keepalives are answered by the other kernel, so a frozen process keeps its connection.
    """
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in (("TCP_KEEPIDLE", 15), ("TCP_KEEPINTVL", 5), ("TCP_KEEPCNT", 5)):
        if hasattr(socket, name):
            sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def reset_on_close(transport: asyncio.BaseTransport, wanted: bool) -> None:
    """Have the kernel reset the connection when it is closed, as by the death of this process."""
    if not transport.is_closing() and (sock := transport.get_extra_info("socket")) is not None:
        with contextlib.suppress(OSError):
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", wanted, 0))


def keep_from_forks(transport: asyncio.BaseTransport) -> None:
    """So that the connection ends with this process, though a child that it forked lives on."""
    if not transport.is_closing() and (sock := transport.get_extra_info("socket")) is not None:
        with contextlib.suppress(OSError):
            _unshared[sock.fileno()] = os.fstat(sock.fileno())


def _drop_unshared() -> None:
    """Each number stays taken, since the child has an object that may yet close it."""
    while _unshared:
        fd, status = _unshared.popitem()
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(fd), status):
                with socket.socket() as blank:
                    os.dup2(blank.fileno(), fd, inheritable=False)


os.register_at_fork(after_in_child=_drop_unshared)


def ends_in_reset(transport: asyncio.BaseTransport) -> bool:
    """The event loop takes a reset that comes together with data for an orderly end."""
    with contextlib.suppress(OSError):
        if (sock := transport.get_extra_info("socket")) is not None:
            return bool(sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == errno.ECONNRESET)
    return False


def duplicate(transport: asyncio.BaseTransport) -> socket.socket:
    """Another descriptor for a transport's socket. The connection lasts while either is open."""
    if (theirs := transport.get_extra_info("socket")) is None:
        raise ConnectionResetError("the connection has closed")
    sock = socket.socket(fileno=os.dup(theirs.fileno()))
    sock.setblocking(False)
    return sock


def is_retransmitting(sock: SocketOptions) -> bool:
    """Whether the other machine's kernel has stopped acknowledging, as far as we can tell."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError, ValueError):
            _state, _congestion, retransmits = sock.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 3)
            return retransmits > 0
    return False


def has_vanished(sock: SocketOptions) -> bool:
    """Keepalives are not sent while data is unacknowledged, and resending goes on for minutes."""
    if not is_retransmitting(sock):
        return False
    info = sock.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _LAST_ACK_AT + 4)
    return int.from_bytes(info[_LAST_ACK_AT:], sys.byteorder) > _VANISHED_MILLISECONDS


def raise_file_limit() -> None:
    """Allow as many open files as the system will. The usual 1,024 is too few for a cluster."""
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    wanted = _MOST_FILES if hard == resource.RLIM_INFINITY else min(hard, _MOST_FILES)
    if wanted > soft:
        with contextlib.suppress(OSError, ValueError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (wanted, hard))
