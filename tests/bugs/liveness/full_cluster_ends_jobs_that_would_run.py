"""Cy holds the most data, but it is Bob's unfinished job that fills the cluster. Cy then submits
four tiny jobs, and Ada one. Ending Bob's would let Ada's run.

Instead Cy's are ended one by one, which frees nothing. With the fourth, every job of every user is
ended: Bob's, and so needlessly Ada's too (B4).

With --control Cy submits nothing more.
"""

import operator

import dask
import numpy as np
from kit import CONTROL, PROMISE, Background, HarnessError, main, say, until
from kit.liveness import Cluster


def load(number):
    return np.full(2_000_000, float(number))


def check():
    with Cluster() as cluster:
        cluster.worker(disk="100M")
        cluster.await_workers(1)
        ada, bob, cy = map(cluster.client, ("ada", "bob", "cy"))
        hers = cy.map(load, range(30))
        until(lambda: all(future.done() for future in hers), 120, "Cy's calls to end")
        if any(future.status != "finished" for future in hers):
            raise HarnessError("Cy's results alone fill the cluster")
        Background(bob.persist, [dask.delayed(load)(number) for number in range(100)])
        until(lambda: cluster.status().workers[0].state == "full", 60, "a full worker", step=0.2)
        for number in range(0 if CONTROL else 4):
            Background(cy.compute, dask.delayed(operator.neg)(number))
        call = Background(ada.compute, dask.delayed(operator.add)(1, 2))
        call.wait(PROMISE + 5)
        say(call)
        if call.value != (3,):
            return f"Ada's sum gave {call}"


main(check)
