"""Rechunks and reorderings give, chunk for chunk, what Dask's own tasks give."""

import subprocess
import sys
from contextlib import nullcontext

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

from tests.rewrites.comparing import barriers, both_ways, exchanging
from tidegraph.graph.rewrites import buffers, rechunk

DTYPES = ["f4", ">f8", "c16", "u1", "?", "M8[s]", "U3", "O", "i2,f8"]


def some_chunks(draw, length):
    if draw.random() < 0.5:
        return int(draw.integers(1, length + 1))
    edges = np.unique([0, length, *draw.integers(0, length, draw.integers(6))])
    return tuple(np.diff(edges).tolist())


def some_array(draw):
    shape = draw.integers(1, 12, draw.integers(1, 4))
    values = draw.integers(0, 999, shape).astype(DTYPES[draw.integers(len(DTYPES))])
    if draw.random() < 0.2 and not values.dtype.names:
        values = np.ma.masked_array(values, draw.random(shape) < 0.3)
    chunks = tuple(some_chunks(draw, n) for n in shape)
    array = da.from_array(values, chunks, asarray=False)
    return array.T if draw.random() < 0.3 else array


def strides(array):
    """They decide the order in which a sum is taken, and so its last bits."""
    return [step for step, length in zip(array.strides, array.shape, strict=True) if length > 1]


def require_same(pairs):
    for ours, theirs in pairs:
        assert (type(ours), ours.shape, ours.dtype) == (type(theirs), theirs.shape, theirs.dtype)
        assert ours.tolist() == theirs.tolist()
        assert strides(ours) == strides(theirs)


@pytest.mark.usefixtures("always_exchange")
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("fewest_pools", [0, 10**9])
def test_any_rechunk(seed, fewest_pools, monkeypatch):
    monkeypatch.setattr(rechunk, "_FEWEST_POOLS", fewest_pools)
    draw = np.random.default_rng(seed)
    for _ in range(40):
        array = some_array(draw)
        chunks = tuple(some_chunks(draw, n) for n in array.shape)
        require_same(both_ways(lambda: array.rechunk(chunks), None))  # noqa: B023


@pytest.mark.parametrize("wrap", [np.asarray, np.ma.masked_invalid])
def test_a_chunk_that_dasks_last_step_leaves_as_a_view_has_its_strides(wrap):
    values = wrap(np.random.default_rng(0).normal(size=(120, 23, 47)))
    array = da.from_array(values, (2, -1, -1), asarray=False)
    pairs = both_ways(lambda: array.rechunk((-1, 3, 3), block_size_limit=20000))
    assert not all(theirs.flags.c_contiguous for _, theirs in pairs)
    require_same(pairs)


@pytest.mark.usefixtures("always_exchange")
@pytest.mark.parametrize("seed", range(4))
def test_any_reordering(seed):
    draw = np.random.default_rng(seed)
    for _ in range(25):
        array = some_array(draw)
        axis = int(draw.integers(array.ndim))
        length = array.shape[axis]
        index = draw.integers(0, length, length)
        cuts = np.unique(draw.integers(0, length, 3))
        groups = [g.tolist() for g in np.split(draw.permutation(length), cuts) if len(g)]
        require_same(both_ways(lambda: da.take(array, index, axis), None))  # noqa: B023
        require_same(both_ways(lambda: array.shuffle(groups, axis), None))  # noqa: B023


