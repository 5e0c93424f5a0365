"""An administrator cannot get back the disk that a detached job's results take: `cancel` and `revoke` leave them.

The state is on a 200 MB disk. Bob's detached job is done, with 120 MB of results and keep=math.inf. The
administrator cancels it, and revokes Bob. `status` shows no graph, but the file stays, for thirty years. So Ada's
results cannot be saved, and go with her workers (L10, S3, D4).

--storage does the same with --checkpoint-dir, where a restart does not remove the file either.
Needs root and `unshare`. --control has Bob cancel the job himself.
"""

import math
import os
import subprocess
import sys
import time
import warnings

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        disk = cluster.folder / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "none", disk], check=True)
        storage = "--storage" in sys.argv
        cluster.options = ["--checkpoint-dir" if storage else "--state-dir", disk / "own"]
        files = lambda: {x.name: x.stat().st_size for x in disk.rglob("results-*")}
        try:
            cluster.start_scheduler()
            cluster.start_workers(2)
            ada, bob = (cluster.file.with_name(f"{name}.json") for name in ("ada", "bob"))
            cluster.cli("user", "add", "ada", "-o", ada)
            cluster.cli("user", "add", "bob", "-o", bob)
            with tidegraph.Client(bob, progress=False) as client:
                (job := client.submit(os.urandom, 120_000_000, detach=True, keep=math.inf)).wait(60)
                if CONTROL:
                    job.cancel()
            if not CONTROL:
                say(cluster.cli("cancel", job.id).stdout.strip())
            cluster.cli("user", "revoke", "bob")
            time.sleep(10)
            if storage:
                cluster.stop_scheduler()
                cluster.start_scheduler()
                time.sleep(3)
            say("graphs in status:", cluster.status()["graphs"], "| on disk:", left := files())
            with tidegraph.Client(ada, progress=False) as client, warnings.catch_warnings(record=True) as seen:
                warnings.simplefilter("always")
                client.submit(os.urandom, 50_000_000, detach=True).wait(60)
            say("Ada's warnings:", [str(x.message) for x in seen])
            return bool(left)
        finally:
            subprocess.run(["umount", "-l", disk])


main(shows_bug)
