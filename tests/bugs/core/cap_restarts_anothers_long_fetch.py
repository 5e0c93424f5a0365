"""A capped user's work makes a worker throw away another user's long fetch, again and again.

When a capped user's queue stops for half a second, their worker is asked for its whole queue, so that others
are not kept out. That includes another user's task whose inputs are arriving for a free slot. Here the capped user has quick tasks and
now and then one of 2 s. The other's task reads 28 MB at 2 MB/s, on a worker that has slots to spare, and never runs.

With ``--control`` the first user has no cap.
"""

import contextlib
import socket
import threading
import time

import dask
import numpy as np
from kit import CONTROL, main
from kit.core import Cluster

import tidegraph

RATE = 2e6
carried = [0]


def slow_link(port):
    def carry(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(len(data) / RATE)
                sink.sendall(data)
                carried[0] += len(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept(listener):
        while True:
            near = listener.accept()[0]
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", port))
                for way in ((near, far), (far, near)):
                    threading.Thread(target=carry, args=way, daemon=True).start()

    listener = socket.create_server(("127.0.0.2", port))
    threading.Thread(target=accept, args=(listener,), daemon=True).start()


def load(seed):
    return np.random.default_rng(seed).random(28_000_000 // 8)


def work(seconds):
    time.sleep(seconds)
    return seconds


def scenario():
    with Cluster() as cluster:
        apart = "--advertise", "127.0.0.2", "--no-share-memory", "--machine"
        cluster.add_workers(1, *apart, "a", "--slots", "4", "--resources", "a=1")
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        if not CONTROL:
            cluster.command("user", "cap", "ada", "--slots", "2")
        cluster.add_workers(1, *apart, "b", "--resources", "b=1")
        for worker in cluster.status()["workers"]:
            slow_link(int(worker["address"].rsplit(":", 1)[1]))
        graph = {("t", i): (work, 2 if i % 300 == 299 else 0.001) for i in range(60_000)}
        busy = ada.submit(graph, list(graph))  # noqa: F841
        with dask.annotate(resources={"b": 1}):  # only so that they run apart
            data = dask.delayed(load)(0)
        with dask.annotate(resources={"a": 1}):
            total = dask.delayed(np.sum)(data)
        began = time.monotonic()
        job = bob.submit(total)
        try:
            job.result(80)
            stuck = False
        except TimeoutError:
            stuck = True
        print(
            f"{'not finished' if stuck else 'finished'} after {time.monotonic() - began:.0f} s; "
            f"{carried[0] / 1e6:.0f} MB were sent"
        )
        return stuck


main(scenario)
