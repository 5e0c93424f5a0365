"""Where a serial run may end partitions elsewhere, each step gives its answer or is refused."""

import functools
import json

import dask
import dask.bag as db
import dask.dataframe as dd
import dask.sizeof
import numpy as np
import pandas as pd
import pytest
from dask.dataframe.dask_expr import _repartition, _shuffle

from tests.rewrites.comparing import exchanging
from tidegraph import GraphError, TaskError, wait
from tidegraph.integrations.dask.frames import serial_sizes

ROWS = 4000
NAMES = pd.DataFrame({"k": range(7), "label": range(10, 17)})


def table(rows=ROWS, seed=0):
    random = np.random.default_rng(seed)
    columns = {"t": random.permutation(rows), "k": random.integers(0, 7, rows), "v": range(rows)}
    return pd.DataFrame(columns)


def with_text(rows=ROWS):
    flags = pd.Series(np.random.default_rng(1).choice(["a", "bb"], rows))
    return table(rows).assign(flag=flags.mask(flags.index == 7))


def unnamed():
    return (
        db.from_sequence(table().to_dict("records"), npartitions=4)
        .persist()
        .to_dataframe()
        .persist()
    )


def sorted_in_doubt():
    return unnamed().set_index("t")


def cut_in_doubt():
    shuffled = dd.from_pandas(with_text(), 4).shuffle("v")
    with exchanging(False):
        size = shuffled.memory_usage_per_partition(deep=True).compute().max() - 1
    return shuffled.repartition(partition_size=size)


def serially(function):
    with exchanging(False):
        answer = function()
    _shuffle.divisions_lru.clear()
    _repartition.mem_usages_lru.clear()
    return answer


def assert_same(ours, serial):
    assert ours.equals(serial) if hasattr(ours, "equals") else ours == serial


SEEING = {
    "map_partitions": lambda x: x.map_partitions(len).compute(),
    "dd.map_partitions": lambda x: dd.map_partitions(len, x).compute(),
    "map_overlap": lambda x: x.map_overlap(pd.DataFrame.copy, 1, 0).compute(),
    "reduction": lambda x: x.reduction(len, aggregate=max, meta=int).compute(),
    "reset_index": lambda x: x.reset_index().compute(),
    "reset twice": lambda x: x.reset_index(drop=True).reset_index()["index"].sum().compute(),
    "broadcast merge": lambda x: x.merge(NAMES, on="k").compute(),
    "sample": lambda x: x.sample(frac=0.1, random_state=0).compute(),
    "partition": lambda x: x.partitions[1].compute(),
    "loop": lambda x: [len(part) for part in x.partitions],
    "counted loop": lambda x: [len(x.get_partition(n)) for n in range(x.npartitions)],
    "to_delayed": lambda x: x.to_delayed(),
    "to_bag": lambda x: x.to_bag(),
    "array": lambda x: x.to_dask_array(lengths=True),
    "melt": lambda x: x.melt(id_vars="k").compute(),
    "short head": lambda x: x[x.v % 500 == 0].assign(u=1).cummax().head(7),
    "sizes": lambda x: x.memory_usage_per_partition().compute(),
    "persisted": lambda x: x.persist().map_partitions(len).compute(),
    "persisted twice": lambda x: x.persist().assign(u=1).persist().reset_index().compute(),
    "optimized": lambda x: x.optimize().map_partitions(len).compute(),
    "joined": lambda x: x.repartition(npartitions=2).map_partitions(len).compute(),
}
BLIND = {
    "compute": lambda x: x.compute(),
    "len": len,
    "head": lambda x: x.head(3),
    "tail": lambda x: x.tail(3),
    "row by row": lambda x: x[x.k > 2].assign(u=x.v * 2).compute(),
    "sums of rows": lambda x: x[["k", "v"]].sum(axis=1).compute(),
    "apply": lambda x: x.v.apply(abs, meta=("v", int)).compute(),
    "cumsum": lambda x: x.v.cumsum().compute(),
    "shift": lambda x: x.v.shift(1).compute(),
    "diff": lambda x: x.v.diff().compute(),
    "groupby": lambda x: x.groupby("k", sort=True).v.sum().compute(),
    "reset and group": lambda x: x.reset_index().groupby("k").agg({"v": "max"}).compute(),
    "reset and count": lambda x: len((y := x.reset_index())[y.k > 2]),
    "reset and index": lambda x: x.reset_index().set_index("v").k.compute(),
    "group and reset": lambda x: x.groupby("k", sort=True).v.sum().reset_index().compute(),
    "merge and group": lambda x: (
        x.merge(NAMES, on="k").groupby("label", sort=True).v.sum().compute()
    ),
    "merge all and group": lambda x: (
        x.merge(NAMES, on="k").groupby("label", sort=True).count().compute()
    ),
    "one partition": lambda x: x.repartition(npartitions=1).map_partitions(len).compute(),
    "persisted": lambda x: x.persist().v.max().compute(),
    "given divisions": lambda x: (
        x.set_index("v", divisions=[0, 99, ROWS]).map_partitions(len).compute()
    ),
}


