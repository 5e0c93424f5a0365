"""A drain fails an `at_most_once` task that ran a subprocess long before the notice, and finished well.

The task runs `true`, which ends at once, and then works for 3 s in Python. A second later the worker's whole
job gets SIGTERM, as Slurm sends it at the walltime, at a scale-down and at a preemption. The task finishes
well inside the grace, but its result is thrown away, and the graph fails with a TaskError (L8, B9, A7, B11).

--plain leaves out the mark: the task is then run twice (L8). --control leaves out the subprocess.
"""

import signal
import subprocess
import sys
import time

import dask
import psutil
from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded


def publish(log, control=CONTROL):
    if not control:
        subprocess.run(["true"], check=True)  # say, `git rev-parse HEAD`
    with unrecorded(), open(log, "a") as file:
        file.write("started\n")
    time.sleep(3)
    with unrecorded(), open(log, "a") as file:
        file.write("published\n")
    return "receipt 42"


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        (victim,) = cluster.start_workers(1)
        log = cluster.work / "log"
        function = publish if "--plain" in sys.argv else tidegraph.at_most_once(publish)
        with tidegraph.Client(cluster.file, progress=False) as client:
            job = client.submit(dask.delayed(function)(str(log)))
            until(log.exists, 30, "the task")
            cluster.start_worker()
            time.sleep(1)
            worker = psutil.Process(victim.pid)
            for process in [worker, *worker.children(recursive=True)]:
                process.send_signal(signal.SIGTERM)
            try:
                say("result:", job.result(timeout=40))
            except tidegraph.TaskError as error:
                say("the graph failed:", str(error).splitlines()[0], log.read_text().split())
                return True
            say(lines := log.read_text().split())
            return lines != ["started", "published"]


main(shows_bug)
