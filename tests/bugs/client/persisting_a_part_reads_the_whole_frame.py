"""Persisting one partition of a persisted frame runs a task on every partition, and waits for them all.

--control computes the partition instead of persisting it.
"""

import sys
import time

from kit import CONTROL, main_with_exit_hooks

import dask.dataframe as dd
import pandas as pd

from tidegraph import Client


def part(index, seconds=0):
    time.sleep(seconds if index == 3 else 0)
    return pd.DataFrame({"a": range(10)})


def seconds_for_first(frame):
    began, first = time.monotonic(), frame.partitions[0] + 1
    first.compute() if CONTROL else first.persist()
    return time.monotonic() - began


def check():
    with Client(n_workers=2, dashboard_address=None, progress=False) as client:
        frame = dd.from_map(part, range(6000), meta=part(0)).persist()
        of_many = min(seconds_for_first(frame) for _ in range(3))
        frame = client.persist(dd.from_map(part, range(4), seconds=15, meta=part(0)), wait=False)
        time.sleep(1)
        of_unfinished = seconds_for_first(frame)
        print(f"one of 6000: {of_many:.2f} s; a finished one beside a slow one: {of_unfinished:.2f} s")
    return ["it waited for partitions that it does not read"] * (of_many > 0.8 or of_unfinished > 8)


if __name__ == "__main__":
    main_with_exit_hooks(check)
