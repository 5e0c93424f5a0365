"""A detached job's results are never saved, though there is room, because another job's do not fit (B11, D4).

Two jobs finish while the disk is short of room. Some is then freed: ample for the small one, but not for the large one.
They finished together, so both try again in the same tick, every ten ticks, and each time the large one's bytes count against the small one.
Its results stay on the worker, and are lost with it.

--control cancels the large job. Needs root and `unshare`.
"""

import os
import subprocess
import sys
import time
import warnings

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    warnings.simplefilter("ignore")
    with Cluster() as cluster:
        (disk := cluster.folder / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "disk", disk], check=True)
        cluster.options = ["--state-dir", disk / "state", "--lease", 60]
        try:
            cluster.start_scheduler()
            (worker,) = cluster.start_workers(1)
            (disk / "filler").write_bytes(bytes(60 << 20))
            with tidegraph.Client(cluster.file, progress=False) as client:
                draw = tidegraph.at_most_once(os.urandom)
                jobs = [client.submit(draw, n << 20, detach=True) for n in (62, 2)]
                value = [job.result(90) for job in jobs][1]
                if CONTROL:
                    jobs[0].cancel()
                (disk / "filler").unlink()
                deadline = time.monotonic() + 150
                while time.monotonic() < deadline and not client.status().cluster.counters.get("results saved"):
                    time.sleep(0.2)
            say("on disk:", [x.name for x in disk.glob("state/*/results-*")])
            worker.kill()
            cluster.start_workers(1)
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(jobs[1].id).result(60) != value
                except tidegraph.TidegraphError as error:
                    say(repr(error))
                    return True
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(shows_bug)
