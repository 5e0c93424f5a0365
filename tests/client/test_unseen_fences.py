"""While a graph writes, no program finds anything of ours in their folder."""

import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow.fs as arrow
import pytest
import xarray as xr
import zarr

from tests.faults.network import require_namespaces
from tests.faults.rig import PATIENCE
from tests.support.folders import kept_for, leftovers
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import Client, TaskError
from tidegraph.filesystem import homes
from tidegraph.writes import rivals

pytestmark = pytest.mark.filterwarnings(
    "ignore:Consolidated", "ignore::tidegraph.UnsavedResultsWarning"
)


def rows(number):
    table = dask.delayed(lambda n: pd.DataFrame({"n": [n]}))(number)
    return dd.from_delayed([table, table.copy()], meta={"n": int})


def array(number):
    return da.from_delayed(dask.delayed(np.full)(2, number), (2,), int).rechunk(1)


def opened(path):
    return zarr.open_array(path, mode="a", shape=2, chunks=1, dtype=int)


WRITERS = {
    "csv": lambda to, n, **how: rows(n).to_csv(f"{to}-*.csv", **how),
    "one csv": lambda to, n, **how: rows(n).to_csv(f"{to}.csv", single_file=True, **how),
    "parquet": lambda to, n, **how: rows(n).to_parquet(to, **how),
    "hdf": lambda to, n, **how: rows(n).to_hdf(f"{to}.h5", "t", **how),
    "text": lambda to, n, **how: db.from_delayed(dask.delayed(lambda x: [str(x)])(n)).to_textfiles(
        f"{to}-*.txt", **how
    ),
    "store": lambda to, n, **how: da.store(array(n), opened(to), **how),
    "xarray": lambda to, n, **how: xr.Dataset({"v": ("t", array(n))}).to_zarr(to, mode="w", **how),
}


def counter(top, log):
    """Notes what a program and compiled code find, in a way that names none of it."""

    def count(*_):
        by_program = int(subprocess.check_output("find | wc -l", shell=True, cwd=top))
        found = arrow.LocalFileSystem().get_file_info(arrow.FileSelector(str(top), recursive=True))
        log.write_text(f"{by_program} {len(found)}")
        return 7

    return dask.delayed(count)


def touched(fence):
    return (fence / "lock").stat().st_mtime_ns


@pytest.mark.slow
@pytest.mark.parametrize("when", ["before", "before overwriting", "between"])
@pytest.mark.parametrize("kind", WRITERS)
def test_programs_and_compiled_code_count_what_they_would_serially(client, tmp_path, kind, when):
    def run(top, write=WRITERS[kind]):
        top.mkdir()
        count = counter(top, log := top.with_suffix(".log"))
        if when == "between":
            dask.compute(write(top / "b", count(write(top / "a", 1, compute=False)), compute=False))
        else:
            for number in [1] * (when != "before") + [count()]:
                write(top / "a", number)
        return log.read_text(), sorted(path.relative_to(top) for path in top.rglob("*"))

    ours = run(tmp_path / "ours")
    assert not leftovers(tmp_path)
    client.close()
    with dask.config.set(scheduler="sync"):
        assert ours == run(tmp_path / "serial")


@pytest.mark.parametrize("is_watched", [True, False])
def test_another_clusters_writer_waits_for_a_client_and_ousts_a_job_without_one(
    cluster, tmp_path, is_watched
):
    wait, target = waits_for(gate := tmp_path / "gate"), opened(out := tmp_path / "out")
    store = da.store(array(dask.delayed(lambda: (wait(), 1)[1])()), target, compute=False)
    script = f"""if True:
        import zarr
        from tidegraph.writes.claims import Claims
        (claims := Claims()).add({str(out)!r}, "")
        claims.take(None)
        zarr.open_array({str(out)!r})[:] = 2
        claims.close()
    """
    with ThreadPoolExecutor() as threads, Client(cluster) as first, Client(cluster) as second:
        job = first.submit(store, detach=True)
        if not is_watched:
            first.close()
        fences = kept_for(out)
        rival = threads.submit(subprocess.run, [sys.executable, "-c", script], check=True)
        if is_watched:  # until it has shown that it lives, more than once
            (fence,), touches = fences, set()
            eventually(lambda: touches.add(touched(fence)) or len(touches) > 3, PATIENCE)
            assert not rival.done()
        else:
            rival.result(PATIENCE)
        gate.touch()
        failure = threads.submit(second.job(job.id).result, PATIENCE).exception()
        rival.result(PATIENCE)
        second.job(job.id).cancel()
    assert failure is None if is_watched else "taken over" in str(failure)
    assert target[:].tolist() == [2, 2] and not leftovers(out)


