"""Two restarts with the same command kill every running task, and so fail a confirmed `at_most_once` job.

At the first restart the checkpoint storage cannot be reached (here its folder is away for a moment). The
scheduler says that there will be no checkpoints "until the scheduler is restarted". When the operator does
that, each worker takes the unchanged --checkpoint-dir for a new one, and kills all its tasks (D2, D4, B9).

--control has the storage there at both restarts.
"""

import os
import time

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph


def long_task(folder):
    open(f"{folder}/began", "a").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.1)
    return "done"


def shows_bug():
    with Cluster() as cluster:
        store, away = cluster.folder / "store", cluster.folder / "away"
        cluster.options = ["--checkpoint-dir", store]
        cluster.start_scheduler()
        cluster.start_workers(2)
        with tidegraph.Client(cluster.file, progress=False) as client:
            client.submit(bytes, 100_000, detach=True).result(30)  # so the folder is not made anew
            job = client.submit(tidegraph.at_most_once(long_task), cluster.work, detach=True)
        until((cluster.work / "began").exists, 30, "the task")
        cluster.stop_scheduler()
        if not CONTROL:
            store.rename(away)
        cluster.start_scheduler()
        if not CONTROL:
            away.rename(store)
        time.sleep(3)
        print(cluster.scheduler.log.read_text())
        say("running after the first restart:", len(cluster.status()["running"]))
        cluster.stop_scheduler()
        cluster.start_scheduler()
        time.sleep(3)
        (cluster.work / "go").touch()
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                return client.job(job.id).result(30) != "done"
            except tidegraph.TaskError as error:
                say(repr(error))
                return True


main(shows_bug)
