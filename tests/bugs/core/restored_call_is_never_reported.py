"""A future whose value is restored from checkpoint storage before it was reported done never finishes.

A call with a large result is reported only once that has a second copy. Here the other worker is
paused for three seconds just as the call ends. Meanwhile the value is saved to ``--checkpoint-dir``, by a
checkpoint or with ``--drain`` by a drain, and its worker dies. The value is restored to the other worker, and the
scheduler counts the call as done, but nobody ever tells the client. ``result()`` waits for ever.

With ``--control`` there is no ``--checkpoint-dir``, so the call runs again.
"""

import os
import signal
import sys
import tempfile
import time

from kit import CONTROL, kill, main, send, until
from kit.core import Cluster

import tidegraph


def make(folder):
    open(os.path.join(folder, "started"), "w").close()
    while not os.path.exists(os.path.join(folder, "go")):
        time.sleep(0.01)
    return bytes(1_000_000)


def scenario():
    storage = tempfile.TemporaryDirectory()
    flags = () if CONTROL else ("--checkpoint-dir", storage.name)
    with storage, Cluster(*flags) as cluster:
        (first,) = cluster.add_workers(1)
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(make, cluster.shared)
        until(lambda: os.path.exists(os.path.join(cluster.shared, "started")), 30, "the call")
        (second,) = cluster.add_workers(1)
        time.sleep(3)

        def count(name):
            return client.status().cluster.counters.get(name, 0)

        send(second, signal.SIGSTOP)
        open(os.path.join(cluster.shared, "go"), "w").close()
        time.sleep(0.1)
        if "--drain" in sys.argv:
            first.send_signal(signal.SIGTERM)
        time.sleep(1.2) if CONTROL else until(lambda: count("packs saved"), 5, "the value to be saved")
        kill(first)
        time.sleep(2)
        send(second, signal.SIGCONT)
        try:
            future.result(30)
        except TimeoutError:
            print(f"the future is still pending; values restored: {count('values restored')}")
            return True
        return False


main(scenario)
