"""A job that returned its result in the 1.5 s before the scheduler was killed is called "lost" for good, or is not listed (O5).

--control waits 3 s before the kill.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    import json

    import dask

    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(1)
        with tidegraph.Client(cluster.file) as client:
            jobs = []
            for seconds in (6, 0.1):
                jobs.append(client.submit(dask.delayed(time.sleep)(seconds)))
                jobs[-1].result(timeout=60)
        time.sleep(3 if CONTROL else 0.3)
        cluster.stop_scheduler(signal.SIGKILL)
        cluster.start_scheduler()
        time.sleep(4)
        listed = {x["job"]: x["state"] for x in json.loads(cluster.cli("jobs", "--json").stdout)}
        states = [listed.get(job.id, "not listed") for job in jobs]
        say("both results were returned, and `jobs` says:", states)
        return states != ["done", "done"]


main(shows_bug)
