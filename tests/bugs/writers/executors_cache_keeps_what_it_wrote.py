"""A task reads what its executor once wrote through ``simplecache::``, though that has been undone.

The executor remembers the version from before its own write, and compares with that. So when the
earlier contents are put back, with the same ETag, it keeps its copy. A serial run has one cache.
No fault is needed. ``--control`` runs the same program serially.
"""

import dask
import pandas as pd
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

URL = "simplecache::s3://bucket/settings.csv"


def save(factor, options):
    pd.DataFrame({"factor": [factor]}).to_csv(URL, storage_options={"s3": options})


def load(options):
    return int(pd.read_csv(URL, storage_options={"s3": options}).factor[0])


def check(folder):
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client():
        with dask.config.set(serial):
            save(1, options)
            dask.delayed(save)(2, options).compute()
            save(1, options)
            found = dask.delayed(load)(options).compute()
    return found != 1 and f"a task read {found} from a file that holds 1"


main(check)
