"""A forked child does not keep its parent's link open."""

import os
import socket
from types import SimpleNamespace

import pytest

from tidegraph.net.sockets import keep_from_forks


@pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")
def test_the_peer_sees_the_end_though_a_child_lives_on():
    (near, far), (told, telling) = socket.socketpair(), os.pipe()
    keep_from_forks(SimpleNamespace(is_closing=bool, get_extra_info=lambda _: near))
    if not (child := os.fork()):
        os.read(told, 1)
        os._exit(0)
    try:
        with near:
            near.sendall(b"x")
        with far:
            far.settimeout(20)
            assert far.recv(1) == b"x" and far.recv(1) == b""
    finally:
        os.write(telling, b"x")
        os.waitpid(child, 0)
        os.close(told)
        os.close(telling)
