"""Dataframes and bags give, partition for partition, what Dask's task shuffles give."""

import pickle

import dask
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from tests.fuzz.observing import first_difference, observe
from tests.rewrites.comparing import barriers, both_ways, chunks_of, exchanging
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.rewrites import columns, frames

STAGED_SEEDS = 9


def table(rows=90):
    n = np.arange(rows)
    gaps = pd.Series(n).where(n % 4 > 0)
    words = [None if i % 5 == 0 else "é" * (i % 7) for i in n]
    days = pd.Timestamp("2000-10-28") + pd.to_timedelta(n, "h")
    arrow = {"i": pa.int16(), "f": pa.float64(), "t": pa.timestamp("s")}
    return pd.DataFrame(
        {
            "k": n * 7 % 23,
            "x": n / 7,
            "flag": n % 3 == 0,
            "day": days,
            "zoned": days.tz_localize("UTC").tz_convert("Europe/Oslo"),
            "masked": gaps.astype("Int32"),
            "str": pd.array(words, "str"),
            "string": pd.array(words, "string[pyarrow]"),
            "short": pd.array(words, pd.ArrowDtype(pa.string())),
            "maybe": (gaps.astype("Int32") > 9).astype("bool[pyarrow]"),
            "category": pd.Categorical(words),
            **{
                name: pd.arrays.ArrowExtensionArray(pa.array(gaps.astype("Int64")).cast(kind))
                for name, kind in arrow.items()
            },
        }
    )


@pytest.fixture(autouse=True)
def strings_as_they_are():
    with dask.config.set({"dataframe.convert-string": False}):
        yield


def require_same(build):
    for ours, theirs in both_ways(build):
        pd.testing.assert_frame_equal(ours, theirs, check_exact=True)


@pytest.mark.parametrize("ignore_index", [False, True])
@pytest.mark.parametrize(
    "options",
    [{}, {"max_branch": 2}, {"npartitions": 3}, {"npartitions": 30, "max_branch": 3}],
    ids=str,
)
def test_rows_come_in_the_order_of_a_task_shuffle(options, ignore_index):
    frame = dd.from_pandas(table()[["k", "x", "str"]], 7)
    require_same(lambda: frame.shuffle("k", ignore_index=ignore_index, **options))


@pytest.mark.parametrize("rows", [20, 2000])
@pytest.mark.parametrize("index", ["x", "zoned", "str", "category", "masked", "i"])
def test_usual_columns_are_not_pickled(rows, index, monkeypatch):
    monkeypatch.delattr(frames, "_pickles")
    frame = dd.from_pandas(table(rows), 3).map_partitions(lambda f: f.set_index(index, drop=False))
    require_same(lambda: frame.shuffle("k", npartitions=12))


@pytest.mark.parametrize("dtype", ["i2", "u4", "i8", "u8", "Int64"])
def test_integers_on_both_sides_of_each_narrow_type(dtype):
    limits = np.iinfo(dtype.lower())
    edges = [sign * 2**bits for bits in (7, 8, 15, 16, 31, 32, 63, 64) for sign in (1, -1)]
    values = [n for edge in edges for n in (edge - 1, edge) if limits.min <= n <= limits.max]
    pairs = [[n, other] for n in values for other in (0, max(-1, limits.min))]
    parts = [pd.DataFrame({"k": [0, 1], "x": pd.array(x, dtype)}, [0.5, 1.5]) for x in pairs]
    frame = dd.from_map(lambda part: part, parts)
    require_same(lambda: frame.shuffle("k", max_branch=99))


ODDITIES = {
    "objects": lambda f: f.assign(x=[{i} for i in f.k]),
    "levels": lambda f: f.set_index(["x", "str"]),
    "periods": lambda f: f.assign(x=f.day.dt.to_period("D")),
    "other dtypes": lambda f: f.assign(x=f.x.astype("f4" if f.k.sum() % 2 else "i8")),
    "other categories": lambda f: f.assign(x=f.k.astype("category")),
    "some objects": lambda f: f.assign(x=f.x.astype("O" if f.k.sum() % 2 else "f8")),
    "labels": lambda f: f.rename(columns={"x": 3, "day": ("a", 1)}).rename_axis(columns="c"),
    "empty": lambda f: f[f.x > 9],
    "all empty": lambda f: f[f.x < 0],
    "wide": lambda f: pd.concat([f, *(f.x.rename(f"x{i}") for i in range(110))], axis=1),
}


