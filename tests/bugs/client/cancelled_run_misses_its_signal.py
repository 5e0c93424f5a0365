"""A cancelled run that is asleep is sometimes killed before it has cleaned up, if there are other threads.

Zarr, Arrow and fsspec all leave idle threads in an executor. This is a race, which a busy machine
makes likelier, so the worker shares one core with a busy process. The control starts no threads.
"""

import os
import sys
import threading
import time
from pathlib import Path

import dask
from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client


def hold(folder, threads):
    for _ in range(threads):
        threading.Thread(target=time.sleep, args=(100,), daemon=True).start()
    try:
        folder.mkdir()
        time.sleep(0.6)
    finally:
        folder.rmdir()


def check():
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "1")
        cluster.launch([sys.executable, "-c", "while True: pass"], "busy")
        folder = Path(cluster.shared, "held")
        with Client(cluster.file) as client:
            for number in range(30):
                job = client.submit(dask.delayed(hold)(folder, 0 if CONTROL else 4))
                until(folder.exists)
                job.cancel()
                if folder.exists():
                    return f"cancelled run {number} never ran its finally block"
    return None


main(check)
