"""A job's GPU tasks fail for want of a library, and their worker is replaced by one that has it.
Before its user retries it, the job is ended, and its ``at_most_once`` result is lost (B8).

With --cores there is one kind of worker, and the tasks ask for two cores.
In the control they ask for nothing.
"""

import os
import sys
import time

import dask
from kit import CONTROL, PROMISE, main, say, within
from kit.operating import Cluster
from upgrades import install

from tidegraph import Client, at_most_once

GPU = not (CONTROL or "--cores" in sys.argv)


def measure(sample, _):
    import science

    return science.size(sample)


def check():
    needs = {"resources": {"GPU": 1}} if GPU else {} if CONTROL else {"cores": 2}
    offers = ("--resources", "GPU=1") if GPU else ("--slots", "2")
    with Cluster() as cluster:
        install(site := cluster.folder / "site", "science", "1.0", {"science.py": "size = len\n"})
        cluster.start_scheduler()
        if GPU:
            cluster.start_workers(1, "--slots", "2")
        (old,) = cluster.start_workers(1, *offers)
        with Client(cluster.file, progress=False) as client:
            sample = dask.delayed(at_most_once(lambda: os.urandom(100_000)))()
            with dask.annotate(**needs):
                sizes = [dask.delayed(measure)(sample, number) for number in range(6)]
            job = client.submit(dask.delayed(sum)(sizes))
            say(f"at first: {within(PROMISE, job.result)!r:.150}")
            cluster.start_workers(1, *offers, env={"PYTHONPATH": str(site)})
            old.terminate()
            old.wait(60)
            time.sleep(13 if GPU else 3)
            found = within(PROMISE, lambda: job.retry(mix_libraries=not GPU).result())
        if found != 600_000:
            return f"the retry gave {found!r}"


main(check)
