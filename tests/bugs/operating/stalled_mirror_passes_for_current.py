"""A default mirror that has missed steps is taken for current once the state is lost (B7, W2, S8).

The scheduler's machine loses its link to checkpoint storage, and work goes on with one copy. An
``at_most_once`` job runs, and a dataset is replaced. Then the machine, which also has the workers,
dies with its private folder. The next scheduler "catches up" from the old mirror, with no error. It
starts the task again, and the dataset's name gives the values that had been replaced.

It may fail those jobs or refuse to start. In the control the storage stays.
Needs root, ``unshare`` and /dev/fuse.
"""

import os
import shutil
import signal
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, kill, main, say, send, wait_until, within
from kit.operating import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded


@tidegraph.at_most_once
def post(ledger):
    with unrecorded(), open(ledger, "a") as file:
        file.write("posted\n")


def check():
    with Cluster() as cluster:
        point, ledger = cluster.folder / "shared", cluster.work / "ledger"
        cluster.options = ["--checkpoint-dir", point / "checkpoints"]
        scheduler = cluster.start_scheduler(prefix=["unshare", "-m"])
        with tidegraph.Client(cluster.file, progress=False) as client:
            workers = cluster.start_workers(1)
            client.publish_dataset(calibration="old")
            workers[0].terminate()
            workers[0].wait(60)
            job = client.submit(post, str(ledger), detach=True)

            fd = os.open("/dev/fuse", os.O_RDWR)  # which nobody ever answers
            if not CONTROL:
                options = f"fd={fd},rootmode=40000,user_id=0,group_id=0,allow_other"
                mount = ["mount", "-i", "-t", "fuse", "-o", options, "nfs", point]
                inside = ["nsenter", f"--target={scheduler.pid}", "--mount"]
                subprocess.run([*inside, *mount], pass_fds=[fd], check=True)
            workers = cluster.start_workers(1)
            job.result(60)
            client.publish_dataset(calibration="corrected", override=True)
        say("status:", cluster.status()["scheduler"]["state_error"])
        send(scheduler, signal.SIGKILL)
        os.close(fd)
        kill(scheduler, *workers)
        shutil.rmtree(cluster.state.parent)

        if cluster.start_scheduler(must=False).poll() is not None:
            return say("it refuses to start, as it may")
        cluster.start_workers(1)
        is_repeated = wait_until(lambda: len(ledger.read_text().split()) > 1, 8)
        with tidegraph.Client(cluster.file, progress=False) as client:
            found = within(60, lambda: client.get_dataset("calibration"))
        say(*[x for x in cluster.scheduler.log.read_text().splitlines() if "mirror" in x])
        if is_repeated or found == "old":
            return f"at_most_once task repeated: {is_repeated}; the dataset is {found!r}"


main(check)
