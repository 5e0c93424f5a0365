"""A detached job is lost if it reads a good task of dropped data, once its sibling has raised.

The control's other task does not raise.
"""

import gc
import os
import time
from pathlib import Path

import dask
from kit import CONTROL, until
from kit.writers import Cluster, main

from tidegraph.errors import GraphLost


def once_there(path):
    while not os.access(path, os.F_OK):
        time.sleep(0.05)


def good(folder):
    Path(folder, "begun").mkdir()
    once_there(Path(folder, "finish"))
    return 5


def bad(folder):
    once_there(Path(folder, "begun"))
    Path(folder, "raised").mkdir()
    if not CONTROL:
        raise ValueError("a bad day")


def check(folder):
    with Cluster(folder, 1, slots=3) as cluster, cluster.client() as client:
        data = client.persist([dask.delayed(x)(folder) for x in (good, bad)], wait=False)[0]
        until(Path(folder, "raised").exists)
        time.sleep(3)
        job = client.submit(data + 1, detach=True).id
        del data
        gc.collect()
        Path(folder, "finish").touch()
        try:
            return client.job(job).result() != 6 and "the answer is wrong"
        except GraphLost as error:
            return str(error)


main(check)
