"""A drain writes again what storage already has, in one pack with what it has not. If that does not fit, the new is lost.

One drain saves the finished part of a ``map``, 60 MB, on storage of 100 MB. The next worker restores that, finishes
the last call, of 2 MB, and drains. Its pack would have all 62 MB, so every try fails, though 40 MB are free.

With ``--control`` the storage has 200 MB. Needs root and `unshare`.
"""

import os
import subprocess
import sys
import tempfile
import time
import zlib

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

from kit import CONTROL, HarnessError, main
from kit.core import Cluster

import tidegraph


def make(size, folder):
    while size < 10_000_000 and not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return os.urandom(size)


def check(storage):
    with Cluster("--checkpoint-dir", storage) as cluster:
        (first,) = cluster.add_workers(1, "--drain-grace", "5")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        *old, new = client.map(make, [20_000_000] * 3 + [2_000_000], [cluster.shared] * 4)
        checks = [zlib.crc32(x.result(30)) for x in old]
        first.terminate()
        first.wait(60)
        open(f"{cluster.shared}/go", "w").close()
        (second,) = cluster.add_workers(1, "--drain-grace", "10")
        if client.gather(client.map(zlib.crc32, old)) != checks:
            raise HarnessError("the first drain did not save everything")
        expected = zlib.crc32(new.result(30))
        second.terminate()
        second.wait(60)
        print({k: n for k, n in cluster.status()["counters"].items() if "packs" in k})
        cluster.add_workers(1)
        try:
            return client.submit(zlib.crc32, new).result(30) != expected
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


def scenario():
    with tempfile.TemporaryDirectory() as storage:
        size = f"size={200 if CONTROL else 100}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "storage", storage], check=True)
        try:
            return check(storage)
        finally:
            subprocess.run(["umount", "-l", storage], check=False)


main(scenario)
