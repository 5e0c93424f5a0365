"""A task raises its user's own error, which says that a gauge "was not installed". The worker is
replaced by one with an optional library. The retry takes that error for the want of a library, and
returns values of both kinds (B1). It should keep to one list, or fail.

With --available the error says that data "is not available". In the control it says neither.
"""

import importlib.util
import sys

import dask
from kit import CONTROL, PROMISE, main, say, within
from kit.operating import Cluster
from upgrades import install

from tidegraph import Client, TidegraphError

WORDS = "is not available" if "--available" in sys.argv else "was not installed"


def total(path, day):
    if day == 3 and not path.exists():
        raise ValueError(f"the gauge {'is late' if CONTROL else WORDS}")
    return "fast" if importlib.util.find_spec("fastsum") else "exact"


def check():
    with Cluster() as cluster:
        install(site := cluster.folder / "site", "fastsum", "1.0", {"fastsum.py": ""})
        cluster.start_scheduler()
        (old,), path = cluster.start_workers(1), cluster.work / "mended"
        with Client(cluster.file, progress=False) as client:
            totals = [dask.delayed(total)(path, day) for day in range(6)]
            job = client.submit(dask.delayed(list)(totals), keep_going=True)
            say(f"at first: {within(PROMISE, job.result)!r:.150}")
            cluster.start_workers(1, env={"PYTHONPATH": str(site)})
            old.terminate()
            old.wait(60)
            path.touch()
            found = within(PROMISE, lambda: job.retry().result())
        if not isinstance(found, TidegraphError) and found not in (["fast"] * 6, ["exact"] * 6):
            return f"the retry gave {found!r}"


main(check)
