"""Under ``dask.annotate(retries=2)``, a bag whose ``map_partitions`` yields its items fails.

The generator is no longer fused with its reader, and cannot be pickled. The control has no
annotation.
"""

import dask
import dask.bag as db
from kit import CONTROL, main, within
from kit.core import Cluster

from tidegraph import Client


def parse(lines):
    for line in lines:
        yield int(line)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1)
        with Client(cluster.file):
            with dask.annotate(**{} if CONTROL else {"retries": 2}):
                numbers = db.from_sequence("012345", npartitions=2).map_partitions(parse)
            if (got := within(60, numbers.sum().compute)) != 15:
                return f"the sum was {got!r}, not 15"


main(check)
