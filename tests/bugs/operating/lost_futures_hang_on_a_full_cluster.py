"""Futures that no longer fit after a death are waited for for ever, and the cluster stays full.

Two workers whose spill disks are full hold a batch of finished futures. One is killed. The other cannot
hold them all, so it is FULL before the lost ones have been made again. Only unfinished work may now be
ended for room, and a call that was once reported does not count as that. So `result()` neither returns nor
raises (B4, L9: "what cannot fit fails loudly"). Before the fix it raised after 10 s.

The spill folder is a 1 MB tmpfs in each worker's own mount namespace, so this needs `unshare -m`.
--control gives the workers a spill disk with room.
"""

import os
import sys
import time

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

MB = 1 << 20


def load(number):
    time.sleep(0.2)
    return bytes([number]) * (8 * MB)


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler("--checkpoint-seconds", "0")
        spill = cluster.folder / "spill"
        spill.mkdir()
        mount = f'mount -t tmpfs -o size=1m none {spill} && exec "$@"'
        unshare = ["unshare", "-m" if os.geteuid() == 0 else "-rm", "sh", "-c", mount, "sh"]
        options = "--memory-limit", "400MiB", "--spill-dir", spill, "--no-share-memory"
        workers = cluster.start_workers(2, *options, prefix=() if CONTROL else unshare)

        def states():
            return [(w["state"], w["memory"] // MB) for w in cluster.status()["workers"]]

        with tidegraph.Client(cluster.file, progress=False) as client:
            futures = client.map(load, range(44))
            tidegraph.wait(futures, timeout=40)
            say("all are done:", sum(f.status == "finished" for f in futures), states())
            os.killpg(workers[0].pid, 9)
            deadline = time.monotonic() + 75
            for number, future in enumerate(futures):
                try:
                    assert future.result(max(1, deadline - time.monotonic()))[0] == number
                except TimeoutError:
                    say(f"future {number} has neither a value nor an error after 75 s;", states())
                    return True
                except tidegraph.TidegraphError as error:
                    say("failed loudly:", repr(error)[:150])
                    return False
        return False


main(shows_bug)
