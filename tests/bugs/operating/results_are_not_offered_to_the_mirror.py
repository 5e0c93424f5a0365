"""A detached job's results go to no disk when the state's is nearly full, though the mirror has ample room (B11, D4).

The state's disk fills, and the mirror stands in. A little room is then freed: enough for the job's recipes, so its submission
brings the state back, but not for its 20 MB of results. Those are never offered to the mirror. They stay on the worker, with
a warning, and are lost with it.

--control frees nothing, and so the results are saved in the mirror. Needs root and `unshare`.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        (disk := cluster.folder / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "disk", disk], check=True)
        cluster.options = ["--state-dir", disk / "state", "--state-mirror", cluster.folder / "mirror"]
        try:
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True)
                client.submit(len, os.urandom(50_000)).result(30)
                until(lambda: "only in its mirror" in client.status().driver.state_error, 30, "the mirror to stand in")
                if not CONTROL:
                    os.truncate(disk / "filler", 90 << 20)
                value = (job := client.submit(os.urandom, 20_000_000, detach=True)).result(30)
            say("on disk:", [str(x) for x in cluster.folder.rglob("results-*")])
            worker.kill()
            cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(shows_bug)
