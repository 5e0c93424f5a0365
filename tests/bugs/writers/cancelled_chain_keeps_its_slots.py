"""``client.cancel`` leaves running the tasks of a persisted step whose name has been bound again.

They keep every slot, and the script has no handle left to stop them with. The control keeps one.
"""

import gc
import time
from pathlib import Path

import dask
from kit import CONTROL, until, wait_until
from kit.writers import Cluster, main


def endless(began):
    began.mkdir()
    time.sleep(600)


def check(folder):
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        data = client.persist(dask.delayed(endless)(began := Path(folder, "began")), wait=False)
        kept = [data] * CONTROL
        data = client.persist(dask.delayed(str)(data), wait=False)
        until(began.exists)
        client.cancel([data, *kept], force=True)
        del data
        gc.collect()
        return not wait_until(client.submit(abs, -1).done, 25) and "the cancelled work goes on"


main(check)
