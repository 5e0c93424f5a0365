"""A detached `submit` returns as usual for a job that was never saved, and that nobody can ever collect.

The state's disk is short of room for a moment, while a detached job is being uploaded. That alone gives a
refusal, as it should. But the scheduler is restarted before the upload ends. It fails the graph, whose data it
lacks, and `submit` takes that for a confirmation. The script prints the id and exits 0. Later the analyst is
told that the job "has expired, or is not yours" (D4).

--budget needs no fault: the graph is larger than --memory-budget. --spool has a full spool disk instead.
Needs root and `unshare`. --control leaves out the restart, the low budget or the full spool.
"""

import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph

ADA = """
import os, sys, time, tidegraph
class Slow:  # to pickle, so that the upload is still under way at the restart
    def __reduce__(self):
        open("half", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.05)
        return bytes, (1,)
graph = {("x", n): (len, os.urandom(200)) for n in range(60_000)}
graph["y"] = (sum, list(graph))
graph["z"] = (max, "y", (len, Slow()))
with tidegraph.Client(sys.argv[1], progress=False) as client:
    print("submitted", client.submit(graph, "z", detach=True).id)
"""


def shows_bug():
    with Cluster() as cluster:
        disk = cluster.folder / "disk"
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", disk], check=True)
        budget, spool = "--budget" in sys.argv, "--spool" in sys.argv
        try:
            if budget:
                cluster.options = [] if CONTROL else ["--memory-budget", "1MB"]
            elif spool:
                cluster.options = ["--spool-dir", disk, "--spool-memory", "1MB"]
            else:
                cluster.options = ["--state-dir", disk / "state"]
            cluster.start_scheduler()
            cluster.start_workers(1)
            if spool and not CONTROL or not (spool or budget):
                subprocess.run(["fallocate", "-l", "400M" if spool else "365M", disk / "other"], check=True)
            ada = cluster.spawn("ada", [sys.executable, "-c", ADA, cluster.file])
            if not (budget or spool):
                until((cluster.work / "half").exists, 30, "half of the upload")
                time.sleep(1)
                (disk / "other").unlink()
                if not CONTROL:
                    cluster.stop_scheduler(9)
                    cluster.start_scheduler()
            (cluster.work / "go").touch()
            ada.wait(60)
            say("Ada's script:", ada.returncode, said := ada.log.read_text().strip().splitlines()[-1])
            if ada.returncode:
                return False
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    say(client.job(said.split()[-1]).result(60))
                except tidegraph.ClusterError as error:
                    say("collecting it:", repr(error))
                    return True
            return False
        finally:
            subprocess.run(["umount", "-l", disk])


main(shows_bug)
