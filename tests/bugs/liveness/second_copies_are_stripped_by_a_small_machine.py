"""A small second machine strips finished futures of their second copies, so that one death loses them.

Three workers on one machine have 400 MB of unseeded futures, each with two copies and room to spare. A
worker joins on another machine, with little memory and a small spill disk. Every value is now sent there, and
the near copy is released for each that arrives. The newcomer fills up, so its copies are released too. That
goes on for ever, and some values have one copy at any time. Then one worker is killed.

With ``--control`` the newcomer is on the same machine.
"""

import os
import signal
import time
import zlib

from kit import CONTROL, main, say
from kit.liveness import Cluster

import tidegraph


def scenario():
    with Cluster() as cluster:
        old = {}
        for number in 1, 2, 3:
            old[number] = cluster.worker("--machine", "a", "--no-share-memory")
            cluster.await_workers(number)
        client = cluster.client()
        futures = client.map(os.urandom, [5_000_000] * 80)
        sums = client.gather(client.map(zlib.crc32, futures))
        machine = "a" if CONTROL else "b"
        cluster.worker("--machine", machine, "--no-share-memory", memory="200MB", disk="30m")
        cluster.await_workers(4)
        time.sleep(20)
        say(cluster.summary("copies moved to another machine", "backups ordered", "copies dropped"))
        emptiest = min((w for w in cluster.status().workers if w.worker in old), key=lambda w: w.memory)
        os.killpg(old[emptiest.worker].pid, signal.SIGKILL)
        lost = 0
        for future, before in zip(client.map(zlib.crc32, futures), sums, strict=True):
            try:
                lost += future.result(60) != before
            except tidegraph.TaskError:
                lost += 1
        return lost and f"{lost} of {len(futures)} finished futures were lost with one worker"


main(scenario)
