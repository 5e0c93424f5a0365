"""A dropped collection's task goes on, and the same task, computed again, reads its half file.

It opens that file only after the repeat was submitted, so the repeat does not wait. The control
cancels the collection.
"""

import gc
import time
from pathlib import Path

import dask
from kit import CONTROL, until, wait_until
from kit.writers import Cluster, main


def await_file(path):
    while not path.exists():
        time.sleep(0.02)


def load(folder, name):
    (folder / f"{name} began").mkdir()
    await_file(folder / f"{name} may look")
    if not (path := folder / "table").exists():
        with open(path, "w") as file:
            await_file(folder / "go")
            file.write("whole")
    return path.read_text()


def check(folder):
    with Cluster(folder, slots=2) as cluster, cluster.client() as client:
        data = client.persist(dask.delayed(load)(folder := Path(folder), "first"), wait=False)
        until((folder / "first began").exists)
        if CONTROL:
            client.cancel(data)
        del data
        gc.collect()
        job = client.submit(dask.delayed(load)(folder, "second"))
        wait_until((folder / "second began").exists, 8)
        time.sleep(1)  # in which the first used to be stopped
        (folder / "first may look").touch()
        wait_until((folder / "table").exists, 3)
        (folder / "second may look").touch()
        wait_until(job.done, 4)
        (folder / "go").touch()
        return (text := job.result(60)) != "whole" and f"it read {text!r}, with no error"


main(check)
