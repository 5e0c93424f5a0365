"""Once history.sqlite is damaged, `tidegraph jobs` and `usage` fail, even for later jobs (B12).

The scheduler neither sets the file aside nor begins another. Jobs and their results are unharmed.

--removed then deletes the file. --control leaves it alone.
"""

import sys

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            (early := client.submit(abs, -1, detach=True)).result(60)
        cluster.cli("jobs")
        cluster.stop_scheduler()
        history = cluster.state.parent / "history.sqlite"
        if not CONTROL:
            history.write_bytes(b"\xff" * history.stat().st_size)
        if "--removed" in sys.argv:
            history.unlink()
        cluster.start_scheduler()
        with tidegraph.Client(cluster.file, progress=False) as client:
            late = client.submit(abs, -2, detach=True)
            if (client.job(early.id).result(60), late.result(60)) != (1, 2):
                raise HarnessError("more than the history was lost")
        jobs, usage = (cluster.cli(command, check=False) for command in ("jobs", "usage"))
        say(jobs.stdout, jobs.stderr, usage.stdout, usage.stderr)
        return bool(jobs.returncode or usage.returncode) or late.id not in jobs.stdout


main(shows_bug)
