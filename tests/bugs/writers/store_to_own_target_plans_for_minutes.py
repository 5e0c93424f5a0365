"""`da.store(x, target, lock=False)` walks all that the target holds, once for every chunk.

The target is an analyst's own object with an index of 20,000 names, and there are 2,000 chunks. At b0425c1
the call took about 4 s. The control's target has an empty index.
"""

import signal
import sys
import time

import dask.array as da
import kit
from kit.writers import Cluster, main

LIMIT = 20


class Tiles:
    def __init__(self, count):
        self.names = {number: f"tile-{number}" for number in range(count)}

    def __setitem__(self, index, values):
        pass


def check(folder):
    def stop(_, frame):
        while frame.f_back and "tidegraph" not in frame.f_code.co_filename:
            frame = frame.f_back
        raise TimeoutError(f"{frame.f_code.co_filename}:{frame.f_lineno}")

    with Cluster(folder, 2) as cluster, cluster.client():
        signal.signal(signal.SIGALRM, stop)
        signal.alarm(LIMIT)
        start = time.monotonic()
        try:
            da.store(da.ones(2000, chunks=1), Tiles(0 if kit.CONTROL else 20_000), lock=False)
        except TimeoutError as error:
            return f"after {LIMIT} s the client was still at {error}"
        finally:
            signal.alarm(0)
        print(f"it took {time.monotonic() - start:.1f} s")


main(check)
