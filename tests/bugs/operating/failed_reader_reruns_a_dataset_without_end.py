"""After one read of a dataset has failed, the dataset's tasks run again and again, for nobody.

No worker can read its checkpoint, and it cannot be made as it was, so the reader raises. That
job is kept for a retry, with its claims, which pass for a waiting reader. So each trial that is
undone is followed at once by another, and the owner's function is called many times a second.

Nothing should run once the reader has failed. In the control nobody reads the dataset.
"""

import os
import time

import dask
from kit import CONTROL, PROMISE, HarnessError, main, say, within
from kit.operating import Cluster

from tidegraph import Client, GraphLost
from tidegraph.runtime.executor.files.recording import unrecorded


def measure(ledger):
    with unrecorded(), open(ledger, "a") as file:
        file.write("measured\n")
    return os.urandom(200_000)


def check():
    with Cluster() as cluster:
        storage, ledger = cluster.folder / "shared" / "checkpoints", cluster.work / "ledger"

        def runs():
            return len(ledger.read_text().split())

        cluster.start_scheduler("--checkpoint-dir", storage, "--lease", "6")
        (old,) = cluster.start_workers(1, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            client.publish_dataset(sample=dask.delayed(measure)(str(ledger)).persist())
            old.terminate()
            old.wait(60)
            if not (packs := [x for x in storage.glob("tidegraph-*/[0-9]*/*") if x.is_file()]):
                raise HarnessError("the drain saved nothing")
            for pack in packs:
                pack.unlink()
            cluster.start_workers(1)
            if CONTROL:
                time.sleep(15)
            else:
                error = within(PROMISE, dask.delayed(len)(client.get_dataset("sample")).compute)
                if not isinstance(error, GraphLost):
                    raise HarnessError(f"the read gave {error!r}")
            time.sleep(3)
            before = runs()
            time.sleep(8)
            say(f"runs: {before}, and {runs()} after 8 s more")
            if runs() > before:
                return f"its task ran {runs() - before} times while nothing waited for it"


main(check)
