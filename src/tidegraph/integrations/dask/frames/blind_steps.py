"""What each of Dask's dataframe steps does with input that may differ from a serial run's.

Such input has the serial rows, but some of ``Unknown`` is so. A rule says what is unknown of the
step's output, or gives ``None`` if its rows may differ. A step that has no rule here is refused.
What pandas infers from a whole partition is left to ``inferred_types``.
``tests/client/test_blind_steps.py`` checks the rules against Dask, on frames that end differently.
"""

# mypy: allow-untyped-calls

from collections.abc import Callable
from typing import Any, Final, NamedTuple

import numpy as np
import pandas as pd
from dask._expr import Expr
from dask.dataframe.dask_expr._expr import Binop, Unaryop, _DelayedExpr
from dask.dataframe.dask_expr._groupby import _adjust_split_out_for_group_keys
from dask.utils import methodcaller

from tidegraph.integrations.dask.frames.row_queries import names_in_rows
from tidegraph.integrations.dask.frames.unknowns import (
    COUNT,
    ENDS,
    GROUPS,
    INDEX,
    NOTHING,
    ORDER,
    PARTITIONS,
    Unknown,
)


class Given(NamedTuple):
    unknown: Unknown
    most: int  # partitions


Rule = Callable[[Any, Given], Unknown | None]

_EXACT: Final = frozenset({"min", "max", "count", "size", "median", "nunique", "any", "all"})
_SUMS: Final = frozenset({"sum", "mean", "prod"})
_SPREADS: Final = frozenset({"std", "var", "sem", "skew", "kurt", "cov", "corr"})
_BY_ORDER: Final = frozenset({"first", "last", "list"})
_NAMED: Final = list, sum, min, max, np.sum, np.min, np.max, np.mean, np.std, np.var, np.median
_ACROSS: Final = (_EXACT | _SUMS | _SPREADS).union(
    ("idxmin", "idxmax", "quantile", "kurtosis", "ffill", "bfill", "fillna"),
    ("cumsum", "cumprod", "cummin", "cummax"),
)


def outcome(step: Any, given: Given) -> Unknown | None:
    kind = type(step)
    package, _, module = kind.__module__.rpartition(".")
    if not package.startswith("dask.dataframe."):
        return None
    rule = _rows if isinstance(step, Binop | Unaryop) else _RULES.get((module, kind.__name__))
    if INDEX in given.unknown and kind.__name__ not in ("Len", "Size", "Filter"):
        sources = (x for x in step.dependencies() if not isinstance(x, _DelayedExpr))
        if any(isinstance(x._meta, pd.Index) for x in sources):
            return None
    return rule(step, given) if rule else None


def operand(step: Any, name: str) -> Any:
    return step.operand(name) if name in step._parameters else None


def _rule(sees: Unknown = NOTHING, hides: Unknown = NOTHING) -> Rule:
    return lambda _, given: None if given.unknown & sees else given.unknown & ~hides


_rows: Final = _rule()
_by_index: Final = _rule(sees=INDEX)
_in_order: Final = _rule(sees=ORDER)
_reduction: Final = _rule(hides=~NOTHING)
_ordered_reduction: Final = _rule(sees=ORDER, hides=~NOTHING)


def _if(is_blind: Callable[[Any], object], rule: Rule = _rows) -> Rule:
    return lambda step, given: rule(step, given) if is_blind(step) else None


def _rounds(step: Any, given: Given, functions: set[str]) -> bool:
    """Whether the last bits of these depend on the ends."""
    meta = step.frame._meta
    has_floats = any(x.kind in "fcO" and not pd.api.types.is_string_dtype(x) for x in _dtypes(meta))
    is_inexact = functions & _SPREADS or (functions & _SUMS and has_floats)
    return bool(is_inexact and given.unknown & (ENDS | ORDER))


def _dtypes(meta: Any) -> list[Any]:
    dtypes = list(meta.dtypes) if meta.ndim == 2 else [meta.dtype]
    return [x for x in dtypes if not isinstance(x, pd.CategoricalDtype)]


def _arithmetic(function: str, rule: Rule = _reduction) -> Rule:
    return lambda step, given: None if _rounds(step, given, {function}) else rule(step, given)


def _sum(step: Any, given: Given) -> Unknown | None:
    """That of text or lists joins them."""
    is_joining = any(x.kind in "OU" for x in _dtypes(step.frame._meta))
    return None if is_joining and ORDER in given.unknown else _arithmetic("sum")(step, given)


# Row by row.


