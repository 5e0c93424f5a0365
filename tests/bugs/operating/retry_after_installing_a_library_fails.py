"""A job that failed for a missing library cannot go on once that is installed (C13).

Its last task raises ``ModuleNotFoundError``. The operator installs the library, starts a new
worker and drains the old. The retry then raises that the library "has changed since this job was
submitted", though no task ever imported another version. So all its finished work is wasted.

The retry should give the answer. In the control the job is submitted again instead.
"""

import dask
import installs
from kit import CONTROL, HarnessError, main, within
from kit.operating import Cluster

from tidegraph import Client


def kelvin(celsius):
    import labunits

    return sum(celsius) + labunits.ZERO


def check():
    with Cluster() as cluster:
        environment = installs.make(cluster.folder / "environment")
        cluster.start_scheduler()
        old = installs.start_worker(cluster, environment)
        graph = dask.delayed(kelvin)([dask.delayed(abs)(n) for n in range(5)])
        with Client(cluster.file, progress=False) as client:
            job = client.submit(graph, detach=True)
            if not isinstance(within(60, job.result), ModuleNotFoundError):
                raise HarnessError("the job did not fail for its library")
            installs.install(environment, "1.0", 273.0)
            installs.start_worker(cluster, environment)
            old.terminate()
            old.wait(60)
            found = within(60, lambda: (client.submit(graph) if CONTROL else job.retry(mix_libraries=True)).result())
        if found != 283.0:
            return f"the retry gave {found!r:.400}"


main(check)
