"""The only GPU worker, which has one more library than the other, dies and is started again as it
was. Meanwhile a job that needs the GPU fails, since "the workers that are left have other
libraries" (B6).

With --plain the other worker has more slots, and is the one that is restarted.
With --done the job has finished with the GPU by then, and its result has a copy.
In the control both have the library.
"""

import sys
import time

import dask
from kit import CONTROL, PROMISE, kill, main, until, within
from kit.operating import Cluster
from upgrades import install

from tidegraph import Client, at_most_once

PLAIN, DONE = "--plain" in sys.argv, "--done" in sys.argv
NEEDS = {"resources": {"GPU": 1}}


def load(number):
    return number


def train(folder, number):
    (folder / "begun").touch()
    while not (folder / "gate").exists():
        time.sleep(0.05)
    return number


def check():
    with Cluster() as cluster:
        install(site := cluster.folder / "site", "gpulib", "1.0", {"gpulib.py": ""})
        more = {"PYTHONPATH": str(site)}

        def start(slots, *, gpu):
            offers = ("--resources", "GPU=1") if gpu else ()
            env = more if gpu or CONTROL else None
            return cluster.start_workers(1, "--slots", slots, *offers, env=env)[0]

        cluster.start_scheduler()
        start(1, gpu=PLAIN)
        victim = start(2, gpu=not PLAIN)
        with Client(cluster.file, progress=False) as client:
            with dask.annotate(**NEEDS if DONE else {}):
                loaded = dask.delayed(at_most_once(load) if DONE else load)(1)
            loaded = dask.delayed(min)([dask.delayed(load)(loaded) for _ in range(2)])
            with dask.annotate(**{} if DONE else NEEDS):
                trained = [dask.delayed(train)(cluster.work, loaded) for _ in range(6)]
            job = client.submit(dask.delayed(sum)(trained))
            until((cluster.work / "begun").exists, 60, "the second step")
            time.sleep(2 * DONE)  # for that copy
            kill(victim)
            time.sleep(4)
            (cluster.work / "gate").touch()
            time.sleep(3)
            start(2, gpu=not PLAIN)
            found = within(PROMISE, job.result)
        if found != 6:
            return f"the job gave {found!r}"


main(check)