def _with_values(step: Any, given: Given) -> Unknown | None:
    """A pandas object or a mapping among them may be matched by the index."""
    is_matched = any(isinstance(x, pd.Series | pd.DataFrame) for x in step.operands) or (
        step.ndim == 1 and any(isinstance(x, dict) for x in step.operands)
    )
    return (_by_index if is_matched else _rows)(step, given)


def _rename_series(step: Any, given: Given) -> Unknown | None:
    name = step.operand("index")
    return (_by_index if callable(name) or hasattr(name, "keys") else _rows)(step, given)


def _finds_no_categories(step: Any) -> bool:
    """Each partition would have its own, whose union is in the order of the partitions."""
    asked = step.operand("dtypes")
    dtypes = map(
        pd.api.types.pandas_dtype, dict(asked).values() if hasattr(asked, "items") else [asked]
    )
    return not any(isinstance(x, pd.CategoricalDtype) and x.categories is None for x in dtypes)


def _infers_nothing(step: Any) -> bool:
    """These of an accessor's functions may look at other rows for what they are not told."""
    given = [*step.operand("args"), *step.operand("kwargs").values()]
    if step.attr == "tz_localize":
        return not any(isinstance(x, str) and x == "infer" for x in given)
    return bool(step.attr != "to_period" or given)


def _has_format(step: Any) -> bool:
    """Otherwise that of text is taken from each partition's first row."""
    has_text = any(x.kind in "OU" for x in _dtypes(step.frame._meta))
    return not has_text or (step.operand("kwargs") or {}).get("format") is not None


def _query(step: Any, given: Given) -> Unknown | None:
    if (names := names_in_rows(step.operand("_expr"))) is None:
        return None
    return (_rows if names <= set(step.frame.columns) else _by_index)(step, given)


def _apply(step: Any, given: Given) -> Unknown | None:
    """A row has its label as its name."""
    return (_by_index if step.frame.ndim == 2 else _rows)(step, given)


def _mapped(step: Any, given: Given) -> Unknown | None:
    """Dask's own, for its methods with ``axis=1``. Nothing shows what any other function does."""
    function, keywords = step.func, step.kwargs or {}
    is_across = isinstance(function, methodcaller) and function.method in _ACROSS
    is_blind = (is_across and keywords.get("axis") in (1, "columns")) or (
        isinstance(function, np.ufunc) and function.signature is None
    )
    return given.unknown if is_blind else None


def _numbered(unknown: Unknown) -> Unknown:
    """Given a new index, from 0 in each partition."""
    return unknown | INDEX if unknown & (ENDS | ORDER) else unknown & ~INDEX


def _reset_index(step: Any, given: Given) -> Unknown | None:
    return None if INDEX in given.unknown and not step.drop else _numbered(given.unknown)


def _index_by_column(step: Any, given: Given) -> Unknown | None:
    return _rule(sees=INDEX if operand(step, "append") else NOTHING, hides=INDEX)(step, given)


# Neighbouring rows.


def _shift(step: Any, given: Given) -> Unknown | None:
    return (_in_order if step.freq is None else _by_index)(step, given)


def functions_of(step: Any) -> set[str]:
    return _functions_in(step.how_args[:1]) if step.how == "agg" else {step.how}


def _rolling(step: Any, given: Given) -> Unknown | None:
    """It keeps a running sum from the start of each partition."""
    if step.groupby_kwargs is not None or _rounds(step, given, functions_of(step)):
        return None
    return _rule(sees=ORDER if isinstance(step.window, int) else ORDER | INDEX)(step, given)


def _resample(step: Any, given: Given) -> Unknown | None:
    """Each bin is put in one partition, but is counted from the midnight at its start."""
    rule = pd.tseries.frequencies.to_offset(step.rule)
    is_short = isinstance(rule, pd.offsets.Tick)
    is_anchored = not pd.Timedelta(days=1) % pd.Timedelta(rule) if is_short else rule.n == 1
    functions = functions_of(step)
    if not is_anchored or (ORDER in given.unknown and not functions <= _EXACT | _SUMS | _SPREADS):
        return None
    if ORDER in given.unknown and _rounds(step, given, functions):
        return None
    return given.unknown & ~ORDER | (COUNT if ENDS in given.unknown else NOTHING)


def _first_rows(step: Any, given: Given) -> Unknown | None:
    """``require_whole_head`` has seen to it that the partition is long enough."""
    is_first = type(step).__name__ == "Head" and step.operand("npartitions") == 1
    return _rule(sees=ORDER, hides=PARTITIONS | (INDEX if is_first else NOTHING))(step, given)


