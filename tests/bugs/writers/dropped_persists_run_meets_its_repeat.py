"""A dropped collection's task goes on, and the same task, computed again, reads its half file.

It opens that file only after the repeat was submitted, so the repeat does not wait. The control
cancels the collection.
"""

import gc
import threading
import time
from pathlib import Path

import dask
from kit import CONTROL, Background, until, wait_until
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


def repeat(client, folder, held, dropping):
    dropping.wait()
    if CONTROL:
        client.cancel(held)
    held.clear()
    gc.collect()
    return client.submit(dask.delayed(load)(folder, "second")).result()


def check(folder):
    with Cluster(folder, slots=2) as cluster, cluster.client() as client:
        data = client.persist(dask.delayed(load)(folder := Path(folder), "first"), wait=False)
        until((folder / "first began").exists)
        script = Background(repeat, client, folder, held := [data], dropping := threading.Event())
        del data
        dropping.set()
        wait_until((folder / "second began").exists, 8)
        time.sleep(1)  # in which the first used to be stopped
        (folder / "first may look").touch()
        wait_until((folder / "table").exists, 3)
        (folder / "second may look").touch()
        script.wait(4)
        (folder / "go").touch()
        script.wait(60)
        return (held or script.value != "whole") and f"the repeat {script}"


main(check)
