"""A graph waits for ever if its two steps need resources that workers of different environments have.

The GPU worker has another version of one library than the large-memory worker. The scheduler sees that
the graph "can do no more where it is". But it chooses the environment by all of the graph's needs, and not
those of the tasks that are ready, and so chooses the same one again. Both workers idle.

With ``--control`` the versions are the same.
"""

import os
import sys
import warnings

import dask
from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def scenario():
    warnings.simplefilter("ignore")
    with Cluster() as cluster:
        cluster.add_workers(1, "--resources", "BIGMEM=1")
        if not CONTROL:
            os.makedirs(info := f"{cluster.shared}/zarr-3.0.1.dist-info")
            with open(f"{info}/METADATA", "w") as file:
                file.write("Metadata-Version: 2.1\nName: zarr\nVersion: 3.0.1\n")
            os.environ["PYTHONPATH"] = cluster.shared
        cluster.add_workers(1, "--resources", "GPU=1")
        os.environ.pop("PYTHONPATH", None)
        with tidegraph.Client(cluster.user("ada"), progress=False) as client:
            for name in ("BIGMEM", "GPU"):  # each is of use by itself
                assert client.submit(abs, -1, resources={name: 1}).result(20) == 1
            with dask.annotate(resources={"BIGMEM": 1}):
                x = dask.delayed(abs)(-1)
            with dask.annotate(resources={"GPU": 1}):
                y = dask.delayed(str)(x)
            try:
                return client.submit(y).result(30) != "1"
            except TimeoutError as error:
                print(error)
                return True
            except tidegraph.TidegraphError as error:  # to fail loudly would be fine
                print(error)


main(scenario)
