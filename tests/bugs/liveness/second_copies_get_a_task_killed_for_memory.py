"""Two workers of 1 GB with full spill disks. Ada persists 700 MB in all; then a task needs 520 MB.

--control: --checkpoint-seconds=0, so there are no second copies. The task is at_most_once, unless --plain."""

import os, sys, time
import dask
import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster
WAIT = float(os.environ.get("WAIT", 65))

def scenario():
    import tidegraph

    def make(i):
        return np.full(50_000_000 // 8, i, "f8")

    def work():
        x = np.ones(520_000_000 // 8)
        time.sleep(2)
        return float(x[0])

    with Cluster(*(["--checkpoint-seconds", "0"] if CONTROL else [])) as cluster:
        held = []
        for name in "AB":
            cluster.worker("--resources", f"{name}=1", disk="10m")
        cluster.await_workers(2)
        ada = cluster.client("ada")
        for name in "AB":  # resources only lay the data out evenly
            with dask.annotate(resources={name: 1}):
                parts = [dask.delayed(make)(i) for i in range(7)]
            held.append(ada.persist(*parts))
        time.sleep(3)
        say(cluster.summary())
        task = tidegraph.at_most_once(work) if "--plain" not in sys.argv else work
        call = Background(cluster.client("bob").submit(task).result)
        call.wait(WAIT)
        say(call, cluster.summary("retries after out_of_memory"))
        if call.value != 1:
            return f"Bob's task of 520 MB, beside 350 MB of first copies: {call}"


main(scenario)
