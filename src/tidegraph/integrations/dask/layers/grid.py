"""A blockwise layer as one task in terms of its coordinates, and arithmetic for its edges."""

import itertools
import math
from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from dask._task_spec import Alias, DataNode, GraphNode, parse_input
from dask.blockwise import Blockwise

from tidegraph.graph.edges import Indexes

# Tables of slices, shapes and the like, with an entry for each chunk. None refers to a key.
_PLAIN_TABLES: Final = frozenset(
    {"ArrayBlockIdDep", "ArrayChunkShapeDep", "ArraySliceDep", "ArrayValuesDep", "BlockIndex"}
)


@dataclass(frozen=True)
class Axis:
    """Stands in a key for a task's own coordinate along this axis."""

    number: int


@dataclass(frozen=True)
class Entry:
    """Stands for what a task is given from one of its layer's tables."""

    table: str
    index: tuple[Axis | int, ...]


@dataclass(frozen=True)
class _Entries:
    """Takes the place of a table while Dask builds the template."""

    table: str

    def get(self, index: tuple[Axis | int, ...], _default: object) -> Alias:
        return Alias(Entry(self.table, index))  # type: ignore[arg-type]


@dataclass(frozen=True)
class Cells:
    """The keys of a whole array. A *cell* is a chunk's number, with the last axis fastest."""

    name: str
    shape: tuple[int, ...]

    def __len__(self) -> int:
        return math.prod(self.shape)

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        return itertools.product([self.name], *map(range, self.shape))

    def __getitem__(self, cell: int) -> tuple[Any, ...]:
        index = []
        for length in reversed(self.shape):
            cell, coordinate = divmod(cell, length)
            index.append(coordinate)
        return (self.name, *reversed(index))

    def take(self, cells: Indexes) -> Iterator[tuple[Any, ...]]:
        return zip([self.name] * len(cells), *self.coordinates(cells), strict=True)

    def coordinates(self, cells: Indexes) -> list[list[int]]:
        """Of these cells, along each axis."""
        return [axis.tolist() for axis in np.unravel_index(cells, self.shape)] if self.shape else []

    def cell_of(self, key: tuple[Any, ...]) -> int | None:
        """For a key that begins with this name."""
        if len(key) != len(self.shape) + 1:
            return None
        cell = 0
        for coordinate, length in zip(key[1:], self.shape, strict=True):
            if type(coordinate) is not int:  # a dict would match whatever equals an integer
                coordinate = whole if (whole := hash(coordinate)) == coordinate else -1
            if not 0 <= coordinate < length:
                return None
            cell = cell * length + coordinate
        return cell


def is_regular(layer: Any) -> bool:
    return (
        type(layer) is Blockwise
        and layer.output_blocks is None
        and type(layer.output) is str
        and all(
            type(table).__name__ in _PLAIN_TABLES and type(table).__module__.startswith("dask.")
            for table in layer.io_deps.values()
        )
    )


class Grid:
    """Dask itself builds ``template``, as the task whose coordinates are ``Axis`` objects.

    So broadcasting, contraction and concatenation mean here exactly what they mean there.
    """

    def __init__(self, layer: Any) -> None:
        self.cells = Cells(layer.output, tuple(int(layer.dims[i]) for i in layer.output_indices))
        self.shapes = {name: tuple(map(int, shape)) for name, shape in layer.numblocks.items()}
        self.tables = layer.io_deps
        axes: Any = tuple(map(Axis, range(len(self.cells.shape))))
        stand_ins: Any = {name: _Entries(name) for name in layer.io_deps}
        symbolic = Blockwise(
            layer.output,
            layer.output_indices,
            layer.task,
            layer.indices,
            layer.numblocks,
            concatenate=layer.concatenate,
            new_axes=layer.new_axes,
            output_blocks={axes},
            io_deps=stand_ins,
        )
        self.template: Any = symbolic[(layer.output, *axes)]
        needs = self.template.dependencies
        self.entries: list[Entry] = [need for need in needs if type(need) is Entry]
        # The keys that it reads, in the order of its edges.
        self.reads: list[Any] = sorted((n for n in needs if type(n) is not Entry), key=_rank)

    def __len__(self) -> int:
        return len(self.cells)

    def __getitem__(self, cell: int) -> Any:
        """The task that Dask would have made."""
        key = self.cells[cell]
        given: dict[Any, Any] = dict(zip(self.reads, self.reads_of(key), strict=True))
        given.update(zip(self.entries, self.entries_of(key), strict=True))
        return self.template.substitute(given, key=key)

    def take(self, cells: Indexes) -> Iterator[Any]:
        return map(self.__getitem__, cells.tolist())

    def reads_of(self, key: tuple[Any, ...]) -> list[Hashable]:
        return [_at(read, key) if varies(read) else read for read in self.reads]

    def entries_of(self, key: tuple[Any, ...]) -> list[GraphNode]:
        nodes = []
        for entry in self.entries:
            index = _at(entry.index, key)
            value = parse_input(self.tables[entry.table].get(index, index))
            nodes.append(value if isinstance(value, GraphNode) else DataNode(None, value))
        return nodes

    def entry_columns(self, cells: Indexes) -> Iterator[list[Any]]:
        """For each of ``entries``, what its table has for these cells."""
        along = self.cells.coordinates(cells)
        for entry in self.entries:
            axes = [along[x.number] if type(x) is Axis else [x] * len(cells) for x in entry.index]
            indexes = list(zip(*axes, strict=True)) or [()] * len(cells)
            yield list(map(self.tables[entry.table].get, indexes, indexes))

    def cells_read(self, read: tuple[Any, ...]) -> Indexes:
        """For a read that varies: the cell of that array which each of this one's cells reads."""
        shape = self.cells.shape
        coordinates = np.indices(shape, sparse=True)
        found: Any = 0
        for part, length in zip(read[1:], self.shapes[read[0]], strict=True):
            found = found * length + (coordinates[part.number] if type(part) is Axis else part)
        return np.broadcast_to(found, shape).ravel()


def varies(read: Hashable) -> bool:
    return type(read) is tuple and Axis in map(type, read)


def _at(parts: tuple[Any, ...], key: tuple[Any, ...]) -> tuple[Any, ...]:
    return tuple([key[part.number + 1] if type(part) is Axis else part for part in parts])


def _rank(read: Any) -> tuple[str, list[int], str]:
    """Like sorting real keys, this keeps neighbouring chunks together."""
    name, *index = read if type(read) is tuple and read else (read,)
    return str(name), [part if type(part) is int else -1 for part in index], repr(index)
