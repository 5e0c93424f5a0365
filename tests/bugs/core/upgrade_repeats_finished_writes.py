"""A rolling upgrade of the workers, with clean drains, repeats every write that a running job has finished.

Each of 20 tasks appends one line to a file and returns None. When 12 have finished, a worker with a newer
library joins, and the old one is drained with SIGTERM. Nothing fails. The job returns, and 12 lines are there twice.
--kill: the old worker is killed instead, and the write that it had under way is not counted.
--control: the new worker has the same libraries.
"""

import collections
import os
import sys
import time
import warnings

import dask
from kit import CONTROL, kill, main, until
from kit.core import Cluster

import tidegraph


def note(folder, i):
    time.sleep(0.5)
    with open(f"{folder}/lines", "a") as file:
        file.write(f"{i}\n")


def scenario():
    warnings.simplefilter("ignore")
    with Cluster() as cluster:
        (old,) = cluster.add_workers(1)
        folder = cluster.shared
        open(f"{folder}/lines", "w").close()

        def lines():
            with open(f"{folder}/lines") as file:
                return file.read().split()

        with tidegraph.Client(cluster.user("ada"), progress=False) as client:
            work = [dask.delayed(note)(folder, i) for i in range(20)]
            job = client.submit(*work)
            until(lambda: len(lines()) >= 6, 60, "some writes")
            if not CONTROL:
                os.makedirs(info := f"{folder}/new/pandas-9.0.1.dist-info")
                with open(f"{info}/METADATA", "w") as file:
                    file.write("Metadata-Version: 2.1\nName: pandas\nVersion: 9.0.1\n")
                os.environ["PYTHONPATH"] = f"{folder}/new"
            cluster.spawn("worker", "--memory-limit", "1GB")
            os.environ.pop("PYTHONPATH", None)
            until(lambda: len(lines()) >= 12, 60, "more writes")
            kill(old) if "--kill" in sys.argv else old.terminate()
            try:
                job.result(90)
            except tidegraph.TidegraphError as error:  # to fail loudly would be fine
                print(error)
                return False
            print("the old worker's exit code:", old.wait(40))
            print("graphs begun again:", cluster.status()["counters"].get("graphs begun again", 0))
            twice = [x for x, n in collections.Counter(lines()).items() if n > 1]
            print("written twice:", twice)
            return len(twice) > ("--kill" in sys.argv)


main(scenario)