def _labels(step: Any, given: Given) -> Unknown | None:
    if INDEX in given.unknown:
        return None
    return given.unknown | (COUNT if ENDS in given.unknown else NOTHING)


# Moving rows.


def _hashed(unknown: Unknown) -> Unknown:
    """Rows keep their order within each output, and their hashes choose among as many."""
    return unknown | ENDS | ORDER if COUNT in unknown else unknown & ~ENDS


def _shuffle(step: Any, given: Given) -> Unknown | None:
    if INDEX in given.unknown and not _are_columns(step.frame, step.partitioning_index):
        return None
    return _hashed(_numbered(given.unknown) if step.ignore_index else given.unknown)


def _are_columns(frame: Any, keys: Any) -> bool:
    keys = keys if isinstance(keys, list | tuple) else [keys]
    return all(isinstance(x, Expr) or (np.isscalar(x) and x in frame.columns) for x in keys)


def _repartition(step: Any, given: Given) -> Unknown | None:
    if (count := step.operand("new_partitions")) is not None and not callable(count):
        return given.unknown & ~(PARTITIONS if count == 1 else COUNT)
    if step.operand("new_divisions") is not None:
        return given.unknown & ~PARTITIONS
    return given.unknown | PARTITIONS if given.unknown & PARTITIONS else given.unknown


def _sort(step: Any, given: Given) -> Unknown | None:
    """The caller adds the order of ties. Any difference in its input gives it another sample."""
    by = operand(step, "by")
    if operand(step, "sort_function") or (
        INDEX in given.unknown
        and (operand(step, "append") or not _are_columns(step.frame, by or []))
    ):
        return None
    unknown = given.unknown & (COUNT if by is None else COUNT | INDEX)
    unknown |= ENDS if given.unknown else NOTHING
    is_whole = step.frame.npartitions == 1 and not given.unknown & PARTITIONS
    if is_whole or operand(step, "user_divisions") is not None or operand(step, "npartitions") == 1:
        unknown &= ~PARTITIONS
    return unknown | INDEX if operand(step, "ignore_index") and ENDS in unknown else unknown


def aligned_by_hash(step: Any, given: Given) -> Unknown | None:
    """How pandas matches a repeated label depends on the others in its partition."""
    is_blind = not given.unknown & ~ENDS and outcome(step, given) is not None
    return NOTHING if is_blind else None


def _as_of(step: Any, given: Given) -> Unknown | None:
    if given.unknown & (ORDER | INDEX):
        return None
    unknown = given.unknown | (COUNT if ENDS in given.unknown else NOTHING)
    return unknown if step.left_index else _numbered(unknown)


def _concat(step: Any, given: Given) -> Unknown | None:
    if step.axis == 1:
        return _by_index(step, given)
    is_interleaved = step._all_known_divisions and not step._monotonic_divisions
    if step.interleave_partitions and is_interleaved and ENDS in given.unknown:
        return given.unknown | COUNT | ORDER
    return given.unknown


def merged(step: Any, left: Given, right: Given) -> Unknown | None:
    sides = (step.left, left, step.left_on), (step.right, right, step.right_on)
    by_index = [on is None or not _are_columns(frame, on) for frame, _, on in sides]
    if any(INDEX in x.unknown for x in (left, right)) and any(by_index):
        return None
    unknown = left.unknown | right.unknown
    if right.most == 1 and step.how in ("left", "inner", "leftsemi"):
        pass  # pandas keeps the order of the left
    elif left.most == 1 and step.how in ("right", "inner"):
        unknown |= ORDER if step.how == "inner" and ENDS in unknown else NOTHING
    elif step.merge_indexed_left and step.merge_indexed_right:
        unknown |= COUNT if ENDS in unknown else NOTHING
    elif step.is_broadcast_join:
        unknown |= ORDER if ENDS in unknown else NOTHING
    else:
        unknown = _hashed(unknown)
    keeps_index = all(by_index) or step.left_index or step.right_index
    return unknown if keeps_index else _numbered(unknown)


# Reductions by key.


def _distinct(step: Any, given: Given) -> Unknown | None:
    """It keeps the first of each."""
    if ORDER in given.unknown and operand(step, "subset") is not None:
        return None
    unknown = given.unknown | (INDEX if ORDER in given.unknown else NOTHING)
    if type(step).__name__ == "Unique":
        unknown &= ~INDEX
    unknown = (
        unknown & ~PARTITIONS if step.split_out is not True and step.split_out == 1 else unknown
    )
    is_numbered = type(step).__name__ == "Unique" or operand(step, "ignore_index")
    return _numbered(_hashed(unknown)) if is_numbered else _hashed(unknown)


