"""While the state's disk is full, a drain saves nothing, and a dataset is lost (O3, B8, C12, S11).

Another program fills the state's disk. There is no detached job, but a published dataset counts
as one, so the scheduler stands still. The workers are then drained. The scheduler is up, and its
mirror and ``--checkpoint-dir`` have room, but it orders no save. They exit with the only copies.

The dataset should be read unchanged once there is room. In the control the disk is not filled.
With ``--no-mirror`` there is only the default mirror. Needs root and ``unshare``.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import dask
from kit import CONTROL, main, say, until, within
from kit.operating import Cluster

from tidegraph import Client


def check():
    with Cluster() as cluster:

        def problem():
            return cluster.status()["scheduler"]["state_error"]

        (disk := cluster.folder / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "disk", disk], check=True)
        cluster.options = ["--state-dir", disk / "state"]
        if "--no-mirror" not in sys.argv:
            cluster.options += ["--state-mirror", cluster.folder / "mirror"]
        try:
            cluster.start_scheduler("--checkpoint-dir", cluster.folder / "checkpoints")
            workers = cluster.start_workers(2, "--drain-grace", "10")
            with Client(cluster.file, progress=False) as client:
                client.publish_dataset(readings=dask.delayed(os.urandom)(1 << 20).persist())
                right = client.get_dataset("readings").compute()
                if not CONTROL:
                    fill = ["dd", "if=/dev/zero", f"of={disk}/filler", "bs=1M"]
                    subprocess.run(fill, capture_output=True)
                small = within(8, dask.delayed(len)(os.urandom(20_000)).compute)
                say(f"a small graph: {small!r:.200}")
                say("status:", problem())
                for worker in workers:
                    worker.terminate()
                say("the workers exit with", [worker.wait(60) for worker in workers])
                (disk / "filler").unlink(missing_ok=True)
                until(lambda: not problem(), 60, "the state to be saved", step=1)
            cluster.start_workers(1)
            with Client(cluster.file, progress=False) as client:
                found = within(60, lambda: client.get_dataset("readings").compute())
            if found != right:
                return f"the dataset gave {found!r:.300}"
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(check)
