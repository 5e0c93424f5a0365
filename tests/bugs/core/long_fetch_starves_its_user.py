"""While one of a user's tasks fetches a large input, they are given no slot for their other work.

A user with no slot for 10 s is given one. But one whose inputs are arriving does not count as waiting,
though that run is only queued behind another user's long task. Here it reads 90 MB at 2 MB/s, which is
5.6 GB at a gigabit, and the same user's one small call waits until that is over, and 10 s more.

With ``--control`` the inputs are small.
"""

import contextlib
import socket
import threading
import time

import dask
import numpy as np
from kit import CONTROL, main, until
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
    return np.random.default_rng(seed).random(10 if CONTROL else 90_000_000 // 8)


def work(seconds):
    time.sleep(seconds)
    return seconds


def scenario():
    with Cluster() as cluster:
        for name in "abc":
            apart = "--advertise", "127.0.0.2", "--no-share-memory", "--machine", name
            cluster.add_workers(1, *apart, "--resources", f"{name}=1")
        for worker in cluster.status()["workers"]:
            slow_link(int(worker["address"].rsplit(":", 1)[1]))
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        halves = []
        for seed, name in enumerate("ab"):
            with dask.annotate(resources={name: 1}):  # only so that they are made apart
                halves.append(dask.delayed(load)(seed))
        job = bob.submit(dask.delayed(np.dot)(*halves))
        until(lambda: carried[0] > 2e6 or job.done(), 60, "the fetch")
        busy = ada.map(work, [300] * 30)  # noqa: F841
        until(lambda: len(cluster.status()["running"]) == 3, 20, "the other user's tasks")
        began = time.monotonic()
        try:
            bob.submit(abs, -1).result(30)
        except TimeoutError:
            print("the small call had not run after 30 s, and its user had no slot")
            return True
        print(f"the small call took {time.monotonic() - began:.0f} s")
        return False


main(scenario)
