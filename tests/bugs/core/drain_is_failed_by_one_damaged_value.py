"""One damaged value keeps a drain from saving any other of its graph; or a purged pack is never written again.

The only worker has spilled most of a ``map`` of 100 futures, and 8 bytes of a spill file are damaged. It drains, with
``--checkpoint-dir`` healthy. Every try at the pack stops at that value, so the 99 intact ones are lost too.

With ``--purged`` nothing is damaged. An earlier drain saved the futures, the next worker restored them, and then the
old packs were purged. That worker's drain believes that they are still saved, and writes nothing.
With ``--control`` there is neither.
"""

import contextlib
import glob
import os
import pathlib
import sys
import tempfile
import zlib

from kit import CONTROL, HarnessError, family, main
from kit.core import Cluster

import tidegraph

COUNT, SIZE = 100, 5_000_000


def damage_a_spill(worker, folder):
    for link in [x for pid in family(worker.pid) for x in glob.glob(f"/proc/{pid}/fd/*")]:
        with contextlib.suppress(OSError):
            if folder in os.readlink(link) and os.path.isfile(link) and os.path.getsize(link) >= SIZE:
                with open(link, "r+b") as file:
                    file.seek(100_000)
                    file.write(b"xxxxxxxx")
                return
    raise HarnessError("no spill file")


def scenario():
    storage, spill = tempfile.TemporaryDirectory(), tempfile.TemporaryDirectory()
    with storage, spill, Cluster("--checkpoint-dir", storage.name) as cluster:
        flags = "--drain-grace", "10", "--memory-limit", "300MB", "--spill-dir", spill.name
        (worker,) = cluster.add_workers(1, *flags)
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        purged = "--purged" in sys.argv
        futures = client.map(os.urandom, [SIZE] * (3 if purged else COUNT))
        checks = [zlib.crc32(x.result(60)) for x in futures]
        if purged:
            worker.terminate()
            worker.wait(60)
            (worker,) = cluster.add_workers(1, *flags)
            client.gather(client.map(len, futures))
            for pack in () if CONTROL else list(pathlib.Path(storage.name).rglob("*.pack")):
                pack.unlink()
        elif not CONTROL:
            damage_a_spill(worker, spill.name)
        worker.terminate()
        worker.wait(60)
        print({k: n for k, n in cluster.status()["counters"].items() if "packs" in k})
        cluster.add_workers(1)
        lost = 0
        for reader, check in zip([client.submit(zlib.crc32, x) for x in futures], checks):
            try:
                lost += reader.result(60) != check
            except tidegraph.TidegraphError:
                lost += 1
        print(f"{lost} of {len(futures)} futures were lost")
        return lost > (not purged)


main(scenario)
