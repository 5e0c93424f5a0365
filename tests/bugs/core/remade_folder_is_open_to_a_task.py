"""Once a purge has taken the cluster's folder of checkpoints and the scheduler has made it again, tasks can open it.

The purge is ``find STORAGE -mindepth 1 -type d -empty -delete``, on an idle cluster. A worker hides the new folder about a second
after it is made, but a task of Bob's that was running has opened it by then. It reads, and deletes, the result of a job that Ada submits seconds later.
 ``status`` shows no gap.

With ``--removed`` the folder is removed although it is in use.
With ``--squat`` the task makes the folder again itself. With ``--control`` the purge spares the first level of folders.
"""

import contextlib
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

import dask
from kit import CONTROL, main, until
from kit.core import Cluster

import tidegraph


def private():
    return b"Ada's own " * 100_000


def pry(storage, shared, squat):
    """Waits until the folder is not covered, and holds it open."""
    open(f"{shared}/begun", "w").close()
    held, known = None, os.listdir(storage)
    while not os.path.exists(f"{shared}/go"):
        time.sleep(0.02)
        for name in known if held is None else ():
            with contextlib.suppress(OSError):
                if squat:
                    os.mkdir(f"{storage}/{name}")
            with contextlib.suppress(OSError):
                if os.stat(f"{storage}/{name}").st_dev == os.stat(storage).st_dev:
                    held = os.open(f"{storage}/{name}", os.O_RDONLY)
    read = []
    for folder, _, names, descriptor in os.fwalk(dir_fd=held) if held else ():
        for name in names:
            with open(os.open(name, os.O_RDONLY, dir_fd=descriptor), "rb") as file:
                if b"Ada's own " * 100 in file.read():
                    read.append(f"{folder}/{name}")
                    os.unlink(name, dir_fd=descriptor)
    return read


def remove(root):
    """It fails if the scheduler writes there meanwhile."""
    with contextlib.suppress(OSError):
        shutil.rmtree(root)
        return True


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name, "--checkpoint-seconds", "1") as cluster:
        files = cluster.user("ada"), cluster.user("bob")
        cluster.add_workers(1, "--slots", "4")
        ada, bob = (tidegraph.Client(file, progress=False) for file in files)
        prying = bob.submit(pry, storage.name, cluster.shared, "--squat" in sys.argv)
        until(lambda: os.path.exists(f"{cluster.shared}/begun"), 30, "Bob's task")
        time.sleep(3)
        depth = "2" if CONTROL else "1"
        subprocess.run(["find", storage.name, "-mindepth", depth, "-type", "d", "-empty", "-delete"])
        for root in pathlib.Path(storage.name).iterdir() if "--removed" in sys.argv else ():
            until(lambda root=root: remove(root), 30, "the removal")
        ada.submit(time.sleep, 2).result(30)  # any graph, for which the folder is made again
        time.sleep(3)
        job = ada.submit(dask.delayed(private)(), detach=True)
        time.sleep(5)
        print("on storage:", [x.name for x in pathlib.Path(storage.name).glob("*/*/*")])
        print("status shows a gap:", "Not confined" in cluster.command("status"))
        open(f"{cluster.shared}/go", "w").close()
        read = prying.result(30)
        print("Bob's task read and deleted:", read)
        try:
            print("Ada's result is right:", job.result(20) == private())
        except Exception as error:
            print(f"LOST: {error!r}"[:200])
            return True
        return bool(read)


main(scenario)
