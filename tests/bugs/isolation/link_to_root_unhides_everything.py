"""A task makes `~/.zshrc` a link to `/`. Later executors can open every hidden file.

A protected path that is missing stays in the policy under its own name, and each executor resolves it
anew. `/` is then the one read-only path, and is bound onto itself *before* the hidden paths are covered.
The covers go on the tree beneath, and the executor ends up in the uncovered copy on top.

--drain links the missing `--hide` path to `/` instead, as a task could `/tmp/tmux-UID`: no executor
can start, and the worker drains and exits 0. With --control the task makes no link.
"""

import os
import sys
import time

from kit import CONTROL, HarnessError, main, within
from kit.isolation import Cluster

DRAIN = "--drain" in sys.argv


def check():
    def look(path):
        try:
            with open(path) as file:
                return "opened" if file.read() else "empty"
        except OSError:
            return "refused"

    with Cluster(workers=0) as cluster:
        cluster.worker_args += ["--hide", missing := cluster.root / "tmp" / "not-there"]
        cluster.start_worker()
        alice, admin = cluster.client("alice"), str(cluster.admin)
        if alice.submit(look, admin).result(40) != "refused":
            raise HarnessError("this machine cannot confine tasks")
        if not CONTROL:
            link = missing if DRAIN else cluster.root / "home" / ".zshrc"
            try:
                alice.submit(os.symlink, "/", str(link)).result(30)
            except OSError as error:
                print("the link was refused:", error)
        time.sleep(3)
        for _ in range(4):  # each client gets a new executor, and the first may have been a spare
            seen = within(15, lambda: cluster.client("alice").submit(look, admin).result())
            if seen != "refused":
                break
        print("a later task:", repr(seen)[:300], "; the worker's exit status:", cluster.workers[0].poll())
        print([line for line in cluster.cli("status").stdout.splitlines() if "confined" in line])
        if seen == "opened":
            return "a task opened the administrator's cluster file"
        if seen != "refused":
            return "after one task of alice's, no task runs"


main(check)
