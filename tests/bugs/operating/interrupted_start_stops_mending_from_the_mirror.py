"""After a start that was killed early, a damaged recipe is not taken from the mirror, and the good copy is deleted (B10, B11).

A confirmed detached job waits for a worker. One start is killed just after it has copied the state to the mirror, and one
byte of the job's file in the state is damaged. --control lets that start finish before it is killed.
--full (as root) needs no kill: that start is refused because the state's disk is full.
"""

import contextlib
import os
import signal
import subprocess
import sys
import time

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph

FULL = "--full" in sys.argv
if FULL and "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})


def shows_bug():
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        mirror = cluster.folder / "mirror"
        cluster.options = ["--state-mirror", mirror]
        if FULL:
            (disk := cluster.folder / "disk").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "disk", disk], check=True)
            stack.callback(subprocess.run, ["umount", "-l", disk])
            cluster.state = disk / "state"
            cluster.options += ["--state-dir", cluster.state]
        cluster.start_scheduler()
        with tidegraph.Client(cluster.file, progress=False) as client:
            job = client.submit({"n": (len, bytes(range(256)) * 100)}, "n", detach=True)
        cluster.stop_scheduler()
        copies = lambda: {x.parent.name for x in mirror.glob("*/epoch-*/about.json") if x.parent.name.count("-") == 1}
        if CONTROL:
            process = cluster.start_scheduler()
        elif FULL:
            subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, capture_output=True)
            process = cluster.start_scheduler(must=False)
            say(process.log.read_text().strip())
            (disk / "filler").unlink()
        else:
            before, process, end = copies(), cluster.launch_scheduler(), time.time() + 60
            while not copies() - before:
                if time.time() > end:
                    raise HarnessError("the mirror was not copied")
        process.send_signal(signal.SIGKILL)
        process.wait()
        (file,) = cluster.state.glob("epoch-*/user-data-*")
        good = file.read_bytes()
        intact = lambda: [x.read_bytes() == good for x in mirror.glob("*/*/" + file.name)]
        file.write_bytes(good[:-9] + bytes([good[-9] ^ 1]) + good[-8:])
        say("intact in the mirror:", intact())
        started = cluster.start_scheduler()
        say("intact in the mirror after the start:", intact())
        cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                return client.job(job.id).result(30) != 25600
            except tidegraph.TidegraphError as error:
                say(repr(error))
                return True
            finally:
                say(started.log.read_text().strip())


main(shows_bug)
