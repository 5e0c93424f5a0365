"""A user who is over their memory cap loses finished futures when the pool is replaced.

Breaks P90 ("Results that were reported done are kept") and P118.

Ada's futures have finished, and the operator then caps her below what they hold. Both workers get
SIGTERM, and save the values to --checkpoint-dir. One exits a few seconds before the other. The
values that only the checkpoint now has are not DONE but RESTORING, so ``keeping._unfinished_calls``
counts them as unfinished work, and ``limits._enforce_cap`` fails them.

--control leaves out the cap.
"""

import time

from kit import CONTROL, Cluster, said, until, verdict

ADA = """
    import hashlib, os, pathlib, time
    from tidegraph import Client

    def make(n):
        time.sleep(0.2)
        return os.urandom(5_000_000)

    def digest(data):
        return hashlib.md5(data).hexdigest()

    with Client(progress=False) as client:
        futures = client.map(make, range(16))
        before = client.gather(client.map(digest, futures))
        print("READY", flush=True)
        while not pathlib.Path("go").exists():
            time.sleep(0.1)
        lost = 0
        for future, old in zip(futures, before):
            try:
                lost += digest(future.result(timeout=60)) != old
            except Exception as error:
                lost += 1
                print("ERROR", type(error).__name__, error)
        print("LOST", lost)
"""


def main():
    with Cluster() as cluster:
        cluster.start_scheduler("--checkpoint-dir", cluster.root / "checkpoints")
        ada = cluster.user("ada")
        cluster.start_workers(1, "--drain-grace", "5")
        cluster.start_workers(1, "--drain-grace", "10")
        script = cluster.launch_script(ADA, file=ada)
        until(lambda: "READY" in script.log.read_text(), 90, "the futures")
        if not CONTROL:
            cluster.cli("user", "cap", "ada", "--memory", "10MB")
        time.sleep(13)
        cluster.drain_all()
        cluster.cli("user", "cap", "ada", "--memory", "0")
        cluster.start_workers(2)
        (cluster.work / "go").touch()
        script.wait(150)
        print(output := script.log.read_text())
        if lost := int(said(output, "LOST")):
            print(f"BUG: {lost} of 16 finished futures are lost")
        return not lost


verdict(main)
