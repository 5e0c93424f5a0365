"""A purge of empty folders while the scheduler is stopped, and another in its first minute, makes a drain lose a future (J61).

A clean stop removes the marker, so the first purge takes the root. Then the resumed scheduler makes it anew and does not mark it. ``--control`` has no second purge.
"""
import os, subprocess, time, zlib
from kit import CONTROL, main, say
from kit.operating import Cluster
import tidegraph

def shows_bug():
    with Cluster() as cluster:
        storage = cluster.folder / "storage"
        cluster.options += ["--checkpoint-dir", storage]
        cluster.start_scheduler()
        time.sleep(1)
        cluster.stop_scheduler()
        subprocess.run(["find", storage, "-mindepth", "1", "-type", "d", "-empty", "-delete"], check=True)
        say("after the stop:", list(storage.rglob("*")))
        cluster.start_scheduler()
        (worker,) = cluster.start_workers(1, "--drain-grace", 6)
        say("after the start:", list(storage.rglob("*")))
        if not CONTROL:
            subprocess.run(["find", storage, "-mindepth", "1", "-type", "d", "-empty", "-delete"], check=True)
        with tidegraph.Client(cluster.file, progress=False) as client:
            expected = zlib.crc32((future := client.submit(os.urandom, 200_000)).result(30))
            worker.terminate()
            worker.wait(60)
            cluster.start_workers(1)
            try:
                return client.submit(zlib.crc32, future).result(20) != expected
            except tidegraph.TidegraphError as error:
                say("LOST:", repr(error)[:200])
                return True

main(shows_bug)
