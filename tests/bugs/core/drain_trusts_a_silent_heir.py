"""A drain does not save a value whose other copy is on a worker that has stopped answering.

One machine vanishes, and its lease has yet to run out. The other is preempted with 12 s of notice. It waits all
that time beside working ``--checkpoint-dir`` storage, and saves nothing, since the silent worker's copy counts
as an heir. A finished future of random bytes is lost.

With ``--control`` the first worker is killed, which is noticed at once.
"""

import os
import signal
import tempfile
import zlib

from kit import CONTROL, kill, main, send
from kit.core import Cluster

import tidegraph


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        draining, vanishing = cluster.add_workers(2, "--drain-grace", "12")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(os.urandom, 100_000)
        check = client.submit(zlib.crc32, future).result(60)
        kill(vanishing) if CONTROL else send(vanishing, signal.SIGSTOP)
        draining.terminate()
        draining.wait(60)
        kill(vanishing)
        print("packs saved:", cluster.status()["counters"].get("packs saved", 0))
        cluster.add_workers(1)
        try:
            return client.submit(zlib.crc32, future).result(60) != check
        except tidegraph.TaskError as error:
            print(repr(error))
            return True


main(scenario)
