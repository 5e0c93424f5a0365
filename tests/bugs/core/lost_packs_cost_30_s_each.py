"""Each saved step of a chain of futures costs 30 s, one after another, once its pack has gone.

A drain saves a chain of five quick, repeatable calls. The next worker restores them, and their user drops all but
the last. Later the checkpoint folder's files are purged and that worker is killed. The last value is tried for two
leases before it is made again. Only then is the one before it asked for, and tried for as long, and so on.

With ``--control`` the files are left alone.
"""

import gc
import pathlib
import tempfile
import time

from kit import CONTROL, HarnessError, kill, main
from kit.core import Cluster

import tidegraph

STEPS = 5


def step(x):
    return x + b"x"


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        (first,) = cluster.add_workers(1, "--drain-grace", "6")
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        chain = [client.submit(bytes, 1_000_000)]
        while len(chain) < STEPS:
            chain[-1].result(60)
            chain.append(client.submit(step, chain[-1]))
        size = len(chain[-1].result(60))
        first.terminate()
        first.wait(60)
        (second,) = cluster.add_workers(1)
        client.gather(client.map(len, chain))
        del chain[:-1]
        gc.collect()
        time.sleep(2)
        if not (packs := list(pathlib.Path(storage.name).rglob("*.pack"))):
            raise HarnessError("the drain saved nothing")
        for pack in () if CONTROL else packs:
            pack.unlink()
        kill(second)
        cluster.add_workers(1)
        began = time.monotonic()
        try:
            return client.submit(len, chain[-1]).result(200) != size or time.monotonic() - began > 65
        except TimeoutError:
            return True
        finally:
            given_up = cluster.status()["counters"].get("values not restored", 0)
            print(f"{time.monotonic() - began:.0f} s, with {given_up} saved values given up")


main(scenario)
