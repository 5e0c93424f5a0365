"""A GPU task returns an object of a library that only the GPU worker has. The next task asks for no
resource, and is sent to a worker that cannot unpickle that object (B1).

In the control every worker has the library.
"""

import dask
import numpy as np
from kit import CONTROL, PROMISE, main, within
from kit.operating import Cluster
from upgrades import install

from tidegraph import Client

GPULIB = "class Array:\n    def __init__(self, x): self.x = x\n    def get(self): return self.x\n"


def train(size):
    import gpulib

    return gpulib.Array(np.ones(size))


def check():
    with Cluster() as cluster:
        install(site := cluster.folder / "site", "gpulib", "1.0", {"gpulib.py": GPULIB})
        more = {"PYTHONPATH": str(site)}
        cluster.start_scheduler()
        cluster.start_workers(1, "--slots", "2", env=more if CONTROL else None)
        cluster.start_workers(1, "--resources", "GPU=1", env=more)
        with Client(cluster.file, progress=False) as client:
            with dask.annotate(resources={"GPU": 1}):
                weights = dask.delayed(train)(100_000)
            found = within(PROMISE, client.submit(weights.get().sum()).result)
        if found != 100_000:
            return f"the job gave {found!r}"


main(check)
