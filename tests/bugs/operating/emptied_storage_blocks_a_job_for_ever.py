"""Once checkpoint storage comes back empty, a finished detached job can never be collected, though it could be made again.

The storage is emptied while the scheduler is down, the operator makes the cluster's folder again, and the workers are new.
--control: the cluster's folder stays, and only what is in it is deleted.
"""

import shutil
import signal
import time

import dask.array as da
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        storage = cluster.folder / "storage"
        cluster.options = ["--checkpoint-dir", storage, "--lease", "5"]
        cluster.start_scheduler()
        workers = cluster.start_workers(2)
        with tidegraph.Client(cluster.file, progress=False) as client:
            job = client.submit(da.arange(100_000, chunks=50_000) + 1, detach=True)
            name, total = job.id, job.result(30).sum()
        cluster.stop_scheduler()
        for worker in workers:
            worker.send_signal(signal.SIGKILL)
        (root,) = storage.iterdir()
        for folder in list(root.iterdir()) if CONTROL else [root]:
            shutil.rmtree(folder)
        root.mkdir(0o700, exist_ok=True)
        scheduler = cluster.start_scheduler()
        cluster.start_workers(2)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(name).result(25).sum() != total
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error))
                    time.sleep(3)
        say(scheduler.log.read_text().splitlines()[-1])
        return True


main(shows_bug)
