"""A file that a cancelled run's thread begins is left half written, and taken for a result.

The task's thread pool goes on while its ``with`` block waits for it, until the run is killed. The
same task is then submitted again, and skips what exists. The control cancels nothing.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask
from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client, TaskError


def download(path):
    if not path.exists():
        path.with_name("began").mkdir(exist_ok=True)
        time.sleep(2.5)  # for the server's answer
        with open(path, "w") as file:
            for _ in range(20):
                print("row", file=file, flush=True)
                time.sleep(0.4)
    return path.read_text().count("\n")


def download_all(paths):
    with ThreadPoolExecutor(2) as pool:
        return list(pool.map(download, paths))


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        paths = [Path(cluster.shared, name) for name in ("a", "b")]
        with Client(cluster.file) as client:
            job = client.submit(dask.delayed(download_all)(paths))
            until(Path(cluster.shared, "began").exists)
            job.result() if CONTROL else job.cancel()
            try:
                rows = dask.delayed(download_all)(paths).compute()
            except TaskError as error:
                return "half written" not in str(error) and repr(error)
        return rows != [20, 20] and f"{rows} rows, not [20, 20]"


main(check)
