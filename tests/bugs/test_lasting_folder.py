"""What 0.3.0 got right, before the lasting folder, the comparison of copies and the drills."""

import os
import subprocess
import sys
from contextlib import suppress

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pytest
import zarr

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import CannotRetry, Client, GraphError, LocalCluster, TaskError

pytestmark = pytest.mark.slow


@pytest.fixture
def client():
    with LocalCluster(1, slots=2) as cluster, Client(cluster) as own:
        yield own


@pytest.fixture
def top(tmp_path, monkeypatch):
    """It passes for a disk of its own, as a container's volume is."""
    monkeypatch.setattr("tidegraph.filesystem.homes._is_mount_point", lambda x: x == str(tmp_path))
    return tmp_path


def test_a_folder_that_is_emptied_midway_is_not_filled_in_part(client, tmp_path):
    def load(block, block_id):
        if block_id[0]:
            wait()
        return block

    wait = waits_for(gate := tmp_path / "gate")
    target = zarr.create_array(out := tmp_path / "out", shape=2, chunks=1, dtype=int)
    ones = da.ones(2, chunks=1, dtype=int).map_blocks(load, meta=np.empty(0, int))
    job = client.submit(da.store(ones, target, lock=False, compute=False))
    eventually((out / "c" / "0").exists, PATIENCE)
    subprocess.run("find . -mindepth 1 ! -name zarr.json -delete", shell=True, cwd=out, check=True)
    gate.touch()
    with suppress(TaskError):
        job.result(PATIENCE)
        expect(target[:].tolist() == [1, 1], f"it succeeded, and left {target[:]}")


def test_all_that_was_written_below_a_top_can_be_read_back(client, top):
    frame = dd.from_pandas(pd.DataFrame({"n": range(8)}), npartitions=2)
    frame.to_csv(top / "days" / "*.csv")
    try:
        rows = len(dd.read_csv(f"{top}/**"))
    except (pd.errors.EmptyDataError, TaskError):
        rows = None
    expect(rows == 8, f"it cannot be read, among {os.listdir(top)}")


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs another account")
def test_the_names_in_a_folder_that_cannot_be_listed_are_not_shown(client, top):
    wait = waits_for(gate := top / "gate")
    (out := top / "ada").mkdir()
    top.chmod(0o755)
    out.chmod(0o711)
    table = dask.delayed(lambda: (wait(), pd.DataFrame({"n": [1]}))[1])()
    frame = dd.from_delayed([table], meta={"n": int}, verify_meta=False)
    job = client.submit(frame.to_csv(out / "patient-4711-*.csv", compute=False))
    look = "for x in .tidegraph/*-*; do cat $x/.tidegraph-${x##*-}/claim; done"
    look += "; grep -r patient .tidegraph; find .tidegraph"
    seen = subprocess.run(look, shell=True, cwd=top, user=65534, group=65534, capture_output=True)
    gate.touch()
    job.result(PATIENCE)
    expect(b"patient" not in seen.stdout, f"another account read {seen.stdout}")


@open_bug("N191: only a folder that the script has used is known to be its own")
def test_a_local_cluster_works_from_its_cache_while_the_storage_is_away(tmp_path):
    def read():
        options = {"cache_storage": str(tmp_path / "cache")}
        with fsspec.open(f"simplecache::file://{path}", simplecache=options) as file:
            return file.read()

    (path := tmp_path / "input").write_bytes(b"1")
    with LocalCluster(1, slots=1) as cluster:
        with Client(cluster):
            assert dask.delayed(read)().compute() == b"1"
        path.unlink()
        with Client(cluster):
            try:
                found = dask.delayed(read)().compute()
            except (GraphError, TaskError) as error:
                found = error
    expect(found == b"1", f"it gave {found!r}")


OLDER_FSSPEC = """
import sys, fsspec
from fsspec.implementations.cached import WholeFileCacheFileSystem as Cache

fsspec.__version__ = "2026.2.0"  # whose class has neither of these
for name in {"_cat_file", "_cat_ranges"} & set(vars(Cache)):
    delattr(Cache, name)

from tidegraph import Client, GraphError, LocalCluster
from tidegraph.integrations.safeguards import drills

drills._fetches = lambda folder: ()  # nor what this tries
with LocalCluster(1) as cluster, Client(cluster):
    try:
        print(fsspec.open(f"simplecache::file://{sys.argv[1]}", "r").open().read())
    except GraphError as error:
        print(error)
"""


@open_bug("N192: every use is refused for want of two methods that few uses call")
def test_a_cache_is_read_with_an_fsspec_that_has_fewer_methods(tmp_path):
    (path := tmp_path / "input").write_text("1")
    said = subprocess.check_output([sys.executable, "-c", OLDER_FSSPEC, path], text=True)
    assert said == "1\n" or "WholeFileCacheFileSystem._cat_file is not reached" in said
    expect(said == "1\n", said)


@open_bug("N193: the client has to guess where the workers' folders for data begin")
def test_a_write_may_be_submitted_before_a_confined_worker_joins(rig):
    (out := (data := rig.folder / "lab" / "data") / "out").mkdir(parents=True)
    rig.start()
    frame = dd.from_pandas(pd.DataFrame({"n": range(8)}), npartitions=2)
    job = rig.client.submit(frame.to_csv(out / "*.csv", compute=False))
    rig.add_worker("--data", data, "--read-only", data.parent)
    if "Not confined: tasks can reach all" in rig.messages():
        pytest.skip("this machine cannot confine tasks")
    try:
        job.result(PATIENCE)
    except TaskError as error:
        expect(False, str(error))
    assert sorted(os.listdir(out)) == ["0.csv", "1.csv"]


def test_a_folder_that_is_emptied_before_a_retry_is_not_filled_in_part(client, tmp_path):
    def load(block, block_id):
        if block_id[0] and not mended.exists():
            wait()
            raise ValueError("a bad input")
        return block

    wait, mended = waits_for(gate := tmp_path / "gate"), tmp_path / "mended"
    target = zarr.create_array(out := tmp_path / "out", shape=2, chunks=1, dtype=int)
    ones = da.ones(2, chunks=1, dtype=int).map_blocks(load, meta=np.empty(0, int))
    job = client.submit(da.store(ones, target, lock=False, compute=False))
    eventually((out / "c" / "0").exists, PATIENCE)
    gate.touch()
    with pytest.raises(TaskError, match="a bad input"):
        job.result(PATIENCE)
    subprocess.run("find . -mindepth 1 ! -name zarr.json -delete", shell=True, cwd=out, check=True)
    mended.touch()
    with pytest.raises(CannotRetry, match="has been written since"):
        job.retry()
