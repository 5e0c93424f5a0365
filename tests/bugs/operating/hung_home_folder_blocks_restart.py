"""While one analyst's home folder hangs, no scheduler can restart, and no standby can take over.

Ada's issued file is in her home folder, whose server stops answering. The scheduler is killed and started again
at the same address. It claims the state, and then waits for ever to read her file, while its pulse keeps the
standby away. Bob, who has nothing to do with that folder, cannot collect his job (D2, D9, B12).

--fifo needs no fault: Ada puts a named pipe in her file's place. --control leaves her folder alone.
Needs root, `unshare` and /dev/fuse.
"""

import os
import signal
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster("--no-compare-mounts") as cluster:
        home = cluster.folder / "home"
        home.mkdir()
        cluster.start_scheduler()
        cluster.cli("user", "add", "ada", "-o", home / "ada.json")
        cluster.cli("user", "add", "bob", "-o", bob := cluster.folder / "bob.json")
        # Workers are other machines, which do not mount her folder.
        cluster.start_workers(2, prefix=["unshare", "-m"])
        with tidegraph.Client(bob, progress=False) as client:
            (job := client.submit(abs, -7, detach=True)).result(30)
        standby = cluster.launch_scheduler("--standby")
        time.sleep(2)
        fd = None
        if "--fifo" in sys.argv:
            (home / "ada.json").unlink()
            os.mkfifo(home / "ada.json")
        elif not CONTROL:
            fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody ever answers
            options = f"fd={fd},rootmode=40000,user_id=0,group_id=0"
            subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "nfs", home], pass_fds=[fd], check=True)
        try:
            cluster.stop_scheduler(signal.SIGKILL)
            time.sleep(3)
            second = cluster.launch_scheduler("--standby")
            deadline = time.monotonic() + 35
            while not (up := cluster.is_up(standby) or cluster.is_up(second)) and time.monotonic() < deadline:
                time.sleep(0.2)
            say("first standby:", standby.log.read_text(), "second:", second.log.read_text())
            if up:
                with tidegraph.Client(bob, progress=False) as client:
                    say("Bob's job:", client.job(job.id).result(20))
            else:
                say("38 s after the kill, there is still no scheduler")
            return not up
        finally:
            if fd is not None:
                os.close(fd)
                subprocess.run(["umount", "-l", home])


main(shows_bug)
