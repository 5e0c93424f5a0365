"""Beside another's tasks of minutes, a user whose own tasks are short gets one slot, and no more.

A user who stays more than a machine short of their share for 10 s is promised others' slots. But that is
done only for one who is seen to have a slot, and a run that lasts under a second has ended before the
scheduler looks. Nor do they count as having none, since their tasks keep finishing. Here two equal users
share eight machines of one slot, and the second has tasks of 0.3 s.

With ``--longer`` they take 3 s. The slots that are freed then go back to the first user, whose running
tasks have not been billed. With ``--control`` the first user's tasks take 2 s.
"""

import os
import sys
import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded

SECONDS = 3 if "--longer" in sys.argv else 0.3


def work(seconds, path):
    time.sleep(seconds)
    with unrecorded(), open(path, "a") as file:
        file.write(f"{time.time()}\n")
    return 1


def scenario():
    with Cluster() as cluster:
        for name in "abcdefgh":
            cluster.add_workers(1, "--machine", name)
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        path = os.path.join(cluster.shared, "ends")
        kept = ada.map(work, [2 if CONTROL else 600] * 500, path=os.devnull)
        time.sleep(3)
        kept += bob.map(work, [SECONDS] * 3000, path=path)
        began = time.time()
        time.sleep(60)
        with open(path) as file:
            slots = SECONDS * sum(30 <= float(line) - began < 60 for line in file) / 30
        print(f"from 30 s to 60 s after it arrived, the second user had {slots:.1f} slots of 8")
        return slots < 2


main(scenario)
