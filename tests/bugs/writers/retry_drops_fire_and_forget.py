"""A future or job that was given to ``fire_and_forget`` is cancelled at close once it is retried.

Both fail for a missing input, which is then supplied. Closing the client neither waits for their
retries nor warns, and their files are never written. The control marks them again after the retry.
"""

import contextlib
import time
from pathlib import Path

import dask
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import TaskError, fire_and_forget


def convert(source, target):
    text = source.read_text()
    time.sleep(5)
    target.write_text(text)


def check(folder):
    source, *targets = (Path(folder, name) for name in ("input", "of-future", "of-job"))
    with Cluster(folder) as cluster:
        with cluster.client() as client:
            future = client.submit(convert, source, targets[0])
            job = client.submit(dask.delayed(convert)(source, targets[1]))
            fire_and_forget([future, job])
            for work in (future, job):
                with contextlib.suppress(TaskError):
                    work.result(timeout=60)
            time.sleep(1)
            source.write_text("data")
            client.retry([future])
            job.retry()
            if CONTROL:
                fire_and_forget([future, job])
        missing = [target.name for target in targets if not target.exists()]
    return missing and f"the client closed without waiting for {missing}"


main(check)
