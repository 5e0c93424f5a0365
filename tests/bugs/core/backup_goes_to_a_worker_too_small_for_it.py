"""A detached job's result is copied to a worker that is too small for it, and kills it, for ever.

The result is 600 MB, on a worker of 2 GB. The only other has 300 MB. The backup goes there, and that
worker takes it all into memory. A thread stands in for its container: it kills the worker at 1.5 times
its limit, and starts it again. Each time that it joins it is given the same order, for as long as the job is kept.

With ``--spare`` there is a second large worker, on the first one's machine. The small one is still asked first.
With ``--control`` the small worker is large too.
"""

import contextlib
import sys
import threading
import time

from kit import CONTROL, kill, main
from kit.core import Cluster

import tidegraph

LIMIT = 2_000_000_000 if CONTROL else 300_000_000


def resident(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/statm") as file:
        return int(file.read().split()[1]) * 4096
    return 0


def make():
    return b"x" * 600_000_000


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(1 + ("--spare" in sys.argv), "--memory-limit", "2GB", "--machine", "large", "--resources", "BIG=1")
        flags = "--memory-limit", str(LIMIT), "--machine", "small", "--no-share-memory"
        kills, over = [], threading.Event()

        def contain(worker):
            while not over.wait(0.003):
                if resident(worker.pid) > 1.5 * LIMIT:
                    kill(worker)
                    kills.append(worker)
                    worker = cluster.spawn("worker", *flags)

        container = threading.Thread(target=contain, args=cluster.add_workers(1, *flags))
        container.start()
        try:
            with tidegraph.Client(cluster.user("ada"), progress=False) as client:
                job = client.submit(make, resources={"BIG": 1}, detach=True)
                try:
                    job.wait(30)
                    print("the job is done")
                    time.sleep(15)
                except TimeoutError as error:
                    print(error)
        finally:
            over.set()
            container.join()
        print(f"the small worker was killed {len(kills)} times")
        return bool(kills)


main(scenario)
