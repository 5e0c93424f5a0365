"""J44 again, if the mirror that is not mounted is given under another name (B10, B11).

The cluster's folder is put back from a cold backup, and the scheduler starts before the mirror is mounted. With the mirror's usual name
that is refused. Through a link to the same folder it resumes the old state, and the job that only the mirror has is then deleted.

--control gives the usual name. Needs root and `unshare`.
"""

import os
import shutil
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        remote, there, link, backup = (cluster.folder / x for x in ("remote", "there", "link", "backup"))
        remote.mkdir(), there.mkdir(), link.symlink_to(there)
        try:
            subprocess.run(["mount", "--bind", remote, there], check=True)
            cluster.start_scheduler("--state-mirror", there / "mirror")
            cluster.stop_scheduler()
            subprocess.run(["cp", "-a", cluster.file.parent, backup], check=True)
            cluster.start_scheduler("--state-mirror", there / "mirror")
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            worker.kill()
            cluster.stop_scheduler()
            shutil.rmtree(cluster.file.parent)
            subprocess.run(["cp", "-a", backup, cluster.file.parent], check=True)
            subprocess.run(["umount", "-l", there], check=True)
            mirror = (there if CONTROL else link) / "mirror"
            say((started := cluster.start_scheduler("--state-mirror", mirror, must=False)).log.read_text())
            if started.poll() is None:
                cluster.stop_scheduler()
            subprocess.run(["mount", "--bind", remote, there], check=True)
            say(cluster.start_scheduler("--state-mirror", mirror).log.read_text())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(20) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", there], capture_output=True)


main(shows_bug)
