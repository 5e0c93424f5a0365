"""One read error on the spool disk destroys a finished detached job, whose data is all safe in the state.

The job makes 2,000 small random values, and is done and collected once. While it is collected again,
one single read of the scheduler's spool fails with EIO. The job is failed for good, and its files are
deleted from the healthy state folder (D4, D5, B11).

The fault is made by a preloaded library, so this needs a C compiler. --control has no read error.
"""

import os
import subprocess
import sys

import dask
from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph

FAULT = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>
/* While the file $FAIL_FUSE exists, a read under $FAIL_READ that may wait for the disk fails, and removes it. */
ssize_t preadv64v2(int fd, const struct iovec *v, int n, off64_t at, int flags) {
    static ssize_t (*real)(int, const struct iovec *, int, off64_t, int);
    char link[64], path[4096] = {0};
    if (!real) real = dlsym(RTLD_NEXT, "preadv64v2");
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("FAIL_READ"))
        && !unlink(getenv("FAIL_FUSE"))) {
        errno = EIO;
        return -1;
    }
    return real(fd, v, n, at, flags);
}
"""


def draw(n):
    return os.urandom(1000)


def shows_bug():
    with Cluster() as cluster:
        library, fuse, spool = (cluster.folder / x for x in ("fault.so", "fuse", "spool"))
        command = ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl"]
        subprocess.run(command, input=FAULT, text=True, check=True)
        fault = {"LD_PRELOAD": str(library), "FAIL_READ": str(spool), "FAIL_FUSE": str(fuse)}
        cluster.start_scheduler("--spool-dir", spool, env=fault)
        cluster.start_workers(2)
        with tidegraph.Client(cluster.file, progress=False) as client:
            job = client.submit([dask.delayed(draw)(n) for n in range(2000)], detach=True)
            value = job.result(60)
        if not CONTROL:
            fuse.touch()
        for attempt in ("with the read error", "afterwards", "after a restart"):
            if attempt == "after a restart":
                print(cluster.scheduler.log.read_text())
                cluster.stop_scheduler()
                cluster.start_scheduler("--spool-dir", spool)
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    say(attempt, "it is the same:", same := client.job(job.id).result(20) == value)
                except (tidegraph.ClusterError, TimeoutError) as error:
                    say(attempt, repr(error))
                    same = False
            if fuse.exists():
                raise HarnessError("no read failed")
        return not same


main(shows_bug)
