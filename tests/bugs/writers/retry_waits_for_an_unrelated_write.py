"""A retried job or future that reads no store waits for ever beside idle slots.

Its process has a detached write that is queued until a GPU worker joins. New submissions of the
same calls run at once. With --control there is no such write.
"""

import time
from pathlib import Path

import dask
import dask.array as da
from kit import CONTROL, PROMISE, Background, HarnessError, main, within
from kit.core import Cluster

from tidegraph import Client, TaskError


def load(outage):
    if outage.exists():
        raise OSError("the archive is offline")
    return 7


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        (outage := Path(cluster.shared, "outage")).touch()
        with Client(cluster.file) as client:
            job, future = client.submit(dask.delayed(load)(outage)), client.submit(load, outage)
            if not all(isinstance(within(60, x.result), TaskError) for x in (job, future)):
                raise HarnessError("they did not fail")
            outage.unlink()
            if not CONTROL:
                write = da.ones(4).to_zarr(f"{cluster.shared}/night/model.zarr", compute=False)
                with dask.annotate(resources={"GPU": 1}):
                    client.submit(write, detach=True)
            if client.submit(load, outage).result(30) != 7:
                raise HarnessError("a new call did not run")
            future.retry()
            calls = {
                "job": Background(lambda: job.retry().result()),
                "future": Background(future.result),
            }
            deadline = time.monotonic() + PROMISE
            for call in calls.values():
                call.wait(deadline - time.monotonic())
            return {name: str(call) for name, call in calls.items() if call.value != 7}


main(check)