@pytest.mark.filterwarnings("ignore:DataFrame is highly fragmented::dask")
@pytest.mark.parametrize("oddity", ODDITIES)
def test_unusual_partitions(oddity):
    change = ODDITIES[oddity]
    frame = dd.from_pandas(table(), 4).map_partitions(
        change, meta=change(table())[:0], enforce_metadata=False
    )
    require_same(lambda: frame.shuffle("k"))


@pytest.mark.parametrize("wanted", [[0, 1, 2, 3, 4], [1], [3, 0]], ids=str)
@pytest.mark.parametrize("index", [pd.RangeIndex(12), pd.date_range("2000", periods=12)])
def test_one_stage_gives_a_regular_index_just_where_dask_does(index, wanted):
    for seed in range(15):
        keys = np.random.default_rng(seed).integers(0, 2 + seed, 12)
        frame = dd.from_pandas(pd.DataFrame({"k": keys}, index), 5)
        for ours, theirs in both_ways(lambda f=frame: f.shuffle("k").partitions[wanted]):
            pd.testing.assert_frame_equal(ours, theirs, check_index_type=True)


def test_stages_list_unknown_categories_in_the_serial_order():
    rng = np.random.default_rng(0)
    rows = pd.DataFrame({"k": rng.integers(0, 50, 90), "s": rng.integers(0, 40, 90).astype(str)})
    frame = dd.from_pandas(rows, 9).astype({"s": "category"})
    for ours, theirs in both_ways(lambda: frame.shuffle("k", max_branch=3)):
        assert ours.s.cat.codes.tolist() == theirs.s.cat.codes.tolist()


def test_stages_give_times_a_frequency_just_where_dask_does():
    for seed in range(20):
        keys = np.random.default_rng(seed).integers(0, 2 + seed, 12)
        frame = dd.from_pandas(pd.DataFrame({"k": keys}, pd.date_range("2000", periods=12)), 5)
        for ours, theirs in both_ways(lambda f=frame: f.shuffle("k", max_branch=2)):
            assert ours.index.freq == theirs.index.freq


def small_partition(draw, start, index, dtypes):
    """Few rows and few keys, often in order, so that pieces are empty or evenly spaced."""
    rows = int(draw.integers(0, 7))
    keys = draw.integers(0, draw.choice([1, 3, 40]), rows) + draw.integers(0, 3)
    values = pd.Series(draw.integers(0, 9, rows) + (2**60 if "O" in dtypes else 0))
    frame = pd.DataFrame({"k": np.sort(keys) if draw.random() < 0.5 else keys})
    frame["x"] = values.astype(str(draw.choice(dtypes)))
    return frame.set_axis(index[start : start + rows])


@pytest.mark.parametrize(
    "dtypes",
    [["i8"], ["i8", "i8", "f8"], ["i8", "f8", "O", "Int64"], ["category"], ["double[pyarrow]"]],
    ids="/".join,
)
@pytest.mark.parametrize(
    "index", [pd.RangeIndex(99), pd.date_range("2000", periods=99)], ids=["range", "times"]
)
def test_stages_show_in_the_answer_just_as_dasks_do(dtypes, index):
    for seed in range(STAGED_SEEDS):
        draw, parts = np.random.default_rng(seed), []
        for _ in range(draw.integers(3, 11)):
            parts.append(small_partition(draw, sum(map(len, parts)), index, dtypes))
        frame = dd.from_map(lambda part: part, parts, meta=parts[0][:0], enforce_metadata=False)
        options = {
            "max_branch": int(draw.integers(2, 4)),
            "npartitions": len(parts) + int(draw.choice([0, 0, 4])),
            "ignore_index": seed % 3 == 0,
        }
        for ours, theirs in both_ways(lambda f=frame, how=options: f.shuffle("k", **how)):
            assert not first_difference(observe(theirs), observe(ours)), seed
            assert repr(ours.index) == repr(theirs.index), seed
            if dtypes == ["double[pyarrow]"] and len(ours):
                sizes = ([*map(len, f.x.array.__arrow_array__().chunks)] for f in (ours, theirs))
                assert next(sizes) == next(sizes), seed


def test_the_compiler_finds_the_exchanges_of_an_index_and_of_its_columns():
    frame = dd.from_pandas(table()[["k", "x"]], 9)
    with exchanging():
        shuffled = frame.shuffle("k", max_branch=3).optimize()
        job = compile_graph(dict(shuffled.dask), shuffled.__dask_keys__())
    assert len(job.exchanges) == 2 * 3 + 1


