"""On a cluster of unequal workers, a detached job with a large result is never done. No fault.

Two workers have 1.5 GB, and seven have 200 MB. The result is 250 MB. The scheduler waits for a second
copy, since the other large worker could take it, but it offers the copy only to six fixed workers,
none of which is that one. The result is on disk, and can never be collected.

With ``--future`` it is an unseeded future: it is reported a lease late, never gets its second copy,
and one death loses it.
With ``--control`` there are five small workers, so that the six include the large one.
"""

import os
import sys
import time

from kit import CONTROL, kill, main
from kit.core import Cluster

import tidegraph

WAIT = int(os.environ.get("WAIT", 35))


def make():
    return os.urandom(8) + b"x" * 250_000_000


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(1, "--memory-limit", "1500MB")
        (holder,) = cluster.add_workers(1, "--memory-limit", "1500MB", "--resources", "BIG=1")
        cluster.add_workers(5 if CONTROL else 7, "--memory-limit", "200MB")
        with tidegraph.Client(cluster.user("ada"), progress=False) as client:
            began = time.monotonic()
            if "--future" in sys.argv:
                future = client.submit(make, resources={"BIG": 1})
                first = client.submit(lambda x: x[:8], future).result(60)
                print(f"read after {time.monotonic() - began:.0f} s")
                time.sleep(5)
                kill(holder)
                cluster.add_workers(1, "--memory-limit", "1500MB", "--resources", "BIG=1")
                try:
                    return future.result(60)[:8] != first
                except tidegraph.TidegraphError as error:
                    print(f"LOST: {type(error).__name__}: {error}"[:300])
                    return True
            job = client.submit(make, resources={"BIG": 1}, detach=True)
            try:
                print(len(job.result(WAIT)), f"bytes after {time.monotonic() - began:.0f} s")
                return False
            except TimeoutError:
                counters = cluster.status()["counters"]
                print({k: counters.get(k, 0) for k in ("results saved", "backups ordered", "announcements that waited for a backup")})
                print(f"STUCK: not done after {WAIT} s")
                return True


main(scenario)
