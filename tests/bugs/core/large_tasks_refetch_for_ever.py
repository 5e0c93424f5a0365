"""Tasks that only the one large worker can hold never run, if their inputs take over a second to fetch.

Two tasks each read 240 MB, which is too much for the small workers, so both go to the large one. The small ones
are idle, so it is asked to share its queue. Since it has a task that needs its memory, it is asked for *all* of
it, with the task whose inputs are arriving for its free slot. It throws away what it has fetched, both come back to
it, and a second later it is asked again. The links here carry 30 MB/s, and nothing fails.

With ``--control`` there is one such task, and so no queue.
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

RATE = 30e6
carried = [0]


def slow_link(port):
    def carry(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 18):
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
    return np.full(20_000_000 // 8, seed)


def total(offset, *parts):
    return offset + sum(int(part[0]) for part in parts)


def scenario():
    with Cluster() as cluster:
        apart = "--advertise", "127.0.0.2", "--no-share-memory", "--machine"
        for name in "ab":
            cluster.add_workers(1, *apart, name, "--memory-limit", "220MB", "--resources", "disk=1")
        cluster.add_workers(1, *apart, "c", "--memory-limit", "2GB")
        for worker in cluster.status()["workers"]:
            slow_link(int(worker["address"].rsplit(":", 1)[1]))
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        with dask.annotate(resources={"disk": 1}):  # only so that the small workers make them
            parts = [dask.delayed(load)(seed) for seed in range(12)]
        began = time.monotonic()
        job = client.submit([dask.delayed(total)(i, *parts) for i in range(1 if CONTROL else 2)])
        try:
            job.result(70)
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
