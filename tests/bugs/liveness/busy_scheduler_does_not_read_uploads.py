"""While the scheduler is saturated, a new graph's upload is hardly read.

200 workers run five stencils, and the scheduler has a quarter of one processor, which stands for a
cluster four times the size. Another user then submits one trivial task with a 160 MB argument.

Control: the scheduler has as little processor, but the stencils are not submitted.
"""

import os
import subprocess
import sys
import time

import numpy as np
from kit import CONTROL, PROMISE, Background, main, say
from kit.liveness import Cluster

WORKERS, WIDTH, DEPTH = 200, 400, 1000
BURN = "import time\nend = time.monotonic() + 150\nwhile time.monotonic() < end: pass"


def progress(cluster):
    done = [g.done for g in cluster.status().graphs]
    return f"done {done}; {cluster._admin.status().driver.spooled >> 20} MiB spooled"


def scenario():
    def cell(*_):
        return 1

    graph = {("c", 0, i): (cell,) for i in range(WIDTH)}
    for t in range(1, DEPTH):
        for i in range(WIDTH):
            graph["c", t, i] = (cell, *[("c", t - 1, (i + d) % WIDTH) for d in (-1, 0, 1)])
    keys = [("c", DEPTH - 1, i) for i in range(WIDTH)]
    first, *others = sorted(os.sched_getaffinity(0))
    with Cluster() as cluster:
        os.sched_setaffinity(cluster.scheduler.pid, [first])
        os.sched_setaffinity(0, others)
        jobs = [cluster.client(f"user{n}").submit(graph, keys) for n in range(0 if CONTROL else 5)]
        cluster.worker("--count", WORKERS, memory="500MB")
        cluster.await_workers(WORKERS)
        for _ in range(3):
            burner = subprocess.Popen([sys.executable, "-c", BURN], start_new_session=True)
            cluster.processes.append(burner)
            os.sched_setaffinity(burner.pid, [first])
        time.sleep(8)
        task = {"a": (np.max, np.arange(20_000_000.0))}
        call = Background(cluster.client("ada").get, task, "a")
        call.wait(PROMISE + 15, lambda: progress(cluster))
        say(call, len(jobs), "other graphs")
        if call.value != 19_999_999 or call.seconds > PROMISE + 5:
            return f"one trivial task: {call}"


main(scenario)
