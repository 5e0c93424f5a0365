"""A user gets no slot while each slot has another user's long task, whatever their weights.

One who has had no slot for 10 s is promised one, taken from a user who is over their share, and shares
hold to within one machine. But nobody with just one slot counts as over their share. Here four users of
weight 1 have one of four slots each. A fifth, of weight 12, is due three slots, and gets none.

With ``--control`` two users have those four tasks. With ``--light`` the fifth weighs less than the others.
"""

import sys
import time

from kit import CONTROL, main, until
from kit.core import Cluster

import tidegraph

WEIGHT = "0.5" if "--light" in sys.argv else "12"


def work(seconds):
    time.sleep(seconds)
    return seconds


def scenario():
    with Cluster() as cluster:
        for name in "abcd":
            cluster.add_workers(1, "--machine", name)
        names = ["ada", "bob"] if CONTROL else ["ada", "bob", "cy", "di"]
        others = [tidegraph.Client(cluster.user(name), progress=False) for name in names]
        eve = tidegraph.Client(cluster.user("eve", "--weight", WEIGHT), progress=False)
        long = [others[i % len(others)].submit(work, 600) for i in range(4)]  # noqa: F841
        until(lambda: len(cluster.status()["running"]) == 4, 30, "the slots to fill")
        began = time.monotonic()
        try:
            next(tidegraph.as_completed(eve.map(work, [0.1] * 100), timeout=35))
        except TimeoutError:
            print("none of the fifth user's calls had run after 35 s")
            return True
        print(f"the newcomer's first call took {time.monotonic() - began:.1f} s")
        return False


main(scenario)
