"""With a long --lease, workers that drain while the scheduler is silent save nothing.

Breaks P118: "Irreplaceable data reaches that folder even with no scheduler."

The scheduler's machine goes silent, as in a power cut, which SIGSTOP stands for here. The workers
get SIGTERM and their whole default grace. ``Incarnation._must_bequeath`` saves only once a share of
the lease has passed, even as the worker exits. With a long lease the grace ends first.

--control keeps the default lease.
"""

import signal
import time

from kit import CONTROL, Cluster, kill, said, send, until, verdict

ADA = """
    import hashlib, os, pathlib, time
    import dask
    from tidegraph import Client

    def digest(values):
        return hashlib.md5(b"".join(values)).hexdigest()

    with Client(progress=False) as client:
        kept = client.persist([dask.delayed(os.urandom, pure=False)(100_000) for _ in range(4)])
        before = digest(dask.compute(*kept))
        print("READY", flush=True)
        while not pathlib.Path("go").exists():
            time.sleep(0.1)
        try:
            print("SAME", digest(dask.compute(*kept)) == before)
        except Exception as error:
            print("SAME", False, type(error).__name__, error)
"""


def main():
    with Cluster() as cluster:
        packs = cluster.root / "checkpoints"
        cluster.options += ["--checkpoint-dir", packs, "--lease", "15" if CONTROL else "300"]
        cluster.start_scheduler()
        cluster.start_workers(2)
        script = cluster.launch_script(ADA, file=cluster.user("ada"))
        until(lambda: "READY" in script.log.read_text(), 90, "the data")
        time.sleep(1)
        send(cluster.scheduler, signal.SIGSTOP)
        cluster.drain_all()
        print("notes of saved data:", len(list(packs.glob("*/*.left"))))
        kill(cluster.scheduler)
        cluster.start_scheduler()
        cluster.start_workers(2)
        (cluster.work / "go").touch()
        script.wait(200)
        print(output := script.log.read_text())
    if not (is_kept := said(output, "SAME") == "True"):
        print("BUG: the persisted data is lost")
    return is_kept


verdict(main)
