"""Start a ``fork_server`` that has a script's hash secret: ``python -c 'main()' SOCKET``.

That is the first packet. If tracing is refused the server draws another, as ``variants`` sees.
"""

import contextlib
import os
import signal
import sys
from typing import Final, NoReturn

from tidegraph import kernel
from tidegraph.net.spawn import python_command
from tidegraph.runtime.executor.tracing import SET_TRACER, Tracer

_SERVER: Final = "tidegraph.runtime.executor.fork_server"
_LONGEST: Final = 64


def main() -> NoReturn:
    secret = os.read(requests := int(sys.argv[-1]), _LONGEST)
    server, (awaited, allowed), (attached, unattached) = os.getpid(), os.pipe(), os.pipe()
    if not (helper := os.fork()):
        try:
            os.close(requests)
            os.close(allowed)
            os.read(awaited, 1)
            tracer = Tracer(server, lambda: None, lambda *_: None, lambda _: None)
            os.close(unattached)
            tracer.give_and_leave(secret)
        finally:
            os._exit(0)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # so it leaves no zombie
    with contextlib.suppress(OSError):
        kernel.call("prctl", SET_TRACER, helper, 0, 0, 0)
    os.close(allowed)
    os.close(unattached)
    os.read(attached, 1)
    del os.environ["PYTHONHASHSEED"]
    os.execv(sys.executable, python_command(_SERVER, requests))
