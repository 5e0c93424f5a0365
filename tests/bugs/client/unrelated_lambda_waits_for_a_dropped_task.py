"""Any lambda waits for a dropped collection's task, if that was a lambda too.

In the control the collection is kept.
"""

import time
from pathlib import Path

import dask
from kit import CONTROL, main, until, within
from kit.core import Cluster

from tidegraph import Client
from tidegraph.runtime.executor.files.recording import unrecorded


def note(path):
    with unrecorded():  # or dropping it would wait
        path.touch()


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        began, client = Path(cluster.shared, "began"), Client(cluster.file)
        slow = dask.delayed(lambda: (note(began), time.sleep(600)))()
        held = [client.persist(slow, wait=False)]
        until(began.exists, 90, "the slow task")
        if not CONTROL:
            held.clear()
        answer = within(40, client.submit(lambda: 1).result)
        return answer != 1 and f"an unrelated call gave {answer!r}"


main(check)
