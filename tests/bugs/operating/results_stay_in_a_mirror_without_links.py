"""A clean restart deletes results that only the mirror has, if its storage has no hard links (B9, B11, D2, D5).

The state's disk has no room for a detached job's results, so they go to the mirror alone, and the cluster is then stopped. Each start
links or copies them into a new folder of the mirror, and removes the old one. If there is no room for a second copy, the error is
ignored, and the old folder is removed all the same. No worker or disk fails.

Storage without hard links (exFAT, many SMB shares and FUSE mounts) is a tmpfs here, with `link` failing as it does on those.
--control lets it work. Needs root, `unshare` and `cc`.
"""

import os
import signal
import subprocess
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

NO_LINKS = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int linkat(int a, const char *from, int b, const char *to, int flags) {
    if (strstr(to, "/share/")) return errno = EPERM, -1;
    return syscall(SYS_linkat, a, from, b, to, flags);
}
int link(const char *from, const char *to) { return linkat(AT_FDCWD, from, AT_FDCWD, to, 0); }
"""


def shows_bug():
    with Cluster() as cluster:
        disk, share, library = (cluster.folder / name for name in ("disk", "share", "fault.so"))
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=NO_LINKS, text=True, check=True)
        env = {} if CONTROL else {"LD_PRELOAD": str(library)}
        cluster.options = ["--state-dir", disk / "state", "--state-mirror", share / "mirror"]
        try:
            for point, size in ((disk, 96), (share, 160)):
                point.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "disk", point], check=True)
            cluster.start_scheduler(env=env)
            first = cluster.start_workers(2)
            with tidegraph.Client(cluster.file, progress=False) as client:
                value = (job := client.submit(os.urandom, 90_000_000, detach=True)).result(60)
                say("status:", client.status().driver.state_error)
            say("before the restart:", [str(x) for x in cluster.folder.rglob("results-*")])
            for worker in first:  # the whole cluster is stopped, as for a reboot
                worker.send_signal(signal.SIGINT), worker.wait(60)
            cluster.stop_scheduler()
            cluster.start_scheduler(env=env)
            cluster.start_workers(1)
            say("after it:", [str(x) for x in cluster.folder.rglob("results-*")])
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(job.id).result(30) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            for point in (disk, share):
                subprocess.run(["umount", "-l", point], capture_output=True)


main(shows_bug)