def _value_counts(step: Any, given: Given) -> Unknown | None:
    """Equal counts are in the order of their values."""
    if step.split_out is not True and step.split_out == 1:
        return NOTHING
    return _hashed(given.unknown & PARTITIONS)


def _functions_in(given: Any) -> set[str]:
    """By name. One that we do not know is "?"."""
    if isinstance(given, dict | list | tuple):
        parts = given.values() if isinstance(given, dict) else given
        return set().union(*map(_functions_in, parts))
    if any(given is x for x in _NAMED):
        return {given.__name__}
    return {given if isinstance(given, str) else "?"}


def _grouped(step: Any, given: Given) -> Unknown | None:
    name, unknown = type(step).__name__, given.unknown
    is_agg = name == "GroupbyAggregation"
    functions = _functions_in([x for _, x, _ in step.spec]) if is_agg else {name.lower()}
    known = _EXACT | _SUMS | _SPREADS | (set() if ORDER in unknown else _BY_ORDER)
    if not functions <= known or _rounds(step, given, functions):
        return None
    if INDEX in unknown and not _are_columns(step.frame, step.by):
        return None
    split, is_sorted = step.operand("split_out"), step.sort and name != "NUnique"
    parts = (
        _adjust_split_out_for_group_keys(given.most, step.by) if split is None else step.split_out
    )
    is_whole = parts is not True and parts == 1 and not (is_agg and "median" in functions)
    found = NOTHING if is_whole or not (is_sorted or COUNT in unknown) else unknown & PARTITIONS
    if is_sorted:
        return found
    if COUNT in found or ORDER in unknown:
        return found | ORDER
    # Groups come as they first appear, but except for ``agg`` each partition's are sorted first.
    return found | GROUPS if ENDS in unknown and not (is_agg and is_whole) else found


def _whole_groups(step: Any, given: Given) -> Unknown | None:
    """Each group is brought to one partition."""
    function = "median" if type(step).__name__ == "Median" else step.func
    is_blind = isinstance(function, str) and function in _EXACT | _SUMS | _SPREADS
    if not is_blind and given.unknown & (ORDER | INDEX):
        return None
    if INDEX in given.unknown and not _are_columns(step.frame, step.by):
        return None
    if ORDER in given.unknown and _rounds(step, given, {function}):
        return None
    unknown = given.unknown & PARTITIONS if type(step).__name__ == "Median" else given.unknown
    return _hashed(unknown) if step.need_to_shuffle else unknown


def _running_in_groups(step: Any, given: Given) -> Unknown | None:
    if INDEX in given.unknown and not _are_columns(step.frame, step.by):
        return None
    function = type(step).__name__.removeprefix("GroupByCum")
    return _arithmetic(function, _in_order)(step, given)


def _write(step: Any, given: Given) -> Unknown | None:
    """Its caller has made a column of any index that is wanted."""
    return None if given.unknown & (ORDER | PARTITIONS) else NOTHING


def _each(module: str, *entries: tuple[str, Rule]) -> dict[tuple[str, str], Rule]:
    return {(module, name): rule for names, rule in entries for name in names.split()}


