"""A file written in a transaction of ``simplecache`` is lost if news of it comes before the commit.

Until then the cache's copy is the only one. Reading it back drops it as old and fetches the former
contents, which the commit then uploads. The news is a task's sweep of hour-old copies, or a report
that a worker repeats after the scheduler restarts. ``--control`` leaves both out.
"""

import os

import dask
import fsspec
from kit import CONTROL
from kit.writers import Cluster, main


def cache():
    return fsspec.filesystem("simplecache", target_protocol="file")


def write(path, data):
    with cache().open(path, "wb") as file:
        file.write(data)


def sweep(_):
    dask.delayed(lambda: cache().clear_expired_cache(3600))().compute()


def restart(cluster):
    cluster.kill(cluster.scheduler)
    cluster.start_scheduler()


def check(folder):
    wrong = []
    with Cluster(folder, 1) as cluster, cluster.client():
        for event in (restart, sweep):
            path = os.path.join(folder, event.__name__)
            dask.delayed(write)(path, b"old").compute()
            with cache().transaction:
                write(path, b"new")
                if not CONTROL:
                    event(cluster)
                dask.delayed(sum)([1, 2]).compute()
                with cache().open(path) as file:
                    file.read()
            with open(path, "rb") as file:
                if (found := file.read()) != b"new":
                    wrong.append(f"after a {event.__name__}, the commit left {found}")
    return "; ".join(wrong)


main(check)
