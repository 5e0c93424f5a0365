"""A write with `partition_on` claims `DATASET/part.N.parquet`, and not the folders that it really writes.

So after `client.submit` of such a write, neither a read of one partition's folder nor an overwrite of it
waits. The read misses the rows, and the overwrite returns and is then replaced by the earlier write.
No fault is needed. In the control the first write is waited for.
"""

import os
import time

import dask.dataframe as dd
import pandas as pd
import kit
from kit.writers import Cluster, main


def version(number, seconds=0.0):
    def part(_):
        time.sleep(seconds)
        return pd.DataFrame({"day": [1] * 5, "version": number})

    return dd.from_map(part, range(2), meta=pd.DataFrame({"day": [0], "version": [0]}).head(0))


def check(folder):
    wrong = []
    with Cluster(folder, 3) as cluster, cluster.client() as client:

        def begin(name):
            options = {"partition_on": ["day"], "write_index": False}
            version(0).to_parquet(path := os.path.join(folder, name), **options)
            job = client.submit(version(1, 3).to_parquet(path, compute=False, **options))
            if kit.CONTROL:
                job.result(timeout=60)
            return job, f"{path}/day=1"

        job, day = begin("read")
        if (seen := set(dd.read_parquet(day).version.compute())) != {1}:
            wrong.append(f"a read after the write of version 1 gave version {seen}")
        job.result(timeout=60)

        job, day = begin("overwrite")
        version(2)[["version"]].to_parquet(day, overwrite=True, write_index=False)
        job.result(timeout=60)
        if (seen := set(pd.read_parquet(day).version)) != {2}:
            wrong.append(f"version 2 was written last and confirmed, and the folder has {seen}")
    return "; ".join(wrong)


if __name__ == "__main__":
    main(check)
