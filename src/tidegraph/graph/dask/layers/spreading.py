"""Dask's own tasks for a ``take`` that repeats itself, and for a rechunk that only divides.

Arithmetic on a groupby makes both, with a chunk for every time step. Each gives ``None`` otherwise.
"""

from collections.abc import Callable
from itertools import product
from typing import Any, Final

import numpy as np
from dask._task_spec import Alias, Task, TaskRef
from dask.array import _shuffle
from dask.array.chunk import getitem
from dask.array.core import Array
from dask.highlevelgraph import HighLevelGraph
from dask.tokenize import tokenize

Chunks = tuple[tuple[int, ...], ...]

_FEWEST_CHUNKS: Final = 64
_FEWEST_REPEATS: Final = 4


def repeated_take(
    take: Callable[..., Any], chunks: Chunks, indexer: Any, axis: int, *names: str
) -> tuple[Chunks, dict[Any, Any]] | None:
    """Dask makes a task for each distinct list of positions, and the others are copies."""
    if type(indexer) is not list or len(indexer) < _FEWEST_CHUNKS:
        return None
    # Dask joins lists by their lengths alone, so the sample shows whether it would join any.
    if set(map(type, indexer)) != {list} or len(set(map(len, indexer[:-1]))) > 1:
        return None
    distinct: dict[tuple[int, ...], int] = {}
    models = [distinct.setdefault(tuple(each), len(distinct)) for each in indexer[:-1]]
    if len(distinct) * _FEWEST_REPEATS > len(indexer):
        return None
    sample = [*map(list, distinct), list(indexer[0]), list(indexer[-1])]
    models.append(len(sample) - 1)
    sizes, made = take(chunks, sample, axis, *names)
    functions = {task.func for task in made.values() if type(task) is Task}
    if len(sizes[axis]) != len(sample) or functions != {getattr(_shuffle, "_getitem", None)}:
        return None

    places = [range(len(along)) for along in sizes]
    across = list(product(product([names[1]], *places[:axis]), product(*places[axis + 1 :])))
    layer = {}
    for number, model in enumerate(models):
        for before, after in across:
            key, task = (*before, number, *after), made[*before, model, *after]
            layer[key] = Task(key, task.func, *task.args)
    layer |= {key: index for key, index in made.items() if type(index) is not Task}
    return (*sizes[:axis], tuple(map(len, indexer)), *sizes[axis + 1 :]), layer


def divided(array: Any, chunks: Any) -> Any:
    """The array in these chunks, if each lies within an old one."""
    if type(chunks) is not tuple or max(map(len, chunks), default=0) < _FEWEST_CHUNKS:
        return None
    if any(set(map(type, sizes)) != {int} or 0 in sizes for sizes in (*array.chunks, *chunks)):
        return None
    if len(axes := list(filter(None, map(_parts, array.chunks, chunks)))) < len(chunks):
        return None
    token = tokenize(array, chunks)
    merge, split = f"rechunk-merge-{token}", f"rechunk-split-{token}"
    olds, slices, wholes = zip(*axes, strict=True)
    keys: Any = product([merge], *(range(len(sizes)) for sizes in chunks))
    columns = keys, product([array.name], *olds), product(*slices), map(all, product(*wholes))
    merges: dict[Any, Any] = {}
    splits: dict[Any, Any] = {}
    for number, (key, old, index, is_whole) in enumerate(zip(*columns, strict=True)):
        source = old if is_whole else (split, number)
        if not is_whole:
            splits[source] = Task(source, getitem, TaskRef(old), index)
        merges[key] = Alias(key, source)
    graph = HighLevelGraph.from_collections(merge, merges | splits, dependencies=[array])
    return Array(graph, merge, chunks, meta=array)  # type: ignore[no-untyped-call]


def _parts(old: tuple[int, ...], new: tuple[int, ...]) -> tuple[list[Any], ...] | None:
    """Along one axis: each new chunk's old one, its slice of that, and whether that is all."""
    old_ends, ends = np.cumsum(old), np.cumsum(new)
    sources = old_ends.searchsorted(ends)
    lengths = np.array(old)[sources]
    stops = ends - old_ends[sources] + lengths
    if ((starts := stops - new) < 0).any():
        return None
    slices = list(map(slice, starts.tolist(), stops.tolist()))
    return sources.tolist(), slices, (lengths == new).tolist()
