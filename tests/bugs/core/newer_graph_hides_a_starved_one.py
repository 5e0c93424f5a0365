"""A starved user gets no slot for a plain call, if their newest call is waiting for a GPU.

One who has had no slot for 10 s is promised one of a user who is over their share. But a slot is sought
only for their newest graph. Here that needs the one GPU, which a third user holds within their share. So
nothing is freed, and the user's plain call waits for as long as the first user's long tasks last.

With ``--control`` the two calls are made in the other order.
"""

import time

from kit import CONTROL, main, until
from kit.core import Cluster

import tidegraph

GPU = {"GPU": 1}


def work(seconds):
    time.sleep(seconds)
    return seconds


def scenario():
    with Cluster() as cluster:
        for name in "abc":
            cluster.add_workers(1, "--machine", name)
        cluster.add_workers(1, "--machine", "d", "--resources", "GPU=1")
        ada, bob, cy = (
            tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob", "cy")
        )
        kept = [cy.submit(work, 600, resources=GPU)]
        until(lambda: cluster.status()["running"], 30, "the GPU to be taken")
        kept += ada.map(work, [600] * 20)
        until(lambda: len(cluster.status()["running"]) == 4, 30, "the slots to fill")
        began = time.monotonic()
        for needs in (GPU, {}) if CONTROL else ({}, GPU):
            kept.append(bob.submit(work, 0, resources=needs))
            time.sleep(0.5)
        try:
            kept[-1 if CONTROL else -2].result(35)
        except TimeoutError:
            print("the plain call had not run after 35 s")
            return True
        print(f"the plain call took {time.monotonic() - began:.1f} s")
        return False


main(scenario)