@pytest.mark.filterwarnings("ignore:Insufficient elements", "ignore:Dask currently has limited")
@pytest.mark.parametrize("step", SEEING)
@pytest.mark.parametrize(
    ("build", "remedy"), [(sorted_in_doubt, "divisions="), (cut_in_doubt, "npartitions=")]
)
def test_a_step_that_can_see_the_ends_is_refused(client, build, remedy, step):
    if step == "short head" and build is cut_in_doubt:
        use = lambda x: x.head(ROWS)  # noqa: E731
    elif step == "reset twice" and build is cut_in_doubt:
        use = lambda x: x.reset_index(drop=True).reset_index().compute()  # noqa: E731
    else:
        use = SEEING[step]
    with pytest.raises(GraphError, match=f"than in a serial run.*{remedy}"):
        use(build())


@pytest.mark.parametrize("step", BLIND)
@pytest.mark.parametrize("build", [sorted_in_doubt, cut_in_doubt])
def test_any_other_gives_the_serial_answer(client, build, step):
    serial = serially(lambda: BLIND[step](build()))
    assert_same(BLIND[step](build()), serial)


def test_so_do_those_that_only_a_sort_puts_in_doubt(client):
    for use in (lambda x: x.v.quantile(0.3), lambda x: x.describe()):
        with pytest.raises(GraphError, match="divisions="):
            use(sorted_in_doubt()).compute()
    with pytest.raises(GraphError, match="starts again in each partition"):
        sorted_in_doubt().reset_index().groupby("k").v.idxmax().compute()
    with pytest.raises(GraphError, match="starts again in each partition"):
        unnamed().sort_values("t", ignore_index=True).persist().compute()
    assert unnamed().sort_values("t").t.compute().tolist() == list(range(ROWS))


def test_every_row_can_be_written_to_one_file_or_table(client, tmp_path):
    def build():
        return sorted_in_doubt().repartition(npartitions=1)

    build().to_csv(tmp_path / "*.csv")
    build().reset_index(drop=True).to_parquet(tmp_path / "table", write_index=False)
    build().to_parquet(tmp_path / "indexed")
    tables = [dd.read_parquet(tmp_path / name) for name in ("table", "indexed")]
    build().to_json(tmp_path / "*.json")
    build().reset_index().to_orc(tmp_path / "orc", write_index=False)
    sorted_in_doubt().to_sql("rows", url := f"sqlite:///{tmp_path}/rows.db")
    tables += dd.read_json(tmp_path / "*.json"), dd.read_orc(str(tmp_path / "orc"))
    serially(lambda: sorted_in_doubt().to_sql("serial", url))
    assert pd.read_sql_table("rows", url).equals(pd.read_sql_table("serial", url))
    for found in (dd.read_csv(tmp_path / "*.csv"), *tables):
        assert sorted(found.v.compute()) == list(range(ROWS))


