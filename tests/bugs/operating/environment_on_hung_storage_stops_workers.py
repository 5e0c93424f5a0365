"""A worker's folder for data is a mount, on which an analyst keeps a Python environment. The mount
then hangs. Another analyst connects, and submits a task that touches no file.

Each new executor looks that environment up, to make it read-only, and so never starts.

With --control there is no environment there. Needs root, FUSE and ``unshare``.
"""

import ctypes
import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, PROMISE, HarnessError, main, say, within
from kit.operating import Cluster

import tidegraph


def hang(folder):
    """Cover it with a FUSE mount that nobody serves."""
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0,allow_other"
    if ctypes.CDLL(None).mount(b"hung", bytes(folder), b"fuse", 0, options.encode()):
        raise HarnessError("cannot mount")
    return device


def check():
    with Cluster() as cluster:
        data = cluster.folder / "data"
        (data / "ada" / "venv").mkdir(parents=True)
        if not CONTROL:
            (data / "ada" / "venv" / "pyvenv.cfg").touch()
        cluster.start_scheduler()
        cluster.start_workers(1, "--data", data)

        def trivial():
            return tidegraph.Client(cluster.file, progress=False).submit(abs, -7).result()

        assert within(PROMISE, trivial) == 7
        device = hang(data)
        try:
            for number in range(4):  # some may be given executors that were started beforehand
                if (got := within(PROMISE + 5, trivial)) != 7:
                    say(cluster.cli("status").stdout)
                    return f"client {number}'s task, which touches no file, gave {got!r}"
        finally:
            os.close(device)
            subprocess.run(["umount", "-cil", data], capture_output=True)


main(check)
