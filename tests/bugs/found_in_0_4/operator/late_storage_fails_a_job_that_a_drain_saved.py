"""A detached job fails for good if the checkpoint folder is late after the whole site was stopped.

Breaks P118, and operating.md: "If it is away at a start, the scheduler runs without it, and
irreplaceable values there wait for the next restart."

The scheduler is stopped, and then the workers, which save an at_most_once result unasked. At the
next start the folder is not there yet. The state knows of no pack, so the value is only *missing*,
and ``reinstating._is_overdue`` gives it up after two leases, whatever ``storage_away`` says. The
job cannot be retried once the folder is back. A value whose pack the state knows is waited for.

--control drains the workers before the scheduler stops. The folder is just as late.
"""

import time

from kit import CONTROL, Cluster, said, verdict

SUBMIT = """
    import os, pathlib, time
    import dask, tidegraph
    from tidegraph import Client

    @tidegraph.at_most_once
    def take_from_queue():
        return os.urandom(20_000_000)

    def process(data):
        while not pathlib.Path("go").exists():
            time.sleep(0.1)
        return len(data)

    with Client(progress=False) as client:
        client.submit(dask.delayed(bytes)(100_000), detach=True).wait()  # results on storage
        job = client.submit(dask.delayed(process)(dask.delayed(take_from_queue)()), detach=True)
        while job.progress().done < 1:
            time.sleep(0.1)
        print("JOB", job.id)
"""

COLLECT = """
    import sys
    from tidegraph import Client

    with Client(progress=False) as client:
        try:
            print("RESULT", client.job(sys.argv[1]).retry().result(60))
        except Exception as error:
            try:
                client.job(sys.argv[1]).result(1)
            except Exception as first:
                print("RESULT", type(first).__name__, first, "|", type(error).__name__)
"""


def main():
    with Cluster("--lease", "5") as cluster:
        packs, away = cluster.root / "checkpoints", cluster.root / "away"
        cluster.options += ["--checkpoint-dir", packs]
        cluster.start_scheduler()
        ada = cluster.user("ada")
        cluster.start_workers(2, "--drain-grace", "8")
        job = said(cluster.script(SUBMIT, file=ada), "JOB")
        time.sleep(1)
        if CONTROL:
            cluster.drain_all()
        cluster.stop_scheduler()
        cluster.drain_all()
        print("on storage:", [x.name for x in packs.glob("*/*-*/*") if x.stat().st_size > 2e7])
        (cluster.work / "go").touch()

        packs.rename(away)
        cluster.start_scheduler()
        cluster.start_workers(2)
        time.sleep(25)
        cluster.stop_scheduler()
        away.rename(packs)
        cluster.start_scheduler()
        time.sleep(3)
        print(result := said(cluster.script(COLLECT, job, file=ada, name="collect"), "RESULT"))
        print("on storage:", [x.name for x in packs.glob("*/*-*/*") if x.stat().st_size > 2e7])
    if result != "20000000":
        print("BUG: the job is lost, though its value was saved")
    return result == "20000000"


verdict(main)
