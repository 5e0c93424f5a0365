"""Large array graphs are compiled a layer at a time, and must mean what they mean to Dask.

``.ci/dask-versions`` also runs this file on the oldest and the newest Dask that we know.
"""

import operator

import dask
import dask.array as da
import numpy as np
import pytest
from dask.blockwise import Blockwise
from dask.highlevelgraph import HighLevelGraph

from tests.fuzz.observing import first_difference, observe
from tests.graph.serial_runner import Run
from tidegraph import Client, GraphError, LocalCluster, at_most_once
from tidegraph.client.compile import layered, recipe_writer
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph import once
from tidegraph.graph.exchange import pieces
from tidegraph.integrations.dask import releases
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.integrations.dask.layers import selection, tables, tabulating
from tidegraph.integrations.in_client import building
from tidegraph.protocol.names import WRITES

DATA = np.random.default_rng(0).random((12, 12))


@pytest.fixture
def any_size(monkeypatch):
    monkeypatch.setattr(selection, "_FEWEST_TASKS", 0)


@pytest.fixture
def tabulated(monkeypatch, any_size):
    monkeypatch.setattr(tabulating, "_FEWEST_CHUNKS", 2)
    monkeypatch.setattr(tabulating, "_FEWEST_REPEATS", 2)
    monkeypatch.setattr(tables, "_FEWEST_ALIKE", 0)
    monkeypatch.setattr(recipe_writer, "_FIRST_CHUNK", 2)
    before = building._hooks.active
    building.build_quickly(True)
    yield
    building.build_quickly(before)


def compiled(*collections):
    return compile_graph(*Arguments(collections, True).graph())


def by_layers(graph):
    return graph._chains is not None


class Stored:
    """Like a variable in a file. The values that it gives say how many were read at once."""

    shape, dtype, ndim = (12, 12), np.dtype(float), 2

    def __getitem__(self, index):
        return DATA[index] + 1000 * DATA[index].size


def loaded(chunks=(3, 4), **options):
    return da.from_array(Stored(), chunks, meta=DATA[:0, :0], **options)


def tagged(block, block_id=None, block_info=None):
    return block + sum(block_id) + block_info[0]["array-location"][0][0]


def summed(blocks):
    return sum(block.sum(1) for block in blocks)


def spread(x, step=1):
    """As xarray spreads a climatology over the days. Each new chunk comes from one old one."""
    return x[np.tile(np.arange(12).reshape(4, 3)[:, :: step * 2 - 3].ravel(), 8)]


PROGRAMS = {
    "reduction": lambda x: x.mean(),
    "one axis": lambda x: x.std(1),
    "broadcast": lambda x: x - x.mean(0) * x.max(1, keepdims=True),
    "one input twice": lambda x: x * x,
    "contraction": lambda x: da.blockwise(summed, "i", x, "ij", meta=DATA[0, :0]),
    "concatenation": lambda x: da.blockwise(
        np.sum, "i", x, "ij", concatenate=True, axis=1, dtype=float
    ),
    "same chunk twice on the diagonal": lambda x: da.blockwise(
        operator.sub, "ij", y := x.rechunk(4).cumsum(0), "ij", y, "ji", dtype=float
    ),
    "new axis": lambda x: x.map_blocks(np.expand_dims, 0, new_axis=0, dtype=float),
    "tables": lambda x: x.map_blocks(tagged, dtype=float),
    "uneven ones": lambda x: x + da.ones((12, 12), chunks=((5, 7), (1, 11))),
    "delayed argument": lambda x: x.map_blocks(np.add, dask.delayed(abs)(-2), dtype=float),
    "delayed keyword": lambda x: x.map_blocks(np.round, decimals=dask.delayed(2), dtype=float),
    "popular literal chunks": lambda x: x.rechunk((1, 4)) * da.from_array(DATA[0], 4),
    "scalar": lambda x: x / (x.sum() + 1),
    "slice": lambda x: x[1:8, ::3],
    "slices of slices": lambda x: x[1:][:, 2:][::2][1],
    "slice after an alias": lambda x: da.concatenate([x[:6], x[6:]])[2:11, 1],
    "slice beside its source": lambda x: x[1:2] + x,
    "fancy": lambda x: x[[7, 1, 2]][:, np.array([0, 9])],
    "spread": lambda x: spread(x) - spread(x[::-1] + 1),
    "spread twice from one chunk": lambda x: spread(x) * spread(x, 2),
    "spread beside its source": lambda x: spread(x) + x[:1].rechunk((1, 4)),
    "spread, and changed by its reader": lambda x: da.map_blocks(
        operator.isub, spread(x), da.ones((96, 12), chunks=(3, 4)), dtype=float
    ),
    "points": lambda x: x.vindex[[1, 5], [7, 2]],
    "overlap": lambda x: x.map_overlap(np.cumsum, depth=1, boundary="reflect", axis=0),
    "roots side by side": lambda x: x + (da.from_array(DATA, (3, 4)) @ da.eye(12, 4)),
    "divided": lambda x: x.rechunk(((1, 2, 3, 1, 1, 1, 3), (4, 2, 2, 4)))[1:].sum(1),
    "a tree on two axes": lambda x: x.rechunk(1)[None].var((1, 2), split_every={1: 5, 2: 2}),
    "slices of popular literals": lambda x: (y := da.from_array(DATA, 6)).rechunk(1) + x + y,
    "one chunk by two names": lambda x: da.concatenate([x, x])[:12] * x[:, :],
    "long chain": lambda x: [x := x[::-1] + 1 for _ in range(40)][-1],
}


