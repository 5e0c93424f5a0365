"""One death fails a whole persisted graph, if any of it was read before the rest had finished.

``persist(wait=False)`` of two results that come of one unseeded value. The quick one gets its second
copy, and is read, which seals it. The value behind it has one copy, and the slow task still needs it.
That worker dies, the value is drawn again, and the rollback reaches the sealed result: the graph fails,
and takes with it the result that was confirmed, and that a living worker still holds.

With ``--detach`` the reader is a detached job, whose client leaves. That confirmed job is lost.
``--wait SECONDS`` kills that long after the read, and ``--megabytes N`` sizes the value (default 64).
With ``--control`` nothing is read before the death, which is then survived.
"""

import os
import sys
import time

import dask
import numpy as np
from kit import CONTROL, HarnessError, family, kill, main, until
from kit.core import Cluster

import tidegraph


def option(name, default):
    return float(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def draw(size):
    return np.random.default_rng().random(size)


def quick(x):
    return x[:1000].copy()


def look(x, folder):
    open(f"{folder}/looked", "w").close()
    return x


def slow(x, _, folder):
    with open(f"{folder}/pid.new", "w") as file:
        file.write(str(os.getpid()))
    os.rename(f"{folder}/pid.new", f"{folder}/pid")
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return x[:1000].copy()


def scenario():
    with Cluster() as cluster:
        workers, folder = cluster.add_workers(3), cluster.shared
        client = tidegraph.Client(ada := cluster.user("ada"), progress=False)
        x = dask.delayed(draw)(int(option("--megabytes", 64) * 125_000))
        a = dask.delayed(quick)(x)
        a, b = client.persist(a, dask.delayed(slow)(x, a, folder), wait=False)
        until(lambda: os.path.exists(f"{folder}/pid"), 30, "the slow task")
        name = first = None
        if "--detach" in sys.argv:
            name = client.submit(dask.delayed(look)(a, folder), b, detach=True).id
            until(lambda: os.path.exists(f"{folder}/looked"), 30, "the detached job")
            client.close()
        elif not CONTROL:
            first = client.submit(a).result(30)
        time.sleep(option("--wait", 1))
        pid = int(open(f"{folder}/pid").read())
        victims = [w for w in workers if pid in [getattr(p, "pid", p) for p in family(w.pid)]]
        if len(victims) != 1:
            raise HarnessError("the slow task's worker is not known")
        kill(victims[0])
        open(f"{folder}/go", "w").close()
        try:
            if name:
                again, second = tidegraph.Client(ada, progress=False).job(name).result(40)
            else:
                second = client.submit(b).result(40)
                again = client.submit(a).result(40)
        except tidegraph.TidegraphError as error:
            print(f"LOST: {type(error).__name__}: {error}"[:300])
            return True
        right = (again == second).all() and (first is None or (first == again).all())
        print("right" if right else "WRONG")
        return not right


main(scenario)
