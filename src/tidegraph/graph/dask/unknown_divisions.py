"""Refuse the steps that can see where partitions end, if a serial run may end them elsewhere.

That is so after ``set_index`` and ``sort_values`` of a frame whose serial name cannot be learnt
(see ``serial_names``), and after ``repartition(partition_size=...)`` if the cut could go either way
(see ``serial_sizes``). Any other step is allowed, since the rows are right.
"""

# mypy: allow-untyped-calls

import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, Final, NamedTuple

from dask.dataframe.dask_expr import _accessor, _expr, _groupby, _reductions
from dask.dataframe.dask_expr._describe import DescribeNumeric
from dask.dataframe.dask_expr._merge import Merge
from dask.dataframe.dask_expr._quantile import SeriesQuantile
from dask.dataframe.dask_expr._repartition import Repartition
from dask.dataframe.dask_expr._shuffle import SetIndex, ShuffleBase, SortValues, _get_divisions
from dask.dataframe.dask_expr.io.parquet import ToParquet

from tidegraph.errors import GraphError
from tidegraph.graph.dask import serial_sizes
from tidegraph.graph.dask.serial_names import doubt_about

_NOTE: Final = "_unknown_ends"  # on an expression that was made from one with a doubt

_SEEING: Final = {
    SeriesQuantile: "a quantile",
    DescribeNumeric: "describe",
    _reductions.CustomReduction: "reduction",
    _expr.MemoryUsagePerPartition: "memory_usage_per_partition",
}
_HASHING: Final = Merge, ShuffleBase, _reductions.Unique, _groupby.GroupByBase
_KEEPING_THE_INDEX: Final = (
    *(_expr.Projection, _expr.Filter, _expr.Assign, _expr.Binop, _expr.Unaryop, _expr.AsType),
    *(_expr.RenameFrame, _expr.Drop, _expr.Fillna, _expr.DropnaFrame, _accessor.PropertyMap),
    *(_accessor.FunctionMap, _expr.RenameAxis, _expr.RenameSeries, Repartition, SortValues),
)
_IGNORING_THE_INDEX: Final = (
    *(_reductions.Sum, _reductions.Max, _reductions.Mean, _reductions.Var, _reductions.Count),
    *(_reductions.Len, _reductions.Size, _reductions.ValueCounts, _reductions.Any, _reductions.All),
    *(_groupby.Sum, _groupby.Prod, _groupby.Min, _groupby.Max, _groupby.Count, _groupby.Size),
    *(_groupby.First, _groupby.Last, _groupby.GroupByReduction, _groupby.GroupbyAggregation),
    ToParquet,  # whose caller has made a column of any index that is wanted
)

_is_dasks_own: Final = ContextVar("is_dasks_own", default=False)


class Doubt(NamedTuple):
    why: str  # with the remedy
    covers_count: bool = False  # there may be more partitions, or fewer


@contextlib.contextmanager
def choosing_ends() -> Iterator[None]:
    """Dask is looking at partitions to choose those of a later step, which then has their doubt."""
    before = _is_dasks_own.set(True)
    try:
        yield
    finally:
        _is_dasks_own.reset(before)


def require_known_ends(expression: Any, risk: str) -> None:
    """For a step that is about to be given its partitions."""
    if doubt := doubt_about_ends(expression):
        raise GraphError(f"{risk} than in a serial run, since {doubt.why}")


def require_blind_steps(expression: Any) -> None:
    """Of a whole computation, which Dask has simplified."""
    if not _has_origin(expression):
        return
    readers = defaultdict[str, list[Any]](list)
    for step in (steps := list(expression.walk())):
        for source in step.dependencies():
            readers[source._name].append(step)
    known: dict[str, Doubt | None] = {}
    for step in steps:
        what = _SEEING.get(type(step), "")
        if _numbers_rows(step) and _shows_index(step, readers):
            what = "an index that starts again in each partition"
        if not (what or (isinstance(step, _HASHING) and _shows_order(step, readers))):
            continue
        doubt = _doubt(step, known) if what and isinstance(step, SortValues) else None
        doubt = doubt or _of_sources(step, known)
        if doubt and (what or (doubt.covers_count and step.npartitions > 1)):
            what = what or "the order of shuffled rows"
            raise GraphError(
                f"{what} may come out otherwise than in a serial run, since {doubt.why}"
            )


def require_whole_head(head: Any, risk: str) -> None:
    """A head or a tail that has run short of rows shows where its partition ends."""
    for step in head.simplify().find_operations((_expr.Head, _expr.Tail)):
        require_known_ends(step.frame, risk)


def doubt_about_ends(expression: Any) -> Doubt | None:
    if not _has_origin(expression):
        return None
    # Sizes are those of the columns that are used, but simplifying may drop a noted step.
    has_notes = any(_NOTE in vars(step) for step in expression.walk())
    return _doubt(expression if has_notes else expression.simplify(), {})


def note_optimized(given: Any, optimized: Any) -> None:
    """Its sorts can no longer be recognised."""
    if optimized is not given and _has_origin(given):
        vars(optimized).setdefault(_NOTE, lambda: doubt_about_ends(given))


def note_persisted(given: Any, persisted: Any) -> None:
    if doubt := doubt_about_ends(given):
        vars(persisted)[_NOTE] = lambda: doubt


