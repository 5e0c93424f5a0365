"""A step that is allowed where partitions' ends are unknown has one answer, wherever they end.

Dask itself runs each program, on one frame that is cut in several ways.
"""

import functools
import itertools
import re

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.rewrites.comparing import exchanging
from tidegraph import GraphError
from tidegraph.integrations.dask.frames import unknown_divisions
from tidegraph.integrations.dask.frames.blind_steps import Given
from tidegraph.integrations.dask.frames.unknowns import ENDS, PARTITIONS

pytestmark = pytest.mark.filterwarnings("ignore")

ROWS = 240
NAMES = pd.DataFrame({"k": range(30), "label": range(100, 130)})
CUTS = (0, 40, 110, 200), (0, 75, 130, 170), (0, 20, 60, 150, 215)


def readings():
    random = np.random.default_rng(0)
    times = pd.date_range("2020-01-01", periods=ROWS, freq="h", name="time")
    columns = {"k": random.integers(0, 30, ROWS), "v": random.integers(0, 50, ROWS)}
    columns |= {"u": random.permutation(ROWS), "f": random.random(ROWS)}
    columns["g"] = np.where(random.random(ROWS) < 0.2, np.nan, columns["f"])
    columns["s"] = pd.array(random.choice(["a b", "c d", "e f", "g h"], ROWS), "str")
    return pd.DataFrame(columns, pd.DatetimeIndex(times.values, name="time"))


@functools.cache
def frame(starts):
    whole, bounds = readings(), [*starts, ROWS]
    parts = [whole.iloc[a:b] for a, b in itertools.pairwise(bounds)]
    divisions = [*whole.index[list(starts)], whole.index[-1]]
    return dd.from_map(pd.DataFrame.copy, parts, divisions=divisions).persist()


def others(count):
    return dd.from_pandas(NAMES, count)


class Abs(dd.dask_expr._expr.Abs):
    """Nobody has listed it, though it has the name and the base of one that is."""


