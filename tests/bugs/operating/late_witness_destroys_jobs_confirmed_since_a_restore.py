"""After a restore from backup, one late dial destroys every job that was confirmed since (B11, D4, B9).

The whole folder (cluster file and state) is restored from a cold backup, and the scheduler resumes it. Later, a
detached job is confirmed and finishes. Then a client that was suspended all along (a laptop's notebook) wakes and dials.
Its mark shows that the state was once an old copy, and the scheduler throws the state away, with the new job too.
The restored scheduler also gives the new job the id of one that was lost (D6).

--control ends that client instead of waking it.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph

NOTEBOOK = """
import sys, time, tidegraph
client = tidegraph.Client(sys.argv[1])
job = client.submit(str, "yesterday's", detach=True)
job.result()
print("job", job.id, flush=True)
time.sleep(300)
"""


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.cli("worker-file", "-o", cluster.worker_file)
        cluster.stop_scheduler()
        shutil.copytree(cluster.file.parent, cluster.folder / "backup")
        cluster.start_scheduler()
        workers = [cluster.start_worker()]
        notebook = cluster.spawn("notebook", [sys.executable, "-c", NOTEBOOK, cluster.file])
        until(lambda: "job " in notebook.log.read_text(), 60, "the notebook")
        old_id = notebook.log.read_text().split()[-1]
        notebook.send_signal(signal.SIGSTOP)
        for process in (cluster.scheduler, *workers):  # the site loses power, and its disk
            process.kill()
            process.wait()
        shutil.rmtree(cluster.file.parent)
        shutil.copytree(cluster.folder / "backup", cluster.file.parent)

        scheduler = cluster.start_scheduler()
        for _ in range(2):
            cluster.start_worker()
        with tidegraph.Client(cluster.file) as client:
            job = client.submit(str, "today's", detach=True)
            job.result(timeout=60)
        say(f"yesterday's job was {old_id}, and today's is {job.id}")
        time.sleep(3)
        notebook.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
        time.sleep(6)
        say(*[line for line in scheduler.log.read_text().splitlines() if "cannot resume" in line])
        with tidegraph.Client(cluster.file) as client:
            try:
                return client.job(job.id).result(timeout=30) != "today's"
            except tidegraph.TidegraphError as error:
                say("today's confirmed job gives", repr(error))
                return True


main(shows_bug)
