"""Bob's task sleeps and holds no data. Ada's grows to 1.5 GB on a worker of 1 GB.

It should fail with an error that names it, or (--large) move to the idle worker of 3 GB that joins.
--control: Bob submits nothing."""

import os, sys, time
import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster
WAIT = float(os.environ.get("WAIT", 65))

def scenario():
    def nap():
        import numpy, pandas
        time.sleep(3600)

    def grow():
        parts = []
        for _ in range(150):
            parts.append(np.ones(10_000_000 // 8))
            time.sleep(0.02)
        return len(parts)

    with Cluster() as cluster:
        cluster.worker("--slots", 2)
        cluster.await_workers(1)
        kept = None if CONTROL else cluster.client("bob").submit(nap)
        time.sleep(3)
        call = Background(cluster.client("ada").submit(grow).result)
        if "--large" in sys.argv:
            time.sleep(1)
            cluster.worker(memory="3GB")
        counters = "retries after crowded", "retries after out_of_memory", "tasks handed back"
        ended = call.wait(WAIT, lambda: cluster.summary(*counters))
        say(call, cluster.summary(*counters))
        if not ended:
            return f"a slot is idle, and Ada's task is neither run nor failed: {call}"


main(scenario)
