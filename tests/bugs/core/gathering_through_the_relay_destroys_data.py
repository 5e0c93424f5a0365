"""Gathering many futures through the relay ends the session, or the worker that holds them.

The analyst reaches only the scheduler, at 160 Mbit/s. She has made 700 futures of 1.1 MB, one after
another, and gathers them. The client asks for all at once, and the holder answers all at once. The
scheduler finds over 512 MiB waiting for her link, and expels her for "not reading the answers".
All her futures are lost. Results on 700 workers would be asked for in the same way.

With ``--holder`` her link is quick, and it is the worker's that is slow: 24 futures, at 8 Mbit/s. Its
answers to pings wait behind the pieces, its lease expires, and the futures are lost.
With ``--control`` she gathers the same futures over the same link, two at a time.
"""

import contextlib
import json
import os
import socket
import sys
import threading
import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph

HOLDER = "--holder" in sys.argv
RATE, COUNT = (1_000_000, 24) if HOLDER else (20_000_000, 700)
SIZE = 1_100_000


class SlowLink:
    def __init__(self, cluster_file):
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
            while data := source.recv(RATE // 30):
                time.sleep(len(data) / RATE)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def scenario():
    with Cluster() as cluster:
        file, user = os.path.join(cluster.folder, "private", "worker.json"), cluster.user("ada")
        cluster.command("worker-file", "--output", file)
        SlowLink(file if HOLDER else user)
        hidden = "--advertise", "127.0.0.2"  # where nothing listens
        cluster.add_workers(1, "--memory-limit", "3GB", *hidden, file=file)
        with tidegraph.Client(user, progress=False) as client:
            futures = []
            for _ in range(COUNT):
                futures.append(client.submit(os.urandom, SIZE))
                tidegraph.wait(futures[-1])
            began, step, lost = time.monotonic(), 2 if CONTROL else COUNT, False
            try:
                for start in range(0, COUNT, step):
                    assert all(len(x) == SIZE for x in client.gather(futures[start : start + step]))
            except tidegraph.TidegraphError as error:
                print(f"LOST: {type(error).__name__}: {error}"[:250])
                lost = True
            print(f"after {time.monotonic() - began:.0f} s")
        print([death["reason"] for death in cluster.status().get("deaths", [])])
        return lost


main(scenario)