def test_arrow_numbers_that_were_not_declared_cannot_skip_the_stages():
    frame = arrow_numbers().map_partitions(lambda p: p, meta={"k": int, "f": float, "i": int})
    with exchanging(), pytest.raises(TypeError, match="`meta` must declare"):
        frame.shuffle("k", max_branch=2).compute()


@pytest.mark.parametrize("inputs", [5, 33])
def test_a_merge_keeps_its_name_and_sends_no_more_than_its_two_shuffles(inputs):
    rows = pd.DataFrame({"k": np.arange(10**6) / 1, "x": 1.0})
    frame = dd.from_pandas(rows, inputs)

    def sent(collection):
        graph = dict(collection.optimize().dask)
        splits = dask.get(graph, [key for key in graph if "-split-" in key[0]])
        return sum(len(pieces.data) for pieces in splits)

    with exchanging(False):
        name = frame.merge(frame + 1, on="k").optimize(fuse=False)._name
    with exchanging():
        merged = frame.merge(frame + 1, on="k")
        assert merged.optimize(fuse=False)._name == name
        assert 0 < sent(merged) <= sent(frame.shuffle("k")) + sent((frame + 1).shuffle("k"))
        assert sent(merged) < 1.01 * {5: 40e6, 33: 52e6}[inputs]


@pytest.mark.parametrize(("before", "after"), [(200, 100), (100, 200)])
def test_codes_need_not_be_as_wide_as_their_categories_imply(before, after):
    station = pd.Categorical.from_codes(np.arange(300) % 100, range(before))
    rows = pd.DataFrame({"k": np.arange(300) % 7, "station": station, "x": np.arange(300) / 7})

    def build():
        frame = dd.from_pandas(rows, 3)
        frame["station"] = frame.station.cat.set_categories(range(after), rename=True)
        return frame.shuffle("k")

    for ours, theirs in both_ways(build):
        assert first_difference(observe(theirs), observe(ours)) is None


@pytest.mark.parametrize("width", ["i1", "i4"])
def test_a_piece_that_is_not_read_exactly_to_its_end_is_an_error(monkeypatch, width):
    rows = pd.DataFrame({"k": np.arange(90) % 7, "x": np.arange(90, dtype="f2")})
    assemble = columns.assemble
    wrong = {"<f2": {"i1": "i1", "i4": "<f4"}[width]}
    monkeypatch.setattr(columns, "assemble", lambda d, *rest: assemble(wrong.get(d, d), *rest))
    with exchanging(), pytest.raises(ValueError, match="not as long as its description"):
        chunks_of(dd.from_pandas(rows[["k", "x"]], 3).shuffle("k"))


ARROW_SHUFFLES = {
    "one stage": (True, lambda f: f.shuffle("k")),
    "stages": (True, lambda f: f.shuffle("k", max_branch=2)),
    "stages, to fewer": (True, lambda f: f.shuffle("k", max_branch=2, npartitions=5)),
    "twice": (True, lambda f: f.shuffle("k").map_partitions(lambda p: p).shuffle("k")),
    "some of twice": (
        True,
        lambda f: f.shuffle("k").map_partitions(lambda p: p).shuffle("k").partitions[[1, 4]],
    ),
}


def arrow_numbers(rows=3000):
    rng = np.random.default_rng(0)
    columns = {
        "k": rng.integers(0, 500, rows),
        "f": pd.array(rng.normal(size=rows), "float64[pyarrow]"),
        "i": pd.array(rng.integers(0, 10**9, rows), "int64[pyarrow]"),
    }
    return dd.from_pandas(pd.DataFrame(columns), 7)


@pytest.mark.parametrize("case", ARROW_SHUFFLES)
def test_arrow_columns_add_up_to_the_same_last_bit(case):
    exchanged, shuffle = ARROW_SHUFFLES[case]
    for ours, theirs in both_ways(lambda: shuffle(arrow_numbers()), exchanged):
        assert repr((ours.f.sum(), ours.i.var())) == repr((theirs.f.sum(), theirs.i.var()))


def test_arrow_columns_keep_their_last_bits_on_a_cluster(client):
    def totals(case):
        shuffled = ARROW_SHUFFLES[case][1](arrow_numbers())
        return shuffled.map_partitions(lambda p: pd.Series([p.f.sum(), p.i.var()])).compute()

    for case in ("one stage", "stages", "twice"):
        with exchanging(False):
            expected = totals(case)
        assert totals(case).tolist() == expected.tolist()


