"""Dask's slices, reductions, repeated takes and dividing rechunks, as ``tables``.

Each function gives ``None`` for what it leaves to Dask. They all work an axis at a time.
"""

# mypy: allow-untyped-calls

import functools
import math
from collections.abc import Callable, Hashable, Iterable, Sequence
from itertools import product
from numbers import Integral
from typing import Any, Final, NamedTuple

import dask.config
import numpy as np
from dask._task_spec import Alias, Task, TaskRef
from dask.array import _shuffle
from dask.array.chunk import getitem
from dask.array.core import Array
from dask.array.slicing import _slice_1d, new_blockdim
from dask.highlevelgraph import HighLevelGraph
from dask.tokenize import tokenize
from dask.utils import cached_cumsum

from tidegraph.graph.edges import Edges
from tidegraph.integrations.dask.layers.grid import Cells
from tidegraph.integrations.dask.layers.tables import Table, Tables, crossed

Chunks = tuple[tuple[int, ...], ...]

_FEWEST_CHUNKS: Final = 64
_FEWEST_REPEATS: Final = 4
_ALL: Final = slice(None)


class Along(NamedTuple):
    """The new chunks along one axis."""

    olds: Any  # the first old chunk that each reads
    variants: Any  # the place in ``parts`` of what each does with it
    parts: list[Any]


def _along(olds: Any, parts: Iterable[Hashable], spell: Callable[..., Any]) -> Along:
    distinct: dict[Any, int] = {}
    variants = [distinct.setdefault(part, len(distinct)) for part in parts]
    return Along(olds, variants, [spell(*part) for part in distinct])


def whole(chunks: int, part: Any) -> Along:
    return Along(np.arange(chunks), np.zeros(chunks, np.int64), [part])


def table_of(cells: Cells, source: Cells, axes: Sequence[Along], make: Any) -> Table:
    """Each cell reads one chunk, and is made from a part for each axis."""
    olds = crossed((axis.olds for axis in axes), source.shape)
    forms = crossed((axis.variants for axis in axes), [len(axis.parts) for axis in axes])
    parts = list(product(*(axis.parts for axis in axes)))
    return Table(cells, [source], Edges(np.arange(len(olds) + 1), olds), forms, parts, make)


def _cells(name: str, chunks: Iterable[Any]) -> Cells:
    return Cells(name, tuple(map(len, chunks)))


def _are_known(chunks: Iterable[Any]) -> bool:
    return all(type(_total(sizes)) is int for sizes in chunks)


def _total(sizes: tuple[int, ...]) -> Any:
    """Dask remembers it, which matters to a loop that takes one chunk after another."""
    return cached_cumsum(sizes, initial_zero=True)[-1]


def _cut(key: Any, reads: list[Any], index: Any) -> Any:
    return Task(key, getitem, TaskRef(reads[0]), index)


def _alias(key: Any, reads: list[Any], _: Any) -> Any:
    return Alias(key, reads[0])


def sliced(name: str, source: str, chunks: Chunks, index: Any) -> tuple[Tables, Any] | None:
    """For an index of forward slices, whole numbers and new axes."""
    if math.prod(map(len, chunks)) < _FEWEST_CHUNKS or not _are_known(chunks):
        return None
    given = [part for part in index if part is not None]
    if len(given) != len(chunks) or not all(map(_is_forward, given)):
        return None
    axes, shape, new, old = [], [], [], iter(chunks)
    for part in index:
        sizes = (1,) if part is None else next(old)
        shape.append(len(sizes))
        if part is None or part == _ALL:
            axes.append(whole(len(sizes), part))
            new.append(sizes)
            continue
        parts = _slice_1d(_total(sizes), sizes, part)
        if type(part) is slice:
            ends = ((each.start, each.stop, each.step) for each in parts.values())
            axes.append(_along(list(parts), ends, slice))
            new.append(new_blockdim(_total(sizes), sizes, part))
        else:
            axes.append(Along(list(parts), [0], list(parts.values())))
    if len(cells := _cells(name, new)) < _FEWEST_CHUNKS:
        return None
    # A new axis is one of length 1 in the source too, whose keys do not show it.
    table = table_of(cells, Cells(source, tuple(shape)), axes, _cut_or_alias)
    table.sources = [_cells(source, chunks)]
    table.is_alias = np.array(list(map(_takes_all, table.parts)))[table.forms]
    return Tables(table), new


def _is_forward(part: Any) -> bool:
    return (part.step or 1) > 0 if type(part) is slice else isinstance(part, Integral)


def _takes_all(index: tuple[Any, ...]) -> bool:
    return index.count(_ALL) == len(index)


def _cut_or_alias(key: Any, reads: list[Any], index: Any) -> Any:
    return (_alias if _takes_all(index) else _cut)(key, reads, index)


