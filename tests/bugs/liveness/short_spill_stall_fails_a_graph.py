"""A spill disk that stands still for 25 s, and has all the room it needs, fails a graph for lack of room.

The worker's spill folder is a small FUSE file system, whose server is paused while a spilled value is being read.
After 10 s every spill counts as failed, the worker is `full`, and a graph that needs to spill is ended,
though the disk answers again a moment later (B9, L9). --control does not pause it. Needs root and /dev/fuse.
"""

import errno
import mmap
import os
import signal
import struct
import sys
import tempfile
import time

import dask
import numpy as np
from kit import CONTROL, Background, main, say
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

    def work(client):
        more = client.persist(*[dask.delayed(make)(100 + i) for i in range(20)])
        return client.compute(*map(dask.delayed(first), more))

    with Cluster() as cluster, Disk() as disk:
        folder = tempfile.mkdtemp(dir=cluster.folder)
        options = f"fd={disk.fd},rootmode=40000,user_id=0,group_id=0"
        mount = f'mount -i -t fuse -o {options} slow "$0" && exec "$@" {disk.fd}<&-'
        prefix = ("unshare", "-m", "bash", "-c", mount, folder)
        cluster.worker("--spill-dir", folder, memory="400MB", prefix=prefix, pass_fds=[disk.fd])
        cluster.await_workers(1)
        ada, bob = cluster.client("ada"), cluster.client("bob")
        bob.compute(dask.delayed(abs)(-1))
        parts = ada.persist(*[dask.delayed(make)(i) for i in range(20)])
        time.sleep(2)
        if not CONTROL:
            os.kill(disk.pid, signal.SIGSTOP)
        reading = Background(ada.compute, *parts[:4])
        time.sleep(1)
        call = Background(work, bob)
        call.wait(24, cluster.summary, 6)
        os.kill(disk.pid, signal.SIGCONT)
        call.wait(60)
        reading.wait(30)
        say("Ada:", reading.error or "fine", "| Bob:", call)
        if reading.value is None or call.value != tuple(range(100, 120)):
            return f"a short stall of the spill disk: {reading.error or call}"


main(scenario)
