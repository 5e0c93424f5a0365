"""Quicker ways to the very bytes that the commonest reductions give: means, groups and quantiles.

Each does the library's own additions in the library's own order, and lays its result out alike. It
only leaves out copies and passes over memory. Whatever is unusual goes to the library: another
release, kind of array or layout, and any arithmetic that would warn or raise.

NumPy is imported late, since many executors never need it.
"""

import functools
import math
import sys
from collections.abc import Callable
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hook, Hooks

KNOWN_NUMBAGG: Final = "0.10."
_LEAST: Final = 4096  # elements, for a call of NumPy's to be worth its fixed cost
_MOST_COUNTED: Final = 1 << 24  # beyond this, a sum of ones in single precision is rounded
_FEW_GROUPS: Final = 3
_ROWS_A_GROUP: Final = 8  # if there are more, since each is written across the whole result
_FLOATS: Final = "float32", "float64"


class _UnusualError(Exception):
    pass


def install() -> None:
    skipping_nothing = functools.partial(_or_else, _without_gaps)
    hooks: dict[str, dict[str, Hook]] = {
        "dask.array.reductions": {
            "mean_chunk": skipping_nothing,
            "moment_chunk": skipping_nothing,
            "mean_combine": functools.partial(_or_else, _combined_means),
        },
        "numbagg.decorators": {"NumbaBase.gufunc": _kernel, "groupndreduce.gufunc": _kernel},
    }
    Hooks(hooks, everywhere=False).activate(True)


def _or_else(shortcut: Hook, original: Callable[..., Any], *args: Any, **named: Any) -> Any:
    try:
        with sys.modules["numpy"].errstate(over="raise", invalid="raise", divide="raise"):
            return shortcut(original, *args, **named)
    except Exception:
        pass  # outside the handler, or the task's own error would be chained to ours
    return original(*args, **named)


def _require(usual: object) -> None:
    if not usual:
        raise _UnusualError


def _is_plain(array: Any) -> bool:
    kind = sys.modules["numpy"].ndarray
    return type(array) is kind and array.flags.aligned and array.dtype.metadata is None


def _without_gaps(original: Any, chunk: Any, *, sum: Any, numel: Any, **named: Any) -> Any:
    """To skip NaNs, Dask copies a chunk and masks it twice, even if it has none."""
    import numpy as np

    _require(sum is np.nansum and numel is sys.modules["dask.array.reductions"].nannumel)
    _require(_is_plain(chunk) and chunk.dtype in _FLOATS and chunk.size >= _LEAST)
    _require(chunk.flags.forc)  # or its copy would be added up in another order
    axes, dtype = named["axis"], named.get("dtype", "float64")
    count = math.prod(chunk.shape[axis] for axis in axes)
    _require(named["keepdims"] and min(axes) >= 0 and dtype in _FLOATS and count <= _MOST_COUNTED)
    _require(not np.isnan(chunk.ravel("K")[:: _LEAST - 1].min()) and not np.isnan(chunk.min()))
    shape = [1 if axis in axes else length for axis, length in enumerate(chunk.shape)]

    def counted(_: Any, dtype: Any = np.intp, **__: Any) -> Any:
        return np.full_like(chunk, count, dtype, shape=shape)

    return original(chunk, sum=np.sum, numel=counted, **named)


def _combined_means(_: Any, pairs: Any, *, axis: Any, keepdims: bool, **unused: Any) -> Any:
    """Dask joins partial sums into one array, whose rows NumPy then adds in turn."""
    from tidegraph.graph.dask import releases  # which imports Dask

    _require(releases.installed_is_known() and unused.keys() <= {"sum", "numel", "dtype"})
    _require(axis == (0,) and keepdims and type(pairs) is list)
    return {name: _added([pair[name] for pair in pairs]) for name in ("n", "total")}


