"""An analyst who reaches only the scheduler never gets a result that is spread over enough workers.

She is behind a firewall or a tunnel, so results come through the relay. Her link carries 1 MB/s.
Sixteen workers each hold 2.2 MB of her answer, so it should take 35 s. The client asks every holder
for a piece of 1 MiB at once, and gives each pull a fixed 10 s, though the pieces queue on her own link.
Every holder's first or second piece is late, all that came is thrown away, and it begins again, for
ever. This happens whenever holders x 1 MiB takes over 10 s: with 200 workers, at 160 Mbit/s.

With ``--control`` the link and the answer are the same, but four workers hold it.
"""

import contextlib
import json
import os
import socket
import sys
import threading
import time

from kit import CONTROL, HarnessError, main, until
from kit.core import Cluster

import tidegraph

RATE, PARTS, SIZE = 1_000_000, 16, 2_200_000


class SlowLink:
    def __init__(self, cluster_file):
        self.carried = 0
        listener = socket.create_server(("127.0.0.1", 0))
        with open(cluster_file) as file:
            about = json.load(file)
        host, port = about["address"].rsplit(":", 1)
        with open(cluster_file, "w") as file:
            json.dump(about | {"address": f"127.0.0.1:{listener.getsockname()[1]}"}, file)
        threading.Thread(target=self._accept, args=(listener, (host, int(port))), daemon=True).start()

    def _accept(self, listener, target):
        with contextlib.suppress(OSError):
            while True:
                near, far = listener.accept()[0], socket.create_connection(target)
                for way in ((near, far), (far, near)):
                    threading.Thread(target=self._carry, args=way, daemon=True).start()

    def _carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 15):
                time.sleep(len(data) / RATE)
                sink.sendall(data)
                self.carried += len(data)
            sink.shutdown(socket.SHUT_WR)


def part(folder, holders, i):
    """Waits until every worker has one, so that they are spread evenly."""
    open(f"{folder}/{os.getppid()}", "w").close()
    for _ in range(300):
        if len(os.listdir(folder)) == holders:
            break
        time.sleep(0.05)
    time.sleep(0.3)
    return bytes([i]) * SIZE


def scenario():
    holders = 4 if CONTROL else PARTS
    with Cluster() as cluster:
        hidden = "--advertise", "127.0.0.2"  # where nothing listens
        cluster.spawn("worker", "--count", str(holders), "--memory-limit", "500MB", *hidden)
        until(lambda: len(cluster.status()["workers"]) == holders, 60, "the workers")
        link = SlowLink(user := cluster.user("ada"))
        graph = {("part", i): (part, cluster.shared, holders, i) for i in range(PARTS)}
        with tidegraph.Client(user, progress=False) as client:
            job = client.submit(graph, list(graph))
            until(lambda: link.carried > SIZE, 40, "the first piece")
            if len(os.listdir(cluster.shared)) != holders:
                raise HarnessError("the parts are not spread over all workers")
            began = time.monotonic()
            try:
                right = list(job.result(PARTS * SIZE / RATE + 65)) == [bytes([i]) * SIZE for i in range(PARTS)]
            except TimeoutError:
                right = False
            took = time.monotonic() - began
            print(f"{'arrived' if right else 'NO ANSWER'} after {took:.0f} s")
            print(f"the link carried {link.carried / 1e6:.0f} MB for an answer of {PARTS * SIZE / 1e6:.0f} MB")
            return not right


main(scenario)