_RULES: Final[dict[tuple[str, str], Rule]] = {
    **_each(
        "_expr",
        ("Projection Filter Assign Drop RenameFrame RenameAxis ColumnsSetter ToFrame", _rows),
        ("AddPrefix AddSuffix DropnaFrame DropnaSeries IsNa NotNull Isin Abs Round Replace", _rows),
        ("Between Map ToNumeric ToTimedelta UFuncElemwise ArrowStringConversion Index", _rows),
        ("ExplodeFrame ExplodeSeries ClearDivisions CaseWhen VarColumns NUniqueColumns", _rows),
        ("Sqrt FilterAlign AssignAlign OpAlignPartitions UFuncAlign MethodOperatorAlign", _rows),
        ("Sample Split SplitTake", _rows),  # which are random, since a seed has been refused
        ("Fillna Clip Mask Where FillnaAlign MaskAlign WhereAlign", _with_values),
        ("AddPrefixSeries AddSuffixSeries ToSeriesIndex ToFrameIndex AssignIndex", _by_index),
        ("CombineSeries CombineFirst CombineSeriesAlign CombineFirstAlign MapAlign", _by_index),
        ("ResolveOverlappingDivisions SetDivisions", _labels),
        ("FillnaCheck EnforceRuntimeDivisions", _rows),
        ("ShiftIndex ToTimestamp", _if(lambda x: x.freq is not None, _by_index)),
        ("AsType", _if(_finds_no_categories)),
        ("ToDatetime", _if(_has_format)),
        ("RenameSeries", _rename_series),
        ("Query Eval", _query),
        ("Apply", _apply),
        ("MapPartitions", _mapped),
        ("ResetIndex", _reset_index),
        ("Diff FFill BFill", _in_order),
        ("Shift", _shift),
        ("Head Tail", _first_rows),
        ("Partitions", _if(lambda x: list(x.partitions) == list(range(x.frame.npartitions)))),
        ("FinalizeComputeDF", _rule(hides=PARTITIONS)),
    ),
    **_each(
        "_accessor",
        ("PropertyMap PropertyMapIndex", _if(lambda x: x.attr not in ("freq", "inferred_freq"))),
        ("FunctionMap FunctionMapIndex", _if(_infers_nothing)),
    ),
    **_each("_str_accessor", ("SplitMap CatBlockwise", _rows), ("Cat", _ordered_reduction)),
    **_each("_dummies", ("GetDummies", _rows)),
    **_each("_merge_asof", ("MergeAsof", _as_of)),
    **_each(
        "_categorical",
        ("Categorize AsUnknown", _rows),
        ("GetCategories", _ordered_reduction),
    ),
    **_each(
        "_cumulative",
        ("CumMax CumMin", _in_order),
        ("CumSum CumProd", _arithmetic("sum", _in_order)),
    ),
    **_each(
        "_rolling",
        ("RollingCount RollingSum RollingMean RollingMin RollingMax RollingMedian", _rolling),
        ("RollingVar RollingStd RollingSkew RollingKurt RollingQuantile", _rolling),
        ("RollingAgg RollingApply", _rolling),
    ),
    **_each(
        "resample",
        ("ResampleCount ResampleSum ResampleProd ResampleMean ResampleMin ResampleMax", _resample),
        ("ResampleFirst ResampleLast ResampleVar ResampleStd ResampleSize ResampleSem", _resample),
        ("ResampleNUnique ResampleMedian ResampleQuantile ResampleOhlc ResampleAgg", _resample),
    ),
    **_each(
        "_indexing",
        ("LocElement LocSlice", _labels),
        (
            "Loc LocAlign",
            _if(lambda x: isinstance(x.iindexer, Expr) and x.iindexer._meta.dtype == bool),
        ),
        ("LocList", _if(lambda x: list(x.iindexer) == sorted(x.iindexer), _labels)),
    ),
    **_each(
        "_reductions",
        ("Len Size Count IndexCount Max Min Any All Mode NuniqueApprox", _reduction),
        ("Sum", _sum),
        ("Prod Mean", _arithmetic("sum")),
        ("Var Moment Cov Corr", _arithmetic("var")),
        ("IdxMin IdxMax", _rule(sees=ORDER | INDEX, hides=~NOTHING)),
        ("IsMonotonicIncreasing IsMonotonicDecreasing", _ordered_reduction),
        ("NLargest NSmallest", _rule(sees=ORDER, hides=PARTITIONS)),
        ("NFirst NLast", _rule(hides=PARTITIONS | ORDER)),  # the caller adds the order of ties
        ("Unique DropDuplicates", _distinct),
        ("ValueCounts", _value_counts),
        ("PivotTable", _if(lambda x: x.aggfunc in ("sum", "mean", "count"), _arithmetic("sum"))),
    ),
    **_each(
        "_groupby",
        ("Sum Prod Min Max First Last Count Size Mean Var Std NUnique", _grouped),
        ("GroupbyAggregation", _grouped),
        ("GroupByApply GroupByTransform GroupByBFill GroupByFFill GroupByShift", _whole_groups),
        ("Median", _whole_groups),
        ("GetGroup", _by_index),
        ("GroupByCumsum GroupByCumprod GroupByCumcount", _running_in_groups),
    ),
    **_each(
        "_shuffle",
        ("RearrangeByColumn Shuffle", _shuffle),
        ("SetIndex SortValues", _sort),
        ("SetIndexBlockwise", _index_by_column),
    ),
    **_each(
        "_repartition",
        ("Repartition", _repartition),
        ("RepartitionFreq", _rule(hides=PARTITIONS)),
    ),
    **_each("_concat", ("Concat", _concat)),
    **_each("parquet", ("ToParquet", _write)),
}
