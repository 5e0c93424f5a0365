"""Once an executor's call has failed, ``map``'s timeout no longer ends the wait for another.

Nor does the user's own ``cancel`` stop a running call, though it returns True. In the control no
call fails.
"""

import time

from kit import CONTROL, Background, main
from kit.core import Cluster

from tidegraph import Client


def fetch(seconds, fails):
    time.sleep(seconds)
    if fails:
        raise ValueError("a corrupt input")


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        executor = Client(cluster.file).get_executor()
        call = Background(lambda: list(executor.map(fetch, [9999, 1], [0, not CONTROL], timeout=8)))
        return not call.wait(30) and f"map with a timeout of 8 s is {call}"


main(check)
