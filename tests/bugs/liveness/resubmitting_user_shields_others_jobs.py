"""Cy's results fill the cluster, and her script goes on to its next job whenever one is refused.
Ada's job, which only adds two numbers, then neither runs nor fails, for as long as that lasts.

A full cluster ends one job every 10 s: one of the user who holds most. Ending Cy's frees nothing,
and she always has another.

With --control Cy submits nothing more.
"""

import operator

import dask
import numpy as np
from kit import CONTROL, PROMISE, Background, main, say, until
from kit.liveness import Cluster

from tidegraph import ClusterError


def check():
    with Cluster() as cluster:
        cluster.worker(disk="100M")
        cluster.await_workers(1)
        ada, cy = cluster.client("ada"), cluster.client("cy")
        hers = cy.map(lambda n: np.full(2_000_000, float(n)), range(100))
        until(lambda: all(future.done() for future in hers), 120, "Cy's calls to end")

        def go_on():
            for number in range(0 if CONTROL else 100):
                try:
                    cy.compute(dask.delayed(operator.neg)(number))
                except ClusterError:
                    say("Cy's job", number, "was refused")

        Background(go_on)
        call = Background(ada.compute, dask.delayed(operator.add)(1, 2))
        call.wait(PROMISE + 5)
        say(call)
        if call.value != (3,) and not isinstance(call.error, ClusterError):
            return f"Ada's sum is {call}"


main(check)
