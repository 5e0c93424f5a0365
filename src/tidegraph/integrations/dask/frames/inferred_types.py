"""Tell whether a step's dtypes, or its text for times, depend on where partitions end.

pandas chooses those from a whole partition. Integers become floats only in one that has a missing
value, and times lose their hours only where all are midnight. So a step that could do that is
computed once, to see that no row asks for anything else than the others.
"""

# mypy: allow-untyped-calls

import numbers
from collections.abc import Callable, Iterator
from typing import Any, Final

import numpy as np
import pandas as pd
from dask._collections import new_collection
from dask._expr import Expr
from dask.dataframe.dask_expr import _expr
from dask.dataframe.dask_expr._util import LRU
from dask.typing import no_default

from tidegraph.integrations.dask.frames.blind_steps import functions_of, operand
from tidegraph.integrations.dask.frames.unknowns import unjudged
from tidegraph.integrations.dask.previews import previewing

Look = Callable[[Any], set[Any]]
"""What the rows of a column ask for. ``None`` among that is enough to put it in doubt."""

_INFERRING: Final = frozenset(
    {"Map", "MapAlign", "Apply", "CombineSeries", "CombineSeriesAlign", "ToNumeric"}
    | {"GroupByApply", "GroupByTransform"}
)
_SETTING: Final = frozenset(
    {"Where", "Mask", "Clip", "Replace", "CaseWhen", "Fillna"}
    | {"WhereAlign", "MaskAlign", "FillnaAlign"}
)
_PICKING: Final = frozenset({"min", "max", "first", "last", "ohlc", "?"})
_DIVIDING: Final = ("floordiv", "rfloordiv", "mod", "rmod", "__floordiv__", "__mod__")
_TIME_UNITS: Final = ("D", "s", "ms", "us")

_are_uniform: Final[Any] = LRU(1000)  # by the name of what finds out


def are_steady(step: Any) -> bool:
    """For a step whose rows are right wherever its partitions end."""
    kind = type(step).__name__
    if kind == "AsType":
        return _is_cast_steadily(step)
    if kind in _INFERRING and not isinstance(operand(step, "func"), str):
        return _is_uniform(step, _inferred)
    if kind.startswith("Resample"):
        may_widen = _has_narrow(step.frame) and functions_of(step) & _PICKING
        return not may_widen or _is_uniform(step, _filled)
    if not _may_widen(step, kind):
        return True
    narrowest = step.frame if kind == "CaseWhen" else step
    return _is_uniform(step, _dtype, [x.dtype for x in _columns(narrowest._meta)])


def times_print_alike(frame: Any, *, has_index: bool, has_format: bool) -> bool:
    """As in a CSV file."""
    kinds = "m" if has_format else "mM"
    parts = frame, *[frame.index] * has_index
    timed = (x for x in parts if any(_is_time(own, kinds) for own in _columns(x._meta)))
    return all(_is_uniform(x, _span_digits if has_format else _time_digits) for x in timed)


def _is_cast_steadily(step: Any) -> bool:
    pairs = zip(_columns(step.frame._meta), _columns(step._meta), strict=True)
    printed = [_is_time(x, "mM") and pd.api.types.is_string_dtype(y.dtype) for x, y in pairs]
    if not any(printed):
        return True
    times = step.frame[list(step.frame._meta.columns[printed])] if step.ndim == 2 else step.frame
    return _is_uniform(times, _time_digits)


def _may_widen(step: Any, kind: str) -> bool:
    if kind in _SETTING:
        return (kind != "Fillna" and _has_narrow(step.frame)) or not all(
            map(_is_numeric, _flat(step.operands[1:]))
        )
    if kind in ("ToDatetime", "ToTimedelta"):  # whose unit is finer if a row has a fraction
        return any(x.dtype.kind == "f" for x in _columns(step.frame._meta))
    if kind == "Assign":
        return _aligns(step) and any(isinstance(x, Expr) and _has_narrow(x) for x in step.vals)
    if not _has_narrow(step):
        return False
    if kind in ("Merge", "MergeAsof", "Concat"):
        return bool(step.axis == 1 if kind == "Concat" else operand(step, "how") != "inner")
    if kind.startswith(("PropertyMap", "FunctionMap")):  # a part of a missing time or text
        is_test = all(x.dtype == bool for x in _columns(step._meta))
        return not is_test or step.frame._meta.dtype.kind == "O"
    return _may_divide_by_zero(step, kind) or _aligns(step)