SCOPE = {"novel": lambda x: dd.dask_expr.new_collection(Abs(x.expr))}
SCOPE |= {"dd": dd, "np": np, "pd": pd, "dask": dask, "NAMES": NAMES, "others": others}
ALLOWED = """
x[(x.v > 9) & ~x.k.isin([1, 2])].assign(z=1).drop(columns="s")
x.rename(columns={"v": "w"}).add_prefix("a").add_suffix("b").rename_axis("when")
x.dropna().astype({"v": "float32"}).round(2).replace(3, 4).isna()
x.g.fillna(0).clip(0.1, 0.9).abs().where(x.v > 3).mask(x.k > 20).between(0.2, 0.5).to_frame()
x.v.map(str, meta=("v", object)).rename("text")
x.apply(lambda row: row.v + row.k, axis=1, meta=(None, int))
np.sqrt(x.f) + np.maximum(x.f, x.g) - x.v.max() + x.v.add(x.k)
x.s.str.upper().str.split(" ", n=1, expand=True)
x.s.str.split().explode().dropna()
x.s.str.cat(x.s, sep="-")
x.assign(hour=x.index.to_series().dt.hour)
dd.to_datetime(x.v, unit="D").dt.floor("D")
dd.to_datetime("2020-01-" + (x.k + 1).astype(str), format="%Y-%m-%d")
dd.to_numeric(x.v.astype(str)) + dd.to_timedelta(x.k, unit="s").dt.seconds
x.query("v > 9 and k not in [1, 2] and abs(f - 0.5) < `g`")
x.query("v > @least and s.str.contains('a') and g.notna()", local_dict={"least": 9})
x.eval("z = v * 2 + k")
x[["k", "v"]].max(axis=1) + x[["k", "v"]].mean(axis=1) + x[["k", "v"]].std(axis=1)
x[["k", "v"]].idxmax(axis=1)
(x[["k", "v"]] > 9).any(axis=1)
x[["k", "v"]].count(axis=1) + x[["k", "v"]].nunique(axis=1)
x.g.combine_first(x.f)
x.categorize(["s"])
x.astype({"s": pd.CategoricalDtype(["a b", "c d", "e f", "g h"])}).s.cat.codes
x.assign(c=x.v.cumsum(), m=x.f.cummax(), d=x.v.diff(), h=x.v.shift(2), g=x.g.ffill())
x.v - x.v.shift(1)
x.v.rolling(3).mean()
x.v.rolling("3h").max()
x.f.resample("D").mean()
x[["f", "v"]].resample("6h").agg(["first", "max"])
x.loc["2020-01-03":"2020-01-08"]
x.loc["2020-01-03":"2020-01-08"].groupby("k", sort=True).v.max()
x.head(3)
x.tail(3)
x[["v", "k"]].sum() + x[["v", "k"]].mean() + x[["v", "k"]].count()
x.v.sum() + x.v.min() + x.size + x.shape[0] + x.v.nunique() + x.u.nunique_approx()
x.index.max()
x.f.idxmax()
x.v.mode()
x.v.is_monotonic_increasing
x.nlargest(20, "v")
x.v.value_counts(split_out=1)
x.v.value_counts().sum()
x.v.unique(split_out=1)
x.drop_duplicates("k", split_out=1)
x[["k", "s", "v"]].categorize(["s"]).pivot_table("k", "s", "v", "sum")
x.groupby("k", sort=True).v.sum()
x.groupby("k", sort=True).v.mean().reset_index()
x.groupby(["k", "s"], sort=True).agg({"v": ["sum", "first"], "u": ["max", "mean"]})
x.groupby("k").agg(most=("v", "max"), each=("v", list))
x.groupby(x.index.day, sort=True).v.mean()
x.groupby("k", sort=True).size() + x.groupby("k", sort=True).f.max()
x.groupby("k").v.nunique().max()
x.groupby("s").get_group("a b")
x.groupby("k").v.cumsum() + x.groupby("k").cumcount()
x.groupby("k").v.median().max()
x.reset_index().set_index("u")
x.reset_index().groupby("k", sort=True).time.max()
x.set_index("k", divisions=[0, 9, 29])
x.sort_values("u")
x.sort_values(["k", "v"])
x.sort_values("s")
x.sort_values("s", ascending=False)
x.set_index("s")
x.sort_values("u").head(4, compute=False)
x.set_index("k").v.sum()
x.repartition(npartitions=2)
x.repartition(freq="2D").map_partitions(len)
x.merge(NAMES, on="k").groupby("label", sort=True).v.sum()
x.merge(NAMES, on="k").head()
x.merge(NAMES, on="k", how="left").set_index("u")
x.merge(NAMES.set_index("k"), left_on="k", right_index=True)
x.merge(others(3), on="k").label.sum()
x[["v"]].join(x[["k"]].repartition(npartitions=2))
x[["v"]].join([x[["k"]], x[["u"]]])
dd.merge_asof(x[["v"]], x[["k"]][x.k > 20], left_index=True, right_index=True)
x.reset_index().set_index("time", sorted=True).loc["2020-01-03":]
x.loc[x.v > 9, ["k"]]
x.k.map(others(2).label, meta=("k", int))
dd.get_dummies(x.categorize(["s"]))
x.v.rolling(3).apply(np.ptp, raw=True) + x.v.rolling(2).agg("max")
dd.concat([x, x])
dd.concat([x.v, x.k], axis=1)
dask.optimize(x)[0].v.max()
x.optimize()[["v"]].max()
dask.delayed(len)(x)
x.v.where(x.k >= 0) // (x.k + 1) + x.v.clip(5, 9) + x.v.replace(3, 4)
x.v.astype(float).where(x.k > 3).astype(str)
x.index.to_series().dt.floor("D").astype(str)
x.f.map(lambda f: f / 2, meta=("f", float))
"""
WITH_ONE_COUNT = """
x.shuffle("k")
x.merge(others(3), on="k")
x.merge(others(3), on="k", how="outer").map_partitions(len)
x.v.value_counts().reset_index()
x.v.value_counts(sort=True)
x.v.unique()
x.drop_duplicates("k")
x.groupby("k").v.median()
x.groupby("k").v.transform("max")
x.assign(most=x.groupby("k").v.transform("max"))
x.groupby("k").v.shift(1)
x.groupby("k").apply(lambda y: y.v.iloc[0], meta=(None, int))
"""
REFUSED = """
novel(x.v)
x.query("v > v.mean()")
x.query("v in k")
x.query("v.isin(k)")
x.eval("z = v.shift(1)")
x.eval("z = v - v.max()")
x.reset_index(drop=True).query("index > 5").v.sum()
x.reset_index(drop=True).index.max()
x.reset_index(drop=True).apply(lambda row: row.name, axis=1, meta=(None, int)).sum()
x.astype({"k": "category"})
x.shuffle("k", ignore_index=True)
dd.concat([x, x], interleave_partitions=True)
others(1).merge(x, on="k").set_index("label", divisions=[100, 129])
x.set_index("k")
x.sort_values("v").v.cumsum()
x.set_index("k").groupby("v").u.first()
x.groupby("k").v.idxmax()
x.groupby("k").v.agg(dd.Aggregation("own", lambda y: y.max(), lambda y: y.sum()))
x.f.resample("7h").mean()
x.memory_usage(deep=True)
x.v.quantile(0.3)
x.partitions[::-1]
x.compute_current_divisions()
x.divisions
x[["v"]].join([x[["k"]], x[["u"]]]).map_partitions(len)
x.values
x.map_partitions(len)
x.optimize()[["v"]].map_partitions(len)
dask.optimize(x)[0].map_partitions(len)
dask.compute(x.map_partitions(len), dask.delayed(abs)(1))
x.f.rolling(3).mean()
x.f.sum()
x.f.mean()
x.v.std()
x.f.var()
x.groupby("k", sort=True).f.std()
x.f.skew()
x.f.kurtosis()
x.f.sem()
x.f.corr(x.v)
x[["v", "f"]].cov()
x.categorize(["s"]).pivot_table("k", "s", "f", "sum")
x.groupby("k").v.sum()
x.groupby("k").v.nunique()
x.groupby("k").v.sum(split_out=2)
x.groupby("k").agg({"v": "median"})
x.groupby("k", sort=True).agg({"v": "std"})
x.groupby(x.index.day, sort=True).f.mean()
"""
# One row of each asks for another type than the rest.
OF_TYPES = """
x.v.where(x.u != 7)
(x.v > 9).mask(x.u == 7)
x.v.mask(x.u == 7, 0.5)
x.f.mask(x.u == 7, "none")
x.f.mask(x.u == 7).fillna("none")
x.u.clip(0.5)
x.u.replace(7, np.nan)
x.v.case_when([(x.u == 7, 0.5)])
x.v // x.u
x[["v"]].floordiv(x.u, axis=0)
x.eval("z = v // u")
x.v + x.k[x.u != 7]
x.assign(z=x.k[x.u != 7])
x.merge(pd.DataFrame({"u": range(239), "label": 1}), on="u", how="left").label.max()
x[["v"]].join(x[["k"]][x.u != 7])
dd.merge_asof(x[["v"]], x[["k"]].loc["2020-01-02":], left_index=True, right_index=True)
dd.concat([x.v, x.k[x.u != 7]], axis=1)
x.v[x.u != 7].resample("h").max()
x.u.map({u: u for u in range(239)}, meta=("u", int))
x.u.apply(lambda u: u or 0.5, meta=("u", float))
dd.to_numeric(x.u.astype(str).replace("7", "0.5"))
x.index.to_series().where(x.u != 7).dt.hour
x.index.to_series().astype(str)
x.assign(time=x.index.to_series()).astype({"time": str})
x.to_csv("never.csv", single_file=True)
"""


