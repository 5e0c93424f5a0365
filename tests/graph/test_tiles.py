"""Calls that are made in tiles give what whole arrays would: bits, strides, warnings and errors."""

import operator
import os
import random
import tracemalloc
import warnings

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

import tidegraph
from tests.fuzz.paths import EVERY_CONE
from tests.graph.serial_runner import Run
from tidegraph.client.compile.compiler import Setting, compile_graph
from tidegraph.graph.recipes import deferring
from tidegraph.graph.recipes.interpreter import Interpreter
from tidegraph.integrations.in_executor.tiles import groups, promises, tiling
from tidegraph.protocol.views import Capacity

SEEDS = range(*map(int, os.environ.get("TILE_SEEDS", "0:300").split(":")))


@pytest.fixture
def tiled(monkeypatch):
    """Makes tiles tiny. Gives the functions' names in each series that was made in tiles."""
    monkeypatch.setattr(promises, "LEAST_BYTES", 512)
    monkeypatch.setattr(tiling, "TILE_BYTES", 1024)
    monkeypatch.setattr(tiling, "_SHORTEST_RUN", 8)
    monkeypatch.setattr(tiling, "_LEAST_SAVED", 0)
    made, original = [], tiling._in_tiles

    def noting(calls, *rest):
        wholes = original(calls, *rest)
        made.append([getattr(call.function, "__name__", "index") for call in calls])
        return wholes

    monkeypatch.setattr(tiling, "_in_tiles", noting)
    return made


def laid_out(value):
    if isinstance(value, dict | tuple | list):
        return [laid_out(x) for x in (value.items() if type(value) is dict else value)]
    if not isinstance(value, np.ndarray):
        return repr(value)
    return type(value), value.dtype, value.shape, value.strides, value.flags.writeable


def outcome(collections, deferrer, monkeypatch):
    """Each task's encoded value and its layout, or else the error. And the warnings."""
    graph = dask.base.collections_to_expr(collections)
    layouts, interpreters = [], []
    run = Interpreter.run

    def noting(interpreter, *given):
        interpreters[:] = [interpreter]
        layouts.append(laid_out(result := run(interpreter, *given)))
        return result

    with monkeypatch.context() as patch, warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        patch.setattr(deferring, "make", deferrer)
        patch.setattr(Interpreter, "run", noting)
        try:
            keys = [x.__dask_keys__() for x in collections]
            values = Run(compile_graph(graph, keys, setting=Setting(Capacity(1)))).values
        except (ArithmeticError, ValueError) as error:
            values = repr(error), interpreters[0].take_trail()
    return values, layouts, sorted(str(x.message) for x in warned)


def same_in_tiles(monkeypatch, *collections):
    whole = outcome(collections, deferring.Deferrer, monkeypatch)
    cut = outcome(collections, promises.Promises, monkeypatch)
    assert cut[1:] == whole[1:]
    is_same = cut[0] == whole[0]  # too long to show
    assert is_same
    return whole


def numbers(seed, shape, dtype="f8", odd=(), order=None, step=1):
    """Of many sizes, so that the order of a sum shows."""
    draw, order = np.random.default_rng(seed), order or range(len(shape))
    stored = [shape[axis] for axis in order]
    stored[-1] *= abs(step)
    values = (draw.random(stored) * 10.0 ** draw.integers(-2, 2, stored) + 0.01).astype(dtype)
    if values.dtype.kind == "b":
        values = draw.random(stored) < 0.5
    for number in odd if values.dtype.kind == "f" else ():
        values[draw.random(stored) < 0.2] = number
    return values[..., ::step].transpose(np.argsort(order))


def field(seed, shape, count=2, **kind):
    """Of ``count`` chunks of this shape, which tasks make."""
    chunks = ((shape[0],) * count, *((n,) for n in shape[1:]))
    meta = np.empty((0,) * len(shape), kind.get("dtype", "f8"))

    def chunk(block_id):
        return numbers([seed, block_id[0]], shape, **kind)

    return da.map_blocks(chunk, chunks=chunks, meta=meta)


