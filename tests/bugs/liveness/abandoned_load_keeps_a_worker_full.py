"""Ada's results fill a worker's spill disk, and two thirds of its memory. It is active, and runs
Bob's jobs. She then asks for the sum of a spilled value, which fails for want of room.

That value was never loaded, and nothing waits for it. Yet it still counts as on its way in, so the
worker stays full for good, and every later job fails, though it only adds two numbers.

With --control she does not ask for the sum.
"""

import operator

import numpy as np
from kit import CONTROL, PROMISE, HarnessError, main, say, within
from kit.liveness import Cluster

from tidegraph import wait


def check():
    with Cluster() as cluster:
        cluster.worker(disk="210M")
        cluster.await_workers(1)
        ada, bob, kept = cluster.client("ada"), cluster.client("bob"), []
        for size in [25_000_000] + [2_500_000] * 29:  # 200 MB, which is spilled, and 580 MB
            wait(future := ada.submit(np.ones, size))
            kept.append(future)
        if (got := within(PROMISE, bob.submit(operator.add, 1, 1).result)) != 2:
            raise HarnessError(f"the worker is full already: {got!r}")
        if not CONTROL:
            say("her sum:", repr(within(PROMISE, ada.submit(np.sum, kept[0]).result)))
        got = within(PROMISE, bob.submit(operator.add, 1, 2).result)
        (worker,) = cluster.status().workers
        if got != 3:
            return f"the worker is {worker.state} with {worker.memory:,} B, and 1 + 2 gave {got!r}"


main(check)
