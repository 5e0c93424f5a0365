"""A worker that was installed after a graph was submitted fails it (B6, B9, R7, C12, O9).

The only worker dies. Its replacement is a new machine, on which the very same versions have just
been installed. A deterministic published dataset must be made again there, and is lost for good:
its task raises that the library "has changed since this job was submitted".

--joins has no fault: the new machine is only added while a graph runs, which fails.
--upgrade is the manual's rolling upgrade, of a graph that should begin again on the new workers.
In the control the new machine was installed before the submission.
"""

import sys
import time

import dask
import dask.array as da
import installs
import numpy as np
from kit import CONTROL, kill, main, say, until, within
from kit.operating import Cluster

from tidegraph import Client

UPGRADE = "--upgrade" in sys.argv
ZERO = 273.15 if UPGRADE else 273.0


def kelvin(celsius):
    import labunits

    time.sleep(0.3)
    return np.full(10_000, celsius + labunits.ZERO)


def check():
    with Cluster() as cluster:
        old, new = (installs.make(cluster.folder / name) for name in ("old", "new"))

        def install_new():
            installs.install(new, "1.1" if UPGRADE else "1.0", ZERO)

        def add_machine():
            if not CONTROL:
                install_new()
            installs.start_worker(cluster, new)

        installs.install(old, "1.0", 273.0)
        if CONTROL:
            install_new()
        cluster.start_scheduler()
        worker = installs.start_worker(cluster, old)
        is_running = UPGRADE or "--joins" in sys.argv
        count = 40 if is_running else 4
        parts = [da.from_delayed(dask.delayed(kelvin)(n), (10_000,), float) for n in range(count)]
        with Client(cluster.file, progress=False) as client:
            if is_running:
                job = client.submit(da.concatenate(parts).min(), side_effects=False)
                until(lambda: job.progress().done >= 3, 60, "some tasks", step=0.2)
                add_machine()
                if UPGRADE:
                    worker.terminate()
                found = within(90, job.result)
            else:
                client.publish_dataset(kelvin=da.concatenate(parts).persist())
                kill(worker)
                add_machine()
                found = within(90, lambda: client.get_dataset("kelvin").min().compute())
                say("opening it again:", repr(within(30, lambda: client.get_dataset("kelvin"))))
        if found != ZERO:
            return f"it gave {found!r:.400}, and not {ZERO}"


main(check)
