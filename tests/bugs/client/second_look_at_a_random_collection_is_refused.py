"""A collection whose tasks each have a generator from spawn() is refused when it is used again.

``frame.head()`` and then ``frame.sum()``, or ``array.mean()`` and then ``array.std()``: Dask fuses
the task that draws under another key. The error's advice, to use spawn(), has been followed.
With --control each task is given a seed.
"""

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd

from tidegraph import Client


def numbers(source):
    return np.random.default_rng(source).normal(size=5)


def table(source):
    return pd.DataFrame({"a": numbers(source)})


def sources():
    return list(range(4)) if CONTROL else np.random.default_rng(0).spawn(4)


def of_a_frame():
    frame = dd.from_map(table, sources(), meta={"a": float})
    return frame.head(2), len(frame), frame.a.sum().compute()


def of_an_array():
    parts = [da.from_delayed(dask.delayed(numbers)(each), (5,), float) for each in sources()]
    array = da.concatenate(parts)
    return array.mean().compute(), array.std().compute(), array.compute()


def check():
    problems = []
    with Client(n_workers=1, dashboard_address=None):
        for case in of_a_frame, of_an_array:
            try:
                case()
            except Exception as error:
                if "random generator" not in str(error):
                    raise
                problems.append(f"{case.__name__}: {str(error)[:160]}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
