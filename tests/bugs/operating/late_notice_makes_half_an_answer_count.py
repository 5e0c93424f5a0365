"""Half of a subprocess's output is returned as the answer, if the worker gets its SIGTERM 0.7 s after its children.

The executor has had the signal, and its subprocess was killed by it. Before N32's fix that was enough to throw the run
away. Now it waits for the worker's verdict, and the worker sees no subprocess in the 0.25 s before its own signal (B1).

--control signals all at once. --never leaves the worker out, which is safe too.
"""

import signal
import subprocess
import sys
import time

import psutil
from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph


def count(flag):
    command = f"import time\nopen({flag!r}, 'w')\nfor i in range(30): print(i, flush=True); time.sleep(0.1)"
    return len(subprocess.run([sys.executable, "-c", command], stdout=subprocess.PIPE).stdout.split())


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        (victim,) = cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            job = client.submit({"n": (count, str(flag := cluster.work / "flag"))}, "n")
            until(flag.exists, 30, "the task")
            cluster.start_worker()
            time.sleep(1)
            worker = psutil.Process(victim.pid)
            for process in worker.children(recursive=True):
                try:
                    process.send_signal(signal.SIGTERM)
                except psutil.Error:
                    pass
            time.sleep(0 if CONTROL else 0.7)
            if "--never" not in sys.argv:
                worker.send_signal(signal.SIGTERM)
            try:
                say("lines, of 30:", lines := job.result(timeout=40))
            except tidegraph.TaskError as error:
                say(str(error).splitlines()[0])
                return False
            return lines != 30


main(shows_bug)
