"""After one call's error, a new call waits for a long one that it does not repeat.

With arrays for arguments, small numbers, or lambdas, nothing tells them apart. Here the long call
ends only after the new one, so neither ends. In the control no call fails.
"""

import time
from pathlib import Path

import numpy as np
from kit import CONTROL, wait_until
from kit.writers import Cluster, main


def await_file(path):
    while not path.exists():
        time.sleep(0.02)


def trial(x, stop):
    if np.all(x == 0):
        await_file(stop)
    if np.all(x == 1) and not CONTROL:
        raise ValueError("it diverged")


def fit(x, stop):
    return trial(x, stop)


def check(folder):
    stop, new = Path(folder, "stop"), {}
    with Cluster(folder, slots=3) as cluster, cluster.client() as client:
        ways = {
            "numbers": lambda x: client.submit(trial, x, stop),
            "arrays": lambda x: client.submit(fit, np.full(100, x), stop),
        }
        long = [start(0) for start in ways.values()], client.submit(lambda: await_file(stop))
        for name, start in ways.items():
            start(1).exception()
            new[name] = start(777)
        client.submit(lambda: 1 / CONTROL).exception()
        new["lambdas"] = client.submit(lambda: stop.exists())
        wait_until(lambda: all(call.done() for call in new.values()), 25)
        stuck = [name for name, call in new.items() if not call.done()]
        stop.touch()
        client.gather(long)
        return stuck and f"with slots free, new calls do not start: {stuck}"


main(check)
