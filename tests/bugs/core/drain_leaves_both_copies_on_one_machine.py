"""After a drain, both copies of a value can be on one machine, whose loss then fails it for good.

There are three machines of two workers. Unseeded futures get a second copy on another machine, so that
losing one machine fails none. The first machine is then preempted with notice, and drains. The copies that
replace its own go to any worker, even on the machine that has the other copy, and stay there. A while
later the second machine vanishes. The third is healthy and has room, but finished futures are lost.

With ``--control`` the first machine is killed instead of drained.
"""

import signal
import time

import numpy as np
from kit import CONTROL, kill, main
from kit.core import Cluster

import tidegraph


def draw(_):
    time.sleep(0.1)
    return np.random.default_rng().random(10_000)


def scenario():
    with Cluster() as cluster:
        a, b, _ = (cluster.add_workers(2, "--machine", name) for name in "abc")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        futures = client.map(draw, range(60))
        sums = client.gather(client.map(np.sum, futures))
        for worker in a:
            kill(worker) if CONTROL else worker.send_signal(signal.SIGTERM)
        for worker in a:
            worker.wait(40)
        time.sleep(8)
        for worker in b:  # all at once, as a machine goes
            worker.send_signal(signal.SIGSTOP)
        for worker in b:
            kill(worker)
        lost = 0
        for future, before in zip(client.map(np.sum, futures), sums, strict=True):
            try:
                lost += future.result(40) != before
            except tidegraph.TaskError as error:
                lost += 1
                if lost == 1:
                    print(error)
        print(f"{lost} of {len(futures)} finished futures were lost with one machine")
        return lost > 0


main(scenario)
