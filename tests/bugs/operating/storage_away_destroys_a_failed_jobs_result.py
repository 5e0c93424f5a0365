"""A failed job's ``at_most_once`` result is lost if it is retried before storage is mounted (B8).

The early retry may fail. Once a worker has the mount, another should give the answer.
In the control the first worker has the mount. Needs root and ``unshare``.
"""

import os

import dask
from kit import CONTROL, PROMISE, main, say, within
from kit.operating import Cluster

from tidegraph import Client, at_most_once


def measure(path, sample):
    path.read_text()
    return len(sample)


def check():
    with Cluster("--no-compare-mounts") as cluster:
        storage, path = cluster.folder / "shared" / "checkpoints", cluster.folder / "mended"
        cluster.start_scheduler("--checkpoint-dir", storage, "--lease", "6")
        (old,) = cluster.start_workers(1, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            sample = dask.delayed(at_most_once(lambda: os.urandom(200_000)))()
            job = client.submit(dask.delayed(measure)(path, sample))
            say(f"at first: {within(PROMISE, job.result)!r:.200}")
            old.terminate()
            old.wait(60)
            mount = 'mount -t tmpfs none "$0" && exec "$@"'
            bare = ["unshare", "-m", "sh", "-c", mount, storage.parent]
            cluster.start_workers(1, prefix=() if CONTROL else bare)
            path.touch()
            if (found := within(PROMISE, lambda: job.retry().result())) != 200_000:
                say(f"the early retry: {found!r:.200}")
                cluster.start_workers(1)
                found = within(PROMISE, lambda: job.retry().result())
        if found != 200_000:
            return f"the job gave {found!r}"


main(check)
