"""After the state is moved as the documents say, any analyst's task can read everybody's results in the old copy (S5, S6).

The operator stops the scheduler, copies the state, and starts with the new --state-dir. The workers, which hid the old
folder a moment ago, uncover it. What else is in that folder must be of use to tasks again.

--no-state gives the job up and starts with that option, which showed new workers' tasks the mirror too. --control keeps the same folder.
"""

import os
import shutil
import sys

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph

NO_STATE = "--no-state" in sys.argv


def snoop(*folders):
    found = []
    for folder in folders:
        for place, _, names in os.walk(folder):
            found += [name for name in names if name not in ("lock", "in-use")]
    return found


def shows_bug():
    with Cluster() as cluster:
        old, new, mirror = (cluster.folder / name for name in ("old", "new", "mirror"))
        ada, bob = cluster.folder / "ada.json", cluster.folder / "bob.json"
        cluster.start_scheduler("--state-dir", old, "--state-mirror", mirror)
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.cli("user", "add", "bob", "-o", bob)
        (worker,) = cluster.start_workers(1)
        with tidegraph.Client(ada, progress=False) as client:
            job = client.submit(lambda: b"secret".upper() * 20_000, detach=True)
            job.result(30)
            if NO_STATE:
                job.cancel()
        with tidegraph.Client(bob, progress=False) as client:
            if client.submit(snoop, str(old), str(mirror)).result(60):
                raise HarnessError("tasks are not confined here")
        cluster.stop_scheduler()
        shutil.copytree(old, new)
        (old / "data").touch()
        for is_second in False, True:  # that one must remember, and tell a worker that never knew
            moved = ["--state-dir", old if CONTROL else new, "--state-mirror", mirror]
            cluster.start_scheduler(*(["--no-state"] if NO_STATE else moved))
            if is_second:
                worker.kill()
                cluster.start_workers(1)
            with tidegraph.Client(bob, progress=False) as client:
                say("Bob's task finds:", found := client.submit(snoop, str(old), str(mirror)).result(60))
            if found != ["data"] * (not CONTROL):
                return True
            cluster.stop_scheduler()
            if not (CONTROL or is_second):  # as a task now can, to have its own hidden instead
                (old / "epoch-1").mkdir()
                (old / "epoch-99999999999").mkdir()
        return False


main(shows_bug)