def _has_origin(expression: Any) -> bool:
    """Whether any step could raise a doubt. This computes nothing."""
    return not _is_dasks_own.get() and any(
        _NOTE in vars(step) or _is_by_size(step) or isinstance(step, SetIndex | SortValues)
        for step in expression.walk()
    )


def _is_by_size(step: Any) -> bool:
    return type(step) is Repartition and step.operand("partition_size") is not None


def _doubt(step: Any, known: dict[str, Doubt | None]) -> Doubt | None:
    if step._name not in known:
        known[step._name] = _raised_by(step) or _passed_on(step, known)
    return known[step._name]


def _of_sources(step: Any, known: dict[str, Doubt | None]) -> Doubt | None:
    return next(filter(None, (_doubt(source, known) for source in step.dependencies())), None)


def _raised_by(step: Any) -> Doubt | None:
    if note := vars(step).get(_NOTE):
        doubt: Doubt | None = note()
        return doubt
    if isinstance(step, SetIndex | SortValues):
        if (origin := doubt_about(step, may_read=True)) and _is_sampled(step):
            remedy = "Do that before sorting, or give set_index its divisions="
            return Doubt(f"a frame that {origin} cannot be given the same divisions. {remedy}")
    elif _is_by_size(step) and len(cuts := _possible_cuts(step)) > 1:
        why = "its partitions take slightly other amounts of memory there, and may be cut elsewhere"
        remedy = "Give repartition its npartitions=, and not partition_size="
        return Doubt(f"{why}. {remedy}", len(set(cuts.values())) > 1)
    return None


def _possible_cuts(step: Any) -> dict[Any, int]:
    """Dask measures its input again as it optimises that, and cuts by the last measure."""
    with choosing_ends():
        return serial_sizes.possible_cuts(step.optimize(fuse=False))


def _passed_on(step: Any, known: dict[str, Doubt | None]) -> Doubt | None:
    if any(_operand(step, name) is not None for name in ("user_divisions", "new_divisions")):
        return None
    if (doubt := _of_sources(step, known)) and step.npartitions == 1:
        has_joined = any(source.npartitions > 1 for source in step.dependencies())
        return None if has_joined or isinstance(step, _reductions.ApplyConcatApply) else doubt
    return doubt


def _operand(step: Any, name: str) -> Any:
    return step.operand(name) if name in step._parameters else None


def _numbers_rows(step: Any) -> bool:
    """Whether it gives each of its input's partitions a new index, from 0."""
    if isinstance(step, Merge):
        is_by_index = step.left_index or step.right_index
        return not is_by_index and bool(
            step._is_single_partition_broadcast or step.is_broadcast_join
        )
    return isinstance(step, _expr.ResetIndex) or bool(
        isinstance(step, SortValues) and step.operand("ignore_index")
    )


def _shows_index(step: Any, readers: dict[str, list[Any]]) -> bool:
    """Unless every way on is known to drop it."""
    return _reaches(step, readers, lambda x: _drops_index(x, readers), _KEEPING_THE_INDEX)


def _reaches(
    step: Any, readers: dict[str, list[Any]], ends: Callable[[Any], bool], passing: tuple[Any, ...]
) -> bool:
    """Whether any way on leads through ``passing`` steps to the result, or to an unknown step."""
    holders, met = [step], {step._name}
    for holder in holders:  # which grows
        if not readers[holder._name]:
            return True
        for reader in readers[holder._name]:
            if reader._name in met or ends(reader):
                continue
            if not isinstance(reader, passing):
                return True
            met.add(reader._name)
            holders.append(reader)
    return False


def _drops_index(step: Any, readers: dict[str, list[Any]]) -> bool:
    if isinstance(step, Merge):
        return not (step.left_index or step.right_index)
    if isinstance(step, SetIndex):
        return not step.append
    if isinstance(step, _expr.ResetIndex):
        return bool(step.drop)
    if isinstance(step, _expr.Index):  # as Dask counts rows
        return _is_only_counted(step, readers)
    return isinstance(step, _IGNORING_THE_INDEX)


def _shows_order(step: Any, readers: dict[str, list[Any]]) -> bool:
    """Of its rows, unless every way on is known to reduce them in any order."""

    def reduces(reader: Any) -> bool:
        named = str(_operand(reader, "arg"))  # of an aggregation
        takes_order = isinstance(reader, _groupby.First | _groupby.Last | ToParquet)
        is_blind = not (takes_order or any(x in named for x in ("first", "last", "list")))
        return is_blind and isinstance(reader, _IGNORING_THE_INDEX)

    return _reaches(step, readers, reduces, (*_KEEPING_THE_INDEX, Merge, _expr.Index))


def _is_only_counted(step: Any, readers: dict[str, list[Any]]) -> bool:
    return bool(readers[step._name]) and all(
        isinstance(x, _reductions.Len) or (type(x) is _expr.Filter and _is_only_counted(x, readers))
        for x in readers[step._name]
    )


def _is_sampled(step: Any) -> bool:
    if isinstance(step, SortValues):
        if step.frame.npartitions == 1:
            return False
        column, ascending = step.frame[step.by[0]], step._divisions_ascending
    elif step.user_divisions is None:
        column, ascending = step._divisions_column, step.ascending
    else:
        return False
    if (count := step._npartitions_input) == 1:
        return False
    *_, is_sorted = _get_divisions(step.frame, column, count, ascending, upsample=step.upsample)
    return not (is_sorted and count == step.frame.npartitions)
