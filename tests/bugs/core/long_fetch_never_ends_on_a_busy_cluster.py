"""On a busy cluster, a task whose input takes over 10 s to fetch never runs.

A user with no task running for 10 s counts as starved, though their task is assigned and its input is
arriving. The scheduler takes the task back, so as to give it a slot. The worker throws away what it has
fetched, the task is assigned again, and so on for as long as others keep the cluster busy. Here a task
reads two values of 28 MB from two machines, whose links carry 2 MB/s. That is 1.8 GB at a gigabit.

With ``--control`` the other user has no work.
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
        for name in "abc":
            apart = "--advertise", "127.0.0.2", "--no-share-memory", "--machine", name
            cluster.add_workers(1, *apart, "--resources", f"{name}=1")
        for worker in cluster.status()["workers"]:
            slow_link(int(worker["address"].rsplit(":", 1)[1]))
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        busy = ada.map(work, [] if CONTROL else [0.2] * 3000)  # noqa: F841
        halves = []
        for seed, name in enumerate("ab"):
            with dask.annotate(resources={name: 1}):  # only so that they are made apart
                halves.append(dask.delayed(load)(seed))
        began = time.monotonic()
        job = bob.submit(dask.delayed(np.dot)(*halves))
        try:
            job.result(80)
            stuck = False
        except TimeoutError:
            stuck = True
        handed_back = cluster.status()["counters"].get("tasks handed back", 0)
        print(
            f"{'not finished' if stuck else 'finished'} after {time.monotonic() - began:.0f} s; "
            f"{carried[0] / 1e6:.0f} MB were sent, and {handed_back} tasks handed back"
        )
        return stuck


main(scenario)
