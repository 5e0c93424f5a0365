"""A job that reads a replaced dataset waits for its absent owner, after a restart and a death.

The owner's client is paused, as if asleep or cut off. In the control the dataset is not replaced.
"""

import signal
import sys
import time
from pathlib import Path

import dask
import dask.array as da
from kit import CONTROL, PROMISE, Background, kill, main, send, until
from kit.core import Cluster

from tidegraph import Client

SIZE = 100_000


def gated(folder):
    (folder / "began").mkdir(exist_ok=True)
    while not (folder / "go").exists():
        time.sleep(0.05)
    return 0


def owner(file, folder):
    client = Client(file)
    client.publish_dataset(latest=da.arange(SIZE, chunks=SIZE // 4).persist(), readers="grace")
    (folder / "published").mkdir()
    until((folder / "began").exists, 90, "the reader")
    if not CONTROL:
        client.publish_dataset(latest=da.ones(SIZE).persist(), readers="grace", override=True)
    (folder / "idle").mkdir()
    time.sleep(9999)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        folder, ada, grace = Path(cluster.shared), cluster.user("ada"), cluster.user("grace")
        notebook = cluster.launch(
            [sys.executable, __file__, "owner", ada, folder, *sys.argv[1:]], "ada"
        )
        until((folder / "published").exists, 90, "the dataset")
        client = Client(grace)
        offset = da.from_delayed(dask.delayed(gated)(folder), (), int)
        job = client.submit((client.get_dataset("latest", owner="ada") + offset).sum())
        until((folder / "idle").exists, 90, "the owner")
        send(notebook, signal.SIGSTOP)
        kill(cluster.scheduler, *cluster.workers)
        cluster.start_scheduler()
        cluster.await_scheduler()
        cluster.spawn("worker", "--memory-limit", "1GB", "--slots", "2")
        (folder / "go").mkdir()
        reading = Background(job.result)
        reading.wait(PROMISE + 15)
        return reading.value != sum(range(SIZE)) and f"the reader's job: {reading}"


if sys.argv[1:2] == ["owner"]:
    owner(sys.argv[2], Path(sys.argv[3]))
else:
    main(check)
