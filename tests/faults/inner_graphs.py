"""Tasks that compute graphs of their own. This is run as a script is, so its functions travel."""

import contextlib
import functools
import importlib
import math
import os
import threading
import time
import uuid
from unittest import mock

import dask
import dask.array as da
import numpy as np
import xarray as xr

from tidegraph import at_most_once
from tidegraph.integrations.in_executor import large_computes
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.runtime.executor.spreading import Spreading

COUNT = 30


def compute(function, *arguments, allowed=True, **options):
    """Calls it for each number, after a task that makes the graph look large."""
    first = dask.delayed(lambda: time.sleep(0.2) or 0, pure=False)()
    each = dask.delayed(lambda n, _: function(n, *arguments), pure=False)
    with dask.config.set({"tidegraph.spread": allowed}):
        return list(dask.compute(*[each(n, first) for n in range(COUNT)], **options))


def unasked():
    """Whether each of these is right, with no leave to work on copies."""
    seen = []

    def add(x):
        time.sleep(0 if seen else 0.2)
        seen.append(x)
        return x

    pids = compute(lambda _: os.getpid(), allowed=False)
    compute(add, allowed=False)
    calls = len(seen)
    blocks = da.arange(COUNT, chunks=1).map_blocks(add, meta=np.zeros(0, int))
    seen.clear()
    blocks.sum().compute()
    return os.getpid() not in pids, calls == COUNT, len(seen) == COUNT


def anomaly():
    x = xr.DataArray(da.random.default_rng(0).random((600, 100_000), chunks=(10, -1)))
    return float((x - x.mean("dim_0")).std().compute())


@contextlib.contextmanager
def eagerly():
    """Any compute looks large at once. Gives what came of each offer to the cluster."""
    outcomes, spread = [], Spreading.spread

    def noting(*arguments, **named):
        try:
            result = spread(*arguments, **named)
        except Exception as error:
            outcomes.append(str(error))
            raise
        outcomes.append("moved")
        return result

    limits = {"_TRIAL_SECONDS": 0, "_LARGE_SECONDS": -1}
    with (
        mock.patch.object(Spreading, "spread", noting),
        mock.patch.multiple(large_computes, **limits),
    ):
        yield outcomes


def adding(how):
    out = np.zeros(4)
    ones = (da.arange(COUNT, chunks=1).sum() > 0) * da.ones(4)
    add = functools.partial(np.add, 1, **({"out": out} if how == "by name" else {}))
    with eagerly() as outcomes:
        ones.map_blocks(add, *[out] * (how == "by place"), meta=np.zeros(0)).compute()
    return out.tolist(), outcomes


def patching(name, value):
    with eagerly() as outcomes, mock.patch(name, value):
        return set(compute(lambda _: math.cos(math.pi))), outcomes


def meeting():
    """Its blocks wait for each other."""
    barrier = threading.Barrier(2, timeout=20)
    blocks = da.arange(COUNT, chunks=1).map_blocks(lambda x: x + barrier.wait(), meta=np.zeros(0))
    with dask.config.set(num_workers=2):
        return int(blocks.sum().compute())


def note(folder, what):
    with unrecorded(), (folder / what).open("a") as file:
        file.write(f"{os.getppid()} {os.getpid()}\n")


def gated(folder):
    """Gives the sum of some arrays, and whether any was made in this process."""

    def step(n):
        note(folder, "steps")
        while not (folder / "gate").exists():
            time.sleep(0.01)
        return np.full(20_000, n), os.getpid()

    note(folder, "parents")
    arrays, pids = zip(*compute(step), strict=True)
    return int(sum(arrays)[-1]), os.getpid() in pids


def is_spread(**options):
    return os.getpid() not in compute(lambda _: os.getpid(), **options)


def small():
    pids = dask.compute(*[dask.delayed(os.getpid, pure=False)() for _ in range(15)])
    return set(pids) == {os.getpid()}


def after_writing(folder):
    (folder / "own").write_text("x")
    return is_spread()


def caching():
    def cache(n):
        with open(f"{os.environ['XDG_CACHE_HOME']}/{n}", "w") as file:
            file.write("x")
        return os.getpid()

    cache(uuid.uuid1())
    return os.getpid() not in compute(cache)


def appending(folder):
    def append(n):
        with (folder / "lines").open("a") as file:
            file.write(f"{n}\n")
        return os.getpid()

    return set(compute(append)) == {os.getpid()}


def filling():
    out = np.zeros(COUNT)
    compute(lambda n: out.__setitem__(n, 1))
    return out.all()


def locking():
    return set(compute(lambda _, lock: os.getpid(), threading.Lock())) == {os.getpid()}


def with_changed_module():
    from tests.support import tasks

    tasks.CHANGED = True
    return all(compute(lambda _: getattr(tasks, "CHANGED", False)))


def with_settings(folder):
    def look(_):
        seen = np.geterr()["divide"], dask.config.get("inner"), os.environ["INNER"], os.getcwd()
        return seen, os.getpid()

    os.chdir(folder)
    os.environ["INNER"] = "set"
    with np.errstate(divide="raise"), dask.config.set(inner=7):
        seen, pids = zip(*compute(look), strict=True)
    return set(seen), os.getpid() in pids


def seeded(name):
    importlib.import_module(name).seed(7)
    drawn = compute(lambda _: importlib.import_module(name).random())
    (library := importlib.import_module(name)).seed(7)
    return sorted(drawn), sorted(library.random() for _ in range(COUNT))


def raising():
    return compute(lambda n: int("seven") if n == 7 else n)


@at_most_once
def once(folder):
    marked = at_most_once(lambda _: note(folder, "once") or os.getpid())
    return set(compute(marked)) == {os.getpid()}


def nested():
    return compute(lambda n: n > 0 or not is_spread()) == [True] * COUNT
