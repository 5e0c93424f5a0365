"""An old copy of the state passes for current at the start that replaces the credentials (B8, S5).

Its ``at_most_once`` task has run since the copy was made, and is started a second time.
In the control the cluster file is not deleted.
"""

import shutil

import dask
from kit import CONTROL, main, wait_until
from kit.operating import Cluster

from tidegraph import Client, at_most_once
from tidegraph.runtime.executor.files.recording import unrecorded


def pay(ledger):
    with unrecorded(), open(ledger, "a") as file:
        file.write("paid\n")


def check():
    with Cluster() as cluster:
        state, old, ledger = cluster.folder / "state", cluster.folder / "old", cluster.work / "ledger"
        cluster.options += ["--state-dir", state]
        cluster.start_scheduler()
        with Client(cluster.file, progress=False) as client:
            job = client.submit(dask.delayed(at_most_once(pay))(ledger), detach=True)
            cluster.stop_scheduler()
            shutil.copytree(state, old)
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            job.result(60)
        worker.kill()
        cluster.stop_scheduler()
        shutil.rmtree(state)
        shutil.copytree(old, state)
        if not CONTROL:
            cluster.file.unlink()
            cluster.worker_file.unlink()
        if cluster.start_scheduler(must=False).poll() is None:
            cluster.start_workers(1)
            wait_until(lambda: ledger.read_text() != "paid\n", 10)
        return ledger.read_text() != "paid\n" and f"the ledger has {ledger.read_text()!r}"


main(check)
