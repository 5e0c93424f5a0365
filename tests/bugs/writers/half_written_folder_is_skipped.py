"""A Parquet data set that a task was writing when its worker died is taken for a result.

The task is `if not exists(out): frame.to_parquet(out)`, with a Dask frame of four parts. Its worker
is killed midway. The next run skips the folder, and the call returns with parts missing.
With --open the task writes the parts itself and dies inside one, which is set aside and never made.
The data set should end complete, or the call should fail and name it. The control kills no worker.
"""

import glob
import os
import sys
import time

import dask.dataframe as dd
import kit
import pandas as pd
from kit.writers import Cluster, main

BY_OPEN = "--open" in sys.argv


def part(number, folder):
    if len(glob.glob(f"{folder}/table/part*")) >= 2:
        os.makedirs(f"{folder}/midway", exist_ok=True)
        while "go" not in os.listdir(f"{folder}/midway"):
            time.sleep(0.05)
    return pd.DataFrame({"a": [number]})


def export(folder):
    if os.path.exists(out := f"{folder}/table"):
        return
    if BY_OPEN:
        os.mkdir(out)
        for number in range(4):
            with open(f"{out}/part.{number}.parquet", "wb") as file:
                part(number, folder).to_parquet(file)
    else:
        frame = dd.from_map(part, range(4), folder=folder, meta={"a": int})
        frame.to_parquet(out, compute_kwargs={"scheduler": "sync"})


def check(folder):
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(export, folder)
        kit.until(lambda: os.path.exists(f"{folder}/midway"))
        if not kit.CONTROL:
            cluster.kill(cluster.workers[0])
            cluster.add_worker()
        os.mkdir(f"{folder}/midway/go")
        try:
            future.result(timeout=60)
        except Exception as error:
            if kit.CONTROL or f"{folder}/table" not in str(error):
                raise
            return kit.say("it failed, and named the folder:", error)
    rows = sorted(pd.read_parquet(f"{folder}/table").a)
    return rows != [0, 1, 2, 3] and f"the call returned, and its table has {rows}, not 0 to 3"


if __name__ == "__main__":
    main(check)
