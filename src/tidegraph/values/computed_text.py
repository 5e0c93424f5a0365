"""Recognise Arrow's columns that came from the cluster, and any slice of them.

Dask's token covers the whole of each buffer, and serially a result may be a slice of a larger one.
"""

import sys
from collections import deque
from collections.abc import Iterator
from typing import Any, Final

_SAMPLE_BYTES: Final = 256  # since an address is used again

_known: Final = deque[int](maxlen=100_000)


def note(value: object) -> None:
    _known.extend(_buffers_of(value))


def is_in(value: object) -> bool:
    return bool(own := set(_buffers_of(value))) and not own.isdisjoint(_known.copy())


def _buffers_of(value: Any) -> Iterator[int]:
    pandas = sys.modules.get("pandas")
    if type(value) not in [getattr(pandas, name, None) for name in ("DataFrame", "Series")]:
        return
    for column in (*(block.values for block in value._mgr.blocks), vars(value.index).get("_data")):
        for chunk in getattr(getattr(column, "_pa_array", None), "chunks", ()):
            if (data := chunk.buffers()[-1]) is not None and data.size:
                yield hash((data.address, data.size, data[:_SAMPLE_BYTES].to_pybytes()))