def attempt(program, starts, unknown):
    """Its answer, or its refusal."""
    given = Given(unknown, 5 * (unknown != ENDS))
    with exchanging():
        source = frame(starts)
        unknown_divisions.note(source.expr, unknown_divisions.Doubt(given, "we say so", "x"))
        try:
            return dask.compute(eval(program, SCOPE | {"x": source}))[0]
        except GraphError as error:
            assert "than in a serial run, since we say so" in str(error)
            return error
        finally:
            for name in (unknown_divisions._NOTE, "_doubt"):
                del vars(source.expr)[name]


def assert_one_answer(program, starts, unknown):
    """To the last bit, and with its groups in order."""
    one, other = attempt(program, CUTS[0], unknown), attempt(program, starts, unknown)
    assert not isinstance(one, GraphError)
    if not isinstance(one, pd.DataFrame | pd.Series):
        assert one == other
        return
    one, other = pd.DataFrame(one), pd.DataFrame(other)
    pd.testing.assert_frame_equal(one, other, check_exact=True, check_freq=False)


@pytest.mark.parametrize("program", ALLOWED.strip().splitlines())
def test_these_have_one_answer_and_are_allowed(program):
    assert_one_answer(program, CUTS[2], PARTITIONS)


@pytest.mark.parametrize("program", WITH_ONE_COUNT.strip().splitlines())
def test_so_are_these_if_the_number_of_partitions_is_known(program):
    assert_one_answer(program, CUTS[1], ENDS)
    assert isinstance(attempt(program, CUTS[0], PARTITIONS), GraphError)


@pytest.mark.parametrize("program", REFUSED.strip().splitlines())
def test_these_are_refused(program):
    assert isinstance(attempt(program, CUTS[0], ENDS), GraphError)


@pytest.mark.parametrize("program", OF_TYPES.strip().splitlines())
def test_so_are_those_that_take_a_type_or_a_format_from_a_whole_partition(program):
    assert re.search("another type or text|date_format", str(attempt(program, CUTS[0], ENDS)))
