"""A restart that changes whether links are encrypted locks out every worker and analyst, silently.

By default the scheduler is restarted with ``--tls``, as security.md advises for tunnels. It resumes
its graphs, but the files that it issued are left as they were, so nobody can connect. After a lease
it gives up the workers, and a finished detached job is lost, even once every file is issued again.

With ``--slip`` an encrypted cluster is restarted without ``--tls``, for one second, and then with it.
The certificates have been thrown away, and all issued files are useless for good.
With ``--control`` it is restarted with the same flags.
"""

import os
import sys
import time

import numpy as np
from kit import CONTROL, main, until
from kit.core import Cluster

import tidegraph

SLIP = "--slip" in sys.argv


def draw():
    return np.random.default_rng().random(10_000)


def scenario():
    with Cluster(*(["--tls"] if SLIP else [])) as cluster:

        def restart(*flags):
            before = open(cluster.file).read()
            cluster.scheduler.terminate()
            cluster.scheduler.wait()
            cluster.flags = flags
            cluster.start_scheduler()
            until(lambda: open(cluster.file).read() != before or cluster.scheduler.poll(), 30, "a restart")
            return cluster.scheduler.poll() is None

        file = os.path.join(cluster.folder, "private", "worker.json")
        cluster.command("worker-file", "--output", file)
        cluster.add_workers(2, file=file)
        user = cluster.user("ada")
        with tidegraph.Client(user, progress=False) as client:
            job = client.submit({"x": (draw,)}, "x", detach=True)
            expected = job.result(20)
        original = cluster.flags
        if CONTROL:
            restart(*original)
        elif not restart(*([] if SLIP else ["--tls"])) or SLIP:  # to refuse would be fine
            restart(*original)
        time.sleep(19)
        workers = len(cluster.status()["workers"])
        print(f"{workers} of 2 workers are there")
        if not workers:
            print("issuing all files again")
            cluster.command("worker-file", "--output", file)
            cluster.user("ada")
            time.sleep(3)
        with tidegraph.Client(user, progress=False) as client:
            try:
                return not (np.array_equal(client.job(job.id).result(20), expected) and workers == 2)
            except (tidegraph.TidegraphError, TimeoutError) as error:
                print(f"LOST: {type(error).__name__}: {error}"[:200])
                return True


main(scenario)
