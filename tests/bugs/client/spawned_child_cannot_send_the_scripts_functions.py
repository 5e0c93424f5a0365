"""In a child that ``multiprocessing`` spawned, no function of the script can run on the cluster.

That start method, or ``forkserver``, is the way to avoid a fork. The control forks.
"""

import multiprocessing

import dask
from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client


def double(number):
    return 2 * number


def child(file):
    with Client(file) as client:
        try:
            return [client.submit(double, 1).result(), dask.delayed(double)(2).compute()]
        except Exception as error:
            return str(error)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        for method in ["fork"] if CONTROL else ["spawn", "forkserver"]:
            with multiprocessing.get_context(method).Pool(1) as pool:
                if (got := pool.apply(child, [cluster.file])) != [2, 4]:
                    return f"with {method}: {got}"
    return None


if __name__ == "__main__":
    main(check)
