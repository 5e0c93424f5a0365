"""A task that gets its whole worker killed for memory is never failed, and takes every worker in turn.

The shipped systemd unit and Kubernetes manifest give a worker its container's limit as its own.
Under Kubernetes with cgroup v2 the kernel kills the whole container at that limit. Here a thread does
what the kernel would (it kills a worker and its children once their resident memory passes the
limit), and another what the kubelet would (it starts the worker again). One task fills 1.5 GB on workers
of 500 MB. The worker samples memory five times a second, so the kernel comes first. Its death counts
against no task, so the task is sent to the next worker, for ever. Another analyst's finished detached job is lost.

With ``--control`` nothing but the worker enforces the limit, and the task is named.
"""

import contextlib
import sys
import threading
import time

import numpy as np
from kit import CONTROL, family, kill, main
from kit.core import Cluster

import tidegraph

LIMIT = 500_000_000


def anonymous_bytes(pid):
    with contextlib.suppress(OSError), open(f"/proc/{pid}/statm") as file:
        _, resident, shared, *_ = map(int, file.read().split())
        return (resident - shared) * 4096
    return 0


def hog():
    data = b"x" * (3 * LIMIT)
    time.sleep(3)
    return len(data)


def draw():
    return np.random.default_rng().random(10_000)


def scenario():
    with Cluster() as cluster:
        flags, kills, over = ("--memory-limit", str(LIMIT)), [], threading.Event()

        def contain(worker):
            while not over.wait(0.003):
                if sum(map(anonymous_bytes, family(worker.pid))) > LIMIT:
                    kill(worker)
                    kills.append(worker)
                    if not over.wait(1):
                        worker = cluster.spawn("worker", *flags)

        threads = [threading.Thread(target=contain, args=(w,)) for w in cluster.add_workers(3, *flags)]
        ada, bob = cluster.user("ada"), cluster.user("bob")
        with tidegraph.Client(bob, progress=False) as client:
            job = client.submit({"x": (draw,)}, "x", detach=True)
            job.result(20)
        for thread in () if CONTROL else threads:
            thread.start()
        try:
            with tidegraph.Client(ada, progress=False) as client:
                try:
                    client.submit(hog).result(30)
                    named = False
                except tidegraph.TaskError as error:
                    print(f"named: {error}"[:150])
                    named = True
                except TimeoutError:
                    print("the task has neither finished nor failed")
                    named = False
        finally:
            over.set()
            for thread in () if CONTROL else threads:
                thread.join()
        print(f"{len(kills)} workers were killed")
        cluster.spawn("worker", *flags)
        with tidegraph.Client(bob, progress=False) as client:
            try:
                client.job(job.id).result(20)
            except tidegraph.TidegraphError as error:
                print(f"the other analyst's job is LOST: {error}"[:150])
        return not named and len(kills) > 5


main(scenario)
