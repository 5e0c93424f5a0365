"""`da.store(x, target, lock=False)` walks all that the target holds, once for every chunk.

The target is an analyst's own object with an index of 20,000 names, and there are 2,000 chunks. At b0425c1
the call took about 4 s. The control's target has an empty index.

So that a crowded machine does not count, two limits are on processor time, and the one on the whole call
leaves out the time for which its threads stood in line for a processor.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import dask.array as da
import kit
import psutil
from kit.processes import family
from kit.writers import Cluster, main

LIMIT, CLIENT_LIMIT, CLUSTER_LIMIT = 20, 5, 30


class Tiles:
    def __init__(self, count):
        self.names = {number: f"tile-{number}" for number in range(count)}

    def __setitem__(self, index, values):
        pass


def pids_of(cluster):
    return [pid for process in cluster.processes for pid in family(process.pid)]


def processor_seconds(cluster):
    return sum(map(used_by, pids_of(cluster)))


def used_by(pid):
    try:
        return sum(psutil.Process(pid).cpu_times()[:4])  # with its ended children's
    except psutil.NoSuchProcess:
        return 0


def seconds_in_line(cluster):
    """By thread, for this process and the cluster's."""
    found = {}
    for pid in os.getpid(), *pids_of(cluster):
        with contextlib.suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with contextlib.suppress(OSError):
                    found[thread.name] = int((thread / "schedstat").read_text().split()[1]) / 1e9
    return found


def check(folder):
    def stop(_, frame):
        while frame.f_back and "tidegraph" not in frame.f_code.co_filename:
            frame = frame.f_back
        raise TimeoutError(f"{frame.f_code.co_filename}:{frame.f_lineno}")

    with Cluster(folder, 2) as cluster, cluster.client():
        signal.signal(signal.SIGPROF, stop)
        signal.setitimer(signal.ITIMER_PROF, CLIENT_LIMIT)
        start, own = processor_seconds(cluster), time.process_time()
        before, began = seconds_in_line(cluster), time.monotonic()
        try:
            da.store(da.ones(2000, chunks=1), Tiles(0 if kit.CONTROL else 20_000), lock=False)
        except TimeoutError as error:
            return f"after {CLIENT_LIMIT} s of its own the client was still at {error}"
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
        took = time.monotonic() - began
        delay = sum(y - before.get(x, 0) for x, y in seconds_in_line(cluster).items())
        print(f"the call took {took:.1f} s, and its threads stood in line for {delay:.1f} s")
        if took - delay > LIMIT:
            return f"the call took over {LIMIT} s"
        used = processor_seconds(cluster) - start
        print(f"it took the client {time.process_time() - own:.1f} s, and the cluster {used:.1f} s")
        return used > CLUSTER_LIMIT and f"the cluster used over {CLUSTER_LIMIT} s"


main(check)
