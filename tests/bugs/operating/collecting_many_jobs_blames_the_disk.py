"""Collecting more than 64 detached jobs at once from slow storage fails, and blames the disk.

100 jobs of 6 MB are done and saved in --checkpoint-dir. The workers have gone. Storage takes 50 ms to open
a file (strace delays the call). `[client.job(x) for x in ids]` starts collecting them all. The scheduler
refuses a client's 65th reading, the client counts each refusal as a failure of the disk, and after 12 it
raises "the scheduler cannot read them from its disk" (D5, B4). Nothing is wrong with the disk.

--control collects them 50 at a time.
"""

import os
import sys
import time

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph

COUNT, SIZE = 100, 6 << 20


def shows_bug():
    with Cluster("--checkpoint-dir", "ck") as cluster:
        cluster.start_scheduler()
        workers = cluster.start_workers(1, "--memory-limit", "3GB")
        names = []
        with tidegraph.Client(cluster.file, progress=False) as client:
            for _ in range(COUNT):
                (job := client.submit(dask.delayed(os.urandom)(SIZE), detach=True)).result(30)
                names.append(job.id)
        workers[0].kill()
        paths = [word for path in cluster.work.glob("ck/*/*/results-*") for word in ("-P", path)]
        delay = "-e", "trace=openat", "-e", "inject=openat:delay_enter=50000"
        cluster.spawn("strace", ["strace", "-f", "-p", cluster.scheduler.pid, *paths, *delay])
        time.sleep(2)
        failed, step, began = [], 50 if CONTROL else COUNT, time.monotonic()
        with tidegraph.Client(cluster.file, progress=False) as client:
            for start in range(0, COUNT, step):
                for job in [client.job(name) for name in names[start : start + step]]:
                    try:
                        assert len(job.result(200)) == SIZE
                    except tidegraph.ClusterError as error:
                        failed.append(error)
        say(f"after {time.monotonic() - began:.0f} s, {len(failed)} of {COUNT} failed:", failed[:1])
        say("the scheduler's complaints:", cluster.scheduler.log.read_text().count("cannot read"))
        return bool(failed)


main(shows_bug)
