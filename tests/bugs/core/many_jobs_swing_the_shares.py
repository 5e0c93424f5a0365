"""A user with many small jobs takes the whole cluster, and then has no slot at all, by turns.

Users with work are promised their shares over any 30 s, to within one machine, and a slot after 10 s without.
But a graph that has not been timed is billed next to nothing until its tasks end. So a user with many
such jobs is given every slot, two tasks deep, and is then shut out until the debt is paid. Here two equal
users on eight machines always have work: one has tasks of 0.5 s, and the other forty jobs of 8 s tasks.

With ``--control`` those tasks are one job, and are judged once it has been timed.
"""

import os
import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded


def work(seconds, path):
    began = time.time()
    time.sleep(seconds)
    with unrecorded(), open(path, "a") as file:
        file.write(f"{began} {time.time()}\n")
    return 1


def spans(path):
    with open(path) as file:
        return sorted(tuple(map(float, line.split())) for line in file)


def scenario():
    with Cluster() as cluster:
        for name in "abcdefgh":
            cluster.add_workers(1, "--machine", name)
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        paths = [os.path.join(cluster.shared, name) for name in ("ada", "bob")]
        kept = ada.map(work, [0.5] * 3000, path=paths[0])
        for count in [160] if CONTROL else [4] * 40:
            graph = {("work", i): (work, 8, paths[1]) for i in range(count)}
            kept.append(bob.submit(graph, list(graph)))
        began = time.time() + (30 if CONTROL else 0)
        time.sleep(began + 79 - time.time())
        least, longest = 8.0, 0.0
        for runs in map(spans, paths):
            for start in (began + offset for offset in range(40)):
                used = sum(max(0, min(b, start + 30) - max(a, start)) for a, b in runs)
                least = min(least, used / 30)
            busy_until = began
            for a, b in runs:
                longest, busy_until = max(longest, a - busy_until), max(busy_until, b)
        print(f"of a share of 4 slots, a user had {least:.1f} over 30 s, and none for {longest:.0f} s")
        return least < 2.5


main(scenario)
