"""A second job lets a running graph use a library that was upgraded under it (O10, O9, B1).

A library is upgraded in place while a graph runs, and its user then submits another job. The
executors make way for new ones, which import the new version for that job. They then go on with
the first graph unchecked, so it returns values of both versions with no error. Nothing is killed.

A task should raise, or the graph keep to one version. The control has no second job.
"""

import time
from collections import Counter

import dask
import installs
from kit import CONTROL, main, say, until, within
from kit.operating import Cluster

from tidegraph import Client, TidegraphError


def zero(_):
    import labunits

    time.sleep(0.3)
    return labunits.ZERO


def check():
    with Cluster() as cluster:
        shared = installs.make(cluster.folder / "shared")
        installs.install(shared, "1.0", 273.0)
        cluster.start_scheduler()
        installs.start_worker(cluster, shared)
        with Client(cluster.file, progress=False) as client:
            job = client.submit([dask.delayed(zero)(n) for n in range(60)])
            until(lambda: job.progress().done >= 3, 60, "some tasks", step=0.2)
            installs.install(shared, "1.1", 273.15)
            time.sleep(1)
            if not CONTROL:
                second = client.submit([dask.delayed(zero)(n) for n in range(20)])
                say(f"the second job: {within(60, second.result)!r:.60}")
            answer = within(120, job.result)
        if isinstance(answer, TidegraphError):
            return say("it failed, as it may:", str(answer)[:300])
        if len(set(answer)) > 1:
            return f"one graph returned a mixture, with no error: {dict(Counter(answer))}"


main(check)
