"""A loop of persists on a frame with text never frees the persisted arrays that its steps read.

Each of 15 steps adds a persisted array of 8 MB to a column. With --control the frame has no text.
"""

import os
import sys

from kit import CONTROL, main_with_exit_hooks

import gc
import time

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd

from tidegraph import Client

N = 1_000_000


def check():
    with Client(n_workers=2, dashboard_address=None) as client:
        rows = pd.DataFrame({"v": np.zeros(N), "city": 1 if CONTROL else "oslo"})
        df, held = dd.from_pandas(rows, 2).persist(), []
        for step in range(15):
            day = da.random.default_rng(step).random(N, chunks=N // 2).persist()
            df = df.assign(v=df.v + dd.from_dask_array(day, index=df.index)).persist()
            del day
            if step in (2, 14):
                for _ in range(8):
                    gc.collect()
                    time.sleep(0.5)
                held.append(sum(x.held_bytes for x in client.status().cluster.users) // 10**6)
        print("MB held after 3 and 15 steps:", held)
        if held[1] > held[0] + 50:
            return ["the inputs of earlier steps are never freed"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
