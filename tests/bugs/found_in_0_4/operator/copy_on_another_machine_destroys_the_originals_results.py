"""A backup that is tried on another machine, at other paths, deletes the original's results.

Promises: P80, and operating.md ("While the original is still there, the copy ... updates only the
cluster files that were copied with it, and deletes nothing in the original's folders"). This is
what is left of J411.

Trigger: the cluster file is on the scheduler's own disk, and the checkpoints and analysts' files
are on shared storage. The copy starts on a machine that sees only the shared storage. A mount
namespace stands for that machine. With --control it sees the original's folder too.

Cause: `relocation.locate` takes it for a move if the former folder is missing and its mount is
there. Every machine has the mount `/`.
"""

import json
import shutil
import subprocess
import time

from kit import CONTROL, Cluster, free_port, kill, said, until, verdict

SUBMIT = """
    import os, dask
    from tidegraph import Client

    with Client(progress=False) as client:
        job = client.submit(dask.delayed(os.urandom)(100_000), detach=True)
        print("JOB", job.id, job.result()[:8].hex())
"""
COLLECT = """
    import sys
    from tidegraph import Client

    with Client(progress=False) as client:
        try:
            print("CAME", client.job(sys.argv[1]).result(60)[:8].hex())
        except Exception as error:
            print("CAME", type(error).__name__, str(error).splitlines()[0])
"""


def address(file):
    return json.loads(file.read_text())["address"]


def main():
    with Cluster() as c:
        storage, trial = c.root / "checkpoints", c.root / "trial"
        c.start_scheduler(*(options := ["--checkpoint-dir", storage]))
        ada = c.root / "ada.json"  # in her own home
        c.cli("user", "add", "ada", "-o", ada)
        c.start_workers(1)
        job, wanted = said(c.script(SUBMIT, file=ada), "JOB").split()
        kill(*c.workers)
        time.sleep(1)
        c.stop_scheduler()
        before, file = address(ada), c.file

        trial.mkdir()
        subprocess.run(["cp", "-a", c.lab, storage, trial], check=True)
        c.file = trial / "lab" / "cluster.json"
        hide = "true" if CONTROL else f"mount -t tmpfs other {c.lab}"
        machine = ["unshare", "-m", "--map-current-user", "--keep-caps"]
        machine += ["sh", "-c", f'{hide} && exec "$@"', "sh"]
        words = ["scheduler", "--cluster-file", c.file, "--checkpoint-dir", trial / "checkpoints"]
        words += ["--listen", f"127.0.0.1:{free_port()}"]
        c.scheduler = c.launch("copy", [*machine, *c.tidegraph, *words])
        until(lambda: "scheduler at " in c.scheduler.log.read_text(), 30, "the copy")
        c.cli("cancel", job)  # to clear the copy out
        time.sleep(3)
        c.stop_scheduler()
        is_redirected = address(ada) != before
        print("the original's analyst was sent to the copy:", is_redirected)
        print("results left in the original's folder:", len([*storage.glob("*/*/results-*")]))
        shutil.rmtree(trial)

        c.file = file
        c.start_scheduler(*options)
        c.start_workers(1)
        came = said(c.script(COLLECT, job, file=ada, name="collect"), "CAME")
        print(f"expected from the original: {wanted}\ncame: {came}")
        return came == wanted and not is_redirected


verdict(main)
