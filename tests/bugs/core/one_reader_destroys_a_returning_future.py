"""Two random futures take 0 and 4 s to make. Their holders are paused for over a lease, and a
call that reads both fails meanwhile, for the quick one. The holders then go on, and must bring both
values back (B6).

In the control each future's ``result()`` is asked for instead.
"""

import os
import signal
import time

from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.liveness import Cluster


def draw(seconds):
    time.sleep(seconds)
    return os.urandom(100_000)


def check():
    with Cluster("--lease", "6") as cluster:
        holders = [cluster.worker(), cluster.worker()]
        cluster.await_workers(2)
        client = cluster.client("ada")
        values = {x: x.result() for x in (client.submit(draw, seconds) for seconds in (0, 4))}
        futures = list(values)
        cluster.worker("--slots", "2")
        cluster.await_workers(3)
        for worker in holders:
            send(worker, signal.SIGSTOP)
        until(
            lambda: cluster.status().counters.get("workers gone", 0) >= 2, 60, "the leases to end"
        )
        for read in (
            [x.result for x in futures] if CONTROL else [client.submit(max, *futures[::-1]).result]
        ):
            say("meanwhile:", repr(within(PROMISE, read))[:100])
        until(lambda: all(x.status == "error" for x in futures), 60, "the second runs")
        for worker in holders:
            send(worker, signal.SIGCONT)
        cluster.await_workers(3)

        def intact():
            return [within(PROMISE, future.result) == right for future, right in values.items()]

        if not wait_until(lambda: all(intact()), 20, 1):
            return f"the workers are back, but of the values only {intact()}"


main(check)
