"""A call that saves is paused or interrupted at its own steps, in the client."""

import contextlib
import itertools
import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from zarr.storage import FsspecStore

from tests.bugs.marks import expect
from tests.faults.rig import AMPLE, BRIEF, PATIENCE
from tests.faults.test_turns import elsewhere
from tests.support.stores import Bucket
from tests.support.waiting import eventually
from tidegraph import GraphLost, TargetInDoubt
from tidegraph.writes import claims, skeletons

pytestmark = pytest.mark.slow
cloudpickle.register_pickle_by_value(sys.modules[__name__])


def dataset(value, is_lazy=True):
    values = da.full(4, value, chunks=2) if is_lazy else np.full(4, value)
    return xr.Dataset({"n": ("t", values)}, {"t": np.full(4, value)}, {"value": value})


def frame(value):
    return dd.from_pandas(pd.DataFrame({"n": [value] * 4}), npartitions=2)


def in_bucket(folder):
    wrapped = AsyncFileSystemWrapper(Bucket(str(folder.parent)), asynchronous=True)
    return FsspecStore(wrapped, path=folder.name)


SAVERS = {
    "zarr": lambda to, n: dataset(n).to_zarr(to, mode="w"),
    "zarr in memory": lambda to, n: dataset(n, is_lazy=False).to_zarr(to, mode="w"),
    "zarr group": lambda to, n: dataset(n).to_zarr(to, mode="w", group="g" if n == 1 else None),
    "zarr added to": lambda to, n: dataset(n).to_zarr(to, mode="a" if n == 1 else "w"),
    "bucket": lambda to, n: dataset(n, is_lazy=False).to_zarr(in_bucket(to), mode="w"),
    "array": lambda to, n: da.full(4 + n, n, chunks=2).to_zarr(to, overwrite=True),
    "parquet": lambda to, n: frame(n).to_parquet(to, overwrite=True),
    "npy": lambda to, n: da.to_npy_stack(to, da.full(4 + n, n, chunks=2)),
    "netcdf": lambda to, n: dataset(n).to_netcdf(to),
}


def files_in(folder):
    names = (path for path in folder.rglob("*") if path.is_file())
    return {
        x: x.read_bytes() for x in names if ".tidegraph-" not in str(x) and x.suffix != ".partial"
    }


@pytest.mark.parametrize(
    ("saver", "ending"),
    [
        ("zarr", "a"),
        ("zarr", "a/t/c/0"),
        ("zarr in memory", "a/n/c/*"),
        ("zarr group", "a/*"),
        ("zarr added to", "a/t/c/*"),
        ("array", "a/*"),
        ("parquet", "a"),
        ("npy", "a/info"),
        ("netcdf", "a"),
        ("bucket", "a/t/c/0"),
    ],
)
def test_a_paused_call_changes_nothing_that_the_next_has_written(rig, saver, ending):
    """It is paused just as it is about to replace or remove this file, or to begin any there."""
    (out := rig.folder / "out").mkdir()
    save, marker, name = SAVERS[saver], rig.folder / "marker", str(out / ending)

    def hook(event, arguments):
        changes = event in ("os.rename", "shutil.rmtree") or (
            event == "open" and arguments[1] == "w"
        )
        is_there = any(name in (str(x), f"{os.path.dirname(str(x))}/*") for x in arguments[:2])
        if changes and is_there and not marker.exists():
            marker.touch()
            signal.raise_signal(signal.SIGSTOP)

    def first(_):
        sys.addaudithook(hook)
        with contextlib.suppress(GraphLost, FileNotFoundError):
            save(out / "a", 1)

    rig.start(1, BRIEF)
    save(out / "a", 3)
    script = elsewhere(rig, first)
    eventually(lambda: psutil.Process(script.process.pid).status() == "stopped", PATIENCE)
    if saver == "bucket":  # where nothing can stop its request
        before = files_in(out)
        with pytest.raises(TargetInDoubt, match="tidegraph release call-"):
            save(out / "a", 2)
        assert files_in(out) == before
        script.thaw()
        assert script.process.wait(PATIENCE) == 0
    save(out / "a", 2)
    written = files_in(out)
    script.thaw()
    assert script.process.wait(PATIENCE) == 0
    expect(files_in(out) == written, "it has changed the newer files")
    assert not list(out.rglob("*.partial"))


def interrupt_at(step):
    """Raise where Ctrl-C can: as a function begins, or as one of C's has returned."""
    steps, sources = (
        itertools.count(),
        (
            "tidegraph/writes/",
            "integrations/writers/",
            "client/holding",
            "client/file_savers",
            "client/writing",
            "client/turns",
        ),
    )

    def profile(frame, event, _):
        if event in ("call", "c_return"):
            while frame.f_code.co_filename.endswith("contextlib.py"):
                frame = frame.f_back
            name = frame.f_code.co_filename
            is_ours = name.endswith("client/client.py") or any(map(name.__contains__, sources))
            if is_ours and (place := (frame.f_code, frame.f_lasti, event)) not in seen:
                seen.add(place)
                if next(steps) == step:
                    reached.append(place)
                    raise KeyboardInterrupt

    seen, reached = set(), []
    sys.setprofile(profile)
    return reached


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("saver", ["netcdf", "parquet"])
def test_no_interrupt_keeps_a_later_write_waiting(rig, saver):
    rig.start(1, AMPLE)
    stride, kept = int(os.environ.get("INTERRUPT_STRIDE", 7)), []
    threads = ThreadPoolExecutor(1)
    earlier = set(claims._held)  # another test's failed write keeps its claim for a lease
    for step in itertools.count(0, stride):
        path = rig.folder / f"out-{step}"
        try:
            reached = interrupt_at(step)
            SAVERS[saver](path, 1)
        except KeyboardInterrupt as error:
            kept.append(error)  # as a notebook does, so that nothing is left to the collector
        finally:
            sys.setprofile(None)
        if not reached:
            break
        try:
            threads.submit(SAVERS[saver], path, 2).result(PATIENCE)
        except TimeoutError:
            for held in list(claims._held):
                held.close()
            pytest.fail(f"it waits after an interrupt at {reached}")
        read = xr.load_dataset(path) if saver == "netcdf" else pd.read_parquet(path)
        assert set(read.n.to_numpy().tolist()) == {2}
    threads.shutdown()
    assert len(kept) > 20 and set(claims._held) <= earlier and not skeletons._claimed