@pytest.mark.parametrize("rows", [2, 7, 500])
@pytest.mark.parametrize(
    "options", [{}, {"max_branch": 2}, {"max_branch": 3, "npartitions": 20}], ids=str
)
def test_a_frame_that_is_laid_out_by_rows_adds_up_to_the_same_last_bit(options, rows):
    def partition(seed):
        values = np.random.default_rng(seed).normal(size=(rows, 12))
        return pd.DataFrame(values, columns=list("kabcdefghijl"), copy=False)

    frame = dd.from_map(partition, range(9))
    for ours, theirs in both_ways(lambda: frame.shuffle("k", **options)):
        for axis in (0, 1):
            assert ours.sum(axis=axis).tolist() == theirs.sum(axis=axis).tolist()


def test_two_layouts_that_barely_meet_are_refused_until_they_are_copied():
    values = np.ones((4, 3))
    parts = [pd.DataFrame(values, columns=list("kab"), copy=copy) for copy in (False, True)]
    parts[1]["k"] *= np.array([1, 2, 2, 2])
    frame = dd.from_map(lambda part: part, parts)
    with pytest.raises(ValueError, match="by rows and some by columns"):
        require_same(lambda: frame.shuffle("k", npartitions=9))
    copied = frame.map_partitions(lambda part: pd.DataFrame(dict(part)))
    require_same(lambda: copied.shuffle("k", npartitions=9))


OPERATIONS = {
    "merge": lambda f, **how: f.merge(f[["k", "x"]], on="k", broadcast=False, **how),
    "merge on a level": lambda f, **how: f.map_partitions(lambda p: p.set_index("k")).merge(
        f, on="k", broadcast=False, **how
    ),
    "merge on the index": lambda f, **how: f.merge(
        f, left_on="k", right_index=True, broadcast=False, **how
    ),
    "set_index": lambda f, **how: f.set_index("k", **how),
    "sort_values": lambda f, **how: f.sort_values("k", ascending=False, **how),
    "groupby": lambda f, **how: f.groupby(["k", "flag"]).agg({"x": "sum"}, split_out=3, **how),
    "some partitions": lambda f, **how: f.shuffle("k", **how).partitions[[3, 1]],
}


@pytest.mark.parametrize("operation", OPERATIONS)
@pytest.mark.parametrize("method", [None, "disk", "p2p"])
def test_every_method_is_an_exchange(operation, method):
    frame = dd.from_pandas(table()[["k", "x", "flag", "str"]], 5)
    methods = iter(["tasks", method])
    require_same(lambda: OPERATIONS[operation](frame, shuffle_method=next(methods)))


def test_a_split_is_the_same_bytes_each_time():
    def splits():
        graph = dict(dd.from_pandas(table(), 3).shuffle("k").optimize().dask)
        found = dask.get(graph, [key for key in graph if "-split-" in key[0]])
        return [pickle.dumps(pieces) for pieces in found]

    with exchanging():
        assert splits() == splits()


@pytest.mark.parametrize(("partitions", "branch"), [(1, None), (5, None), (7, 2)])
@pytest.mark.parametrize("grouper", [lambda n: n % 11, lambda n: (n % 3, str(n % 2))])
def test_bags(partitions, branch, grouper):
    bag = db.range(70, partitions).map(abs)
    for ours, theirs in both_ways(lambda: bag.groupby(grouper, max_branch=branch)):
        assert ours == theirs


def test_a_bag_that_asks_for_the_disk():
    def build():
        pairs = db.from_sequence([[n % 5, n] for n in range(30)], npartitions=1)
        return pairs.groupby(0, npartitions=3, shuffle="disk")

    expected = build().compute(scheduler="sync")
    with exchanging():
        assert [group for part in chunks_of(build()) for group in part] == expected


@pytest.mark.parametrize("configured", [None, "tasks", "disk"])
@pytest.mark.parametrize("shuffle", [None, "tasks", "disk"])
@pytest.mark.parametrize("other", [float, np.int64])
def test_equal_keys_of_two_types_are_grouped_as_each_method_groups_them(configured, shuffle, other):
    def groups(is_exchange, **options):
        with exchanging(is_exchange, configured):
            bag = db.range(60, 5).groupby(
                lambda n: other(n % 3) if n % 2 else n % 3, shuffle=shuffle, **options
            )
            assert bool(barriers(bag)) == is_exchange
            # On disk, the order of the inputs is that in which their tasks happened to run.
            return [sorted(sorted(items) for _, items in part) for part in chunks_of(bag)]

    for options in ({}, {"npartitions": 3}, {"blocksize": 5}, {"max_branch": 2}):
        assert groups(True, **options) == groups(False, **options)