def named(module, names):
    return [getattr(module, name) for name in names.split()]


UNARY = [
    *named(np, "negative absolute fabs sqrt square floor ceil rint trunc positive invert sign"),
    *named(np, "isnan isinf isfinite signbit deg2rad rad2deg logical_not cbrt"),
    *named(np, "exp exp2 expm1 log log2 log10 log1p"),
    *named(np, "sin cos tan arcsin arccos arctan sinh cosh tanh"),
    *named(operator, "neg abs"),
]
BINARY = [
    *named(operator, "add mul sub truediv") * 4,
    *named(operator, "pow lt le gt ge eq ne and_ or_ xor mod"),
    *named(np, "add multiply power hypot arctan2 logical_and maximum"),
]
REDUCTIONS = [da.sum, da.nansum, da.mean, da.nanmean, da.var, da.nanvar, da.nanstd, da.max]
ODD = [(), (), (np.nan,), (np.nan,), (np.nan, -np.nan), (0.0, -0.0), (np.inf, np.nan, -1.0)]


def drawn_program(seed):
    draw = random.Random(seed)
    lengths = [1, 2, 3, 5, 8, 9, 16, 17, 33, 70]
    shape = draw.choice(
        [(3000,), (9, 700), (9, 9001), (8, 40, 501), (20, 150), (4, 33, 70), (12, 9, 130)]
    )
    if draw.random() < 0.6:
        shape = tuple(draw.choices(lengths, k=draw.choice([2, 3, 3]))) + (draw.choice([1, 4]),) * (
            draw.random() < 0.2
        )
    count, usual = draw.choice([1, 1, 2, 5]), draw.choice(["f4", "f8"])

    def source():
        kind = {"dtype": draw.choice([usual] * 6 + ["f4", "f8", "i2", "i8", "?", ">f8", "f2"])}
        if draw.random() < 0.25:
            kind["order"] = draw.sample(range(len(shape)), len(shape))
        step = draw.choice([1] * 8 + [2, -1])
        return field(draw.randrange(99), shape, count, odd=draw.choice(ODD), step=step, **kind)

    def other(x):
        part = [draw.choice([1, n]) for n in x.shape[draw.randrange(x.ndim) :]]
        array = numbers(seed, part, usual, draw.choice(ODD))
        scalars = [2, 0.5, -1.5, np.float32(3), np.nan, da.from_array(np.array(2.5))]
        return draw.choice(
            [*made[-3:], source(), array, draw.choice(scalars), draw.choice(scalars)]
        )

    def reduced(x):
        axes = tuple(sorted(draw.sample(range(x.ndim), draw.randint(1, max(1, x.ndim - 1)))))
        wider = {"dtype": "f8"} if draw.random() < 0.1 else {}
        axes = draw.choice([axes, (0,)])
        return draw.choice(REDUCTIONS)(x, axes, keepdims=draw.random() < 0.5, **wider)

    def rolled(x):
        axis = draw.randrange(x.ndim)
        return da.roll(x, draw.choice([1, -2]), axis).rechunk(x.chunks)

    def windowed(x):
        windows = da.lib.stride_tricks.sliding_window_view(x, 3, draw.randrange(x.ndim), False)
        return draw.choice([windows, da.where(da.isnan(windows), 0, windows)]).sum(-1)

    changes = [
        *[lambda x: draw.choice(UNARY)(x)] * 3,
        *[lambda x: draw.choice(BINARY)(*draw.sample([x, other(x)], 2))] * 7,
        lambda x: da.where(x > 0.5, other(x), x),
        lambda x: x.astype(draw.choice(["f4", "f8", "i4", "u1", "?"]), copy=draw.random() < 0.5),
        lambda x: x[draw.choice([np.s_[1:], np.s_[..., ::2], np.s_[..., None], np.s_[..., :2]])],
        lambda x: x.T,
        lambda x: x[draw.choice([np.s_[:1], np.s_[:, 1], np.s_[:, 1:4], np.s_[::-1], np.s_[0]])],
        lambda x: x[
            (*np.s_[:,] * draw.randrange(2), draw.choices(range(3), k=draw.choice([1, 5])))
        ],
        lambda x: x.rechunk({0: draw.choice([1, 3, -1])}),
        rolled,
        windowed,
        reduced,
    ]
    made = [source()]
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        for change in [*draw.choices(changes, k=draw.randint(1, 6)), *[reduced] * (seed % 2)]:
            try:
                if (result := change(made[-1])).ndim and 0 < result.size < 1e6:
                    made.append(result)
            except (AttributeError, TypeError, ValueError, IndexError):
                pass  # Dask or NumPy refuses it
    return [made[-1], *draw.sample(made, draw.random() < 0.2)]


