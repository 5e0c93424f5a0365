"""Where the writers of tables put their files, and which of their tasks may not be repeated."""

import os

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import pandas as pd
import pytest
from fsspec.implementations.dirfs import DirFileSystem

from tidegraph import GraphError
from tidegraph.client.compile.compiler import compile_graph

TABLE = pd.DataFrame({"n": range(12), "kind": [0, 1] * 6})


@pytest.fixture
def frame():
    return dd.from_pandas(TABLE, 3)


def unrepeatable(lazy):
    whole = dask.delayed(lazy) if isinstance(lazy, list) else lazy.optimize()
    return len(compile_graph(dict(whole.dask), whole.__dask_keys__()).at_most_once)


def test_new_files_need_no_commit_and_old_ones_share_one(client, frame, tmp_path):
    assert unrepeatable(frame.to_parquet(tmp_path, compute=False)) == 0
    frame.to_parquet(tmp_path)
    assert unrepeatable(frame.to_parquet(tmp_path, compute=False)) == 1
    appended = frame.to_parquet(tmp_path, append=True, ignore_divisions=True, compute=False)
    assert unrepeatable(appended) == 0
    assert unrepeatable(frame.to_csv(tmp_path / "a", single_file=True, compute=False)) == 1


def test_storage_that_is_not_local_is_written_in_place(client, frame, tmp_path):
    remote = {"filesystem": DirFileSystem(tmp_path, fsspec.filesystem("file"))}
    assert unrepeatable(frame.to_parquet("t", compute=False, **remote)) == 0
    frame.to_parquet("t", **remote)
    assert unrepeatable(frame.to_parquet("t", compute=False, **remote)) == 3
    (frame + 1).to_parquet("t", **remote)
    assert pd.read_parquet(tmp_path / "t").n.tolist() == list(range(1, 13))


def test_arrows_own_file_system_works(client, frame, tmp_path):
    for _ in range(2):
        frame.to_parquet(str(tmp_path), filesystem="arrow", partition_on="kind")
    assert sorted(pd.read_parquet(tmp_path).n) == list(range(12))


def test_a_file_system_in_memory_is_refused(client, frame):
    with pytest.raises(GraphError, match="its own copy"):
        frame.to_csv("memory://refused/*.csv")


def test_relative_paths_start_from_the_client(client, frame, tmp_path, monkeypatch):
    pytest.importorskip("tables")
    monkeypatch.chdir(tmp_path)
    frame.to_hdf("a.h5", "t")
    frame.to_sql("t", "sqlite:///db")
    da.to_npy_stack("stack", da.ones(4, chunks=2))
    assert len(pd.read_hdf("a.h5")) == len(pd.read_sql("t", "sqlite:///db")) == 12
    assert da.from_npy_stack("stack").compute(scheduler="sync").sum() == 4


@pytest.mark.parametrize("link", [os.link, os.symlink])
def test_links_and_permissions_survive(client, frame, tmp_path, link):
    (real := tmp_path / "real").touch(0o640)
    link(real, tmp_path / "other")
    assert frame.to_csv(tmp_path / "other", single_file=True) == [str(tmp_path / "other")]
    assert real.read_text() == TABLE.to_csv()
    assert real.stat().st_mode & 0o777 == 0o640


def test_an_exclusive_write_leaves_an_old_file_alone(client, frame, tmp_path):
    (path := tmp_path / "a").write_text("old")
    with pytest.raises(FileExistsError):
        frame.to_csv(path, single_file=True, mode="x")
    assert path.read_text() == "old" and os.listdir(tmp_path) == ["a"]


def test_a_graph_that_fails_leaves_the_old_data_set(client, frame, tmp_path):
    frame.to_parquet(tmp_path)
    broken = frame.map_partitions(lambda part: part + 1 // int(part.n.max() != 11), meta=TABLE)
    with pytest.raises(ZeroDivisionError):
        broken.to_parquet(tmp_path)
    assert dd.read_parquet(tmp_path).n.compute().tolist() == list(range(12))


def test_two_frames_may_be_appended_to_one_file_at_once(client, frame, tmp_path):
    options = {"single_file": True, "mode": "a", "header": False, "index": False, "compute": False}
    parts = frame.n, (frame.n + 12).repartition(npartitions=2)
    dask.compute([part.to_csv(tmp_path / "a", **options) for part in parts])
    assert sorted(map(int, (tmp_path / "a").read_text().split())) == list(range(24))
