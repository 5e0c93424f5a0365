"""A worker whose spill disk is merely slow never gets most second copies, so one death loses persisted data.

Ada persists 600 MB of unseeded numbers on two workers. One is preempted, and replaced. The new one has
300 MB, and a disk that writes a sixteenth of that in a little over a second (as 800 MB/s is to 16 GB).
Each spill pauses it, each pause drops its whole queue of copies, and after ten of those the scheduler
gives them up for ever. Once the cluster has long been idle, the other old worker dies.
--control: the disk is quick. Needs /dev/fuse, and root.
"""

import errno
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

RATE = 16_000_000
LOOKUP, FORGET, GETATTR, SETATTR, MKDIR, UNLINK, READ, WRITE = 1, 2, 3, 4, 9, 10, 15, 16
RELEASE, FLUSH, INIT, CREATE, INTERRUPT, BATCH_FORGET = 18, 25, 26, 35, 36, 42


class Disk:
    """Just enough of a file system for nameless files, with no page cache."""

    def __init__(self):
        self.fd, self.files, self.names = os.open("/dev/fuse", os.O_RDWR), {1: None}, {}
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
                return bytes(self.files[node][offset : offset + size])
            self.files[node][offset : offset + size] = body[40:]
            time.sleep(0 if CONTROL else size / RATE)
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
    def draw(i):
        return np.random.default_rng().random(2_000_000 // 8)

    def totals(parts):
        return [dask.delayed(lambda a: float(a.sum()))(x) for x in parts]

    with Cluster() as cluster, Disk() as disk:
        old = [cluster.worker("--no-share-memory", memory="2GB") for _ in range(2)]
        cluster.await_workers(2)
        ada = cluster.client("ada")
        held = ada.persist(*[dask.delayed(draw)(i) for i in range(int(os.environ.get("N", 300)))])
        before = ada.compute(totals(held), sync=True)
        os.killpg(old[0].pid, 9)
        folder = tempfile.mkdtemp(dir=cluster.folder)
        options = f"fd={disk.fd},rootmode=40000,user_id=0,group_id=0"
        mount = f'mount -i -t fuse -o {options} slow "$0" && exec "$@" {disk.fd}<&-'
        prefix = ("unshare", "-m", "bash", "-c", mount, folder)
        cluster.worker("--spill-dir", folder, "--no-share-memory", memory="300MB", prefix=prefix, pass_fds=[disk.fd])
        time.sleep(2)
        cluster.await_workers(2)
        last, since = None, time.monotonic()
        while time.monotonic() < since + 15:  # until nothing has moved for 15 s
            status = cluster.status()
            if (now := (status.counters.get("backups ordered"), [w.spilled for w in status.workers])) != last:
                last, since = now, time.monotonic()
            time.sleep(0.5)
        say("idle:", cluster.summary("backups ordered", "copies dropped"))
        cluster.worker(memory="2GB")
        cluster.await_workers(3)
        time.sleep(8)
        say("with another, roomy worker:", cluster.summary("backups ordered", "copies dropped"))
        os.killpg(old[1].pid, 9)
        time.sleep(2)
        call = Background(ada.compute, totals(held), sync=True)
        call.wait(65)
        if call.value != before:
            return f"one death on an idle cluster: {call}"


main(scenario)
