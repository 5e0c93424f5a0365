"""Long ``at_most_once`` tasks fill every slot, if the first few of their kind were quick.

All users' long writers and ``at_most_once`` tasks may fill only nine tenths of the slots, and never all,
since their slots cannot be taken back. A user with no slot for 10 s is given one. But a task counts as
long only if its kind's estimate is. Here an export skips the files that exist already, which come first,
and takes minutes for each of the others. Those get all four slots, and another user's one call waits.

With ``--control`` no file is skipped. With ``--writer`` it is ``da.store``, to a target that becomes slow.
"""

import os
import sys
import time

import dask.array as da
from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


@tidegraph.at_most_once
def export(path, exists):
    if not exists:
        open(path, "w").close()
        time.sleep(300)


class Target:
    def __init__(self, paths):
        self.paths = paths

    def __setitem__(self, where, _):
        if (i := where[0].start) >= 20 or CONTROL:
            open(self.paths[i], "w").close()
            time.sleep(300)


def scenario():
    with Cluster() as cluster:
        for name in "abcd":
            cluster.add_workers(1, "--machine", name)
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        paths = [os.path.join(cluster.shared, str(i)) for i in range(60)]
        if "--writer" in sys.argv:
            stored = da.store(da.ones(60, chunks=1), Target(paths), lock=False, compute=False)
            exports = ada.submit(stored)
        else:
            exports = ada.map(export, paths, [i < 20 and not CONTROL for i in range(60)])  # noqa: F841
        time.sleep(5)
        print(f"{len(os.listdir(cluster.shared))} of 4 slots have long at_most_once tasks")
        began = time.monotonic()
        try:
            bob.submit(abs, -1).result(30)
        except TimeoutError:
            print("the other user's call had not run after 30 s")
            return True
        print(f"the other user's call took {time.monotonic() - began:.1f} s")
        return False


main(scenario)
