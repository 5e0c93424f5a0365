"""Small neighbouring chunks are cut as one, and the new chunks are still Dask's own."""

import dask
import dask.array as da
import numpy as np
import pytest
from dask._task_spec import Task

from tests.rewrites.comparing import both_ways, exchanging
from tests.rewrites.test_rewrites_arrays import require_same, some_array, some_chunks
from tidegraph.graph.rewrites import rechunk, spans


@pytest.fixture
def always_join(monkeypatch, always_exchange):
    monkeypatch.setattr(spans, "_FEWEST_SPLITS", 1)
    monkeypatch.setattr(spans, "_MOST_JOINED", 3)


def inputs_of_splits(array):
    tasks = array.dask.layers[array.name].values()
    cuts = rechunk.cut, rechunk.cut_joined
    return [len(task.dependencies) for task in tasks if type(task) is Task and task.func in cuts]


@pytest.mark.usefixtures("always_join")
@pytest.mark.parametrize("seed", range(4))
def test_any_rechunk_with_neighbours_joined(seed):
    draw, joined = np.random.default_rng(seed), 0
    for _ in range(40):
        array = some_array(draw)
        along = int(draw.integers(array.ndim))
        array = array.rechunk({along: int(draw.integers(1, 3))}, method="tasks")
        chunks = [some_chunks(draw, n) for n in array.shape]
        chunks[along] = int(draw.integers(3, 12))
        require_same(both_ways(lambda: array.rechunk(tuple(chunks)), None))  # noqa: B023
        with exchanging():
            joined += max(inputs_of_splits(array.rechunk(tuple(chunks))), default=0) > 1
    assert joined >= 5


@pytest.mark.usefixtures("always_join")
@pytest.mark.parametrize("along", range(3))
@pytest.mark.parametrize("odd", [np.asfortranarray, np.ma.masked_invalid, np.float32])
def test_a_few_blocks_that_are_not_what_was_promised(along, odd):
    def spoil(block, block_id):
        return odd(block) if block_id[along] in (4, 10) else block

    values = np.random.default_rng(0).random((21, 21, 21))
    old, new = [11] * 3, [4] * 3  # so that some old chunks straddle two spans
    old[along], new[along] = 2, -1
    array = da.from_array(values, old).map_blocks(spoil, meta=values[:0, :0, :0])
    with dask.config.set({"array.rechunk.threshold": 10**6}):
        require_same(both_ways(lambda: array.rechunk(tuple(new))))
        with exchanging():
            assert set(inputs_of_splits(array.rechunk(tuple(new)))) == {3, 2}


@pytest.mark.usefixtures("always_join")
@pytest.mark.parametrize("wrap", [np.asarray, np.ma.masked_invalid])
def test_a_chunk_that_dask_leaves_as_a_view_has_its_strides_though_joined(wrap):
    values = wrap(np.random.default_rng(0).normal(size=(120, 23, 47)))
    array = da.from_array(values, (2, -1, -1), asarray=False)
    pairs = both_ways(lambda: array.rechunk((-1, 3, 3), block_size_limit=20000))
    assert not all(theirs.flags.c_contiguous for _, theirs in pairs)
    require_same(pairs)


@pytest.mark.parametrize(
    ("count", "steps", "side", "together"),
    [
        (20_000, 4, 12, 8),  # to 32 MiB
        (8192, 4, 12, 4),  # but 2,048 splits are left
        (4000, 4, 12, 1),
        (4096, 32, 12, 1),  # chunks that are large
        (4096, 4, 60, 1),  # and pieces
    ],
)
def test_only_many_small_chunks_with_tiny_pieces_are_joined(count, steps, side, together):
    with exchanging():
        maps = da.zeros((count * steps, 360, 720), dtype="f4", chunks=(steps, -1, -1))
        assert inputs_of_splits(maps.rechunk((-1, side, side))) == [together] * (count // together)


def test_a_split_is_no_larger_than_the_user_lets_dask_make_a_chunk():
    with exchanging(), dask.config.set({"array.chunk-size": "3MB"}):
        rows = da.zeros((20_000, 125_000), chunks=(1, -1))
        assert max(inputs_of_splits(rows.rechunk((-1, 10)))) == 3


def numbered(fails_at, block_id=None):
    if block_id[0] == fails_at:
        raise ZeroDivisionError("no such day")
    return np.arange(60.0)[None] + 60 * block_id[0]


def series(fails_at):
    chunks = (1,) * 4100, (60,)
    days = da.map_blocks(numbered, fails_at, chunks=chunks, meta=np.empty((0, 0)), name="day")
    columns = days.rechunk((-1, 1))
    assert set(inputs_of_splits(columns)) == {2}
    return days, columns


def test_on_a_cluster_the_answer_is_exact_and_an_error_names_the_users_chunk(client):
    assert np.array_equal(series(-1)[1].compute(), np.arange(4100 * 60.0).reshape(4100, 60))
    days, columns = series(1501)
    with pytest.raises(ZeroDivisionError) as caught:
        columns.compute()
    assert caught.value.key == (days.name, 1501, 0)