def _added(rows: list[Any]) -> Any:
    first, second, *others = rows
    _require(first.dtype in _FLOATS and len(first) == 1 and first.size >= _LEAST)
    for row in rows:
        _require(_is_plain(row) and row.flags.c_contiguous)
        _require((row.shape, row.dtype) == (first.shape, first.dtype))
    total = first + second
    for row in others:
        total += row
    return total


def _kernel(original: Any, owner: Any, *types: Any, **named: Any) -> Any:
    """A stand-in for one of numbagg's kernels, which is compiled only if that will not do."""
    shortcut = _KERNELS.get(f"{owner.func.__module__}.{owner.func.__name__}")
    numbagg = sys.modules["numbagg"]
    is_known = getattr(numbagg, "__version__", "").startswith(KNOWN_NUMBAGG)
    if shortcut is None or not is_known or numbagg.decorators._FASTMATH:
        return original(owner, *types, **named)

    def compiled(*args: Any, **options: Any) -> Any:
        return original(owner, *types, **named)(*args, **options)

    return functools.partial(_or_else, shortcut, compiled)


def _by_group(reduce: Callable[[Any], Any], _: Any, values: Any, labels: Any, out: Any) -> None:
    """The kernel is called for each cell of a map. This takes whole maps, as they lie in memory."""
    import numpy as np

    maps = np.moveaxis(values, -1, 0)
    _require(_is_plain(maps) and maps.dtype in _FLOATS and labels.ndim == 1)
    _require(maps[0].size >= _LEAST and maps[0].flags.c_contiguous)
    groups: dict[int, list[Any]] = {}
    for label, row in zip(labels.tolist(), maps, strict=True):
        if label >= 0:
            groups.setdefault(label, []).append(row)
    _require(len(groups) <= max(_FEW_GROUPS, len(maps) // _ROWS_A_GROUP))
    if len(groups) < out.shape[-1]:
        out[...] = 0
    for label, rows in groups.items():
        out[..., label] = reduce(rows)


def _sum_of_numbers(rows: list[Any]) -> Any:
    import numpy as np

    total = np.zeros_like(rows[0])
    for row in rows:
        total += np.where(gaps, 0, row) if (gaps := np.isnan(row)).any() else row
    return total


def _count_of_numbers(rows: list[Any]) -> Any:
    import numpy as np

    count: Any = np.int32(len(rows))
    for row in rows:
        if (gaps := np.isnan(row)).any():
            count -= gaps
    return count


def _quantiles(_: Any, values: Any, quantiles: Any, *, axes: Any) -> Any:
    """That kernel takes over ten seconds to compile, and is slower than NumPy's sort.

    Zeros of both signs may be sorted into another order, but interpolating makes them positive.
    """
    import numpy as np

    _require(_is_plain(values) and values.size and axes == [-1, -1, -1])
    _require(np.result_type(values, quantiles, float) == "float64")
    _require(not np.signbit(quantiles).any())
    with np.errstate(invalid="ignore"):  # as numbagg has it
        ordered = np.array(values, order="C")
        ordered.sort()  # which puts NaNs last
        last = ordered.shape[-1] - 1 - np.isnan(ordered).sum(-1, keepdims=True)
        ranks = np.maximum(last, 0) * quantiles.astype(float)
        low, high = (
            np.take_along_axis(ordered, rounded(ranks).astype(np.intp), -1).astype(float)
            for rounded in (np.floor, np.ceil)
        )
        # NumPy lays out the results of all such kernels by one rule.
        out = np.matmul(values[..., None, :1], np.ones((1, len(quantiles))))[..., 0, :]
        out[...] = np.where(last < 0, np.nan, low + (ranks - np.floor(ranks)) * (high - low))
    return out


_KERNELS: Final[dict[str, Hook]] = {
    "numbagg.funcs.nanquantile": _quantiles,
    "numbagg.grouped.group_nansum": functools.partial(_by_group, _sum_of_numbers),
    "numbagg.grouped.group_nancount": functools.partial(_by_group, _count_of_numbers),
}
