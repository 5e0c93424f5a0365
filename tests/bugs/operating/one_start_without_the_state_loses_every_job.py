"""One start that is not told of --state-dir loses every confirmed job, and deletes their results on storage (B11, D7).

A detached job is done, with its results in --checkpoint-dir. The operator starts the scheduler once without --state-dir,
as from a shell that lacks TIDEGRAPH_STATE_DIR, or with a relative one from another folder. It has noted where its state
is, and that is intact. Yet it starts afresh without a word, and deletes the results. The right command, a moment later,
finds the real state to be "an old copy".

--control gives the option each time. --no-state is the same with that flag for one start.
"""

import os
import sys

from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        storage, right = cluster.folder / "storage", ["--state-dir", cluster.folder / "state"]
        wrong = ["--no-state"] if "--no-state" in sys.argv else []
        results = lambda: [x.name for x in storage.rglob("results-*")]
        cluster.options = ["--checkpoint-dir", storage]
        cluster.start_scheduler(*right)
        (worker,) = cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            value = (job := client.submit(os.urandom, 100_000, detach=True)).result(60)
        cluster.stop_scheduler()
        worker.kill()
        say("results on storage:", results())
        slip = cluster.start_scheduler(*(right if CONTROL else wrong), must=False)
        if slip.poll() is None:
            cluster.stop_scheduler()
        say("first start:", slip.log.read_text().strip())
        say("results on storage:", results())
        say("second start:", cluster.start_scheduler(*right).log.read_text().strip())
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                return client.job(job.id).result(60) != value
            except tidegraph.ClusterError as error:
                say(repr(error))
                return True


main(shows_bug)
