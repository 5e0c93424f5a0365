"""After a restart, an absent client's write neither goes on nor gives up its turn, for an hour.

So anybody's later write of that target waits on an idle cluster. The client is paused here, as one
that is asleep, cut off or on a dead machine would seem. In the control there is no restart.
"""

import signal
import sys
import time
from pathlib import Path

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, Background, main, send, until
from kit.core import Cluster

from tidegraph import Client

LEASE = 15


def gated(block, folder):
    (folder / "began").mkdir(exist_ok=True)
    while not (folder / "go").exists():
        time.sleep(0.05)
    return block


def first(file, folder):
    with Client(file):
        array = da.ones(80, chunks=2).map_blocks(gated, folder, meta=np.ones(0))
        array.to_zarr(folder / "out.zarr", mode="w")


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        folder = Path(cluster.shared)
        writer = cluster.launch([sys.executable, __file__, "first", cluster.file, folder], "first")
        until((folder / "began").exists, 90, "the first write")
        send(writer, signal.SIGSTOP)
        if not CONTROL:
            cluster.scheduler.kill()
            cluster.scheduler.wait()
            cluster.start_scheduler()
            cluster.await_scheduler()
        (folder / "go").mkdir()
        Client(cluster.file, default=True)
        later = Background(da.full(80, 2.0, chunks=2).to_zarr, folder / "out.zarr", mode="w")
        if not later.wait(PROMISE + LEASE) or later.error:
            return f"the later write: {later}"
        return not (da.from_zarr(folder / "out.zarr") == 2).all().compute() and "wrong data"


if sys.argv[1:2] == ["first"]:
    first(sys.argv[2], Path(sys.argv[3]))
else:
    main(check)
