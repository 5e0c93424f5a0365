"""One flipped bit in the scheduler's spool destroys every chunk of a persisted array (B8).

A worker dies, and the input for making its chunks again cannot be read. The chunks on the other
worker need nothing from the spool, and should still be read. In the control no bit is flipped.
With ``--futures``, one call of a ``map`` has finished before the other's input proves damaged.
"""

import operator
import os
import sys
import time
from pathlib import Path

import dask
from kit import CONTROL, PROMISE, HarnessError, main, say, until, within
from kit.operating import Cluster

from tidegraph import Client, wait

MARK = b"damage here"


def damage(cluster):
    """Gives whether it found anything. A spool's file has no name."""
    for path in Path(f"/proc/{cluster.scheduler.pid}/fd").iterdir():
        if os.path.realpath(path).startswith(f"{cluster.folder}/spool"):
            with open(path, "r+b", buffering=0) as file:
                if MARK in (data := file.read()):
                    os.pwrite(file.fileno(), data if CONTROL else data.replace(MARK, MARK.capitalize()), 0)
                    return True
    return False


def marked():
    return os.urandom(1 << 20) + MARK + os.urandom(1 << 20)


def widen(data, gate=None):
    while gate and not gate.exists():
        time.sleep(0.1)
    return data * 2


def persisted(cluster, client):
    cluster.start_workers(1, "--memory-limit", "400MB")
    (large,) = cluster.start_workers(1, "--memory-limit", "3GB", "--resources", "large=1")
    with dask.annotate(resources={"large": 1}):
        huge = dask.delayed(operator.mul)(marked(), 220)  # which no other worker can hold
    small, huge = dask.persist(dask.delayed(os.urandom)(1 << 20), huge)
    wait([small, huge], timeout=PROMISE)
    right = small.compute()
    until(lambda: damage(cluster), 30, "the spool")
    large.kill()
    cluster.start_workers(1, "--memory-limit", "3GB", "--resources", "large=1")
    found = within(PROMISE, dask.delayed(len)(huge).compute)
    say("the large chunk gives", repr(found))
    if isinstance(found, int) != CONTROL:
        raise HarnessError("the damage was not what decided that")
    found = within(PROMISE, dask.delayed(sum)(small).compute)
    return found != sum(right) and f"the other chunk gave {found!r}"


def futures(cluster, client):
    (first,) = cluster.start_workers(1, "--drain-grace", "5")
    gate = cluster.work / "gate"
    done, stuck = client.map(widen, [b"x" * 50_000, marked()], [None, gate])
    wait(done, timeout=PROMISE)
    until(lambda: damage(cluster), 30, "the spool")
    cluster.start_workers(1)
    first.terminate()
    first.wait(PROMISE)
    gate.touch()
    error = within(PROMISE, stuck.exception)
    if ("spool disk" in str(error)) == CONTROL:
        return f"the second call gave {error!r}"
    found = within(PROMISE, lambda: client.submit(len, done).result())
    return found != 100_000 and f"a reader of the finished call gave {found!r}"


def check():
    with Cluster() as cluster:
        cluster.start_scheduler("--spool-dir", cluster.folder / "spool", "--checkpoint-seconds", "3600")
        with Client(cluster.file, progress=False) as client:
            return (futures if "--futures" in sys.argv else persisted)(cluster, client)


main(check)
