"""A lost list of users is written again only once, so `user add` still parts a name from its jobs if that write fails (D5).

The list is deleted while its disk is full for a few seconds. The running scheduler tries once, and never again. Later, with room,
`user add` for an analyst issues new credentials, which do not reach her detached job.

--control leaves the disk room. Needs root and `unshare`.
"""

import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say, wait_until
from kit.operating import Cluster

import tidegraph
from tidegraph.net.auth.users import users_path


def shows_bug():
    with Cluster() as cluster:
        lab, ada = cluster.file.parent, cluster.folder / "ada.json"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=755", "disk", lab], check=True)
        cluster.options = ["--state-dir", cluster.folder / "state"]
        try:
            cluster.start_scheduler()
            cluster.cli("user", "add", "ada", "-o", ada)
            cluster.start_workers(1)
            with tidegraph.Client(ada, progress=False) as client:
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
            if not CONTROL:
                subprocess.run(["dd", "if=/dev/zero", f"of={lab}/filler", "bs=4k"], capture_output=True)
            users_path(cluster.file).rename(lab / "gone")  # which frees no room
            time.sleep(3)
            (lab / "filler").unlink(missing_ok=True)
            say("the list is back:", wait_until(users_path(cluster.file).exists, 5))
            cluster.cli("user", "add", "ada", "-o", ada)
            with tidegraph.Client(ada, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", lab], capture_output=True)


main(shows_bug)
