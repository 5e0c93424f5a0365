"""A memory cap does not bind futures or scattered data.

Ada is capped at 50 MB. For 30 s she scatters, or with --submit makes with a quick call, 10 MB twice a
second, and keeps the futures. Nothing is ever ended, and she comes to hold ten times her cap (O4).
--control makes the same values with `persist`, which is stopped after 10 s.
"""

import os
import sys
import time

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

SIZE = 10_000_000


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(2, "--memory-limit", "2GB")
        ada = cluster.file.with_name("ada.json")
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.cli("user", "cap", "ada", "--memory", "50MB")
        time.sleep(2)
        kept, refused = [], 0
        with tidegraph.Client(ada, progress=False) as client:
            for step in range(60):
                try:
                    if CONTROL:
                        kept.append(client.persist(dask.delayed(os.urandom)(SIZE)))
                    else:
                        future = client.submit(os.urandom, SIZE) if "--submit" in sys.argv else client.scatter(os.urandom(SIZE))  # fmt: skip
                        if future.exception(30) is not None:
                            raise future.exception()
                        kept.append(future)
                except tidegraph.TidegraphError as error:
                    refused += 1
                    if refused == 1:
                        say(f"step {step}:", repr(error)[:200])
                time.sleep(0.5)
            held = sum(worker["memory"] for worker in cluster.status()["workers"])
            say(f"{len(kept)} kept, {refused} refused; the workers hold {held / 1e6:.0f} MB; the cap is 50 MB")
        return len(kept) > 45


main(shows_bug)
