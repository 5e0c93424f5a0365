"""Run a command, and end whatever it leaves running. Usage: keeper.py COMMAND...

The keeper adopts the command's orphans, so its own usage counts the processor time of all of them.
SIGTERM, or the end of its parent, interrupts the command.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import sys

import psutil

PR_SET_PDEATHSIG, PR_SET_CHILD_SUBREAPER = 1, 36
GRACE_SECONDS = 5


def main() -> int:
    def interrupt(*_: object) -> None:
        signal.alarm(GRACE_SECONDS)
        os.killpg(0, signal.SIGINT)

    prctl = ctypes.CDLL(None).prctl
    prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    # A shell's background job ignores SIGINT, which tests send. A handler is not inherited.
    signal.signal(signal.SIGINT, lambda *_: None)
    command = subprocess.Popen(sys.argv[1:])
    signal.signal(signal.SIGALRM, lambda *_: kill_descendants())
    signal.signal(signal.SIGTERM, interrupt)
    prctl(PR_SET_PDEATHSIG, signal.SIGTERM, 0, 0, 0)
    while (ended := os.wait())[0] != command.pid:
        pass
    with contextlib.suppress(ChildProcessError):
        while True:
            kill_descendants()
            os.wait()
    return os.waitstatus_to_exitcode(ended[1])


def kill_descendants() -> None:
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.kill()


if __name__ == "__main__":
    sys.exit(main())