@pytest.mark.parametrize("side", [10, 200])  # pieces on both sides of ``buffers._TINY``
@pytest.mark.parametrize("odd", [np.asarray, np.ma.masked_invalid, np.float32])
def test_blocks_that_are_not_what_was_promised(side, odd):
    def spoil(block, block_id):
        return odd(block) if block_id[0] % 3 == 1 else block

    values = np.random.default_rng(0).random((side, side))
    array = da.from_array(values, (side // 10, -1)).map_blocks(spoil, meta=values[:0, :0])
    one_step = {"array.rechunk.threshold": 32}  # in several, two dtypes are refused
    with dask.config.set(one_step if odd is np.float32 else {}):
        require_same(both_ways(lambda: array.rechunk((-1, side // 10))))
    index = np.arange(side).reshape(10, -1).T.ravel()
    require_same(both_ways(lambda: array[index], side > 10))


@pytest.mark.parametrize("declared", ["f8", "i4", "?"])
@pytest.mark.parametrize("actual", ["f8", "i8", ">f8", "c8", "M8[s]", "f4", "u4", "i1", "S4"])
def test_blocks_keep_their_own_dtype_whatever_was_declared(declared, actual):
    values = (np.random.default_rng(0).random((20, 20)) * 100).astype("i8").astype(actual)
    array = da.from_array(values, (2, -1)).map_blocks(np.copy, meta=np.empty((0, 0), declared))
    require_same(both_ways(lambda: array.rechunk((-1, 2))))
    require_same(both_ways(lambda: array[np.arange(20).reshape(10, -1).T.ravel()], None))


@pytest.mark.parametrize("narrow_from", [None, 30])
def test_blocks_of_two_dtypes_give_what_dasks_steps_do_or_an_error(narrow_from):
    def spoil(block, block_id):
        is_narrow = block_id[0] >= narrow_from if narrow_from else block_id[0] % 3 == 1
        return block.astype("f4") if is_narrow else block

    values = np.random.default_rng(0).random((60, 60))
    array = da.from_array(values, (1, -1)).map_blocks(spoil, meta=values[:0, :0])
    with nullcontext() if narrow_from else pytest.raises(TypeError, match="one dtype first"):
        require_same(both_ways(lambda: array.rechunk((-1, 1), block_size_limit=4000)))


def test_a_pickle_is_never_as_long_as_the_plain_piece():
    size = len(buffers.pickled(np.zeros(1, "O")))
    for length in range(size - 1, size + 4):
        dtype, cuts = np.dtype(f"S{length}"), rechunk.Cuts(((1, 1),), 0, 1)
        pieces = rechunk.cut(np.zeros(1, "O"), dtype, cuts)
        gathered = rechunk.Gathered(pieces.parts, pieces.bounds[:1], pieces.bounds[1:], pieces.data)
        assert rechunk.join(gathered, False, dtype, cuts).tolist() == [0]


@pytest.mark.parametrize(
    ("old", "new", "options", "exchanges"),
    [
        ((1, -1, -1), (-1, 4, 4), {}, 1),
        ((1, -1, -1), (-1, 4, 4), {"method": "p2p"}, 1),
        ((1, -1, -1), (20, 4, 4), {}, 6),
        ((1, 20, -1), (-1, 2, 4), {}, 2),
        ((10, 10, 10), (11, 9, 11), {}, 0),
        ((1, -1, -1), (-1, -1, -1), {}, 0),
        ((-1, -1, -1), (1, 4, 4), {"method": "p2p"}, 0),
        ((1, -1, -1), (-1, 4, 4), {"method": "tasks"}, 0),
        ((1, -1, -1), (-1, 4, 4), {"threshold": 4}, 0),
    ],
)
def test_only_many_to_many_parts_are_exchanges(old, new, options, exchanges):
    with exchanging():
        assert barriers(da.zeros((120, 40, 40), chunks=old).rechunk(new, **options)) == exchanges


@pytest.mark.parametrize(("side", "exchanges"), [(40, 0), (4000, 20)])
def test_many_small_rechunks_are_no_exchanges(side, exchanges):
    with exchanging():
        maps = da.zeros((400, side, side), chunks=(1, -1, -1))
        array = maps.rechunk((20, side // 10, side // 10))
        assert barriers(array) == exchanges
        assert len(array.dask.layers[array.name]) == 400 + 20 + array.npartitions


def test_a_few_chunks_are_not_spread_over_many_by_an_exchange():
    with exchanging():
        assert not barriers(da.zeros((12, 5), chunks=(1, 5))[np.arange(999) % 12])
        assert not barriers(da.zeros((120, 5), chunks=(10, 5))[np.arange(9999) * 11 % 120])


def test_the_graph_grows_with_chunks_and_not_with_pieces():
    with exchanging():
        array = da.zeros((3000, 3000), chunks=(1, -1)).rechunk((-1, 1))
        assert len(array.dask.layers[array.name]) == 6001


@pytest.mark.parametrize("side", [12, 200])  # which Dask does in one step, and in several
def test_a_data_array_with_no_name_takes_the_one_that_dask_would_give(side):
    def name(is_exchange):
        with exchanging(is_exchange):
            array = da.zeros((side, side), chunks=(1, -1)).rechunk((-1, 1), block_size_limit=8000)
            assert bool(barriers(array)) == is_exchange
            return xr.DataArray(array).name

    assert name(True) == name(False)


def test_xarray_uses_exchanges():
    values = np.random.default_rng(0).random((400, 30))
    data = xr.DataArray(da.from_array(values, (20, -1)), dims=("t", "x"))
    data["label"] = "t", np.arange(400) * 7 % 20
    require_same(both_ways(lambda: data.chunk(t=-1, x=2).data))
    require_same(both_ways(lambda: data.sortby("label").data))
    require_same(both_ways(lambda: data.groupby("label").shuffle_to_chunks().data))


@pytest.mark.parametrize("early", ["", "import dask.dataframe; from dask.array import rechunk"])
def test_the_order_of_imports_does_not_matter_and_distributed_is_not_needed(early):
    program = f"""
import sys
sys.modules["distributed"] = None
{early}
from tidegraph.client import dask_defaults
dask_defaults.claim("client", dask_defaults.TASK_BASED)
import dask, dask.bag as db, dask.dataframe as dd, pandas as pd
from dask.array import ones, rechunk
dask.config.set({{"dataframe.shuffle.method": "p2p", "array.rechunk.method": "p2p"}})
frame = dd.from_pandas(pd.DataFrame({{"a": range(30)}}), 3)
for collection in (
    rechunk(ones((20, 20), chunks=(1, -1)), (-1, 1)),
    frame.shuffle("a", shuffle_method="p2p").optimize(),
    frame.merge(frame + 1, on="a").optimize(),
    db.range(9, 3).groupby(bool),
):
    assert "-barrier-" in str(list(collection.dask))
    collection.compute(scheduler="sync")
"""
    subprocess.run([sys.executable, "-c", program], check=True)


def test_indexing_by_an_array_and_a_new_axis_works_where_dask_does(client):
    rows = np.concatenate([np.arange(20), np.random.default_rng(0).permutation(np.arange(20, 400))])
    chosen = da.arange(400, chunks=20)[rows, None].blocks[0]
    assert chosen.compute().ravel().tolist() == list(range(20))


def test_rechunks_that_reach_one_name_by_different_steps_do_not_mix():
    values = np.arange(40_000.0).reshape(200, 200)
    with exchanging(), dask.config.set({"array.chunk-size": "32kB"}):
        x = da.from_array(values, (2, 200))
        direct, in_two = x.rechunk((200, 2)), x.rechunk((20, 200)).rechunk((200, 2))
        assert direct.name == in_two.name
        apart = [list(each.to_delayed().ravel()) for each in (direct + 1, in_two * 2)]
        plus, times = map(np.hstack, dask.compute(*apart))
    assert np.array_equal(plus, values + 1)
    assert np.array_equal(times, values * 2)
