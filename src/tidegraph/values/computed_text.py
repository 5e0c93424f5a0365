"""Recognise Arrow's columns that came from the cluster, and any slice of them.

Dask's token covers the whole of each buffer, and serially a result may be a slice of a larger one.
"""

import sys
from collections import OrderedDict
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.values import arrow_tokens

_SAMPLE_BYTES: Final = 256  # since an address is used again
_CONTAINERS: Final = list, tuple, dict
_MOST_KNOWN: Final = 100_000

_known: Final = OrderedDict[int, None]()  # the latest last


def note(value: object) -> None:
    for sign in map(_sign_of, _chunks_of(value, of_indexes=True)):
        _known.pop(sign, None)
        _known[sign] = None
        if len(_known) > _MOST_KNOWN:
            _known.popitem(last=False)


def forget(value: object) -> None:
    """But for a part of a buffer, and for a bitmap of nulls, whose spare bits may be any."""
    for chunk in _chunks_of(value, of_indexes=True):
        if not (chunk.null_count or arrow_tokens.is_sealed(chunk.buffers()[-1])):
            _known.pop(_sign_of(chunk), None)


def is_in(value: object, *, of_indexes: bool = False) -> bool:
    """Dask copies an index to digest it, which leaves only a bitmap of nulls to differ."""
    return any(_sign_of(x) in _known for x in _chunks_of(value, of_indexes=of_indexes))


def _chunks_of(value: Any, *, of_indexes: bool) -> Iterator[Any]:
    for column in _columns_of(value, of_indexes):
        for chunk in getattr(getattr(column, "_pa_array", None), "chunks", ()):
            if (data := chunk.buffers()[-1]) is not None and data.size:
                yield chunk


def _sign_of(chunk: Any) -> int:
    data = chunk.buffers()[-1]
    return hash((data.address, data.size, data[:_SAMPLE_BYTES].to_pybytes()))


def _columns_of(value: Any, of_indexes: bool) -> Iterator[Any]:
    """However deep in lists, tuples and dicts."""
    pandas: Any = sys.modules.get("pandas")
    if not hasattr(pandas, "api"):  # it may also be half imported
        return
    tables = pandas.DataFrame, pandas.Series
    sought = (*_CONTAINERS, *tables, pandas.Index, pandas.api.extensions.ExtensionArray)
    pending, seen = [[value]], set[int]()
    while pending:
        if issubclass(kind := type(item := pending.pop()), _CONTAINERS):
            parts = dict.values(item) if issubclass(kind, dict) else item
            if kinds := {x for x in set(map(type, parts)) if issubclass(x, sought)}:
                found = {id(x): x for x in parts if type(x) in kinds and id(x) not in seen}
                seen.update(found)
                pending += found.values()
        elif issubclass(kind, tables):
            yield from (block.values for block in item._mgr.blocks)
            pending.append(item.index)
        elif issubclass(kind, pandas.Index):
            column = vars(item).get("_data")
            if hasattr(column, "_pa_array") and (of_indexes or column._pa_array.null_count):
                yield column
        else:
            yield item
