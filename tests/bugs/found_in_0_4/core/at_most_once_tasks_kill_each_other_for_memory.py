"""With no fault, ``at_most_once`` calls that each fit a worker easily are killed, wave after wave.

Each takes 400 MB on workers of 1 GB and four slots. The error speaks of a fault, and not of memory.
Nothing is learnt from the first, so later calls are started side by side and killed too.

Promise: P92 (a task is blamed only if it would not fit alone).
Cause: the worker's ``memory._make_way`` kills the run itself if its neighbours are ``at_most_once``
too, and ``reports.on_failed`` marks only that task as crowded, which never runs again.
``--control``: the function is not marked.
"""

import time

import kit
import numpy as np
import tidegraph


def ingest(day):
    field = np.ones(400 << 20, "u1")
    time.sleep(1)
    return day * int(field[0])


def scenario(cluster):
    cluster.start_scheduler("--lease", "15")
    cluster.add_workers(2, slots=4, memory="1GB")
    function = ingest if kit.CONTROL else tidegraph.at_most_once(ingest)
    futures = cluster.client().map(function, range(32))
    failed = {day: error for day, x in enumerate(futures) if (error := x.exception(180))}
    print(f"{len(failed)} of 32 calls failed:", *failed)
    print(*list(failed.values())[:1])
    return not failed


kit.main(scenario)
