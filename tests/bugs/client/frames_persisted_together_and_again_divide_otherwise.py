"""V4 without text: a frame that is persisted with another, and then again, gets other divisions.

With --control it is not persisted again.
"""

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd

from tidegraph import Client


def answer():
    rng = np.random.default_rng(0)
    frame = dd.from_pandas(pd.DataFrame({"k": rng.integers(0, 15, 400), "x": rng.random(400)}), 4)
    kept, _ = dask.persist(frame.assign(x=frame.x + 1), frame)
    kept = kept if CONTROL else kept.persist()
    return kept.set_index("x").sample(frac=0.1, random_state=0).k.sum().compute()


def check():
    with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
        serial = answer()
    with Client(n_workers=2, dashboard_address=None):
        got = answer()
    return [f"a seeded sample sums to {got}, serially {serial}"] * bool(got != serial)


if __name__ == "__main__":
    main_with_exit_hooks(check)
