"""A user who is capped at four slots runs many one-second tasks on two workers of four slots. They
then submit a trivial task with cores=3, at a higher priority.

Such a task "waits up to 5 s for the slots", and "a higher priority starts first among your own
tasks and graphs". Instead each slot that comes free under the cap goes to another small task, so
it waits until they have all run, with no warning.

With --control the user has no cap.
"""

import time

import dask
from kit import CONTROL, PROMISE, Background, main, say, until
from kit.liveness import Cluster

from tidegraph import Client


def nap(number):
    time.sleep(0.5 + number * 7 % 10 / 10)
    return number


def check():
    with Cluster() as cluster:
        for _ in range(2):
            cluster.worker("--slots", "4", memory="2GB")
        cluster.await_workers(2)
        cluster.cli("user", "add", "ada", "-o", cluster.root / "ada.json")
        if not CONTROL:
            cluster.cli("user", "cap", "ada", "--slots", "4")
        ada = Client(cluster.root / "ada.json", progress=False)
        small = ada.submit([dask.delayed(nap)(number) for number in range(2000)])
        until(lambda: small.progress().done > 10, 60, "the small tasks to run")
        with dask.annotate(cores=3):
            wide = dask.delayed(abs)(-7)
        call = Background(ada.submit(wide, priority=10).result)
        call.wait(PROMISE + 5, cluster.summary, every=25)
        say(call)
        assert not small.done()
        if call.value != 7:
            return f"a trivial task with cores=3 and the highest priority is {call}"


main(check)
