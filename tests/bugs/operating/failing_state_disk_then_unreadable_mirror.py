"""A mirror that stood in is deleted with its confirmed jobs, if it can be listed but not read at the next start (B10, B11, D4).

The disk with the cluster file and the state turns read-only, the mirror stands in, and a detached job is confirmed there. After a
reboot, reads of the mirror's files fail with EIO during one start. The scheduler should refuse, but only lists the mirror's
folders. It resumes the old state, and removes the mirror's intact copy.

--control lets the reads work. Needs root, `unshare`, `cc` and a loop device.
"""

import os
import signal
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say, until
from kit.operating import Cluster

import tidegraph

FAULT = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *buffer, size_t size) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/mnt/mirror/")) return errno = EIO, -1;
    return syscall(SYS_read, fd, buffer, size);
}
"""


def shows_bug():
    with Cluster() as cluster:
        image, remote, point = (cluster.folder / name for name in ("disk.img", "remote", "mnt"))
        remote.mkdir(), point.mkdir()
        run = lambda *words: subprocess.run(words, check=True, capture_output=True)
        lab = cluster.file.parent
        run("truncate", "-s", "512M", image)
        run("mkfs.ext4", "-q", image)
        run("mount", "-o", "loop,errors=remount-ro", image, lab)
        run("mount", "--bind", remote, point)
        cluster.options = ["--state-mirror", point / "mirror"]
        try:
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                client.submit(len, "first").result(30)
                time.sleep(1)
                run("sync", "-f", lab)
                run("mount", "-o", "remount,abort", lab)
                until(lambda: "only in its mirror" in client.status().driver.state_error, 30, "the mirror to stand in")
                value = (job := client.submit(os.urandom, 100_000, detach=True)).result(30)
                say("status:", client.status().driver.state_error)
            worker.send_signal(signal.SIGINT), worker.wait(30)
            cluster.stop_scheduler()
            run("umount", "-l", lab)
            run("cp", "--sparse=always", image, rebooted := cluster.folder / "rebooted.img")
            run("mount", "-o", "loop", rebooted, lab)
            if not CONTROL:
                library = cluster.folder / "fault.so"
                subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=FAULT, text=True, check=True)
                early = cluster.start_scheduler(must=False, env={"LD_PRELOAD": str(library)})
                say("while reads fail:", early.log.read_text().strip())
                if early.poll() is None:
                    cluster.stop_scheduler()
            say("with the mirror:", cluster.start_scheduler().log.read_text().strip())
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.ClusterError as error:
                    say(repr(error), "results left anywhere:", [*remote.rglob("results-*"), *lab.rglob("results-*")])
                    return True
        finally:
            for mounted in (lab, point):
                subprocess.run(["umount", "-l", mounted], capture_output=True)


main(shows_bug)
