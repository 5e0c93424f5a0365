"""A ``Parallel`` that is under way fails if a batch falls due while the scheduler is restarted.

Other waiting calls carry on. Here its input holds the batch back until the scheduler has gone,
which short calls do by chance. In the control there is no restart.
"""

import threading

import joblib
from kit import CONTROL, Background, main, until
from kit.core import Cluster

from tidegraph import Client


def check():
    halfway, go_on = threading.Event(), threading.Event()

    def calls():
        for number in range(40):
            if number == 20:
                halfway.set()
                go_on.wait()
            yield joblib.delayed(abs)(number)

    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        Client(cluster.file, default=True)
        search = Background(joblib.Parallel(n_jobs=2, backend="tidegraph", batch_size=1), calls())
        until(halfway.is_set, 90, "half the calls")
        if not CONTROL:
            cluster.scheduler.kill()
            cluster.scheduler.wait()
            go_on.set()
            search.wait(10)
            cluster.start_scheduler()
        go_on.set()
        search.wait(90)
        return search.value != list(range(40)) and f"Parallel: {search}"


main(check)
