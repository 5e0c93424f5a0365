"""A scheduler whose state is on scratch space that each run has anew is refused from its second run on, though it never had a job.

Slurm's job_container/tmpfs binds SCRATCH/JOB/.JOB, and systemd's PrivateTmp= binds a folder whose name ends in six drawn letters. The former
folder has been deleted, and the scheduler stopped cleanly with no graph. The documents say that an empty state starts afresh.

--mirror has the mirror there instead, which is then never used again. --control binds a folder of the same name. Needs root and `unshare`.
"""

import os
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def run(*words):
    subprocess.run(words, check=True)


def shows_bug():
    with Cluster() as cluster:
        (volume := cluster.folder / "scratch").mkdir()
        cluster.options = ["--state-mirror" if "--mirror" in sys.argv else "--state-dir", volume / "tidegraph"]
        for number in "4711", "4711" if CONTROL else "4712":
            (own := cluster.folder / "slurm" / number / f".{number}").mkdir(parents=True)
            run("mount", "--bind", own, volume)
            try:
                started = cluster.start_scheduler(must=False)
                say(started.log.read_text().strip())
                if started.poll() is not None or "not mounted" in started.log.read_text():
                    return True
                cluster.stop_scheduler()
            finally:
                run("umount", "-l", volume)
            run("rm", "-r", own.parent)
        return False


main(shows_bug)
