"""Maps that are stored into shards which span the record go through an exchange."""

import dask.array as da
import numpy as np
import pytest
import xarray as xr
import zarr

from tidegraph import Client, LocalCluster
from tidegraph.integrations.writers.zarr import zarr_shards

DATA = np.arange(12 * 10 * 9, dtype="i4").reshape(12, 10, 9) + 1
MAPS = da.from_array(DATA, chunks=(1, -1, -1))


@pytest.fixture
def all_are_large(monkeypatch):
    monkeypatch.setattr(zarr_shards, "MOST_JOINED_BYTES", 0)


def sharded(path, shape):
    shards = (*shape[:-2], 4, 4)
    return zarr.create_array(path, shape=shape, shards=shards, chunks=(*shards[:-1], 2), dtype="i4")


@pytest.mark.parametrize(
    ("shape", "region", "chunks"),
    [
        (DATA.shape, None, ((12,), (4, 4, 2), (4, 4, 1))),
        ((15, 14, 9), np.s_[2:14, 3:13, :], ((12,), (1, 4, 4, 1), (4, 4, 1))),
        ((12, 20, 9), np.s_[:, 1::2, :], ((12,), (2,) * 5, (4, 4, 1))),
        ((2, *DATA.shape), np.s_[1, :, :, :], ((12,), (4, 4, 2), (4, 4, 1))),
    ],
)
def test_each_shard_has_one_store(client, all_are_large, tmp_path, shape, region, chunks):
    target, expected = sharded(tmp_path / "z", shape), np.full(shape, -1)
    target[:], expected[region or ...] = -1, DATA
    stores = da.store(MAPS, target, regions=region, compute=False)
    assert stores.chunks == chunks
    stores.compute()
    assert (target[:] == expected).all()


@pytest.mark.parametrize("compute", [True, False])
def test_what_is_given_back_keeps_its_chunks(client, all_are_large, tmp_path, compute):
    targets = [sharded(tmp_path / name, DATA.shape) for name in "ab"]
    sources = [MAPS, da.from_array(DATA, chunks=(12, 4, 4))]
    stored = da.store(sources, targets, return_stored=True, compute=compute)
    assert [x.chunks for x in stored] == [x.chunks for x in sources]
    assert all((x[:] == DATA).all() for x in (*da.compute(*stored), *targets))


def test_chunks_that_are_merely_unaligned_stay(client, all_are_large, tmp_path):
    source = da.from_array(DATA, chunks=(12, 5, 5))
    stores = da.store(source, sharded(tmp_path / "z", DATA.shape), compute=False)
    assert stores.chunks == source.chunks


@pytest.mark.slow
def test_a_dataset_that_is_larger_than_its_worker_is_stored(tmp_path):
    days = da.arange(100, dtype="f4", chunks=2)[:, None, None]
    maps = days + da.zeros((100, 1000, 1000), dtype="f4", chunks=(2, -1, -1))
    encoding = {"v": {"shards": (100, 100, 100), "chunks": (100, 50, 50)}}
    with LocalCluster(1, memory_limit="350MB") as cluster, Client(cluster, progress=False):
        xr.Dataset({"v": (("t", "y", "x"), maps)}).to_zarr(
            tmp_path / "z", encoding=encoding, safe_chunks=False, consolidated=False
        )
    assert (np.arange(100) == zarr.open_array(tmp_path / "z" / "v")[:, ::99, ::99].T).all()
