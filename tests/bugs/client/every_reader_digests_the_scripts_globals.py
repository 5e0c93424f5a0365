"""Once a persisted task has named large globals, every graph on kept data digests them all again.

That goes on after its result, a plain number, has been dropped. It counts the calling thread's
processor time, which other load hardly changes. With --control the task names no global.
"""

import time

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client

LAT, LON, AREA, MASK = (np.ones((2000, 3600)) for _ in range(4))


def total():
    return float(LAT[0, 0] + LON[0, 0] + AREA[0, 0] + MASK[0, 0])


def seconds_to_read(kept):
    began = time.thread_time()
    for step in range(40):
        assert (kept + step).compute() == 1 + step
    return (time.thread_time() - began) / 40


def check():
    with Client(n_workers=1, dashboard_address=None):
        unrelated = dask.delayed(abs)(1).persist()
        before = min(seconds_to_read(unrelated) for _ in range(2))
        dask.delayed(int if CONTROL else total)().persist()
        after = min(seconds_to_read(unrelated) for _ in range(2))
    report = f"an unrelated graph took {before * 1000:.1f} ms, and then {after * 1000:.1f} ms"
    print(report)
    return [report] if after > 2.5 * before else []


if __name__ == "__main__":
    main_with_exit_hooks(check)
