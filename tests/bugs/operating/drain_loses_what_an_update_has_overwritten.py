"""A drain of all workers ruins a Zarr array that is being updated in place (B8, O3).

Each value has its neighbour added. Some chunks have been written, and their old contents, which
others still need, are only in workers' memory. No write is running. The workers drain, as for an
upgrade, but do not save those contents in ``--checkpoint-dir``. The job then fails, and cannot be
retried, and the array is part old and part new.

The job should finish. In the control the new workers join before the drain.
"""

import time

import dask
import dask.array as da
import numpy as np
import zarr
from kit import CONTROL, PROMISE, main, say, until, within
from kit.operating import Cluster

from tidegraph import Client

CHUNK = 1_000_000


def weight(gate):
    while not gate.exists():
        time.sleep(0.05)
    return np.ones(CHUNK)


def check():
    with Cluster() as cluster:
        cluster.options = ["--checkpoint-dir", cluster.folder / "shared" / "checkpoints"]
        cluster.start_scheduler("--checkpoint-seconds", "120")  # or a cut may happen to have them
        old = cluster.start_workers(2, "--slots", "2", "--drain-grace", "10")
        path, gate = cluster.work / "series.zarr", cluster.work / "gate"
        before = np.arange(4.0 * CHUNK) + 1
        array = zarr.create_array(path, data=before, chunks=(CHUNK,))
        first = (path / "c" / "0").read_bytes()
        with Client(cluster.file, progress=False) as client:
            x = da.from_zarr(path)
            late = da.from_delayed(dask.delayed(weight)(gate), (CHUNK,), float)
            weights = da.concatenate([da.ones(CHUNK), late, late, late])
            neighbours = np.roll(x, 1).rechunk(CHUNK)
            update = da.store(x + weights * neighbours, array, lock=False, compute=False)
            job = client.submit(update, detach=True)
            until(lambda: (path / "c" / "0").read_bytes() != first, 90, "the first chunk")
            if CONTROL:
                cluster.start_workers(2)
            for worker in old:
                worker.terminate()
            say("the workers exit with", [worker.wait(60) for worker in old])
            gate.touch()
            if not CONTROL:
                cluster.start_workers(2)
            outcome = within(PROMISE, job.wait)
        after, right = array[:], before + np.roll(before, 1)
        if outcome or (after != right).any():
            new, kept = (after == right).mean(), (after == before).mean()
            return f"the array is {new:.0%} new and {kept:.0%} old. The job gave {outcome!r}"


main(check)
