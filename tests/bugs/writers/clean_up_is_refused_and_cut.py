"""A cancelled task that opens many files does not get to clean up.

It corrects small files in place, and in the end writes their old contents back. The
cancellation reaches it as an error from ``open``, and its clean-up's writes are then refused
too. In the control the task is asleep when it is cancelled.
"""

import time
from pathlib import Path

import dask
from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client


def correct(paths, pause):
    old = {path: path.read_text() for path in paths}
    try:
        for step in range(1 if pause else 200):
            for path in paths:
                path.write_text(f"step {step}")
            paths[0].with_name("began").mkdir(exist_ok=True)
            time.sleep(pause or 0.02)
    finally:
        for path, text in old.items():
            path.write_text(text)
        paths[0].with_name(f"step {step}").mkdir()


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        paths = [Path(cluster.shared, name) for name in "abc"]
        for path in paths:
            path.write_text("old")
        with Client(cluster.file) as client:
            job = client.submit(dask.delayed(correct)(paths, 4 * CONTROL))
            until(Path(cluster.shared, "began").exists)
            job.cancel()
            is_restored = all(x.read_text() == "old" for x in paths)
            if not Path(cluster.shared, f"step {0 if CONTROL else 199}").exists():
                return "it was cut short"
        return not is_restored and f"they were not put back: {[x.read_text() for x in paths]}"


main(check)
