"""While the network is a second or two late, values on healthy workers are thrown away.

Five workers reach each other only through the scheduler's relay (L4). Then every link to the
scheduler becomes 1 s late each way. Nobody dies, and no link drops. A call reads a future whose
holder is busy with a long task. A relayed fetch takes 4 s, and each reader gives up its first after
3 s, so the call goes from one idle worker to the next. The third complaint is held against the
holder, whose only copy is written off. It is an unseeded draw that its user has read, so it fails for good.

With ``--direct`` the workers can reach each other, and all their links are 1.7 s late.
With ``--control`` nothing is late.
"""

import contextlib
import json
import os
import queue
import socket
import sys
import threading
import time

import numpy as np
from kit import CONTROL, HarnessError, main
from kit.core import Cluster

import tidegraph

DIRECT = "--direct" in sys.argv


class LateProxies:
    """They deliver every byte, in order, ``delay`` seconds late."""

    delay = 0.0

    def add(self, address, target):
        listener = socket.create_server(address)
        threading.Thread(target=self._accept, args=(listener, target), daemon=True).start()
        return listener.getsockname()[1]

    def before_scheduler(self, cluster_file):
        with open(cluster_file) as file:
            about = json.load(file)
        host, port = about["address"].rsplit(":", 1)
        port = self.add(("127.0.0.1", 0), (host, int(port)))
        with open(cluster_file, "w") as file:
            json.dump(about | {"address": f"127.0.0.1:{port}"}, file)

    def _accept(self, listener, target):
        while True:
            near = listener.accept()[0]
            with contextlib.suppress(OSError):
                far = socket.create_connection(target)
                for source, sink in ((near, far), (far, near)):
                    line = queue.SimpleQueue()
                    threading.Thread(target=self._take, args=(source, line), daemon=True).start()
                    threading.Thread(target=self._give, args=(line, sink), daemon=True).start()

    def _take(self, source, line):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + self.delay, data))
        line.put((0, b""))

    def _give(self, line, sink):
        with contextlib.suppress(OSError):
            while (item := line.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_WR)


def draw(_):
    return np.random.default_rng().random(100_000)


def scenario():
    with Cluster() as cluster:
        file = os.path.join(cluster.folder, "private", "worker.json")
        cluster.command("worker-file", "--output", file)
        proxies = LateProxies()
        proxies.before_scheduler(file)
        apart = "--advertise", "127.0.0.2", "--no-share-memory"
        cluster.add_workers(1, "--resources", "CPU=1", *apart, file=file)  # only to choose the holder
        cluster.add_workers(4, *apart, file=file)
        for worker in cluster.status()["workers"] if DIRECT else ():
            port = int(worker["address"].rsplit(":", 1)[1])
            proxies.add(("127.0.0.2", port), ("127.0.0.1", port))
        with tidegraph.Client(cluster.user("ada"), progress=False) as client:
            a = client.submit(draw, 0, resources={"CPU": 1})
            first = a.result()
            busy = client.submit(time.sleep, 100, resources={"CPU": 1})
            proxies.delay = 0.0 if CONTROL else 1.7 if DIRECT else 1.0
            time.sleep(6)
            began = time.monotonic()
            total = client.submit(np.sum, a)
            with contextlib.suppress(TimeoutError):
                tidegraph.wait(total, timeout=55 if DIRECT else 30)
            print(f"waited {time.monotonic() - began:.0f} s")
            proxies.delay = 0.0
            busy.cancel()
            time.sleep(4)
            try:
                fine = np.array_equal(a.result(20), first) and total.result(20) == first.sum()
            except tidegraph.SchedulerUnavailable:
                raise
            except tidegraph.TidegraphError as error:
                print(f"LOST: {type(error).__name__}: {error}")
                fine = False
        counters = cluster.status()["counters"]
        names = "workers gone", "links dropped", "unreachable reports", "copies written off"
        print({name: counters.get(name, 0) for name in names})
        if counters.get("workers gone"):
            raise HarnessError("a worker was lost")
        return not fine


main(scenario)
