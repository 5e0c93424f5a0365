"""After a restart of the scheduler, two tasks draw the same numbers from one generator, with no error (B1, B9).

Each of two generators is given to two calls, one on each worker. One call draws before a clean restart and the other
during it. --kill: the second calls are submitted after the restart, and the first worker was replaced before it.
--large gives the first calls large results, which keeps their graphs alive.
--control leaves out the restart, and the second calls raise, as documented.
"""

import os
import sys
import time

import numpy as np
from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph

KILL = "--kill" in sys.argv
PADDING = 100_000 if "--large" in sys.argv else 0


def draw(rng, gate=None, padding=0):
    if gate:
        open(gate + ".started", "w").close()
        for _ in range(1200):
            if os.path.exists(os.path.dirname(gate) + "/go"):
                break
            time.sleep(0.05)
    return int(rng.integers(1 << 60)), bytes(padding)


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        workers = {x: cluster.start_workers(1, "--resources", f"{x}=1")[0] for x in "AB"}
        rngs = [np.random.default_rng(seed) for seed in (1, 2)]
        with tidegraph.Client(cluster.file, progress=False, speculate=False) as client:
            firsts = [client.submit(draw, rng, None, PADDING, resources={x: 1}) for rng, x in zip(rngs, "AB")]
            values = [x[0] for x in client.gather(firsts)]
            if KILL:
                workers["A"].terminate()
                workers["A"].wait(40)
                cluster.start_workers(1, "--resources", "A=1")
            else:
                gates = [str(cluster.work / x) for x in "BA"]
                seconds = [client.submit(draw, r, g, resources={g[-1]: 1}) for r, g in zip(rngs, gates)]
                until(lambda: len(list(cluster.work.glob("*.started"))) == 2, 30, "the second calls")
            if not CONTROL:
                cluster.stop_scheduler()
            (cluster.work / "go").touch()
            time.sleep(1)
            if not CONTROL:
                cluster.start_scheduler()
            if KILL:
                time.sleep(4)
                seconds = [client.submit(draw, rng, resources={x: 1}) for rng, x in zip(rngs, "BA")]
            repeated = False
            for value, future in zip(values, seconds):
                try:
                    say("first:", value, "second:", again := future.result(40)[0])
                    repeated |= again == value
                except tidegraph.TaskError as error:
                    say("first:", value, "second raised:", str(error).splitlines()[0][-170:])
            return repeated


main(shows_bug)