@pytest.mark.parametrize(
    ("build", "remedy"), [(sorted_in_doubt, "divisions="), (cut_in_doubt, r"npartitions=\d")]
)
def test_a_doubt_shows_in_no_file_sum_or_order_of_groups(client, tmp_path, build, remedy):
    for use in (
        lambda x: x.to_csv(tmp_path / "*.csv"),
        lambda x: x.to_json(tmp_path / "*.json"),
        lambda x: x.to_parquet(tmp_path / "table"),
        lambda x: x.to_orc(tmp_path / "orc"),
        lambda x: (x.persist().v / 3).sum().compute(),
        lambda x: x.groupby("v" if build is sorted_in_doubt else "t").count().compute(),
    ):
        with pytest.raises(GraphError, match=f"than in a serial run.*{remedy}"):
            use(build())
    assert not [x for x in tmp_path.rglob("*") if x.is_file()]
    build().to_csv(tmp_path / "ours.csv", single_file=True)
    serially(lambda: build().to_csv(tmp_path / "serial.csv", single_file=True))
    assert (tmp_path / "ours.csv").read_text() == (tmp_path / "serial.csv").read_text()


def test_the_order_of_ties_is_refused_only_where_it_shows(client, tmp_path):
    tied = unnamed().assign(t=lambda x: x.t // 9).set_index("t").persist()
    wait(tied)
    assert tied.groupby("k", sort=True).v.sum().compute().equals(table().groupby("k").v.sum())
    for use in (tied.compute, tied.head, tied.v.cumsum().max().compute):
        with pytest.raises(GraphError, match=r"a sort's ties.*divisions="):
            use()
    with pytest.raises(GraphError, match="a sort's ties"):
        tied.to_parquet(tmp_path)


def test_a_shuffle_is_refused_if_the_number_of_partitions_is_in_doubt(client):
    other = dd.from_pandas(table(), 4)
    for use in (
        lambda x: x.shuffle("k").persist().compute(),
        lambda x: x.drop_duplicates(split_out=True).compute(),
        lambda x: x.merge(other, on="t").groupby("k_y").first().compute(),
    ):
        with pytest.raises(GraphError, match=r"order of shuffled rows.*npartitions="):
            use(cut_in_doubt())
    assert cut_in_doubt().merge(other, on="t").groupby("k_y").count().flag.sum().compute() == 3999


def shuffled_text():
    return dd.from_pandas(with_text(), 8).shuffle("v")


def categories():
    names = pd.Categorical([f"station {number}" for number in range(ROWS)])
    return dd.from_pandas(table().assign(name=names), 8).persist()


SOURCES = {
    "numbers": lambda _: dd.from_pandas(table(), 8).shuffle("v"),
    "text": lambda _: dd.from_pandas(with_text(), 8),
    "shuffled": lambda _: shuffled_text(),
    "filtered": lambda _: (x := shuffled_text().persist())[x.k > 2],
    "joined": lambda _: shuffled_text().repartition(npartitions=3),
    "merged": lambda _: shuffled_text().merge(dd.from_pandas(with_text(), 4), on="t"),
    "series": lambda _: shuffled_text().flag,
    "by text": lambda _: shuffled_text().dropna().set_index("flag"),
    "categories": lambda _: categories(),
    "files": lambda folder: (x := dd.read_parquet(folder))[x.k > 2],
}


@pytest.mark.parametrize("source", SOURCES)
def test_the_serial_sizes_lie_within_the_bounds_and_a_clear_cut_is_allowed(
    client, tmp_path, source
):
    def sizes():
        return _repartition._get_mem_usages(SOURCES[source](tmp_path).optimize().expr)

    def lengths():
        frame = SOURCES[source](tmp_path).repartition(partition_size=int(2.5 * serial.mean()))
        return frame.map_partitions(len).compute().tolist()

    serially(lambda: dd.from_pandas(with_text(), 8).to_parquet(tmp_path))
    serial = serially(sizes)
    expected, ours = serially(lengths), sizes()
    least, most = map(np.array, ours.attrs.get(serial_sizes._BOUNDS, (ours, ours)))
    assert all(least <= serial) and all(serial <= most)
    assert (list(least) == list(most)) == (source in ("numbers", "files"))
    if source != "categories":  # whose table is most of each partition
        assert lengths() == expected


def drawn(frame):
    return frame.set_index("t").sample(frac=0.01, random_state=0).compute()


def only(partition, flags):
    return partition[partition.flag.isin(flags)]


COMPUTED = {
    "in a dict": lambda x, _: dd.from_pandas(dask.delayed(lambda y: {"a": y})(x).compute()["a"], 4),
    "by a call": lambda _, client: dd.from_pandas(
        client.submit(lambda: with_text()[1:]).result(), 4
    ),
    "not waited for": lambda x, client: dd.from_pandas(client.compute(x, wait=False).result(), 4),
    "an argument": lambda x, _: x.map_partitions(only, flags=x.flag.head(3)),
    "in a partial": lambda x, _: x.map_partitions(functools.partial(only, flags=x.flag.head(3))),
    "once an index": lambda x, _: (
        dd.from_pandas(x.dropna().compute().set_index("flag"), 4, sort=False)
        .reset_index()
        .persist()
    ),
}


@pytest.mark.parametrize("way", COMPUTED)
def test_computed_text_puts_a_sort_in_doubt_however_it_came(client, way):
    with pytest.raises(GraphError, match="text that was computed on the cluster"):
        drawn(COMPUTED[way](dd.from_pandas(with_text(), 4), client))


KEYS = {
    "means": lambda x: x.groupby("flag").v.mean().compute().reset_index(),
    "reset": lambda x: x.groupby("flag").v.max().reset_index().compute(),
    "several": lambda x: x.groupby("flag").agg({"v": "min", "k": "sum"}).reset_index().compute(),
    "counts": lambda x: x.flag.value_counts(split_out=1).compute().reset_index(),
}


@pytest.mark.parametrize("way", [*KEYS, "categories", "index"])
def test_but_not_the_keys_of_groups_nor_an_index(client, way):
    def draw():
        frame = dd.from_pandas(with_text(), 4).dropna()
        if way == "categories":
            return drawn(frame.categorize(["flag"]))
        if way == "index":
            return drawn(dd.from_pandas(frame.compute()[1:].set_index("flag"), 4, sort=False))
        return drawn(frame.merge(KEYS[way](frame), on="flag"))

    serial = serially(draw)
    assert_same(draw(), serial)


def test_a_frame_of_futures_can_be_persisted_and_sorted(client):
    frame = dd.from_delayed(client.map(table, [10, 20]), meta=table(0))
    assert frame.persist().set_index("t").compute().index.is_monotonic_increasing


def lengths(bag):
    return bag.map_partitions(lambda x: [len(list(x))]).compute()


@pytest.mark.filterwarnings("ignore:Insufficient elements")
@pytest.mark.parametrize("make", [lambda x: x, lambda x: x.map(abs), lambda x: x.persist()])
@pytest.mark.parametrize("size", [400, 10**6])
def test_a_bag_is_cut_as_in_a_serial_run_or_its_ends_are_refused(client, make, size):
    def cut():
        return make(db.from_sequence(range(60), npartitions=30)).repartition(partition_size=size)

    serial, ours = serially(lambda: lengths(cut())), cut()
    assert ours.map(abs).compute() == list(range(60)) and ours.count().compute() == 60
    assert ours.sum().compute() == 1770
    if size > 400 or "persist" not in make.__code__.co_names:
        assert lengths(ours) == serial
        return
    with pytest.raises(TaskError, match="anything but integers"):
        ours.map(float).sum().compute()
    for use in lengths, db.Bag.to_delayed, lambda x: x.random_sample(0.5), lambda x: x.take(60):
        for bag in ours, ours.map(abs).persist():
            with pytest.raises(GraphError, match=r"than in a serial run.*npartitions=\d"):
                use(bag)


def test_a_bag_of_records_is_in_no_doubt_unless_it_is_near_a_cut(client):
    def cut():
        lines = db.from_sequence([json.dumps({"k": 1000 + n, "s": "a"}) for n in range(400)], 100)
        return lines.map(json.loads).persist().repartition(partition_size=int(size))

    size = 2.4 * dask.sizeof.sizeof([{"k": 1000, "s": "a"}] * 100)
    serial = serially(lambda: lengths(cut()))
    assert lengths(cut()) == serial == [200, 200]


@pytest.mark.parametrize("make", [table, with_text])
def test_a_task_sorts_a_persisted_frame_as_the_script_would(client, make):
    def ends(frame):
        return frame.set_index("t").divisions

    def kept():
        frame = dd.from_pandas(make(), 4).assign(u=1).persist()
        return frame[frame.k > 2]

    serial = serially(lambda: ends(kept()))
    assert client.submit(ends, kept()).result() == serial
