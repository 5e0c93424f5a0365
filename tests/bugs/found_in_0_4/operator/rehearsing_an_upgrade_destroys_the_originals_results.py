"""Rehearsing the upgrade on a copy deletes the original's results, if the cluster has a --state-dir.

Promises: P80, and operating.md ("To try a backup or rehearse an upgrade ... It updates only the
cluster files that were copied with it, and deletes nothing in the original's folders"). This is
what is left of J411.

Trigger: the last start was by an earlier release, with --state-dir. Everything is copied to other
paths, as that page says, and this release is started there. --control leaves the state in its
default folder.

Cause: an earlier release recorded no `home`, and `relocation._home_of` finds one only for a state
inside the private folder. `locate` then takes the copy for the cluster itself.
"""

import json
import shutil
import subprocess
import time

from kit import CONTROL, NEW, OLD, CannotTell, Cluster, free_port, kill, said, verdict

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


def options_in(site):
    state = [] if CONTROL else ["--state-dir", site / "state"]
    return ["--checkpoint-dir", site / "checkpoints", *state]


def main():
    if not OLD:
        raise CannotTell("$OLD_PYTHON is not set")
    with Cluster(python=OLD) as c:
        storage, trial, options = c.root / "checkpoints", c.root / "trial", options_in(c.root)
        c.start_scheduler(*options)
        ada = c.root / "ada.json"  # in her own home
        c.cli("user", "add", "ada", "-o", ada)
        c.start_workers(1)
        job, wanted = said(c.script(SUBMIT, file=ada), "JOB").split()
        kill(*c.workers)
        time.sleep(1)
        c.stop_scheduler()
        before, file = address(ada), c.file

        trial.mkdir()
        folders = [c.lab, storage, *[c.root / "state"] * (not CONTROL)]
        subprocess.run(["cp", "-a", *folders, trial], check=True)
        c.python, c.file = NEW, trial / "lab" / "cluster.json"
        c.start_scheduler(*options_in(trial), port=free_port())
        c.cli("cancel", job)  # to clear the copy out
        time.sleep(3)
        c.stop_scheduler()
        is_redirected = address(ada) != before
        print("the original's analyst was sent to the copy:", is_redirected)
        print("results left in the original's folder:", len([*storage.glob("*/*/results-*")]))
        shutil.rmtree(trial)

        c.python, c.file = OLD, file
        c.start_scheduler(*options)
        c.start_workers(1)
        came = said(c.script(COLLECT, job, file=ada, name="collect"), "CAME")
        print(f"expected from the original: {wanted}\ncame: {came}")
        return came == wanted and not is_redirected


verdict(main)
