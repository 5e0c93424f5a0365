"""Tasks each write one unseeded draw to a file of their own, and return its path. The paths are
persisted. Then three of four workers are killed, so that some paths lose both their copies.

The draw comes out differently, and only the lost paths' files are rewritten at first. A job that
reads the files through those paths is not held back, and returns a mixture of the two draws.

With --sibling a sum of the draw is persisted in the same call, and lost. The other files are then
never rewritten, and every later reader of the paths gets the mixture, with no error.
With --control the draw is seeded.
"""

import os
import sys
import time

import dask
from kit import CONTROL, PROMISE, Background, HarnessError, kill, main, say, wait_until, within
from kit.liveness import Cluster

FILES = 24
SIBLING = "--sibling" in sys.argv


def draw(seeded):
    return ("a seeded" if seeded else os.urandom(4).hex()) * 500_000


def write(path, value):
    if path.with_name("killed").exists():
        try:
            path.with_name("first").mkdir()
        except FileExistsError:  # the other repeats are slower
            while not path.with_name("gate").exists():
                time.sleep(0.05)
    else:
        time.sleep(0.3)  # so that every worker has some
    path.write_text(value[:8])
    return path


def read(path):
    return path.read_text()


def label(value, number):
    time.sleep(0.3)
    return f"{value[:8]}-{number}"


def check(tries=4):
    with Cluster() as cluster:
        workers = [cluster.worker("--slots", "2", memory="1GB") for _ in range(4)]
        cluster.await_workers(4)
        cluster.client("ada", default=True)
        root = cluster.root
        value = dask.delayed(draw)(CONTROL)
        with dask.annotate(retries=int("--unvouched" not in sys.argv)):  # without, they are undone first
            paths = [dask.delayed(write)(root / f"{n}.txt", value) for n in range(FILES)]
        labels = [dask.delayed(label)(value, n) for n in range(FILES * SIBLING)]
        paths, labels = dask.persist(paths, labels)
        say(before := set(dask.compute(*map(dask.delayed(read), paths))))
        (root / "killed").touch()
        if SIBLING:
            (root / "gate").touch()
        kill(*workers[:3])
        for _ in range(2):
            cluster.worker("--slots", "2", memory="1GB")
        if not wait_until((root / "first").exists, 60):  # the survivor had a copy of every path
            found = within(PROMISE, lambda: set(dask.compute(*map(dask.delayed(read), paths))))
            if found != before or (root / "first").exists() or not tries:
                raise HarnessError(f"nothing was repeated, and a reader got {found!r}")
            return check(tries - 1)
        if SIBLING:
            time.sleep(10)
        reader = Background(dask.compute, *map(dask.delayed(read), paths))
        reader.wait(5)
        (root / "gate").touch()
        reader.wait(PROMISE)
        say(reader)
        time.sleep(3)
        say("on disk", {x.read_text() for x in root.glob("[0-9]*.txt")})
        if not reader.error and len(set(reader.value)) != 1:
            return f"one job read {set(reader.value)}, with no error"


main(check)