@pytest.mark.parametrize("settings", [{}, EVERY_CONE], ids=["tasks", "cones"])
def test_drawn_programs_give_the_same(tiled, monkeypatch, settings):
    for name, value in settings.items():
        monkeypatch.setattr(f"tidegraph.{name}", value)
    for seed in SEEDS:
        print(seed)
        collections = drawn_program(seed)
        size = np.prod(collections[-1].chunksize) * random.Random(seed).choice([0.05, 0.5, 2])
        monkeypatch.setattr(tiling, "TILE_BYTES", max(size, 1024))  # some fill NumPy's buffers
        with np.errstate(all=["warn", "ignore", "ignore", "raise"][seed // 2 % 4], under="ignore"):
            same_in_tiles(monkeypatch, *collections)
    assert len(tiled) > len(SEEDS) / 4


def sst(**kind):
    return xr.DataArray(field(1, (6, 24, 50), odd=[np.nan], **kind), dims=["time", "lat", "lon"])


@pytest.mark.parametrize("kind", [{"dtype": "f4"}, {"dtype": "f8", "order": (0, 2, 1)}])
@pytest.mark.parametrize(
    ("analysis", "last"),
    [
        (lambda x: xr.where(x > 2, x * 1.8 + (x - 3) * 1.2, x), "where"),
        (lambda x: np.exp(-x) / (x + 1), "truediv"),
        (lambda x: abs(x - x.mean("time")).sum("time"), "sum"),
        (lambda x: x.rolling(time=3).sum(), "sum"),
    ],
)
def test_analyses_are_made_in_tiles(tiled, monkeypatch, kind, analysis, last):
    same_in_tiles(monkeypatch, analysis(sst(**kind)).data)
    assert any(len(names) > 2 and names[-1] == last for names in tiled)


def test_views_of_one_chunk_are_one_series_but_few_other_chunks_are_kept(tiled, monkeypatch):
    for name, value in EVERY_CONE.items():
        monkeypatch.setattr(f"tidegraph.{name}", value)
    monkeypatch.setattr(tiling, "_SPARE_BYTES", 0)
    x = sst()
    across, along = x.roll(lon=-1) - x.roll(lon=1), x.shift(lat=-1) - x.shift(lat=1)
    same_in_tiles(monkeypatch, np.hypot(across, along).data)
    assert {sum(name.startswith("concatenate") for name in names) for names in tiled} == {4}

    tiled.clear()
    chunks = [da.from_array(numbers(seed, (24, 50))) for seed in range(10)]
    same_in_tiles(monkeypatch, sum(chunks[1:], chunks[0]))
    assert max(map(len, tiled)) == 2


@pytest.mark.parametrize("reduction", [da.nanmean, da.nanvar])
def test_means_and_their_combining_are_made_in_tiles(tiled, monkeypatch, reduction):
    same_in_tiles(monkeypatch, reduction(field(1, (3, 24, 50), 9, odd=[np.nan]), 0))
    assert {name.partition("_")[2] for names in tiled for name in names} == {"chunk", "combine"}


@pytest.mark.parametrize("function", [operator.add, operator.mul])
@pytest.mark.parametrize("shape", [(6, 24, 51), (24, 1), ()])
def test_a_sum_of_two_kinds_of_nan_is_left_whole(tiled, monkeypatch, function, shape):
    x = field(1, (6, 24, 51), 1, odd=[np.nan])
    same_in_tiles(monkeypatch, function(x - 1, np.full(shape, -np.nan)) - 1)
    assert not tiled
    same_in_tiles(monkeypatch, function(x - 1, np.full(shape, np.nan)) - 1)
    assert tiled


def test_each_call_warns_once_though_only_its_last_tile_has_cause(tiled, monkeypatch):
    values = np.arange(4000.0)[::-1].reshape(8, 500).copy()
    *_, warned = same_in_tiles(monkeypatch, np.sqrt(1 / da.from_array(values) - 1e-9) + 1)
    assert warned == ["divide by zero encountered in divide"]
    with np.errstate(divide="ignore"):
        assert not same_in_tiles(monkeypatch, 1 / da.from_array(values) + 1)[2]
    assert len(tiled) == 1


def test_later_code_cannot_change_what_a_waiting_call_reads(tiled, monkeypatch):
    def spoil(chunk):
        chunk[...] = 0
        return chunk

    x = field(1, (6, 24, 50))
    for spoiled in (x + 1) * 2 - x.map_blocks(spoil), x.map_blocks(spoil) - (x + 1) * 2:
        same_in_tiles(monkeypatch, spoiled)
    assert tiled


@pytest.mark.parametrize("wrap", [lambda x: np.ma.masked_less(x, 1), lambda x: x * 1j])
def test_other_kinds_of_array_are_left_whole(tiled, monkeypatch, wrap):
    x = field(1, (6, 24, 50)).map_blocks(wrap)
    same_in_tiles(monkeypatch, da.nanvar(x * x + 1, 0))
    assert not any(names[0] in ("mul", "moment_chunk") for names in tiled)


@pytest.mark.slow
@pytest.mark.parametrize("name", os.environ.get("TILE_GROUPS", "sum max var").split())
def test_groups_give_the_same(name):
    import numbagg

    reduction, calls = getattr(numbagg, f"group_nan{name}"), []

    def original(reduction, values, *rest, **named):
        calls.append(values.shape)
        return reduction(values, *rest, **named)

    labels = np.array([2, 0, -1, 2, 2, 0, 2, 2, 2, 2, 0])
    for order in (2, 0, 1), (0, 1, 2):
        values = numbers(1, (70, 131, 11), "f8", (np.nan, -0.0, 0.0), order)
        whole = reduction(values, labels, axis=-1, num_labels=4)
        cut = groups._reduce(original, reduction, values, labels, axis=-1, num_labels=4)
        assert (laid_out(cut), cut.tobytes()) == (laid_out(whole), whole.tobytes())
    assert {len(shape) for shape in calls} == {1}
    with pytest.raises(ValueError, match="num_labels"):
        groups._reduce(original, reduction, values, labels, axis=-1, num_labels=2)


def test_a_cluster_makes_no_large_temporaries_and_names_the_step_that_raised():
    def start(chunk):
        tracemalloc.start()
        return chunk

    def peak(chunk):
        most = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        return np.full(chunk.shape, most)

    x, meta = field(1, (32, 200, 320), 1, odd=[np.nan]), np.empty((0, 0, 0))
    traced = x.map_blocks(start, meta=meta)
    with tidegraph.LocalCluster(workers=1) as cluster, tidegraph.Client(cluster):
        mask = (traced * 1.8 + 32) * (traced - 1) > 40
        assert mask.map_blocks(peak, meta=meta).max().compute() < x.nbytes / 2

        spread = da.nanvar(np.hypot(x, x + 1), 0)
        assert spread.compute().tobytes() == spread.compute(scheduler="sync").tobytes()

        roots = np.sqrt(x - 1)
        with np.errstate(invalid="raise"), pytest.raises(FloatingPointError) as raised:
            da.nanmean(roots + 1, 0).compute()
        assert raised.value.key == (roots.name, 0, 0, 0)
