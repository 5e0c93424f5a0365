"""An irreplaceable dataset has two copies of each chunk on three machines. One machine goes silent
for good, as in a power cut. The scheduler shows that after 4 s. Eight seconds later, a second
machine's worker is killed. The third has been idle throughout.

The dataset should outlive both deaths, since there was ample time to copy it. But a silent worker's
copy is counted until its lease ends, so none is made, and the dataset is lost.

With --control the first worker is killed, and the second as long afterwards.
"""

import signal
import time

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, kill, main, say, send, until, within
from kit.liveness import Cluster


def measure(block):
    time.sleep(0.2)
    return block + np.random.default_rng().random()


def check():
    with Cluster() as cluster:
        first, second, _ = (cluster.worker("--machine", name) for name in "abc")
        cluster.await_workers(3)
        client = cluster.client("ada", default=True)
        field = da.ones(240_000, chunks=10_000).map_blocks(measure, dtype="f8").persist()
        client.publish_dataset(field=field)
        expected = field.sum().compute()

        send(first, signal.SIGKILL if CONTROL else signal.SIGSTOP)
        until(lambda: [w.state for w in cluster.status().workers].count("active") == 2, 10)
        say(cluster.summary())
        time.sleep(8)
        kill(second)
        until(lambda: len(cluster.status().workers) == 1, 30, "both to be given up")
        total = within(PROMISE, lambda: client.get_dataset("field").sum().compute())
        say(total)
        if isinstance(total, Exception) or total != expected:
            return f"the dataset's sum is {total!r}, and not {expected}"


main(check)