def _may_divide_by_zero(step: Any, kind: str) -> bool:
    if kind == "Eval":
        return any(sign in step.operand("_expr") for sign in ("//", "%"))
    if kind in ("FloorDiv", "Mod"):
        return not isinstance(step.right, numbers.Number)
    return any(isinstance(x, str) and x in _DIVIDING for x in step.operands)


def _aligns(step: Any) -> bool:
    """Whether it matches the rows of frames, one of which may lack some."""
    if not isinstance(step, _expr.Elemwise):
        return isinstance(step, _expr.MaybeAlignPartitions)
    pending, seen, sources = [step], set(), 0
    while pending:
        for part in pending.pop().dependencies():
            if part._name not in seen and part.ndim:
                seen.add(part._name)
                pending += [part] * isinstance(part, _expr.Elemwise)
                sources += not isinstance(part, _expr.Elemwise)
    return sources > 1 and sum(bool(x.ndim) for x in step.dependencies()) > 1


def _has_narrow(step: Any) -> bool:
    """A column that cannot hold every number and a missing value."""
    dtypes = (x.dtype for x in _columns(step._meta))
    return any(isinstance(x, np.dtype) and x.kind in "iubf" and x != "f8" for x in dtypes)


def _flat(values: Any) -> Iterator[Any]:
    for value in values.values() if isinstance(values, dict) else values:
        yield from _flat(value) if isinstance(value, dict | list | tuple) else [value]


def _is_numeric(value: Any) -> bool:
    if isinstance(value, Expr | pd.Series | pd.DataFrame):
        columns = _columns(value._meta if isinstance(value, Expr) else value)
        return all(x.dtype.kind in "iubf" for x in columns)
    return value is None or value is no_default or isinstance(value, numbers.Real)


def _columns(part: Any) -> list[Any]:
    if isinstance(part, pd.DataFrame):
        return [column for _, column in part.items()]
    if isinstance(part, pd.Index):
        return [pd.Series(part.get_level_values(n)) for n in range(part.nlevels)]
    return [part] if isinstance(part, pd.Series) else []


def _is_time(column: Any, kinds: str) -> bool:
    """One with a zone is printed by itself."""
    return isinstance(column.dtype, np.dtype) and column.dtype.kind in kinds


def _is_uniform(frame: Any, look: Look, wanted: list[Any] | None = None) -> bool:
    with unjudged(), previewing("see its types"):
        meta = pd.Series([], dtype=object)
        seen = new_collection(frame).map_partitions(_survey, look, meta=meta, clear_divisions=True)
        if seen._name not in _are_uniform:
            by_partition = [*seen.compute(), *([[{str(x)} for x in wanted]] if wanted else [])]
            by_column = (set().union(*each) for each in zip(*by_partition, strict=False))
            _are_uniform[seen._name] = all(len(x) < 2 and None not in x for x in by_column)
    return bool(_are_uniform[seen._name])


def _survey(partition: Any, look: Look) -> pd.Series:
    return pd.Series([list(map(look, _columns(partition)))] if len(partition) else [], dtype=object)


def _dtype(column: Any) -> set[Any]:
    return {str(column.dtype)}


def _filled(column: Any) -> set[Any]:
    return {None} if column.hasnans else _dtype(column)


def _inferred(column: Any) -> set[Any]:
    """A float may have been an integer, and objects of several types may be sorted out."""
    if column.dtype == object:
        return {type(x).__qualname__ for x in column}
    return {None} if column.dtype.kind == "f" and (column % 1 == 0).any() else _filled(column)


def _time_digits(column: Any, kinds: str = "mM") -> set[Any]:
    """For each time, how many of the units it needs more than."""
    if not _is_time(column, kinds):
        return set()
    times = column.dropna().to_numpy()
    finer = (times != times.astype(f"{times.dtype.kind}8[{unit}]") for unit in _TIME_UNITS)
    return set(np.unique(sum(finer)).tolist())


def _span_digits(column: Any) -> set[Any]:
    return _time_digits(column, "m")
