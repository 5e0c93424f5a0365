"""In a loop of persists on a frame with text, the client computes every step again from the start.

Meanwhile the dropped frames stay on the workers. With --control the column is of numbers.
"""

import time

from kit import CONTROL, main_with_exit_hooks

import dask.dataframe as dd
import numpy as np
import pandas as pd
import psutil

from tidegraph import Client

ROWS, STEPS, PATIENCE = 1_000_000, 30, 15


def check():
    rng = np.random.default_rng(0)
    names = pd.Series(rng.integers(0, 10**6, ROWS))
    table = pd.DataFrame({"x": rng.random(ROWS), "name": names if CONTROL else names.astype(str)})
    with Client(n_workers=2, dashboard_address=None):
        frame = dd.from_pandas(table, npartitions=8).persist()
        began, cpu = time.monotonic(), time.process_time()
        for step in range(STEPS):
            frame = frame.assign(x=frame.x * 1.01 + step).shuffle("x").persist()
        ended = time.monotonic()
        print(f"the loop took {ended - began:.0f} s")
        while (busy := psutil.Process().cpu_percent(1) > 20) and time.monotonic() < ended + PATIENCE:
            pass
        used, size = time.process_time() - cpu, psutil.Process().memory_info().rss >> 20
        print(f"the client used {used:.0f} s of CPU, and has {size} MiB")
    return [f"the idle client is still computing {PATIENCE} s after the loop"] * busy


if __name__ == "__main__":
    main_with_exit_hooks(check)
