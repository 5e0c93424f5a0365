"""A clean restart of `tidegraph up` loses a confirmed job's at_most_once result, though --checkpoint-dir could take it (B9, B11, D2, L8).

SIGTERM, which is how a scheduler is restarted or upgraded, makes `up` stop its workers with SIGINT. They do not drain, so nothing is saved.

--control drains the workers first, with `tidegraph drain`.
"""

import os
import time

from kit import CONTROL, TIDEGRAPH, main, say, until
from kit.operating import Cluster

import tidegraph


def gate(value, path):
    open(f"{path}.entered", "w").close()
    while not os.path.exists(path):
        time.sleep(0.1)
    return len(value)


def shows_bug():
    with Cluster() as cluster:

        def up():
            options = ["--workers", 2, "--checkpoint-dir", cluster.folder / "storage", "--drain-grace", 5]
            process = cluster.spawn("up", [*TIDEGRAPH, "up", "--cluster-file", cluster.file, "--listen", f"127.0.0.1:{cluster.port}", *options])
            until(lambda: process.log.read_text().count("joined from") == 2, 60, "the workers")
            return process

        first = up()
        with tidegraph.Client(cluster.file, progress=False) as client:
            graph = {"x": (tidegraph.at_most_once(os.urandom), 100_000), "y": (gate, "x", str(cluster.work / "gate"))}
            job = client.submit(graph, "y", detach=True)
            until((cluster.work / "gate.entered").exists, 60, "the second task")
        time.sleep(5)
        if CONTROL:
            cluster.cli("drain", "1", "2", "--wait")
        first.terminate()
        first.wait(60)
        (cluster.work / "gate").touch()
        up()
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                return client.job(job.id).result(60) != 100_000
            except tidegraph.TidegraphError as error:
                say(repr(error))
                return True


main(shows_bug)
