"""A notice of preemption fails the graph, if a task is running a program such as cdo or ncks.

Slurm, and a machine that shuts down, send SIGTERM to every process of a job. The worker drains, and
executors ignore the signal, but the task's subprocess ends. The task raises CalledProcessError, and
the draining worker reports that as the task's own failure, though another worker is idle.

With ``--control`` only the worker gets the signal.
"""

import os
import signal
import subprocess
import sys
import time

from kit import CONTROL, main, send, until
from kit.core import Cluster

import tidegraph


def regrid(marker):
    open(marker, "w").close()
    subprocess.run(["sleep", "6"], check=True)
    return 42


def scenario():
    with Cluster() as cluster:
        [preempted] = cluster.add_workers(1)
        with tidegraph.Client(cluster.user("ada"), progress=False) as client:
            job = client.submit({"regrid": (regrid, marker := f"{cluster.shared}/began")}, "regrid")
            until(lambda: os.path.exists(marker), 20, "the task")
            cluster.add_workers(1)
            preempted.terminate() if CONTROL else send(preempted, signal.SIGTERM)
            try:
                return job.result(30) != 42
            except tidegraph.TaskError as error:
                print(f"FAILED: {error}"[:200])
                return True


main(scenario)