def reduced(
    step: Any, func: Any, x: Any, split_every: Any, keepdims: Any = False, *rest: Any, **named: Any
) -> Any:
    """One step of a tree. Dask works out its name and its type, from an array of one chunk."""
    if x.npartitions < _FEWEST_CHUNKS or not split_every or set(split_every) - set(range(x.ndim)):
        return None
    if not all(type(n) is int and n > 0 for n in split_every.values()):
        return None
    axes, chunks = [], []
    for axis, sizes in enumerate(x.chunks):
        if axis not in split_every:
            axes.append(whole(len(sizes), 1))
            chunks.append(sizes)
            continue
        olds = np.arange(0, len(sizes), split_every[axis])
        counts, variants = np.unique(np.diff(olds, append=len(sizes)), return_inverse=True)
        axes.append(Along(olds, variants, counts.tolist()))
        chunks += [(1,) * len(olds)] * bool(keepdims)
    count = math.prod(map(len, chunks))
    if count < _FEWEST_CHUNKS or count != math.prod(len(axis.olds) for axis in axes):
        return None
    if dask.config.get("array_plugins", None):  # which would see that array
        return None
    sample = Array({}, x.name, [sizes[:1] for sizes in x.chunks], meta=x._meta)
    sample = step(func, sample, split_every, keepdims, *rest, **named)

    cells, source = _cells(sample.name, chunks), _cells(x.name, x.chunks)
    layer = Tables(combining(cells, source, axes, func, sorted(split_every)))
    graph = HighLevelGraph.from_collections(sample.name, layer, dependencies=[x])
    return Array(graph, sample.name, chunks, meta=sample._meta)


def combining(cells: Cells, source: Cells, axes: list[Along], func: Any, over: list[int]) -> Table:
    """The parts say how many chunks are read along each axis."""
    table = table_of(cells, source, axes, functools.partial(_combine, func, over[:0:-1]))
    offsets = [crossed(map(range, counts), source.shape) for counts in table.parts]
    blocks = Edges.from_counts(np.array(list(map(len, offsets))), np.concatenate(offsets))
    firsts, table.edges = table.edges.inputs, blocks.of_each(table.forms)
    table.edges.inputs += firsts.repeat(table.edges.counts)
    return table


def _combine(func: Any, inner: list[int], _: Any, reads: list[Any], counts: Any) -> Any:
    """The keys are in nested lists, with a level for each axis that is reduced."""
    for axis in inner:
        reads = [reads[at : at + counts[axis]] for at in range(0, len(reads), counts[axis])]
    return func, reads


def repeated_take(
    take: Callable[..., Any], chunks: Chunks, indexer: Any, axis: int, *names: str
) -> tuple[Chunks, Tables] | None:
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

    corner = [0] * len(sizes)
    picks = [made[names[1], *corner[:axis], n, *corner[axis + 1 :]] for n in range(len(sample))]
    olds = np.array([pick.args[0].key[axis + 1] for pick in picks])
    axes = [whole(len(along), None) for along in sizes]
    axes[axis] = Along(olds[models], models, picks)
    new = (*sizes[:axis], tuple(map(len, indexer)), *sizes[axis + 1 :])
    make = functools.partial(_pick, axis)
    table = table_of(_cells(names[1], new), _cells(names[0], chunks), axes, make)
    table.listing = np.moveaxis(np.arange(len(table)).reshape(table.cells.shape), axis, 0).ravel()
    table.literals = {key: index for key, index in made.items() if type(index) is not Task}
    return new, Tables(table)


def _pick(axis: int, key: Any, reads: list[Any], parts: Any) -> Any:
    return Task(key, parts[axis].func, TaskRef(reads[0]), *parts[axis].args[1:])


def divided(array: Any, chunks: Any) -> Any:
    """The array in these chunks, if each lies within an old one."""
    if type(chunks) is not tuple or math.prod(map(len, chunks)) < _FEWEST_CHUNKS:
        return None
    if not _are_known(both := (*array.chunks, *chunks)) or any(0 in sizes for sizes in both):
        return None
    if len(found := list(filter(None, map(_pieces, array.chunks, chunks)))) < len(chunks):
        return None
    axes, wholes = zip(*found, strict=True)
    token, source = tokenize(array, chunks), _cells(array.name, array.chunks)
    cells = _cells(f"rechunk-merge-{token}", chunks)
    splits = table_of(Cells(f"rechunk-split-{token}", (len(cells),)), source, axes, _cut)
    is_whole = functools.reduce(np.logical_and.outer, wholes).ravel()
    splits.listing = (~is_whole).nonzero()[0]
    reads = np.where(is_whole, splits.edges.inputs, len(source) + np.arange(len(cells)))
    edges, forms = Edges(splits.edges.bounds, reads), np.zeros(len(cells), np.int8)
    merges = Table(cells, [source, splits.cells], edges, forms, [None], _alias, forms == 0)
    layer = Tables(merges, splits)
    graph = HighLevelGraph.from_collections(cells.name, layer, dependencies=[array])
    return Array(graph, cells.name, chunks, meta=array)


def _pieces(old: tuple[int, ...], new: tuple[int, ...]) -> tuple[Along, Any] | None:
    """With whether each is the whole of its old chunk."""
    sizes = np.array(new)
    old_ends, ends = np.cumsum(old), sizes.cumsum()
    sources = old_ends.searchsorted(ends)
    lengths = np.array(old)[sources]
    stops = ends - old_ends[sources] + lengths
    if ((starts := stops - sizes) < 0).any():
        return None
    parts = zip(starts.tolist(), stops.tolist(), strict=True)
    return _along(sources, parts, slice), lengths == sizes
