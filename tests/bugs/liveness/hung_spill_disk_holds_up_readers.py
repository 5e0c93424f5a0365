"""A holder whose spill disk stops answering reads costs its reader minutes for each value.

The holder's spill folder is a small FUSE file system, served by this script, whose reads hang.
The holder still answers the scheduler. A healthy worker needs one of its spilled values, which takes
milliseconds to make again, but waits out every patience three times before the copy is written off.

Control: reads do not hang. Needs /dev/fuse, and root or user namespaces.
"""

import errno
import mmap
import os
import signal
import struct
import tempfile
import time

import dask
import numpy as np
from kit import CONTROL, PROMISE, Background, main, say
from kit.liveness import Cluster

LOOKUP, FORGET, GETATTR, SETATTR, MKDIR, UNLINK, READ, WRITE = 1, 2, 3, 4, 9, 10, 15, 16
RELEASE, FLUSH, INIT, CREATE, INTERRUPT, BATCH_FORGET = 18, 25, 26, 35, 36, 42


class Disk:
    """Just enough of a file system for nameless files, with no page cache."""

    def __init__(self):
        self.fd, self.files, self.names = os.open("/dev/fuse", os.O_RDWR), {1: None}, {}
        self.hung = mmap.mmap(-1, 1)  # shared with the serving process
        if not (pid := os.fork()):
            try:
                signal.alarm(900)
                self._serve()
            finally:
                os._exit(0)
        self.pid = pid

    def __enter__(self):
        return self

    def __exit__(self, *_):
        """Ending the server fails every read that hangs."""
        os.close(self.fd)
        os.kill(self.pid, signal.SIGKILL)
        os.waitpid(self.pid, 0)

    def _attributes(self, node):
        content = self.files[node]
        mode, size = (0o40777, 0) if content is None else (0o100600, len(content))
        return struct.pack("<6Q10I", node, size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    def _entry(self, node):
        return struct.pack("<4Q2I", node, 0, 0, 0, 0, 0) + self._attributes(node)

    def _answer(self, kind, node, body):
        if kind == INIT:
            return struct.pack("<4I2H2I2H8I", 7, 31, 0, 1 << 5, 16, 12, 1 << 17, 1, *[0] * 10)
        if kind in (GETATTR, SETATTR):
            return struct.pack("<Q2I", 0, 0, 0) + self._attributes(node)
        if kind == LOOKUP:
            return self._entry(self.names[body]) if body in self.names else errno.ENOENT
        if kind == MKDIR:
            node = self.names[body[8:]] = len(self.files) + 2
            self.files[node] = None
            return self._entry(node)
        if kind == CREATE:
            node = self.names[body[16:]] = len(self.files) + 2
            self.files[node] = bytearray()
            return self._entry(node) + struct.pack("<Q2I", node, 1, 0)
        if kind in (READ, WRITE):
            _, offset, size = struct.unpack_from("<2QI", body)
            if kind == READ:
                return None if self.hung[0] else bytes(self.files[node][offset : offset + size])
            self.files[node][offset : offset + size] = body[40:]
            return struct.pack("<2I", size, 0)
        if kind in (UNLINK, RELEASE, FLUSH):
            return b""
        return None if kind in (FORGET, BATCH_FORGET, INTERRUPT) else errno.ENOSYS

    def _serve(self):
        while True:
            try:
                request = os.read(self.fd, 1 << 20)
            except PermissionError:  # not mounted yet
                time.sleep(0.02)
                continue
            except OSError:
                return
            _, kind, unique, node = struct.unpack_from("<2I2Q", request)
            if kind == INTERRUPT:
                (unique,), answer = struct.unpack_from("<Q", request, 40), errno.EINTR
            elif (answer := self._answer(kind, node, request[40:])) is None:
                continue
            error, data = (-answer, b"") if isinstance(answer, int) else (0, answer)
            try:
                os.write(self.fd, struct.pack("<IiQ", 16 + len(data), error, unique) + data)
            except OSError:
                pass


def scenario():
    def make(i):
        return np.full(20_000_000 // 8, i, "f8")

    def first(part):
        return float(part[0])

    with Cluster() as cluster, Disk() as disk:
        folder = tempfile.mkdtemp(dir=cluster.folder)
        options = f"fd={disk.fd},rootmode=40000,user_id=0,group_id=0"
        mount = f'mount -i -t fuse -o {options} slow "$0" && exec "$@" {disk.fd}<&-'
        prefix = ("unshare", "-m", "bash", "-c", mount, folder)
        cluster.worker("--spill-dir", folder, memory="300MB", prefix=prefix, pass_fds=[disk.fd])
        cluster.await_workers(1)
        client = cluster.client("ada")
        parts = client.persist(*[dask.delayed(make)(i) for i in range(16)])
        cluster.worker("--resources", "READER=1")
        cluster.await_workers(2)
        say(cluster.summary())
        disk.hung[0] = not CONTROL
        with dask.annotate(resources={"READER": 1}):
            firsts = [dask.delayed(first)(part) for part in parts]
        call = Background(client.compute, *firsts)
        call.wait(float(os.environ.get("REPRO_WAIT", PROMISE + 30)), cluster.summary, 30)
        say(call)
        if call.value != tuple(range(16)) or call.seconds > PROMISE + 5:
            return f"reading values that take milliseconds to remake: {call}"


main(scenario)
