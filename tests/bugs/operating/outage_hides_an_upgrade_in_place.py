"""A running graph misses an upgrade made while the scheduler is stopped (O10, O9, B1).

The operator stops the scheduler, upgrades the shared environment in place, and starts it again. A
worker that is then killed is replaced by its launcher, imports the new version, and goes on with
the graph. That returns values of both versions with no error. The check for changed modules goes
by the graph's age on the core's clock, which stood still during the outage.

A task should raise, or the graph keep to one version. In the control the scheduler is not stopped.
"""

import signal
import time
from collections import Counter

import dask
import installs
from kit import CONTROL, main, say, send, until, within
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
        installs.start_worker(cluster, shared, "--count", "2")
        with Client(cluster.file, progress=False) as client:
            job = client.submit([dask.delayed(zero)(n) for n in range(160)])
            until(lambda: job.progress().done >= 3, 60, "some tasks", step=0.2)
            if not CONTROL:
                cluster.stop_scheduler()
            installs.install(shared, "1.1", 273.15)
            time.sleep(8)
            if not CONTROL:
                cluster.start_scheduler()
            send(list(cluster.status()["scheduler"]["worker_pids"].values())[:1], signal.SIGKILL)
            answer = within(120, job.result)
        if isinstance(answer, TidegraphError):
            return say("it failed, as it may:", str(answer)[:300])
        if len(set(answer)) > 1:
            return f"one graph returned a mixture, with no error: {dict(Counter(answer))}"


main(check)
