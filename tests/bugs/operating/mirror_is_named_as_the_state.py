"""A start that names the mirror's folder as --state-dir begins afresh without a word, and loses every confirmed job (B11, D4).

The state's disk has died, and the operator points --state-dir at the folder with the surviving copy. The check that refuses a
fresh start while the last state or mirror has a detached job skips any folder that is given now, in whichever role. The fresh
start makes the mirror an old copy, so the right command cannot bring the job back.

--swap loses no disk, and only exchanges the two options. --control first tries an unrelated empty folder, which is refused.
"""

import os
import shutil
import sys

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        state, mirror = cluster.folder / "state", cluster.folder / "mirror"
        right = ["--state-dir", state, "--state-mirror", mirror]
        cluster.start_scheduler(*right)
        (worker,) = cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            value = (job := client.submit(os.urandom, 100_000, detach=True)).result(60)
        cluster.stop_scheduler()
        worker.kill()
        if "--swap" in sys.argv:
            wrong = ["--state-dir", mirror, "--state-mirror", state]
        else:
            shutil.rmtree(state)
            wrong = ["--state-dir", cluster.folder / "other" if CONTROL else mirror]
        started = cluster.start_scheduler(*wrong, must=False)
        say("the first start:", started.log.read_text().strip())
        if started.poll() is None:
            cluster.stop_scheduler()
        say("the right command:", cluster.start_scheduler(*right).log.read_text().strip())
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                return client.job(job.id).result(30) != value
            except tidegraph.ClusterError as error:
                say(repr(error))
                return True


main(shows_bug)
