"""A scheduler cannot be restarted while --checkpoint-dir hangs, and says nothing (B9, R11, S2).

A running scheduler carries on through such a hang, and one that finds the storage unmounted starts
without it. This one waits for ever, though its state is sound and on another disk.

It should start, or exit and name the folder. In the control the storage answers.
Needs root, ``unshare`` and /dev/fuse.
"""

import os
import signal
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, PROMISE, main, say, wait_until
from kit.operating import Cluster


def check():
    with Cluster() as cluster:
        (point := cluster.folder / "shared").mkdir()
        cluster.options = ["--checkpoint-dir", point / "checkpoints"]
        cluster.start_scheduler()
        cluster.stop_scheduler(signal.SIGKILL)
        fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody ever answers
        try:
            if not CONTROL:
                options = f"fd={fd},rootmode=40000,user_id=0,group_id=0,allow_other"
                mount = ["mount", "-i", "-t", "fuse", "-o", options, "nfs", point]
                subprocess.run(mount, pass_fds=[fd], check=True)
            again = cluster.launch_scheduler()
            is_settled = wait_until(
                lambda: cluster.is_up(again) or again.poll() is not None, PROMISE
            )
            say("it has said:", repr(again.log.read_text()))
            return not is_settled and f"the scheduler neither started nor exited in {PROMISE:.0f} s"
        finally:
            os.close(fd)
            subprocess.run(["umount", "-l", point], capture_output=True)


main(check)