@pytest.mark.parametrize("inline", [False, True])
@pytest.mark.parametrize("name", PROGRAMS)
def test_answers_and_loads_are_dasks_to_the_bit(any_size, name, inline):
    array = PROGRAMS[name](loaded(inline_array=inline))
    graph = compiled(array)
    assert by_layers(graph)
    (answer,) = Run(graph).answer
    assert answer.tobytes() == array.compute(scheduler="sync").tobytes()


@pytest.mark.parametrize("name", PROGRAMS)
def test_tables_give_dasks_answers_and_loads_without_making_their_tasks(tabulated, name):
    building.build_quickly(False)
    expected = PROGRAMS[name](loaded()).compute(scheduler="sync")
    building.build_quickly(True)
    array = PROGRAMS[name](loaded())
    assert by_layers(graph := compiled(array))
    assert Run(graph).answer[0].tobytes() == expected.tobytes()
    found = [getattr(layer, "mapping", None) for layer in array.dask.layers.values()]
    assert not any("tasks" in vars(x) for x in found if type(x) is tables.Tables)


LABELS = {
    "periods": np.arange(400) // 37,
    "months": np.arange(400) // 9 % 12,
    "very uneven": np.repeat(np.arange(10), [1, 2, 250, 3, 8, 32, 33, 65, 2, 4]),
}


@pytest.mark.parametrize("labels", LABELS)
@pytest.mark.parametrize(
    ("func", "width", "axes"), [("var", 4, 1), ("argmax", 200, 1), ("sum", 5, 1), ("sum", 4, 2)]
)
def test_cohorts_are_floxs_to_dask_and_give_its_answers(tabulated, labels, func, width, axes):
    flox = pytest.importorskip("flox")
    assert flox.__version__.startswith(releases.KNOWN_FLOX), (
        "compare it with integrations/dask/layers/cohorts.py"
    )
    x = da.from_array(np.random.default_rng(0).random((3, 2, 400)), (2, 1, 2))
    by = np.broadcast_to(LABELS[labels], x.shape[-axes:])

    def build(quickly):
        building.build_quickly(quickly)
        with dask.config.set(split_every=width):
            result, _ = flox.groupby_reduce(x, by, func=func, method="cohorts", engine="numpy")
        (layer,) = [own for name, own in result.dask.layers.items() if "-cohorts-" in name]
        return result, layer.mapping

    (theirs, their_tasks), (ours, our_tasks) = build(False), build(True)
    assert Run(compiled(ours)).answer[0].tobytes() == theirs.compute(scheduler="sync").tobytes()
    assert (type(our_tasks) is tables.Tables and "tasks" not in vars(our_tasks)) == (axes == 1)
    assert len(our_tasks) == len(their_tasks)
    assert [task[1] for task in our_tasks.values()] == [task[1] for task in their_tasks.values()]
    with dask.annotate(retries=1):
        assert len((graph := compiled(ours)).task_retries) == graph.tasks


