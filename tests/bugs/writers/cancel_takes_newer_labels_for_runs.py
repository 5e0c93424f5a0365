"""Cancelling ``{label: run}`` spares the run, if its label was scattered after it was submitted.

The control scatters the label first.
"""

import time

from kit import CONTROL
from kit.writers import Cluster, main


def check(folder):
    with Cluster(folder, 1, slots=2) as cluster, cluster.client() as client:
        earlier = client.scatter("day")
        run = client.submit(time.sleep, 600)
        client.cancel({earlier if CONTROL else client.scatter("day"): run})
        return not run.cancelled() and "the run goes on"


main(check)
