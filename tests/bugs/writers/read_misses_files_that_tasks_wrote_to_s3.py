"""After the analyst's own tasks have added files on S3, ``read_csv`` silently leaves them out.

The client has listed the folder before, and fsspec remembers that. In a serial run the tasks write
through the same file system, which then forgets. Here only Dask's own writers make the client
forget. No fault is needed. ``--control`` runs the same program serially.
"""

import dask
import dask.dataframe as dd
import pandas as pd
from kit import CONTROL
from kit.writers import Cluster, main, s3_server


def save(url, options):
    pd.DataFrame({"x": range(10)}).to_csv(url, storage_options=options)


def by_delayed(client, urls, options):
    dask.compute([dask.delayed(save)(url, options) for url in urls])


def by_futures(client, urls, options):
    if CONTROL:
        return [save(url, options) for url in urls]
    return client.gather(client.map(save, urls, options=options))


def check(folder):
    wrong = []
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder) as cluster, cluster.client() as client:
        for write in (by_delayed, by_futures):
            place = f"s3://bucket/{write.__name__}"
            for day in (1, 2, 3):
                with dask.config.set(serial):
                    write(client, [f"{place}/{day}-{part}.csv" for part in range(2)], options)
                    frame = dd.read_csv(f"{place}/*.csv", storage_options=options)
                    rows = len(frame.compute())
                if rows != 20 * day:
                    wrong.append(f"{write.__name__}, day {day}: {rows} rows of {20 * day}")
    return "; ".join(wrong)


main(check)
