"""A user who is capped at four slots has one long task running, on two workers of four slots. They
submit a task with cores=4, which must wait for it, and then a trivial job.

Three slots are free under the cap, and seven in the cluster. But the wide task collects them, so
none of that user's tasks starts for as long as the long one runs.

With --sibling the trivial task is of the long one's own graph. With --control there is no wide task.
"""

import sys
import time

import dask
from kit import CONTROL, PROMISE, Background, main, say, until, wait_until
from kit.liveness import Cluster

from tidegraph import Client, at_most_once


def simulate(path):
    path.touch()
    while not path.with_name("gate").exists():
        time.sleep(0.05)


def check():
    with Cluster() as cluster:
        for _ in range(2):
            cluster.worker("--slots", "4", memory="2GB")
        cluster.await_workers(2)
        cluster.cli("user", "add", "ada", "-o", cluster.root / "ada.json")
        cluster.cli("user", "cap", "ada", "--slots", "4")
        ada, path = Client(cluster.root / "ada.json", progress=False), cluster.root / "begun"
        (side := cluster.root / "side").mkdir()
        tasks = [dask.delayed(simulate)(path)]
        if is_sibling := "--sibling" in sys.argv:
            before = dask.delayed(simulate)(side / "begun")
            tasks.append(dask.delayed(at_most_once(lambda _: (side / "done").touch()))(before))
            tasks.append(before)
        jobs = [ada.submit(dask.delayed(tasks))]
        until(path.exists, 60, "the long task")
        if not CONTROL:
            with dask.annotate(cores=4):
                wide = dask.delayed(abs)(-1)
            jobs.append(ada.submit(wide))
        time.sleep(15)  # it begins to collect after 10 s
        (side / "gate").touch()
        if is_sibling:
            call = Background(lambda: wait_until((side / "done").exists, 2 * PROMISE) and 7)
        else:
            call = Background(ada.submit(dask.delayed(abs)(-7)).result)
        call.wait(PROMISE + 5, cluster.summary, every=25)
        say(verdict := str(call))
        is_done = call.value == 7
        path.with_name("gate").touch()
        if not is_done:
            return f"a trivial job, with three slots free under its cap, is {verdict}"


main(check)
