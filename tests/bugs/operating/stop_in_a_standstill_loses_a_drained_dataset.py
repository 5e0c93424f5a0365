"""A cluster is stopped in good order to mend its full state disk, and a dataset is lost (B8, O3).

The scheduler stands still for a published dataset. The operator drains the workers, which save it
in ``--checkpoint-dir``, and then stops the scheduler, which exits 0 with no warning. After room is
made and the cluster started, the dataset is lost, though its pack and the default mirror are sound.

The dataset should be read unchanged. In the control room is made before the scheduler is stopped.
With ``--unnoticed`` the drain begins before the scheduler has found the disk full.
With ``--command`` it is ordered by ``tidegraph drain --wait``, and not by SIGTERM.
Needs root and ``unshare``.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import dask
from kit import CONTROL, Background, main, say, until, within
from kit.operating import Cluster

from tidegraph import Client


def mend(cluster, disk):
    def problem():
        return cluster.status()["scheduler"]["state_error"]

    cluster.start_scheduler()
    workers = cluster.start_workers(2, "--drain-grace", "10")
    with Client(cluster.file, progress=False) as client:
        client.publish_dataset(readings=dask.delayed(os.urandom)(1 << 20).persist())
        right = client.get_dataset("readings").compute()
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"], capture_output=True)
        if "--unnoticed" not in sys.argv:
            Background(dask.delayed(len)(os.urandom(20_000)).compute)
            until(problem, 60, "the scheduler to notice", step=1)
        if "--command" in sys.argv:
            numbers = [w["worker"] for w in cluster.status()["workers"]]
            done = within(60, lambda: cluster.cli("drain", *numbers, "--grace", "10", "--wait"))
            if getattr(done, "returncode", 1):
                return f"the drain command gave {done!r}"
        else:
            for worker in workers:
                worker.terminate()
        say("the workers exit with", [worker.wait(60) for worker in workers])
    if CONTROL:
        (disk / "filler").unlink()
        until(lambda: not problem(), 60, "the state to be saved", step=1)
    say("the scheduler exits with", cluster.stop_scheduler())
    (disk / "filler").unlink(missing_ok=True)
    cluster.start_scheduler()
    cluster.start_workers(1)
    with Client(cluster.file, progress=False) as client:
        found = within(60, lambda: client.get_dataset("readings").compute())
    return found != right and f"the dataset gave {found!r:.300}"


def check():
    with Cluster() as cluster:
        (disk := cluster.folder / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", disk], check=True)
        storage = cluster.folder / "checkpoints"
        cluster.options = ["--state-dir", disk / "state", "--checkpoint-dir", storage]
        try:
            return mend(cluster, disk)
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(check)