def test_a_late_layer_of_a_known_function_still_counts_its_literal_chunks_as_inputs():
    weights = da.from_array(np.arange(400.0), 200)
    x = da.random.default_rng(0).random((300, 400), chunks=(1, 200))
    late = weights - (weights - x).cumsum(0)[-20:]
    assert by_layers(graph := compiled(late))
    assert np.array_equal(Run(graph).answer[0], late.compute(scheduler="sync"))


def test_a_slice_is_fused_into_its_load(any_size):
    (answer,) = Run(compiled(loaded()[0, :2])).answer
    assert (answer // 1000).tolist() == [2, 2]


def test_a_reader_makes_the_pick_that_only_it_reads(any_size):
    picked = spread(loaded())
    other = da.ones(picked.shape, chunks=picked.chunks).cumsum(1)
    assert "getitem" not in " ".join(compiled(picked + other).group_names)


def test_an_error_in_a_pick_names_the_pick(any_size):
    picked = spread(loaded().map_blocks(np.ravel, meta=DATA[:0, :0]))  # which has too few axes
    total = picked + da.ones(picked.shape, chunks=picked.chunks).cumsum(1)
    with (
        LocalCluster(1) as cluster,
        Client(cluster, progress=False),
        pytest.raises(ValueError, match="shape is unknown") as caught,
    ):
        total.compute()
    assert caught.value.key[0] == picked.name


def test_a_short_pick_of_a_chunk_stays_a_task(any_size):
    picked = loaded()[[1, 0]]
    other = da.ones(picked.shape, chunks=picked.chunks).cumsum(1)
    assert "getitem" in " ".join(compiled(picked + other).group_names)


def test_no_task_of_a_blockwise_layer_is_made(monkeypatch):
    monkeypatch.setattr(Blockwise, "_cull_dependencies", None)
    x = da.ones((600, 2), chunks=(1, 2))
    y = (x - x.sum(1, keepdims=True)).max(1)
    graph = compiled(y)
    assert graph.tasks == 3 * 600  # the ones, and a chain for each reduction
    layers = [layer for layer in y.dask.layers.values() if isinstance(layer, Blockwise)]
    assert not any(layer.is_materialized() for layer in layers)
    assert Run(graph).answer[0].tolist() == [-1] * 600


@pytest.mark.parametrize(("chunks", "expected"), [(999, False), (1000, True)])
def test_small_graphs_are_left_to_dask(chunks, expected):
    graph = compiled(da.ones(chunks, chunks=1))
    assert by_layers(graph) == expected
    assert Run(graph).answer[0].sum() == chunks


@pytest.mark.parametrize(("rows", "expected"), [(1, False), (8, True)])
def test_a_small_part_of_a_graph_is_left_to_dask(rows, expected):
    graph = compiled(da.ones((256, 16), chunks=1)[:rows])
    assert by_layers(graph) == expected
    assert graph.tasks == 16 * rows


def test_a_part_of_a_large_array_is_not_even_scanned(monkeypatch):
    monkeypatch.setattr(layered, "LayeredScan", None)
    graph = compiled((da.ones((50,) * 3, chunks=1) + 1)[5, 5, :3])
    assert Run(graph).answer[0].tolist() == [2, 2, 2]


def test_the_pinned_dask_is_a_known_one():
    """After checking a new release's ``dask.array.optimize``, raise ``NEWEST_DASK``."""
    assert releases.is_known(dask.__version__)


@pytest.mark.parametrize("version", ["2025.3.0", "2099.1.0", "2026.1.0+5.g1a2b", "unknown"])
def test_an_unknown_dask_optimises_for_itself(any_size, monkeypatch, version):
    monkeypatch.setattr(dask, "__version__", version)
    graph = compiled(da.arange(9, chunks=2).sum())
    assert not by_layers(graph)
    assert Run(graph).answer == (36,)


def test_another_optimiser_is_not_bypassed(any_size):
    with dask.config.set(array_optimize=lambda graph, keys: graph):
        assert not by_layers(compiled(loaded() + 1))
    with dask.config.set({"optimization.fuse.active": False}):
        assert not by_layers(compiled(loaded() + 1))


def test_annotations_and_marks_still_apply(any_size):
    x = da.ones(4, chunks=1)
    with dask.annotate(retries=3):
        y = x.map_blocks(np.negative)
        assert len(compiled(x + 1).task_retries) == 4
    assert by_layers(graph := compiled(y[::-1].cumsum(0)))
    assert {graph.key(task) for task, _ in graph.task_retries} == set(y.__dask_keys__())
    assert len(compiled(y.sum()).task_retries) == 4
    with dask.annotate(workers=["a"]):
        z = x + 1
    assert by_layers(graph := compiled(z))
    assert graph.ignored_annotations == {"workers"}
    assert len(compiled(x.map_blocks(at_most_once(np.negative), dtype=float)).at_most_once) == 4


@pytest.mark.parametrize("is_tabulated", [False, True])
def test_a_marked_function_slows_only_the_graphs_that_hold_it(request, any_size, is_tabulated):
    if is_tabulated:
        request.getfixturevalue("tabulated")
    x, total = loaded(), at_most_once(lambda x, axis, keepdims: x.sum(axis, keepdims=keepdims))
    assert by_layers(graph := compiled((x + 1)[::-1].sum(0))) and not graph.at_most_once
    for chunk, last in (total, np.sum), (np.sum, total):
        assert compiled(da.reduction(x, chunk, last, dtype=float)).at_most_once


@pytest.mark.parametrize("way", ["function", "with entries", "annotation", "delayed"])
def test_marked_tasks_are_protected_in_a_graph_of_layers(tabulated, monkeypatch, way):
    x = loaded(1)[::-1]
    if way == "annotation":
        with dask.annotate(at_most_once=True):
            y = x.map_blocks(np.negative)
    elif way == "delayed":
        y = x.map_blocks(np.add, dask.delayed(at_most_once(abs))(-2), dtype=float)
    else:
        y = x.map_blocks(at_most_once(np.negative if way == "function" else tagged), meta=x._meta)
    expected = (total := y[::-1].sum(0)).compute(scheduler="sync")
    assert by_layers(graph := compiled(total))
    assert len(graph.at_most_once) == (1 if way == "delayed" else 144)
    monkeypatch.setattr(once, "_forbidden", True)
    assert (Run(graph).answer[0] == expected).all()


@pytest.mark.parametrize(
    ("cells", "reads_it", "rewritten"),
    [((3, 4), False, False), ((5, 5), False, True), ((3, 4), True, True)],
)
def test_stores_are_marked_and_unsafe_ones_rewritten(
    any_size, tmp_path, cells, reads_it, rewritten
):
    zarr = pytest.importorskip("zarr")
    target = zarr.create_array(tmp_path, shape=(12, 12), chunks=cells, dtype=float)
    target[:] = DATA
    x = da.from_zarr(target) if reads_it else da.from_array(DATA, (3, 4))
    stored = da.store((x + 1)[::-1], target, lock=False, compute=False, return_stored=True)
    graph = compiled(stored[::-1])
    assert by_layers(graph) != rewritten
    assert graph.files.claims.fences
    assert np.count_nonzero(graph._flags & WRITES) >= 12
    if reads_it:
        assert graph.at_most_once
    else:
        Run(graph)
        assert (target[:] == DATA[::-1] + 1).all()


def test_a_target_that_needs_one_writer_still_gets_it(any_size):
    stored = da.store(loaded(), np.zeros((12, 12)), compute=False, return_stored=True)
    assert compiled(stored).files is not None


def test_a_transpose_beside_its_array_is_still_shared(any_size):
    x = loaded(chunks=-1)
    assert not by_layers(compiled(x @ (y := x.T), y + 1))


def test_an_exchange_is_still_found(any_size):
    x = da.ones(2, chunks=1)
    tasks = {("split", i): (pieces.Pieces, (x.name, i)) for i in range(2)}
    tasks["barrier"] = pieces.barrier, list(tasks)
    tasks |= {("merge", i): (pieces.take, "barrier", i) for i in range(2)}
    graph = HighLevelGraph.from_collections("merge", tasks, [x])
    graph = compiled(da.Array(graph, "merge", x.chunks, meta=x._meta) + 1)
    assert by_layers(graph) and len(graph.exchanges) == 1


def test_on_a_cluster_rechunks_are_exchanges_and_a_late_write_keeps_its_layers(tmp_path):
    xr = pytest.importorskip("xarray")
    data = np.random.default_rng(0).random((600, 40))
    with LocalCluster(2) as cluster, Client(cluster, progress=False) as client:
        series = (da.from_array(data, (1, 40)) + 1).rechunk((600, 1)).cumsum(0)[:, 3:]
        write = xr.Dataset({"a": (("t", "x"), series)}).to_zarr(tmp_path, compute=False)
        for graph in map(compiled, (series, write)):
            assert by_layers(graph) and len(graph.exchanges) == 1
        assert (series.compute() == (data + 1).cumsum(0)[:, 3:]).all()
        assert client.compute(write, series.sum(), dask.delayed(str)(write))[::2] == (None, "None")
    assert (xr.open_zarr(tmp_path).a.values == (data + 1).cumsum(0)[:, 3:]).all()


@pytest.mark.parametrize(
    ("region", "chunks", "apart"),
    [
        (np.s_[:12, :12], (3, 4), True),
        (np.s_[1:13, 2:14], ((2, 3, 7), (2, 10)), True),
        (np.s_[1:13, 2:14], (3, 4), False),
        (np.s_[:12, :12], ((3, 4, 5), (12,)), False),
        (np.s_[:24:2, :12], ((1, 11), (12,)), False),
    ],
)
def test_a_layer_of_stores_is_planned_as_one_if_its_seams_are_between_cells(
    any_size, tmp_path, region, chunks, apart
):
    zarr = pytest.importorskip("zarr")
    target = zarr.create_array(tmp_path, shape=(24, 24), chunks=(3, 4), dtype=float)
    graph = compiled(da.store(loaded(chunks), target, regions=region, compute=False, lock=False))
    assert by_layers(graph) == apart
    Run(graph)
    assert (target[region] == loaded(chunks).compute(scheduler="sync")).all()


def test_what_cannot_be_pickled_is_named(any_size):
    x = da.ones(2, chunks=1).map_blocks(operator.add, (n for n in ()), dtype=float, name="odd")
    with pytest.raises(GraphError, match=r"'odd.*cannot be pickled"):
        list(compiled(x).recipes())


def test_on_a_cluster_errors_name_the_users_key_and_persisted_chunks_are_read():
    def check(block):
        if block[0] == 777:
            raise ValueError("bad chunk")
        return block

    x = da.arange(1200, chunks=1)
    checked = x.map_blocks(check, dtype=int)
    later = checked[::-1]
    with LocalCluster(2) as cluster, Client(cluster, progress=False) as client:
        for array in (checked + 1, (checked + 1)[::-1], later.sum()):
            assert by_layers(compiled(array))
            with pytest.raises(ValueError, match="bad chunk") as caught:
                array.compute()
            assert caught.value.key == (checked.name, 777)
        assert client.persist(da.ones(1000, chunks=1)).sum().compute() == 1000  # only a grid
        kept = client.persist(x + 1)
        assert by_layers(compiled(total := (kept[::-1][1:] * 2).sum()))
        assert client.submit(total).result() == 1199 * 1200


def test_an_empty_array_whose_graph_lacks_a_chunk_is_left_to_dask(any_size):
    empty = da.ones((0, 4), chunks=2)
    lacking = da.concatenate([empty, empty + 1]) + 1
    if dask.__version__.startswith("2025.4."):  # whose own scheduler never finishes this graph
        with pytest.raises(GraphError, match="is not a key of the graph"):
            compiled(lacking)
    else:
        assert not by_layers(compiled(lacking))


SLICED = {
    "one reader": lambda: loaded()[1:, 1:3].sum(1),
    "twice": lambda: loaded()[1:, 1:3][:, 1].sum(),
    "two readers": lambda: (x := loaded()[1:, 1:3]) - x.sum(1, keepdims=True),
    "a reader and an output": lambda: [x := loaded()[1:, 1:3], x.sum(1)],
    "a scalar": lambda: [x := loaded()[1, 1], x + 1, x * 2],
    "also whole": lambda: [(x := loaded())[1:, 1:3], dask.delayed(np.sum)(x)],
    "with a lock": lambda: loaded(lock=dask.utils.SerializableLock("a"))[1:, 1:3].sum(1),
}


@pytest.mark.parametrize("annotations", [{}, {"retries": 2}, {"priority": 1}])
@pytest.mark.parametrize("fewest", [0, 1000])
@pytest.mark.parametrize("name", SLICED)
def test_slices_are_merged_into_loads_just_where_dask_merges_them(
    monkeypatch, name, fewest, annotations
):
    monkeypatch.setattr(selection, "_FEWEST_TASKS", fewest)
    with dask.annotate(**annotations):
        built = SLICED[name]()
    dsk, keys = Arguments([built], True).graph()
    graph = compile_graph(dsk, keys)
    assert first_difference(observe(dask.get(dsk, keys)), observe(Run(graph).answer)) is None
    assert bool(graph.task_retries) == ("retries" in annotations)


READERS = [
    lambda x: x.sum(1),
    lambda x: x.max(),
    lambda x: x,
    lambda x: x[::2],
    lambda x: x[:, 1:][1:].sum(0),
    lambda x: x + x[:1],
    lambda x: x - x.mean(0),
    lambda x: (y := x + 1) * y.sum(),
    lambda x: x.rechunk(1).cumsum(0),
    lambda x: da.concatenate([x, x]) + 1,
    lambda x: da.concatenate([x])[:, :] * x,
    lambda x: x[[2, 0, 1]],
]


@pytest.mark.parametrize("first", range(len(READERS)))
def test_a_slice_with_several_readers_is_merged_just_where_dask_merges_it(tabulated, first):
    quick = 0
    for n, second in enumerate(READERS):
        x = loaded(inline_array=n % 2 == first % 2)[1:, 1:]
        x = x[:-1] if (n + first) % 3 else x
        dsk, keys = Arguments([READERS[first](x), second(x)], True).graph()
        quick += by_layers(graph := compile_graph(dsk, keys))
        assert first_difference(observe(dask.get(dsk, keys)), observe(Run(graph).answer)) is None
    assert quick


def test_a_merged_load_keeps_its_annotations():
    with dask.annotate(at_most_once=True, retries=3):
        x = loaded()
    graph = compiled(x[1:3, 1:3])
    assert graph.outputs[0] in graph.at_most_once
    assert dict(graph.task_retries)[graph.outputs[0]] == 3
    assert np.array_equal(Run(graph).answer[0], Stored()[1:3, 1:3])


def test_an_annotation_does_not_stop_a_vast_layer_being_culled():
    seen = []
    with dask.annotate(retries=lambda key: seen.append(key) or 1):
        x = da.ones(5000, chunks=1)
    assert compiled(x[:2]).task_retries
    assert len(seen) < 10


@pytest.mark.parametrize("fewest", [0, 10**6])
def test_any_number_of_elementwise_steps_may_be_fused(monkeypatch, fewest):
    monkeypatch.setattr(selection, "_FEWEST_TASKS", fewest)
    x, expected = da.from_array(DATA, 6), DATA
    for _ in range(200):
        x, expected = x * 0.9 + 1, expected * 0.9 + 1
    assert np.array_equal(Run(compiled(x)).answer[0], expected)
