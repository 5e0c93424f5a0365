"""Futures that were dropped stay in memory, and keep their user over a cap, if they were taken for a loop's step.

One ``map`` reads the futures of another, which are then dropped. That makes the second look like a step of a loop, so all
its results are pinned as a checkpoint. They stay for as long as any one of its futures does. Checkpoints
count against a cap, "but are given up first, after 5 s". These are not, as their graph is not retired.

With ``--control`` the first futures are kept until the second ones have finished.
"""

import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def step(data):
    time.sleep(0.3)
    return bytes(2_000_000)


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(2)
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        first = client.map(bytes, [10_000] * 20)
        tidegraph.wait(first)
        second = client.map(step, first)
        if not CONTROL:
            del first
        tidegraph.wait(second)
        time.sleep(1)
        first, best, second = None, second[-1], None  # noqa: F841
        cluster.command("user", "cap", "ada", "--memory", "10MB")
        time.sleep(14)
        held = sum(user.held_bytes for user in client.status().cluster.users)
        print(f"one future of 2 MB is left, and its user holds {held / 1e6:.0f} MB")
        try:
            client.submit(bytes, 10_000).result(20)
        except tidegraph.ClusterError as error:
            print(f"a call that makes 10 kB failed: {error!r}")
            return True
        return False


main(scenario)