@pytest.mark.slow
def test_a_client_shows_that_it_lives_in_a_sticky_folder(client, tmp_path):
    wait, target = waits_for(gate := tmp_path / "gate"), opened(out := tmp_path / "out")
    out.chmod(0o1777)
    store = da.store(array(dask.delayed(lambda: (wait(), 1)[1])()), target, compute=False)
    job = client.submit(store)
    before = touched(*kept_for(out))
    eventually(lambda: touched(*kept_for(out)) != before, PATIENCE)
    gate.touch()
    job.result(PATIENCE)
    assert target[:].tolist() == [1, 1] and not leftovers(out)


def test_many_writers_share_a_fence(client, tmp_path):
    first = da.store(array(1), opened(tmp_path / "a"), compute=False)
    seven = da.from_delayed(dask.delayed(lambda _: np.int64(7))(first), (), int)
    target = zarr.create_array(tmp_path / "b", shape=600, chunks=1, dtype=int)
    da.store(da.zeros(600, dtype=int, chunks=2) + seven, target)
    assert set(target[:]) == {7} and not leftovers(tmp_path)


def test_graphs_whose_many_names_interleave_do_not_wait_for_each_other(client, tmp_path):
    def write(first, before):
        lines = db.range(40, 40).map(lambda n, _: str(n), dask.delayed(before)())
        names = [f"{tmp_path}/station-{n}.txt" for n in range(first, 80, 2)]
        return client.submit(lines.to_textfiles(names, compute=False))

    even = write(0, waits_for(gate := tmp_path / "gate"))
    odd = write(1, int)
    gate.touch()
    assert len(even.result(PATIENCE) + odd.result(PATIENCE)) == len([*tmp_path.glob("*.txt")]) == 80


def test_a_copy_of_a_folder_is_not_claimed(client, tmp_path):
    number = dask.delayed(waits_for(gate := tmp_path / "gate"))()
    store = da.store(array(dask.delayed(bool)(number)), opened(tmp_path / "a"), compute=False)
    job = client.submit(store)
    subprocess.run(["cp", "-a", tmp_path / "a", tmp_path / "b"], check=True)
    found = [rivals.find({str(tmp_path / folder): {"": []}}, set()) for folder in "ab"]
    assert list(map(len, found)) == [1, 0]
    gate.touch()
    job.result(PATIENCE)


def test_a_cancelled_graph_leaves_nothing(client, tmp_path):
    never = dask.delayed(waits_for(tmp_path / "gate"))()
    job = client.submit(WRITERS["one csv"](tmp_path / "a", never, compute=False))
    assert len(kept_for(tmp_path)) == 2 and not os.listdir(tmp_path)
    job.cancel()
    eventually(lambda: not leftovers(tmp_path), PATIENCE)


def test_a_detached_job_that_failed_before_its_first_write_is_retried(client, tmp_path):
    count = counter(out := tmp_path / "out", log := tmp_path / "missing" / "log")
    job = client.submit(da.store(array(count()), opened(out), compute=False), detach=True)
    with pytest.raises(TaskError):
        job.result(PATIENCE)
    log.parent.mkdir()
    job.retry().result(PATIENCE)
    assert log.read_text() == "2 1" and opened(out)[:].tolist() == [7, 7]


@pytest.mark.slow
def test_a_killed_client_leaves_nothing(cluster, tmp_path):
    script = f"""if True:
        import os, pathlib, time, dask, tidegraph
        from tests.client.test_unseen_fences import WRITERS, kept_for
        client = tidegraph.Client({str(cluster.cluster_file)!r})
        never = dask.delayed(time.sleep)(600)
        job = client.submit(WRITERS["one csv"]({str(tmp_path / "a")!r}, never, compute=False))
        os._exit(len(kept_for(pathlib.Path({str(tmp_path)!r}))))
    """
    assert subprocess.run([sys.executable, "-c", script]).returncode == 2
    eventually(lambda: not (leftovers(tmp_path) or os.listdir(tmp_path)), PATIENCE)


