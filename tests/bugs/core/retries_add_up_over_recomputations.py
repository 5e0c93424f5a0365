"""One worker's death fails a future that had succeeded, because its retries were used long ago.

The call has ``retries=1``, and fails on the first try of each computation, as a download from a cold
server may. It succeeds, and its user reads it. Its worker is killed. The recomputation's first try
fails, and is not retried: failures are counted for the task's whole life, not since it last succeeded.

With ``--control`` the worker is not killed.
"""

import os
import sys

from kit import CONTROL, kill, main
from kit.core import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded


def download(path):
    with unrecorded(), open(path, "a") as tries:
        tries.write("x")
    if os.path.getsize(path) % 2:
        raise ConnectionError("the server was asleep: try again")
    return bytes(100_000)


def scenario():
    with Cluster() as cluster:
        [holder] = cluster.add_workers(1)
        with tidegraph.Client(cluster.user("ada"), progress=False) as client:
            future = client.submit(download, path := f"{cluster.shared}/tries", retries=1)
            first = future.result(20)
            cluster.add_workers(1)
            if not CONTROL:
                kill(holder)
            try:
                return client.submit(len, future).result(30) != len(first)
            except tidegraph.TaskError as error:
                print(f"FAILED after {os.path.getsize(path)} tries in all: {str(error)[:150]}")
                return True


main(scenario)
