"""If the list of users is absent for two seconds, every analyst's detached jobs are destroyed.

The cluster file is on "shared storage", which is away for 2 s, as when it is remounted. The state
is on another disk (``--state-dir``), and is unharmed, as are all processes. The scheduler takes the
missing list for an empty one, so everybody is revoked and their graphs are cancelled. When the list
is back their credentials work again, but finished detached jobs are gone.

With ``--file`` only the list is renamed and put back, with the default state folder.
With ``--control`` nothing is moved.
"""

import os
import sys
import tempfile
import time

from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    with tempfile.TemporaryDirectory() as local:
        flags = () if "--file" in sys.argv else ("--state-dir", f"{local}/state", "--log-dir", f"{local}/logs")
        with Cluster(*flags) as cluster:
            cluster.add_workers(2)
            user = cluster.user("ada")
            with tidegraph.Client(user, progress=False) as client:
                job = client.submit({"x": (bytes, 100_000)}, "x", detach=True)
                expected = job.result()
            print("the detached job is done")
            path = os.path.dirname(cluster.file) if flags else f"{cluster.file}.private/users"
            if not CONTROL:
                os.rename(path, f"{path}.away")
                time.sleep(2)
                os.rename(f"{path}.away", path)
            time.sleep(2)
            with tidegraph.Client(user, progress=False) as client:
                client.status()  # her credentials are good
                try:
                    return client.job(job.id).result(20) != expected
                except (tidegraph.GraphLost, tidegraph.JobCancelled) as error:
                    print(f"LOST: {type(error).__name__}: {error}")
                    return True


main(scenario)