@pytest.mark.slow
@pytest.mark.parametrize("kind", [*WRITERS, "netcdf", "lazy netcdf"])
def test_nothing_is_in_sight_while_a_write_is_under_way(client, tmp_path, kind):
    def look():
        (tmp_path / "seen").write_bytes(subprocess.check_output(["find", out]))
        return 7

    (out := tmp_path / "out").mkdir()
    if "netcdf" not in kind:
        WRITERS[kind](out / "a", dask.delayed(look)())
    else:
        data = xr.Dataset({"v": ("t", array(dask.delayed(look)()))})
        dask.compute(data.to_netcdf(out / "a.nc", compute=kind == "netcdf"))
        assert xr.load_dataset(out / "a.nc").v.values.tolist() == [7, 7]
    assert "tidegraph" not in (tmp_path / "seen").read_text().replace(str(out), "")
    assert not leftovers(tmp_path)


def test_thirty_unfinished_graphs_show_nothing(client, tmp_path):
    number = dask.delayed(waits_for(gate := tmp_path / "gate"))()
    (out := tmp_path / "out").mkdir()
    jobs = [client.submit(WRITERS["csv"](out / str(n), number, compute=False)) for n in range(30)]
    assert not os.listdir(out)
    gate.touch()
    assert sum(len(job.result(PATIENCE)) for job in jobs) == len(os.listdir(out)) == 60


@pytest.mark.parametrize("how", ["removed", "made again", "moved"])
@pytest.mark.parametrize("kind", ["csv", "one csv", "store"])
def test_a_folder_that_goes_midway_is_not_filled_in_part(client, tmp_path, kind, how):
    wait = waits_for(gate := tmp_path / "gate")
    (out := tmp_path / "out").mkdir()
    number = dask.delayed(lambda: (wait(), 1)[1])()
    job = client.submit(WRITERS[kind](out / "a", number, compute=False))
    out.rename(tmp_path / "moved") if how == "moved" else shutil.rmtree(out)
    if how != "removed":
        (out / "a").mkdir(parents=True)
    before = set(tmp_path.rglob("*")) | {gate}
    gate.touch()
    with pytest.raises(TaskError, match=r"emptied its folder|has been removed"):
        job.result(PATIENCE)
    assert set(tmp_path.rglob("*")) == before


def test_a_graph_gives_way_to_a_writer_who_cannot_see_its_fence(client, tmp_path):
    """As does one on a machine that has mounted only that part of the disk."""
    wait, target = waits_for(gate := tmp_path / "gate"), opened(tmp_path / "part/a")
    job = client.submit(
        da.store(array(dask.delayed(lambda: (wait(), 1)[1])()), target, compute=False)
    )
    (tmp_path / "part" / homes.HOME).mkdir()
    (tmp_path / "part" / homes.HOME / homes.OUTERMOST).touch()
    target[:] = 2
    gate.touch()
    with pytest.raises(TaskError, match="taken over"):
        job.result(PATIENCE)
    assert target[:].tolist() == [2, 2]
    da.store(array(3), target)
    assert target[:].tolist() == [3, 3]


ON_MOUNTS = """
import os, subprocess, sys, threading, dask, tidegraph
from tests.client.test_unseen_fences import WRITERS, array, da, opened, waits_for
from pathlib import Path
os.chdir(sys.argv[1])
subprocess.run("mount -t tmpfs none data && mkdir -p data/a/disk data/b/part && "
    "mount -t tmpfs none data/a/disk && mount --bind data/b second && mkdir data/a/disk/out",
    shell=True, check=True)
with tidegraph.LocalCluster(1, slots=2) as cluster, tidegraph.Client(cluster) as client:
    for kind in "csv", "one csv", "store":
        WRITERS[kind](os.path.abspath("data/a/disk/out/x"), 1)
    print(sorted(os.listdir("data/a/disk")), sorted(os.listdir("data/a/disk/out")))
    wait = waits_for(Path("gate").absolute())
    held = array(dask.delayed(lambda: (wait(), 1)[1])())
    first = client.submit(da.store(held, opened(os.path.abspath("data/b/part")), compute=False))
    threading.Timer(2, Path("gate").touch).start()
    da.store(array(2), opened(os.path.abspath("second/part")))
    first.result()
    print(opened("data/b/part")[:].tolist())
"""


@pytest.mark.slow
def test_each_mount_has_its_own_home_and_two_of_one_folder_take_turns(tmp_path):
    require_namespaces()
    for name in "data", "second":
        (tmp_path / name).mkdir()
    command = "unshare", "-rm", sys.executable, "-c", ON_MOUNTS, tmp_path
    assert subprocess.check_output(command, text=True).splitlines() == [
        "['.tidegraph', 'out'] ['x', 'x-0.csv', 'x-1.csv', 'x.csv']",
        "[2, 2]",
    ]
