"""Pickle pandas' objects as independent copies, without their caches.

Pandas lets columns share an array until one of them is written, and keeps track of that in a way
that no pickle records. So each block is pickled as an array of its own.

A plain ``DataFrame`` is pickled as its blocks and axes. Pandas' own pickle passes a dozen objects
through their checking constructors, which costs more than copying a few hundred kilobytes, and a
shuffle makes thousands of smaller frames than that. This relies on more of pandas' internals, so
it is used only with the major version that it was tested on.
"""

import functools
import pickle
import sys
from types import SimpleNamespace
from typing import Any, Final

from tidegraph.values import arrays, arrow_tokens

_TESTED_WITH: Final = "3."
_USUAL_STATE: Final = {"_mgr", "_attrs", "_flags"}
_NUMERIC: Final = "fiubc"
_FEW_LABELS: Final = 256
_RANGE, _NUMBERS, _LABELS = range(3)


def reduce_pandas(obj: Any) -> Any:
    """A reduction, or ``NotImplemented`` if the object's own will do."""
    pandas = sys.modules["pandas"]
    kind = type(obj)
    if kind is pandas.DataFrame:
        return _reduce_frame(obj)
    if kind.__name__ in ("BlockManager", "SingleBlockManager"):
        twin = obj.copy(deep=False)
        twin.axes = obj.axes
        for block in twin.blocks:
            block.values = _unshared(block.values)
        return twin.__reduce_ex__(5)
    if isinstance(obj, pandas.api.extensions.ExtensionDtype):
        return _without_cache(obj.__reduce_ex__(5))
    if arrow_tokens.are_kept.get() and isinstance(obj, pandas.arrays.ArrowExtensionArray):
        return arrow_tokens.reduce_column(obj)
    if kind is pandas.arrays.ArrowExtensionArray and obj._pa_array.num_chunks > 1:
        # Pandas would join the chunks, but Arrow adds up each one separately.
        pyarrow = sys.modules["pyarrow"]
        chunks = [pyarrow.concat_arrays([chunk]) for chunk in obj._pa_array.chunks]
        return kind, (pyarrow.chunked_array(chunks),)
    return NotImplemented


def _unshared(values: Any) -> Any:
    """The same memory behind new objects, which a pickler cannot have met before."""
    if hasattr(values, "_pa_array"):
        return values.copy()  # only a new wrapper, and quicker than a slice
    if (
        type(values) is sys.modules["numpy"].ndarray
        and 0 in values.strides
        and not values.flags.forc
    ):
        return values.copy()  # a broadcast array, which pandas might have copied before a write
    return values[:]


def _without_cache(reduced: Any) -> Any:
    """A dtype may be one object for the whole process, which remembers what it has been asked."""
    state = reduced[2] if len(reduced) > 2 else None
    if type(state) is dict:
        state = {name: value for name, value in state.items() if name != "_cache"} or None
    return *reduced[:2], state, *reduced[3:]


def _reduce_frame(frame: Any) -> Any:
    if (
        not sys.modules["pandas"].__version__.startswith(_TESTED_WITH)
        or frame.__dict__.keys() != _USUAL_STATE
        or frame._attrs
        or not frame._flags.allows_duplicate_labels
    ):
        return NotImplemented
    manager = frame._mgr
    columns, index = manager.axes
    blocks = []
    for block in manager.blocks:
        places, values = block.mgr_locs.indexer, block.values
        if type(places) is slice:
            places = places.start, places.stop, places.step
        blocks.append((places, _flatten(values) if _is_numeric(values) else _unshared(values)))
    return rebuild, (_flatten_labels(columns), _flatten_axis(index), blocks)


def rebuild(columns: Any, index: Any, blocks: list[tuple[Any, Any]]) -> Any:
    pandas = _internals()
    built = []
    for places, values in blocks:
        placement = pandas.BlockPlacement(slice(*places) if type(places) is tuple else places)
        if type(values) is tuple:
            built.append(pandas.NumpyBlock(_restore(*values), placement, 2))
        else:
            built.append(pandas.new_block(values, placement, ndim=2))
    axes = [_restore_axis(columns), _restore_axis(index)]
    return pandas.DataFrame._from_mgr(pandas.BlockManager(tuple(built), axes, False), axes)


@functools.cache
def _internals() -> SimpleNamespace:
    import numpy
    import pandas
    from pandas._libs.internals import BlockPlacement
    from pandas.core.internals.blocks import NumpyBlock, new_block
    from pandas.core.internals.managers import BlockManager

    return SimpleNamespace(
        ndarray=numpy.ndarray,
        DataFrame=pandas.DataFrame,
        Index=pandas.Index,
        RangeIndex=pandas.RangeIndex,
        ArrowStringArray=pandas.arrays.ArrowStringArray,
        NA=pandas.NA,
        BlockManager=BlockManager,
        BlockPlacement=BlockPlacement,
        NumpyBlock=NumpyBlock,
        new_block=new_block,
    )


def _is_numeric(values: Any) -> bool:
    if type(values) is not _internals().ndarray:
        return False
    dtype = values.dtype
    return dtype.kind in _NUMERIC and dtype.metadata is None and dtype.isbuiltin != 2


def _flatten(values: Any) -> tuple[arrays.Header, pickle.PickleBuffer | None]:
    if not values.size:
        return (values.dtype.str, values.shape, "C"), None
    if 0 in values.strides:
        values = _unshared(values)
    header, elements = arrays.flatten(values)
    return header, pickle.PickleBuffer(elements)


def _restore(header: arrays.Header, elements: Any) -> Any:
    if elements is None:
        return _internals().ndarray(header[1], header[0])
    return arrays.rebuild(header, elements)


def _flatten_axis(axis: Any) -> Any:
    """A tuple if it is of a common kind, and otherwise the axis itself."""
    pandas = _internals()
    if type(axis) is pandas.RangeIndex:
        span = axis._range
        return _RANGE, (span.start, span.stop, span.step), axis._name
    if type(axis) is pandas.Index and _is_numeric(axis._data):
        return _NUMBERS, _flatten(axis._data), axis._name
    return axis


def _flatten_labels(axis: Any) -> Any:
    pandas = _internals()
    if type(axis) is pandas.Index and type(axis._data) is pandas.ArrowStringArray:
        strings = axis._data
        if strings.dtype.na_value is not pandas.NA and len(strings) <= _FEW_LABELS:
            return _LABELS, tuple(strings._pa_array.to_pylist()), axis._name
    return _flatten_axis(axis)


def _restore_axis(flat: Any) -> Any:
    if type(flat) is not tuple:
        return flat
    pandas = _internals()
    kind, contents, name = flat
    if kind == _RANGE:
        return pandas.RangeIndex._simple_new(range(*contents), name)
    # Arrow's memory cannot change, so a copy of the labels is only a new wrapper.
    data = _restore(*contents) if kind == _NUMBERS else _labels(contents).copy()
    return pandas.Index._simple_new(data, name)


@functools.lru_cache(64)
def _labels(labels: tuple[str | None, ...]) -> Any:
    import numpy
    import pandas

    return pandas.array(list(labels), pandas.StringDtype("pyarrow", numpy.nan))
