"""When the state's disk fails, the scheduler throws its healthy mirror away, so every graph is lost.

A client has persisted data and a future. The state's disk (ext4) turns read-only, as it does after an I/O error. At the
next submission the scheduler removes the mirror's about.json, fails to remove the state's, and exits. Started on a new
disk, it has nothing to catch up from ("The table's losses need both copies to be bad"; B10, B11, D2).

--full fills the disk instead, and the operator restarts on a larger one: then the last snapshot leaves the graphs' data
out of the roomy mirror too. --control kills the scheduler before the disk fails. Needs root, `unshare` and a loop device.
"""

import os
import signal
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        point, image, mirror = (cluster.folder / name for name in ("mnt", "disk.img", "mirror"))
        point.mkdir()
        run = lambda *words: subprocess.run(words, check=True, capture_output=True)
        if "--full" in sys.argv:
            run("mount", "-t", "tmpfs", "-o", "size=64m", "disk", point)
        else:
            run("truncate", "-s", "64M", image)
            run("mkfs.ext4", "-q", image)
            run("mount", "-o", "loop,errors=remount-ro", image, point)
        cluster.options = ["--state-dir", point / "state", "--state-mirror", mirror]
        try:
            first = cluster.start_scheduler()
            cluster.start_workers(2)
            client = tidegraph.Client(cluster.file, progress=False)
            data = client.persist(dask.delayed(os.urandom)(100_000))
            future = client.submit(os.urandom, 100_000)
            values = data.compute(), future.result(20)
            time.sleep(1)
            if CONTROL:
                cluster.stop_scheduler(signal.SIGKILL)
            if "--full" in sys.argv:
                subprocess.run(["dd", "if=/dev/zero", f"of={point}/filler", "bs=4k"], capture_output=True)
            else:
                run("mount", "-o", "remount,abort", point)
            for _ in range(0 if CONTROL else 4):
                time.sleep(0.5)
                try:
                    client.submit(len, os.urandom(5000)).result(3)
                except Exception as error:
                    say("a submission:", repr(error)[:150])
                    break
            say("the scheduler's exit status:", first.poll())
            if first.poll() is None:
                cluster.stop_scheduler()
            say(first.log.read_text().strip())
            say("the mirror has its about.json:", bool(list(mirror.rglob("about.json"))))
            run("umount", "-l", point)
            run("mount", "-t", "tmpfs", "-o", "size=512m", "new", point)
            say("on a new disk:", cluster.start_scheduler().log.read_text().strip())
            time.sleep(3)
            try:
                return (data.compute(), client.submit(bytes, future).result(30)) != values
            except tidegraph.ClusterError as error:
                say(repr(error))
                return True
        finally:
            subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
