"""`user cap --slots` does nothing to a graph that is already running (O4).

Four workers of one slot run ada's graph of short tasks. She is capped to one slot. From 3 s to 10 s later, her tasks
are still starting on all four. --seconds=N sets the tasks' length. --control sets the cap before she submits.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded

SECONDS = float(next((x[10:] for x in sys.argv if x.startswith("--seconds=")), 0.05))


def work(journal, seconds):
    began = time.time()
    time.sleep(seconds)
    with unrecorded(), open(journal, "a") as file:
        file.write(f"{began} {time.time()}\n")


def shows_bug():
    import dask

    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(4)
        ada, journal = cluster.folder / "ada.json", cluster.work / "journal"
        cluster.cli("user", "add", "ada", "-o", ada)
        if CONTROL:
            cluster.cli("user", "cap", "ada", "--slots", 1)
        with tidegraph.Client(ada) as client:
            job = client.submit([dask.delayed(work, pure=False)(str(journal), SECONDS) for _ in range(int(200 / SECONDS))])
            until(journal.exists, 30, "a task")
            time.sleep(3)
            cluster.cli("user", "cap", "ada", "--slots", 1)
            capped = time.time()
            time.sleep(10 + SECONDS)
            (user,) = [u for u in cluster.status()["users"] if u["user"] == "ada"]
            job.cancel()
        runs = [tuple(map(float, line.split())) for line in journal.read_text().splitlines()]
        used = sum(end - began for began, end in runs if capped + 3 <= began < capped + 10) / 7
        say(f"with a cap of {user['slot_cap']}, tasks that began 3 to 10 s later filled {used:.1f} slots; running now: {user['running']}")
        return used > 1.6


main(shows_bug)
