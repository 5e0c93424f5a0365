"""A worker is cut off for 7 s, well within its lease. When the network returns, the scheduler's
half of their connection recovers first. The worker's half waits for TCP's next retransmission,
which comes up to as long again after a real cut, and is held back here by a proxy.

A new connection would work at once. But the worker has heard something on the old one, so it stops
dialing. The scheduler hears nothing, gives it up, and its dataset is lost (R3, B6, B8).

With --control both halves of the old connection stay stuck, and the worker replaces it.
"""

import contextlib
import json
import os
import socket
import threading
import time

import dask.array as da
from kit import CONTROL, PROMISE, main, say, until, within
from kit.liveness import Cluster


class Network:
    def __init__(self, port):
        self.is_up, self.gates = threading.Event(), []
        self.is_up.set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self._accept, args=(port,), daemon=True).start()

    def _accept(self, port):
        while True:
            near, _ = self.listener.accept()
            self.is_up.wait()
            far = socket.create_connection(("127.0.0.1", port))
            self.gates.append(gates := (threading.Event(), threading.Event()))
            for way in (near, far, gates[0]), (far, near, gates[1]):
                way[2].set()
                threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source, sink, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                gate.wait()
                sink.sendall(data)
            gate.wait()
            sink.shutdown(socket.SHUT_WR)


def add_noise(block):
    return block + int.from_bytes(os.urandom(4))


def check():
    with Cluster() as cluster:
        network, file = Network(cluster.port), cluster.folder / "worker.json"
        cluster.cli("worker-file", "-o", file)
        address = {"address": f"127.0.0.1:{network.listener.getsockname()[1]}"}
        file.write_text(json.dumps(json.loads(file.read_text()) | address))
        cluster.worker(file=file)
        cluster.await_workers(1)
        client = cluster.client("ada", default=True)
        noisy = da.arange(100_000, chunks=25_000).map_blocks(add_noise, dtype="i8").persist()
        client.publish_dataset(noisy=noisy)
        expected = noisy.sum().compute()

        network.is_up.clear()
        old = list(network.gates)
        for outwards, inwards in old:
            outwards.clear()
            inwards.clear()
        time.sleep(7)
        for _, inwards in () if CONTROL else old:
            inwards.set()
        time.sleep(0.5)
        network.is_up.set()

        until(lambda: all(w.state != "silent" for w in cluster.status().workers), 60, "a verdict")
        for outwards, inwards in old:
            outwards.set()
            inwards.set()
        total = within(PROMISE, lambda: client.get_dataset("noisy").sum().compute())
        say(repr(total), cluster.summary("workers gone"))
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"
        if cluster.status().counters.get("workers gone"):
            return "the worker was given up"


main(check)
