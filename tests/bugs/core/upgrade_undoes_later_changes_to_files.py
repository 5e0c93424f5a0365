"""A clean rolling upgrade repeats Dask's finished writes over a later task's changes, and the job returns as if all were well.

One job saves a Zarr store with xarray, and CSV files. An at_most_once task then corrects each, and a long step follows.
Meanwhile a worker with a newer pandas joins, and the old one is drained with SIGTERM. The corrections are gone.
--kill: the old worker is killed instead.
--control: the new worker has the same libraries.
"""

import os
import sys
import time
import warnings

import dask.array as da
import dask.dataframe as dd
import pandas as pd
import xarray as xr
import zarr
from kit import CONTROL, kill, main, until
from kit.core import Cluster
from dask import delayed

import tidegraph


def gate(folder, *_):
    open(f"{folder}/begun", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)


def correct(folder, *_):
    zarr.open_array(f"{folder}/x.zarr/v", mode="r+")[0] = -1
    with open(f"{folder}/csv/0.csv", "a") as file:
        file.write("9,9\n")


def scenario():
    warnings.simplefilter("ignore")
    with Cluster() as cluster:
        (old,) = cluster.add_workers(1, "--drain-grace", "3")
        os.mkdir(out := f"{cluster.shared}/out")
        os.mkdir(signs := f"{cluster.shared}/signs")
        with tidegraph.Client(cluster.user("ada"), progress=False) as client:
            store = xr.Dataset({"v": ("x", da.ones(4, chunks=2))}).to_zarr(f"{out}/x.zarr", compute=False)
            csv = dd.from_pandas(pd.DataFrame({"a": range(4)}), 2).to_csv(f"{out}/csv/*.csv", compute=False)
            corrected = delayed(tidegraph.at_most_once(correct))(out, store, csv)
            job = client.submit(store, csv, delayed(gate)(signs, corrected))
            until(lambda: os.path.exists(f"{signs}/begun"), 60, "the long step")
            if not CONTROL:
                os.makedirs(info := f"{cluster.shared}/new/pandas-9.0.1.dist-info")
                with open(f"{info}/METADATA", "w") as file:
                    file.write("Metadata-Version: 2.1\nName: pandas\nVersion: 9.0.1\n")
                os.environ["PYTHONPATH"] = f"{cluster.shared}/new"
            cluster.add_workers(1)
            os.environ.pop("PYTHONPATH", None)
            kill(old) if "--kill" in sys.argv else old.terminate()
            old.wait(60)
            open(f"{signs}/go", "w").close()
            try:
                job.result(60)
            except tidegraph.TidegraphError as error:  # to fail loudly would be fine
                print(error)
                return False
        values = zarr.open_array(f"{out}/x.zarr/v")[:].tolist()
        rows = pd.read_csv(f"{out}/csv/0.csv").a.tolist()
        print("the job returned. Zarr:", values, "CSV:", rows, "A serial run: [-1, 1, 1, 1] and [0, 1, 9]")
        return values != [-1, 1, 1, 1] or rows != [0, 1, 9]


main(scenario)
